package fetch

import (
	"context"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/sliceutil"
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

// Get returns a block that it has verified against hash. The bytes are shared and immutable. It fails with
// errkind.NotFound if a continuous member of the bucket and every other reachable peer lack the block, and with
// errkind.Unavailable if the peers that could have it do not answer.
func (c *Client) Get(ctx context.Context, hash id.Hash) ([]byte, error) {
	if data, isCached := c.getFromMemory(hash); isCached {
		return data, nil
	}
	f, isOwner := c.fetches.joinFetch(hash)
	if isOwner {
		c.runFetches(ctx, []*fetch{f})
	}
	return c.waitForFetch(ctx, f)
}

// GetMany is Get for many blocks, with one request to each holder.
func (c *Client) GetMany(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	blocks, fetches := make([][]byte, len(hashes)), make([]*fetch, len(hashes))
	var owned []*fetch
	for index, hash := range hashes {
		var isCached, isOwner bool
		if blocks[index], isCached = c.getFromMemory(hash); isCached {
			continue
		}
		if fetches[index], isOwner = c.fetches.joinFetch(hash); isOwner {
			owned = append(owned, fetches[index])
		}
	}
	c.runFetches(ctx, owned)
	for index, f := range fetches {
		if f == nil {
			continue
		}
		var err error
		if blocks[index], err = c.waitForFetch(ctx, f); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

// FetchUncached is GetMany for a scan: it adds nothing to the cache. A block that a complete member of its bucket and
// every other reachable peer lack gives a nil element.
func (c *Client) FetchUncached(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	fetches := sliceutil.Map(hashes, func(hash id.Hash) *fetch { return newFetch(hash, true) })
	c.runFetches(ctx, fetches)
	blocks := make([][]byte, len(hashes))
	for index, f := range fetches {
		switch {
		case ctx.Err() != nil:
			return nil, errkind.NewContextError(ctx, "fetch blocks")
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
func (c *Client) Prefetch(hashes []id.Hash) {
	_, owned := c.joinBackgroundFetches(hashes)
	c.startBackgroundFetches(owned)
}

// joinBackgroundFetches returns the fetch of each hash, or nil for a block that is in memory or exceeds the limit.
// The caller must pass owned to startBackgroundFetches.
func (c *Client) joinBackgroundFetches(hashes []id.Hash) (fetches, owned []*fetch) {
	fetches = make([]*fetch, len(hashes))
	for index, hash := range hashes {
		if _, isCached := c.Cache.GetFromMemory(hash); isCached || !c.prefetchBudget.TryAcquire(1) {
			continue
		}
		var isOwner bool
		if fetches[index], isOwner = c.fetches.joinFetch(hash); isOwner {
			owned = append(owned, fetches[index])
		} else {
			c.prefetchBudget.Release(1)
		}
	}
	return fetches, owned
}

func (c *Client) startBackgroundFetches(owned []*fetch) {
	if len(owned) == 0 {
		return
	}
	go func() {
		for batch := range slices.Chunk(owned, prefetchBatchSize) {
			c.runFetches(c.Lifetime, batch)
			c.prefetchBudget.Release(int64(len(batch)))
			clear(batch)
		}
	}()
}

// Warm returns once the blocks are on the local disk, in the store or in the cache.
func (c *Client) Warm(ctx context.Context, hashes []id.Hash) error {
	remote := sliceutil.Filter(hashes, func(hash id.Hash) bool { return !c.Store.Contains(hash) })
	for batch := range slices.Chunk(remote, warmBatchSize) {
		blocks, err := c.GetMany(ctx, batch)
		if err == nil {
			err = c.Cache.Flush(ctx)
		}
		if err != nil {
			return err
		}
		for index, data := range blocks {
			c.Cache.Put(batch[index], data) // it may have been in the memory tier alone
		}
	}
	return c.Cache.Flush(ctx)
}

func (c *Client) getFromMemory(hash id.Hash) ([]byte, bool) {
	data, isFound := c.Cache.GetFromMemory(hash)
	if !isFound {
		data, isFound = c.GetPendingBlock(hash)
	}
	if isFound {
		c.metrics.memoryReadBytes.Add(float64(len(data)))
	}
	return data, isFound
}

func (c *Client) waitForFetch(ctx context.Context, f *fetch) ([]byte, error) {
	if !f.isFinished.Load() {
		select {
		case <-f.done:
		case <-ctx.Done():
			return nil, errkind.NewContextError(ctx, "fetch block "+f.hash.String())
		}
	}
	switch <-f.done; {
	case !errors.Is(f.err, errFetchAbandoned):
		return f.data, f.err
	case ctx.Err() != nil:
		return nil, errkind.NewContextError(ctx, "fetch block "+f.hash.String())
	case c.Lifetime.Err() != nil:
		return nil, peers.ErrClosed
	}
	return c.Get(ctx, f.hash)
}

// runFetches finishes each of fetches, which the caller owns.
func (c *Client) runFetches(ctx context.Context, fetches []*fetch) {
	var local, remote []*fetch
	for _, f := range fetches {
		if data, isUploading := c.GetPendingBlock(f.hash); isUploading {
			c.fetches.finishFetch(f, data, nil)
		} else if c.Store.Contains(f.hash) || !f.isScan && c.Cache.Contains(f.hash) {
			local = append(local, f)
		} else {
			remote = append(remote, f)
		}
	}
	if len(local) == 0 {
		c.fetchFromPeers(ctx, remote)
		return
	}
	var tasks []func()
	for batch := range slices.Chunk(local, len(local)/localReaderCount+1) {
		tasks = append(tasks, func() {
			for _, f := range batch {
				c.readFromDisk(f)
			}
			c.fetchFromPeers(ctx, selectUnfinished(batch))
		})
	}
	if len(remote) > 0 {
		tasks = append(tasks, func() { c.fetchFromPeers(ctx, remote) })
	}
	goroutine.RunInParallel(tasks, func(task func()) { task() })
}

// readFromDisk finishes f if the local store or cache has an intact copy.
func (c *Client) readFromDisk(f *fetch) {
	if c.Store.Contains(f.hash) {
		if data, err := c.Store.Get(f.hash); err == nil {
			if !f.isScan {
				c.Cache.PutInMemory(f.hash, data)
				c.metrics.storeReadBytes.Add(float64(len(data)))
			}
			c.fetches.finishFetch(f, data, nil)
			return
		}
	}
	if data, isCached := c.Cache.Get(f.hash); isCached {
		c.metrics.diskCacheReadBytes.Add(float64(len(data)))
		c.fetches.finishFetch(f, data, nil)
	}
}
