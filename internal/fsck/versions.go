package fsck

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	maxRememberedBlocks     = 1 << 18
	blocksPerReconstruction = 16
)

// node summarizes the current version of an identity.
type node struct {
	identity  id.Identity
	linkCount uint32
	nameCount uint32 // the directory entries that the tree walk has found for it
	kind      version.Kind
}

func compareIdentity(n node, identity id.Identity) int {
	return bytes.Compare(n.identity[:], identity[:])
}

// checkVersions checks the blocks of every retained version, and fills c.nodes.
func (c *check) checkVersions(ctx context.Context) error {
	walker := retention.Walker{
		Fetch:       c.Blocks.FetchUncached,
		VisitRoots:  c.addCurrentNodes,
		VisitBlocks: c.checkCopyCounts,
		HandleUnreadable: func(block retention.Block, cause error) error {
			kind := malformedBlock
			if errors.Is(cause, retention.ErrMissing) {
				kind = missingBlock
			}
			c.addBlockProblem(kind, block, "%v", cause)
			return nil
		},
	}
	if err := walker.WalkPartition(ctx, c.Ring, c.index, 0, 1); err != nil {
		return err
	}
	slices.SortFunc(c.nodes, func(a, b node) int { return compareIdentity(a, b.identity) })
	c.nodes = slices.Compact(c.nodes) // A version that is both current and pinned is listed twice.
	return nil
}

// addBlockProblem reports the first problem of a block, which the walk may visit several times.
func (c *check) addBlockProblem(kind string, block retention.Block, format string, arguments ...any) {
	c.mu.Lock()
	wasReported := c.reportedBlocks[block.Hash]
	if len(c.reportedBlocks) >= maxRememberedBlocks {
		clear(c.reportedBlocks)
	}
	c.reportedBlocks[block.Hash] = true
	c.mu.Unlock()
	if !wasReported {
		c.addProblem(kind, subject{identity: block.Identity, version: block.Version}, format, arguments...)
	}
}

func (c *check) addCurrentNodes(ctx context.Context, roots []retention.Root) error {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	identities := make([]id.Identity, len(roots))
	for index, root := range roots {
		identities[index] = root.Identity
	}
	pointers, err := c.Ring.ReadAt(ctx, c.index, identities)
	if err != nil {
		return fmt.Errorf("read %d pointers at commit %d: %w", len(identities), c.index, err)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.VersionCount += int64(len(roots))
	for index, root := range roots {
		if pointers[index].Version == root.Version {
			c.nodes = append(c.nodes, node{identity: root.Identity, linkCount: root.LinkCount, kind: root.Kind})
		}
	}
	return nil
}

func (c *check) checkCopyCounts(ctx context.Context, blocks []retention.Block) error {
	findContext, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	hashes := make([]id.Hash, len(blocks))
	for index := range blocks {
		hashes[index] = blocks[index].Hash
	}
	holders, err := c.Blocks.FindHolders(findContext, hashes)
	if err != nil {
		return fmt.Errorf("find the holders of %d blocks: %w", len(hashes), err)
	}
	var withoutCopy []retention.Block
	for index, block := range blocks {
		if copyCount := len(holders[index]); copyCount == 0 {
			withoutCopy = append(withoutCopy, block)
		} else if copyCount < replication.CopyCount {
			c.addBlockProblem(underReplicated, block, "block %s has %d of %d copies", block.Hash, copyCount, replication.CopyCount)
		}
	}
	for batch := range slices.Chunk(withoutCopy, blocksPerReconstruction) {
		for index, data := range c.Archive.Reconstruct(ctx, sliceutil.Map(batch, func(block retention.Block) id.Hash { return block.Hash })) {
			if block := batch[index]; data == nil {
				c.addBlockProblem(missingBlock, block, "block %s is %v", block.Hash, retention.ErrMissing)
			} else {
				c.addBlockProblem(underReplicated, block, "block %s has 0 of %d copies, and is readable from the archive", block.Hash, replication.CopyCount)
			}
		}
	}
	return ctx.Err()
}
