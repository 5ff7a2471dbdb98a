package fetch

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	// warmBatchSize blocks of the default size fit into the cache's write queue.
	warmBatchSize = 128

	// localReaderCount limits the goroutines that read one batch from the local disk.
	localReaderCount = 4
)

// Get returns a block that it has verified against hash. The bytes are shared and immutable. It fails with
// errkind.NotFound if a continuous member of the bucket and every peer of the Registry lack the block, and with
// errkind.Unavailable if the peers that could have it do not answer.
func (c *Client) Get(ctx context.Context, hash id.Hash) ([]byte, error) {
	read := c.startRead(blockslice.NewWholeRequest(hash))
	c.runFetches(ctx, claimFetches(read.fetches))
	block, err := c.waitForRead(ctx, read)
	return block.Data, err
}

// GetMany is Get for many blocks, with one request to each holder.
func (c *Client) GetMany(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	blocks, err := c.GetSlices(ctx, sliceutil.Map(hashes, blockslice.NewWholeRequest))
	return sliceutil.Map(blocks, func(block blockslice.Slice) []byte { return block.Data }), err
}

// GetSlices is GetMany for parts of blocks. It fetches only the leaves that are neither cached nor being fetched. A
// result may have more leaves than were requested.
func (c *Client) GetSlices(ctx context.Context, requests []blockslice.Request) ([]blockslice.Slice, error) {
	results := make([]blockslice.Slice, len(requests))
	for index, read := range c.runReads(ctx, requests) {
		var err error
		if results[index], err = c.waitForRead(ctx, read); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// FindLost reports for each block whether Get fails with errkind.NotFound. It searches for all of them at once.
func (c *Client) FindLost(ctx context.Context, hashes []id.Hash) ([]bool, error) {
	isLost := make([]bool, len(hashes))
	for index, read := range c.runReads(ctx, sliceutil.Map(hashes, blockslice.NewWholeRequest)) {
		_, err := c.waitForRead(ctx, read)
		if isLost[index] = errors.Is(err, errkind.NotFound); err != nil && !isLost[index] {
			return nil, err
		}
	}
	return isLost, nil
}

// runReads starts a read for each request, and runs the fetches that have no other owner.
func (c *Client) runReads(ctx context.Context, requests []blockslice.Request) []pendingRead {
	reads := sliceutil.Map(requests, c.startRead)
	var owned []*fetch
	for _, read := range reads {
		owned = append(owned, claimFetches(read.fetches)...)
	}
	c.runFetches(ctx, owned)
	return reads
}

// FetchUncached is GetMany for a scan: it adds nothing to the cache. A block that a complete member of its bucket and
// every other reachable peer lack gives a nil element.
func (c *Client) FetchUncached(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	fetches := sliceutil.Map(hashes, func(hash id.Hash) *fetch { return newFetch(blockslice.NewWholeRequest(hash), true) })
	c.runFetches(ctx, fetches)
	blocks := make([][]byte, len(hashes))
	for index, f := range fetches {
		switch {
		case ctx.Err() != nil:
			return nil, errkind.NewContextError(ctx, "fetch blocks")
		case errors.Is(f.err, errkind.NotFound):
		case f.err != nil:
			return nil, f.err
		case f.result.Data == nil:
			blocks[index] = []byte{}
		default:
			blocks[index] = f.result.Data
		}
	}
	return blocks, nil
}

// Warm returns once the blocks are on the local disk, in the store or in the cache.
func (c *Client) Warm(ctx context.Context, hashes []id.Hash) error {
	remote := sliceutil.Filter(hashes, func(hash id.Hash) bool { return !c.Store.Contains(hash) })
	for batch := range slices.Chunk(remote, warmBatchSize) {
		token := c.Fence.GetToken()
		blocks, err := c.GetMany(ctx, batch)
		if err == nil {
			err = c.Cache.Flush(ctx)
		}
		if err != nil {
			return err
		}
		for index, data := range blocks {
			c.putThroughFence(c.Cache.Put, batch[index], blockslice.NewWhole(data), token) // it may have been in the memory tier alone
		}
	}
	return c.Cache.Flush(ctx)
}

// pendingRead is the answer to a request: what was in memory, merged with the results of fetches.
type pendingRead struct {
	request  blockslice.Request
	cached   blockslice.Slice
	isCached bool
	fetches  []*fetch
}

// findInMemory returns a read without fetches, and the request for what it lacks.
func (c *Client) findInMemory(request blockslice.Request) (read pendingRead, remainder blockslice.Request, isAnswered bool) {
	read.request = request
	if read.cached, read.isCached = c.Cache.GetFromMemory(request.Hash); read.isCached && read.cached.Answers(request) {
		return read, request, true
	}
	if data, isUploading := c.GetPendingBlock(request.Hash); isUploading {
		return pendingRead{request: request, cached: blockslice.NewWhole(data), isCached: true}, request, true
	}
	if read.isCached = read.isCached && request.IsSliceable() && read.cached.BlockSize == request.BlockSize; read.isCached {
		request.Leaves &^= read.cached.Leaves
	}
	return read, request, false
}

// startRead returns a read whose unclaimed fetches the caller must run.
func (c *Client) startRead(request blockslice.Request) pendingRead {
	read, remainder, isAnswered := c.findInMemory(request)
	if isAnswered {
		c.metrics.memoryReadBytes.Add(float64(cmp.Or(request.CountBytes(), len(read.cached.Data))))
	} else {
		read.fetches = c.fetches.joinFetches(remainder)
	}
	return read
}

func (c *Client) waitForRead(ctx context.Context, read pendingRead) (blockslice.Slice, error) {
	result := read.cached
	for index, f := range read.fetches {
		switch err := c.waitForFetch(ctx, f); {
		case errors.Is(err, errFetchAbandoned):
			read = c.startRead(read.request)
			c.runFetches(ctx, claimFetches(read.fetches))
			return c.waitForRead(ctx, read)
		case err != nil:
			return blockslice.Slice{}, err
		case index == 0 && !read.isCached:
			result = f.result
		default:
			result = blockslice.Merge(result, f.result)
		}
	}
	return result, nil
}

// waitForFetch returns errFetchAbandoned only if the caller can take over.
func (c *Client) waitForFetch(ctx context.Context, f *fetch) error {
	if !f.isFinished.Load() {
		select {
		case <-f.done:
		case <-ctx.Done():
			return errkind.NewContextError(ctx, "fetch block "+f.Hash.String())
		}
	}
	switch <-f.done; {
	case !errors.Is(f.err, errFetchAbandoned):
	case ctx.Err() != nil:
		return errkind.NewContextError(ctx, "fetch block "+f.Hash.String())
	case c.Lifetime.Err() != nil:
		return peers.ErrClosed
	}
	return f.err
}

// runFetches finishes each of fetches, which the caller owns.
func (c *Client) runFetches(ctx context.Context, fetches []*fetch) {
	if len(fetches) == 0 {
		return
	}
	var local, remote []*fetch
	for _, f := range fetches {
		if data, isUploading := c.GetPendingBlock(f.Hash); isUploading {
			c.fetches.finishFetch(f, blockslice.NewWhole(data), nil)
		} else if c.Store.Contains(f.Hash) || !f.isScan && c.Cache.Contains(f.Request) {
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
	token := c.Fence.GetToken()
	if result, isStored := c.cutter.readFromStore(f.Request); isStored {
		if !f.isScan {
			c.metrics.storeReadBytes.Add(float64(result.GetEncodedSize()))
			result = c.putThroughFence(c.Cache.PutInMemory, f.Hash, result, token)
		}
		c.fetches.finishFetch(f, result, nil)
	} else if result, isCached := c.Cache.Get(f.Request); isCached {
		c.metrics.diskCacheReadBytes.Add(float64(len(result.Data)))
		c.fetches.finishFetch(f, result, nil)
	}
}
