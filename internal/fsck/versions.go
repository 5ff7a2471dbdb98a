package fsck

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	maxRememberedBlocks     = 1 << 18
	blocksPerReconstruction = 16
	blocksPerRecheck        = 1024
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
		Fetch:            c.Blocks.FetchUncached,
		FindDeleted:      c.Blocks.FindDeniedByContinuousMember,
		VisitRoots:       c.addCurrentNodes,
		VisitBlocks:      c.checkCopyCounts,
		HandleUnreadable: c.recordUnreadable,
	}
	if err := walker.WalkPartition(ctx, c.Ring, c.index, 0, 1); err != nil {
		return err
	}
	slices.SortFunc(c.nodes, func(a, b node) int { return compareIdentity(a, b.identity) })
	c.nodes = slices.Compact(c.nodes) // A version that is both current and pinned is listed twice.
	if err := c.classifyMissingBlocks(ctx); err != nil {
		return err
	}
	return c.reportDamagedVersions(ctx)
}

// reportUnderReplicated reports a block once, although the walk may visit it several times.
func (c *check) reportUnderReplicated(block retention.Block, format string, arguments ...any) {
	c.mu.Lock()
	wasReported := c.reportedBlocks[block.Hash]
	if len(c.reportedBlocks) >= maxRememberedBlocks {
		clear(c.reportedBlocks)
	}
	c.reportedBlocks[block.Hash] = true
	c.mu.Unlock()
	if !wasReported {
		c.addProblem(underReplicated, subject{identity: block.Identity, version: block.Version}, format, arguments...)
	}
}

// readPointers returns the pointer of each root's identity at c.index.
func (c *check) readPointers(ctx context.Context, roots []retention.Root) ([]pointer.Pointer, error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	pointers, err := c.Ring.ReadAt(ctx, c.index, sliceutil.Map(roots, func(root retention.Root) id.Identity { return root.Identity }))
	if err != nil {
		return nil, fmt.Errorf("read %d pointers at commit %d: %w", len(roots), c.index, err)
	}
	return pointers, nil
}

func (c *check) addCurrentNodes(ctx context.Context, roots []retention.Root) error {
	pointers, err := c.readPointers(ctx, roots)
	if err != nil {
		return err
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
	copyCounts, isMissing, err := c.countCopies(ctx, sliceutil.Map(blocks, func(block retention.Block) id.Hash { return block.Hash }))
	if err != nil {
		return err
	}
	for index, block := range blocks {
		switch copyCount := copyCounts[index]; {
		case isMissing[index]:
			c.recordMissing(block.Hash)
		case copyCount == 0:
			c.reportUnderReplicated(block, "block %s has 0 of %d copies, and is readable from the archive", block.Hash, replication.CopyCount)
		case copyCount < replication.CopyCount:
			c.reportUnderReplicated(block, "block %s has %d of %d copies", block.Hash, copyCount, replication.CopyCount)
		}
	}
	return nil
}

// countCopies returns the number of reachable copies of each block. One is missing if it has none, and the archive cannot restore it.
func (c *check) countCopies(ctx context.Context, hashes []id.Hash) (copyCounts []int, isMissing []bool, err error) {
	findContext, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	holders, err := c.Blocks.FindHolders(findContext, hashes)
	if err != nil {
		return nil, nil, fmt.Errorf("find the holders of %d blocks: %w", len(hashes), err)
	}
	copyCounts, isMissing = make([]int, len(hashes)), make([]bool, len(hashes))
	var indexesWithoutCopy []int
	for index := range hashes {
		if copyCounts[index] = len(holders[index]); copyCounts[index] == 0 {
			indexesWithoutCopy = append(indexesWithoutCopy, index)
		}
	}
	for batch := range slices.Chunk(indexesWithoutCopy, blocksPerReconstruction) {
		for position, data := range c.Archive.Reconstruct(ctx, sliceutil.Map(batch, func(index int) id.Hash { return hashes[index] })) {
			isMissing[batch[position]] = data == nil
		}
	}
	return copyCounts, isMissing, ctx.Err()
}
