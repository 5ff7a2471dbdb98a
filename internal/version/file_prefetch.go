package version

import (
	"context"
	"errors"
	"time"

	"github.com/pumalo/pumalo/internal/id"
)

const (
	// maxPrefetchWalks limits the prefetches that wait for tree nodes. Further ones are dropped.
	maxPrefetchWalks    = 1024
	prefetchWalkTimeout = 10 * time.Second
)

var errNotCached = errors.New("the tree node is not cached")

// refusingGetter fetches no root or tree node.
type refusingGetter struct{ Getter }

func (refusingGetter) Get(context.Context, id.Hash) ([]byte, error) { return nil, errNotCached }

func (refusingGetter) GetMany(context.Context, []id.Hash) ([][]byte, error) { return nil, errNotCached }

// PrefetchRange starts to fetch the leaves of a byte range for a reader that first reads bytesAhead other bytes, and never
// waits. A read of those bytes joins the fetch, and reports its failure. isLocal is set if this peer has all of them already.
func (s *Store) PrefetchRange(ctx context.Context, content Content, offset, length, bytesAhead int64) (isLocal bool) {
	end, err := content.clampFileRange(offset, length)
	if err != nil || end == offset || content.file == nil {
		return true
	}
	isLocal, err = s.cachedView.prefetchLeaves(ctx, content.file, offset, end, bytesAhead)
	if errors.Is(err, errNotCached) && s.prefetchWalks.TryAcquire(1) {
		go s.prefetchInBackground(content.file, offset, end, bytesAhead)
	}
	return isLocal && err == nil
}

func (s *Store) prefetchInBackground(t *fileTree, offset, end, bytesAhead int64) {
	defer s.prefetchWalks.Release(1)
	ctx, cancel := context.WithTimeout(context.Background(), prefetchWalkTimeout)
	defer cancel()
	_, _ = s.prefetchLeaves(ctx, t, offset, end, bytesAhead) // The read that needs a node reports the failure to fetch it.
}

// prefetchLeaves waits only for tree nodes.
func (s *Store) prefetchLeaves(ctx context.Context, t *fileTree, offset, end, bytesAhead int64) (isLocal bool, err error) {
	var extents []extent
	isLocal = true
	flush := func() {
		if requests, _ := listRequests(extents); len(requests) > 0 {
			isLocal = s.getter.Prefetch(requests, bytesAhead) && isLocal
		}
		bytesAhead, extents = bytesAhead+sumExtentLengths(extents), nil
	}
	err = s.visitStoredBlocks(ctx, t, t.getBlockRange(offset, end), func(index int64, block storedBlock) error {
		blockOffset := index << t.blockShift
		extents = appendRange(extents, block.listExtents(), max(offset-blockOffset, 0), min(end-blockOffset, t.getBlockSize()))
		if len(extents) >= fanout {
			flush()
		}
		return nil
	})
	flush()
	return isLocal, err
}
