package replication

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// maxPrefetchCount limits the blocks that are being prefetched. Further ones are dropped.
	maxPrefetchCount = 8192
	// prefetchBatchSize is the number of blocks that stay in memory until the last of them has arrived.
	prefetchBatchSize = 512

	// warmBatchSize blocks of the default size fit into the cache's write queue.
	warmBatchSize = 128

	// localReaderCount limits the goroutines that read one batch from the local disk.
	localReaderCount = 4
)

// errFetchAbandoned is the result of a fetch whose owner gave up. Another waiter then takes over.
var errFetchAbandoned = errkind.Unavailable.Errorf("the fetch was abandoned")

// fetch is the loading of one block, which concurrent readers share. The reader that created it owns and runs it.
type fetch struct {
	hash       id.Hash
	isScan     bool // it is neither shared nor cached
	isFinished atomic.Bool
	done       chan struct{}
	data       []byte // valid once done is closed
	err        error

	fetchProgress
}

func newFetch(hash id.Hash, isScan bool) *fetch {
	return &fetch{hash: hash, isScan: isScan, done: make(chan struct{})}
}

// fetchTable has the unfinished fetches.
type fetchTable struct {
	mu     sync.Mutex
	byHash map[id.Hash]*fetch
}

// joinFetch returns the fetch of hash, and whether the caller has created it.
func (t *fetchTable) joinFetch(hash id.Hash) (f *fetch, isOwner bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if f = t.byHash[hash]; f != nil {
		return f, false
	}
	if t.byHash == nil {
		t.byHash = map[id.Hash]*fetch{}
	}
	f = newFetch(hash, false)
	t.byHash[hash] = f
	return f, true
}

// findFetch returns the unfinished fetch of hash, or nil.
func (t *fetchTable) findFetch(hash id.Hash) *fetch {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byHash[hash]
}

// finishFetch sets the result of f, unless it has one.
func (t *fetchTable) finishFetch(f *fetch, data []byte, err error) {
	if f.isFinished.Swap(true) {
		return
	}
	if !f.isScan {
		t.mu.Lock()
		delete(t.byHash, f.hash)
		t.mu.Unlock()
	}
	f.data, f.err = data, err
	close(f.done)
}

func selectUnfinished(fetches []*fetch) []*fetch {
	return filterSlice(fetches, func(f *fetch) bool { return !f.isFinished.Load() })
}

func listHashes(fetches []*fetch) []id.Hash {
	return mapSlice(fetches, func(f *fetch) id.Hash { return f.hash })
}

// Get returns a block that it has verified against hash. The bytes are shared and immutable. It fails with
// errkind.NotFound if a continuous member of the bucket and every other reachable peer lack the block, and with
// errkind.Unavailable if the peers that could have it do not answer.
func (s *Service) Get(ctx context.Context, hash id.Hash) ([]byte, error) {
	if data, isCached := s.getFromMemory(hash); isCached {
		return data, nil
	}
	f, isOwner := s.fetches.joinFetch(hash)
	if isOwner {
		s.runFetches(ctx, []*fetch{f})
	}
	return s.waitForFetch(ctx, f)
}

// GetMany is Get for many blocks, with one request to each holder.
func (s *Service) GetMany(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	blocks, fetches := make([][]byte, len(hashes)), make([]*fetch, len(hashes))
	var owned []*fetch
	for index, hash := range hashes {
		var isCached, isOwner bool
		if blocks[index], isCached = s.getFromMemory(hash); isCached {
			continue
		}
		if fetches[index], isOwner = s.fetches.joinFetch(hash); isOwner {
			owned = append(owned, fetches[index])
		}
	}
	s.runFetches(ctx, owned)
	for index, f := range fetches {
		if f == nil {
			continue
		}
		var err error
		if blocks[index], err = s.waitForFetch(ctx, f); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

// FetchUncached is GetMany for a scan: it adds nothing to the cache. A block that a complete member of its bucket and
// every other reachable peer lack gives a nil element.
func (s *Service) FetchUncached(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	fetches := mapSlice(hashes, func(hash id.Hash) *fetch { return newFetch(hash, true) })
	s.runFetches(ctx, fetches)
	blocks := make([][]byte, len(hashes))
	for index, f := range fetches {
		switch {
		case ctx.Err() != nil:
			return nil, newContextError(ctx, "fetch blocks")
		case errors.Is(f.err, errkind.NotFound):
		case f.err != nil:
			return nil, f.err
		case f.data == nil:
			blocks[index] = []byte{}
		default:
			blocks[index] = f.data
		}
	}
	return blocks, nil
}

// Prefetch starts to load blocks into the memory cache. It never waits, and drops what exceeds its limit.
func (s *Service) Prefetch(hashes []id.Hash) {
	_, owned := s.joinBackgroundFetches(hashes)
	s.startBackgroundFetches(owned)
}

// joinBackgroundFetches returns the fetch of each hash, or nil for a block that is in memory or exceeds the limit.
// The caller must pass owned to startBackgroundFetches.
func (s *Service) joinBackgroundFetches(hashes []id.Hash) (fetches, owned []*fetch) {
	fetches = make([]*fetch, len(hashes))
	for index, hash := range hashes {
		if _, isCached := s.config.Cache.GetFromMemory(hash); isCached || !s.prefetchBudget.TryAcquire(1) {
			continue
		}
		var isOwner bool
		if fetches[index], isOwner = s.fetches.joinFetch(hash); isOwner {
			owned = append(owned, fetches[index])
		} else {
			s.prefetchBudget.Release(1)
		}
	}
	return fetches, owned
}

func (s *Service) startBackgroundFetches(owned []*fetch) {
	if len(owned) == 0 {
		return
	}
	go func() {
		for batch := range slices.Chunk(owned, prefetchBatchSize) {
			s.runFetches(s.lifetime, batch)
			s.prefetchBudget.Release(int64(len(batch)))
			clear(batch)
		}
	}()
}

// Warm returns once the blocks are on the local disk, in the store or in the cache.
func (s *Service) Warm(ctx context.Context, hashes []id.Hash) error {
	remote := filterSlice(hashes, func(hash id.Hash) bool { return !s.isStored(hash) })
	for batch := range slices.Chunk(remote, warmBatchSize) {
		blocks, err := s.GetMany(ctx, batch)
		if err == nil {
			err = s.config.Cache.Flush(ctx)
		}
		if err != nil {
			return err
		}
		for index, data := range blocks {
			s.config.Cache.Put(batch[index], data) // it may have been in the memory tier alone
		}
	}
	return s.config.Cache.Flush(ctx)
}

func (s *Service) isStored(hash id.Hash) bool {
	_, isStored := s.config.Store.Stat(hash)
	return isStored
}

func (s *Service) getFromMemory(hash id.Hash) ([]byte, bool) {
	data, isFound := s.config.Cache.GetFromMemory(hash)
	if !isFound {
		data, isFound = s.uploading.getBlock(hash)
	}
	if isFound {
		s.metrics.memoryReadBytes.Add(float64(len(data)))
	}
	return data, isFound
}

func (s *Service) waitForFetch(ctx context.Context, f *fetch) ([]byte, error) {
	if !f.isFinished.Load() {
		select {
		case <-f.done:
		case <-ctx.Done():
			return nil, newContextError(ctx, "fetch block "+f.hash.String())
		}
	}
	switch <-f.done; {
	case !errors.Is(f.err, errFetchAbandoned):
		return f.data, f.err
	case ctx.Err() != nil:
		return nil, newContextError(ctx, "fetch block "+f.hash.String())
	case s.lifetime.Err() != nil:
		return nil, errClosed
	}
	return s.Get(ctx, f.hash)
}

// runFetches finishes each of fetches, which the caller owns.
func (s *Service) runFetches(ctx context.Context, fetches []*fetch) {
	var local, remote []*fetch
	for _, f := range fetches {
		if data, isUploading := s.uploading.getBlock(f.hash); isUploading {
			s.fetches.finishFetch(f, data, nil)
		} else if s.isStored(f.hash) || !f.isScan && s.config.Cache.Contains(f.hash) {
			local = append(local, f)
		} else {
			remote = append(remote, f)
		}
	}
	if len(local) == 0 {
		s.fetchFromPeers(ctx, remote)
		return
	}
	var tasks []func()
	for batch := range slices.Chunk(local, len(local)/localReaderCount+1) {
		tasks = append(tasks, func() {
			for _, f := range batch {
				s.readFromDisk(f)
			}
			s.fetchFromPeers(ctx, selectUnfinished(batch))
		})
	}
	if len(remote) > 0 {
		tasks = append(tasks, func() { s.fetchFromPeers(ctx, remote) })
	}
	goroutine.RunInParallel(tasks, func(task func()) { task() })
}

// readFromDisk finishes f if the local store or cache has an intact copy.
func (s *Service) readFromDisk(f *fetch) {
	if s.isStored(f.hash) {
		if data, err := s.config.Store.Get(f.hash); err == nil {
			if !f.isScan {
				s.config.Cache.PutInMemory(f.hash, data)
				s.metrics.storeReadBytes.Add(float64(len(data)))
			}
			s.fetches.finishFetch(f, data, nil)
			return
		}
	}
	if data, isCached := s.config.Cache.Get(f.hash); isCached {
		s.metrics.diskCacheReadBytes.Add(float64(len(data)))
		s.fetches.finishFetch(f, data, nil)
	}
}
