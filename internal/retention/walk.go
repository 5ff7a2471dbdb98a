package retention

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/version"
)

// A walk's memory is independent of the number of versions: it handles concurrentChunkCount chunks at a time.
const (
	versionsPerChunk     = 1024
	concurrentChunkCount = 4
	blocksPerBatch       = 4096
	maxRememberedLeaves  = 1 << 16
)

// Block is a block, with one of the versions that contain it.
type Block struct {
	Hash     id.Hash
	Version  id.Version
	Identity id.Identity // zero if the version's root block is unreadable
}

// Root is the decoded root block of a version.
type Root struct {
	Version id.Version
	*version.Root
}

// Walker visits every block of a set of versions, and fetches only those that refer to other blocks. Its functions
// are called concurrently, must not retain their slices, and end the walk by returning an error.
type Walker struct {
	Fetch FetchFunc

	VisitRoots func(ctx context.Context, roots []Root) error
	// VisitBlocks receives each block at least once, unreadable ones included. Neighboring versions share their visits.
	// If it is nil, the walk reads only root blocks.
	VisitBlocks func(ctx context.Context, blocks []Block) error
	// HandleUnreadable receives each missing or malformed root block or tree node. The blocks below it are skipped.
	HandleUnreadable func(block Block, cause error) error
	// IsWatched, which may be nil, selects the blocks that VisitBlocks receives for every version that contains them.
	IsWatched func(hash id.Hash) bool
	// SkipsPinned makes WalkPartition omit the versions that only the PinnedVersions of records retain.
	SkipsPinned bool
	// FindDeleted, which may be nil, reports for each hash whether its block was deleted. WalkPartition omits the versions of
	// pointer.Retained.RestoredHistory whose root block was.
	FindDeleted func(ctx context.Context, hashes []id.Hash) []bool
}

// WalkPartition walks the versions that pointer.Ring.ScanRetained lists. Only a Hold makes that list complete.
func (w *Walker) WalkPartition(ctx context.Context, ring pointer.Ring, index id.CommitIndex, partition, partitionCount int) error {
	return w.walkPages(ctx, func(ctx context.Context, cursor []byte) (pointer.Retained, error) {
		scanContext, cancel := context.WithTimeout(ctx, RequestTimeout)
		defer cancel()
		page, err := ring.ScanRetained(scanContext, index, partition, partitionCount, cursor)
		if w.SkipsPinned {
			page.Versions = page.Versions[page.PinnedCount:]
		}
		if err == nil && w.FindDeleted != nil && len(page.RestoredHistory) > 0 {
			page.Versions = w.omitCollected(ctx, page)
		}
		return page, err
	})
}

// omitCollected returns the versions of page without those that were collected between a backup and its restore.
func (w *Walker) omitCollected(ctx context.Context, page pointer.Retained) []id.Version {
	isCollected := map[id.Version]bool{}
	for versions := range slices.Chunk(page.RestoredHistory, versionsPerChunk) {
		findContext, cancel := context.WithTimeout(ctx, RequestTimeout)
		for index, isDeleted := range w.FindDeleted(findContext, sliceutil.Map(versions, func(root id.Version) id.Hash { return id.Hash(root) })) {
			isCollected[versions[index]] = isDeleted
		}
		cancel()
	}
	return sliceutil.Filter(page.Versions, func(root id.Version) bool { return !isCollected[root] })
}

// WalkVersions walks the given versions.
func (w *Walker) WalkVersions(ctx context.Context, versions []id.Version) error {
	return w.walkPages(ctx, func(context.Context, []byte) (pointer.Retained, error) {
		return pointer.Retained{Versions: versions}, nil
	})
}

func (w *Walker) walkPages(ctx context.Context, readPage func(ctx context.Context, cursor []byte) (pointer.Retained, error)) error {
	store := NewVersionStore(w.Fetch)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + concurrentChunkCount)
	group.Go(func() error {
		for cursor := []byte(nil); ; {
			page, err := readPage(ctx, cursor)
			if err != nil {
				return fmt.Errorf("list the retained versions: %w", err)
			}
			for versions := range slices.Chunk(page.Versions, versionsPerChunk) {
				chunk := chunkWalk{Walker: w, store: store, visitedNodes: map[id.Hash]bool{}, visitedLeaves: map[id.Hash]bool{}}
				group.Go(func() error { return chunk.walkVersions(ctx, versions) })
			}
			if cursor = page.Next; len(cursor) == 0 || ctx.Err() != nil {
				return ctx.Err()
			}
		}
	})
	return group.Wait()
}

// chunkWalk is the state of one goroutine of a walk.
type chunkWalk struct {
	*Walker
	store *version.Store
	// The sets are separate because a file can contain the bytes of a tree node, whose children must still be visited.
	visitedNodes, visitedLeaves map[id.Hash]bool
	batch                       []Block
	visitErr                    error
}

func (c *chunkWalk) walkVersions(ctx context.Context, versions []id.Version) error {
	roots, err := c.loadRoots(ctx, versions)
	if err != nil {
		return err
	}
	if err := c.VisitRoots(ctx, roots); err != nil || c.VisitBlocks == nil {
		return err
	}
	for _, root := range roots {
		if err := c.walkRoot(ctx, root); err != nil {
			return err
		}
	}
	c.flushBatch(ctx)
	return c.visitErr
}

// loadRoots returns the readable roots of versions.
func (c *chunkWalk) loadRoots(ctx context.Context, versions []id.Version) ([]Root, error) {
	hashes := make([]id.Hash, len(versions))
	for index := range versions {
		hashes[index] = id.Hash(versions[index])
	}
	blocks, err := blockGetter{c.Fetch}.fetchBlocks(ctx, hashes)
	if err != nil {
		return nil, fmt.Errorf("fetch %d root blocks: %w", len(hashes), err)
	}
	roots := make([]Root, 0, len(versions))
	for index, data := range blocks {
		root := Root{Version: versions[index]}
		if data == nil {
			err = newMissingBlockError(hashes[index])
		} else if root.Root, err = version.DecodeRoot(data); err == nil {
			roots = append(roots, root)
			continue
		}
		block := Block{Hash: hashes[index], Version: root.Version}
		if err := c.HandleUnreadable(block, err); err != nil {
			return nil, err
		}
		c.addBlock(ctx, block)
	}
	return roots, nil
}

func (c *chunkWalk) walkRoot(ctx context.Context, root Root) error {
	c.addBlock(ctx, Block{id.Hash(root.Version), root.Version, root.Identity})
	return c.store.WalkContent(ctx, root.Content, version.Visitor{
		VisitBlock: func(hash id.Hash, isLeaf bool) bool {
			visited := c.visitedNodes
			if isLeaf {
				if visited = c.visitedLeaves; len(visited) >= maxRememberedLeaves {
					clear(visited)
				}
			}
			if visited[hash] && (c.IsWatched == nil || !c.IsWatched(hash)) || c.visitErr != nil {
				return false
			}
			visited[hash] = true
			c.addBlock(ctx, Block{hash, root.Version, root.Identity})
			return true
		},
		HandleError: func(hash id.Hash, err error) error {
			if !IsUnreadable(err) {
				return err
			}
			return c.HandleUnreadable(Block{hash, root.Version, root.Identity}, err)
		},
	})
}

func (c *chunkWalk) addBlock(ctx context.Context, block Block) {
	if c.batch = append(c.batch, block); len(c.batch) == blocksPerBatch {
		c.flushBatch(ctx)
	}
}

func (c *chunkWalk) flushBatch(ctx context.Context) {
	if c.visitErr == nil && len(c.batch) > 0 && c.VisitBlocks != nil {
		c.visitErr = c.VisitBlocks(ctx, c.batch)
	}
	c.batch = c.batch[:0]
}
