package fsck

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

// This file reports every version that contains a missing or malformed block. The walk of checkVersions visits a shared
// block for only one of its versions, so a second walk follows if it has found such a block.

// recordUnreadable is the HandleUnreadable function of the first walk.
func (c *check) recordUnreadable(block retention.Block, cause error) error {
	isRoot, isMissing := block.Identity.IsZero(), errors.Is(cause, retention.ErrMissing)
	if isRoot && !isMissing { // The second walk reports a missing root, once its kind is known.
		c.reportDamagedVersion(subject{version: block.Version}, cause)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if isMissing {
		c.missingBlocks[block.Hash] = true
		if isRoot {
			c.missingRoots[block.Version] = true
		}
	} else if !isRoot {
		c.hasMalformedNode = true
	}
	return nil
}

func (c *check) recordMissing(hash id.Hash) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.missingBlocks[hash] = true
}

// classifyMissingBlocks sets c.unavailableCause, unless every peer is present and the missing blocks are still missing.
func (c *check) classifyMissingBlocks(ctx context.Context) error {
	if len(c.missingBlocks) == 0 {
		return nil
	}
	if c.unavailableCause = c.Blocks.CheckPeersArePresent(ctx); c.unavailableCause != nil {
		return ctx.Err()
	}
	for batch := range slices.Chunk(slices.Collect(maps.Keys(c.missingBlocks)), blocksPerRecheck) {
		_, isMissing, err := c.countCopies(ctx, batch)
		if err != nil {
			return err
		}
		if slices.Contains(isMissing, false) {
			c.unavailableCause = errors.New("may be on one that returned during the check; check again")
			break
		}
	}
	return nil
}

// reportDamagedVersion reports a version once, although a walk may list it twice.
func (c *check) reportDamagedVersion(target subject, cause error) {
	c.mu.Lock()
	wasReported := c.damagedVersions[target.version]
	c.damagedVersions[target.version] = true
	c.mu.Unlock()
	if wasReported {
		return
	}
	kind := malformedBlock
	if errors.Is(cause, retention.ErrMissing) {
		if kind = missingBlock; c.unavailableCause != nil {
			kind, cause = unavailableBlock, fmt.Errorf("%w, and %w", cause, c.unavailableCause)
		}
	}
	c.addProblem(kind, target, "%v", cause)
}

// reportDamagedVersions is the second walk. It only reads c.missingBlocks and c.missingRoots.
func (c *check) reportDamagedVersions(ctx context.Context) error {
	if len(c.missingBlocks) == 0 && !c.hasMalformedNode {
		return nil
	}
	walker := retention.Walker{
		Fetch:       c.fetchUnlessMissingRoot,
		FindDeleted: c.Blocks.FindDeniedByContinuousMember,
		VisitRoots:  c.reportDamagedRoots,
		HandleUnreadable: func(block retention.Block, cause error) error {
			c.reportDamagedVersion(subject{version: block.Version}, cause)
			return nil
		},
	}
	return walker.WalkPartition(ctx, c.Ring, c.index, 0, 1)
}

// fetchUnlessMissingRoot is a retention.FetchFunc that makes no second search for a missing root block.
func (c *check) fetchUnlessMissingRoot(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	var requested []id.Hash
	var indexes []int
	for index, hash := range hashes {
		if !c.missingRoots[id.Version(hash)] {
			requested, indexes = append(requested, hash), append(indexes, index)
		}
	}
	fetched, err := c.Blocks.FetchUncached(ctx, requested)
	if err != nil {
		return nil, err
	}
	blocks := make([][]byte, len(hashes))
	for position, index := range indexes {
		blocks[index] = fetched[position]
	}
	return blocks, nil
}

func (c *check) reportDamagedRoots(ctx context.Context, roots []retention.Root) error {
	var damaged []retention.Root
	var causes []error
	nodeDamage := map[id.Hash]error{}
	for _, root := range roots {
		cause, err := c.findDamage(ctx, root, nodeDamage)
		if err != nil {
			return err
		}
		if cause != nil {
			damaged, causes = append(damaged, root), append(causes, cause)
		}
	}
	if len(damaged) == 0 {
		return nil
	}
	pointers, err := c.readPointers(ctx, damaged)
	if err != nil {
		return err
	}
	for index, root := range damaged {
		c.reportDamagedVersion(subject{identity: root.Identity, version: root.Version, isCurrent: pointers[index].Version == root.Version}, causes[index])
	}
	return nil
}

// findDamage returns as cause the error of root's first missing or malformed block, or nil. nodeDamage caches that result
// for the subtree of each tree node.
func (c *check) findDamage(ctx context.Context, root retention.Root, nodeDamage map[id.Hash]error) (cause, err error) {
	isMissing := func(hash id.Hash) bool {
		if c.missingBlocks[hash] {
			cause = fmt.Errorf("block %s is %w", hash, retention.ErrMissing)
		}
		return cause != nil
	}
	isMissing(id.Hash(root.Version))
	err = c.versions.WalkContent(ctx, root.Content, version.Visitor{
		VisitBlock: func(hash id.Hash, isLeaf bool) bool {
			if cause != nil || isMissing(hash) || isLeaf {
				return false
			}
			var isCached bool
			cause, isCached = nodeDamage[hash]
			return !isCached
		},
		HandleError: func(_ id.Hash, err error) error {
			if !retention.IsUnreadable(err) {
				return err
			}
			cause = err
			return nil
		},
		// The walk enters a node only while cause is nil, so any cause is in its subtree.
		FinishNode: func(hash id.Hash) { nodeDamage[hash] = cause },
	})
	return cause, err
}
