package fetch

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/replication/swarm"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/taskstats"
)

const (
	// warmBatchSize bounds the blocks that Warm holds in memory.
	warmBatchSize = 128

	// localReaderCount limits the goroutines that read one batch from the local disk.
	localReaderCount = 4
)

// Get returns a block that it has verified against hash. The bytes are shared and immutable. It fails with
// errkind.NotFound if a continuous member of the bucket and every peer of the Registry lack the block, and with
// errkind.Unavailable if the peers that could have it do not answer.
func (c *Client) Get(ctx context.Context, hash id.Hash) ([]byte, error) {
	read := c.startRead(blockslice.NewWholeRequest(hash), nil)
	c.runAwaitedLoads(ctx, read.loads)
	block, err := c.waitForRead(ctx, &read)
	c.recordReads(ctx, read)
	return block.Data, err
}

// GetMany is Get for many blocks, with one request to each holder.
func (c *Client) GetMany(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	blocks, err := c.GetSlices(ctx, sliceutil.Map(hashes, blockslice.NewWholeRequest), nil)
	return sliceutil.Map(blocks, func(block blockslice.Slice) []byte { return block.Data }), err
}

// GetSlices is GetMany for parts of blocks. It fetches only the leaves that are neither cached nor being fetched. A
// result may have more leaves than were requested, and is valid for the duration of scope.
func (c *Client) GetSlices(ctx context.Context, requests []blockslice.Request, scope *blockbuffer.Scope) ([]blockslice.Slice, error) {
	reads, loads := c.startReads(requests, scope)
	c.runAwaitedLoads(ctx, loads)
	results, err := c.waitForReads(ctx, reads)
	c.recordReads(ctx, reads...)
	if err == nil && scope != nil && scope.FillsPageCache {
		for _, request := range requests {
			c.Cache.MarkDelivered(request, c.Store.Contains)
		}
	}
	return results, err
}

// startReads returns the reads of requests, and all of their loads.
func (c *Client) startReads(requests []blockslice.Request, scope *blockbuffer.Scope) (reads []pendingRead, loads []*load) {
	reads = sliceutil.Map(requests, func(request blockslice.Request) pendingRead { return c.startRead(request, scope) })
	for _, read := range reads {
		loads = append(loads, read.loads...)
	}
	return reads, loads
}

// runAwaitedLoads runs those of loads that have no owner, and raises the priority of the others.
func (c *Client) runAwaitedLoads(ctx context.Context, loads []*load) {
	var owned, joined []*load
	for _, l := range loads {
		if l.isClaimed.Swap(true) {
			joined = append(joined, l)
		} else {
			owned = append(owned, l)
		}
	}
	need := swarm.GetReadNeed(len(loads))
	c.swarm.promoteLoads(joined, need)
	c.runLoads(ctx, owned, need)
}

func (c *Client) waitForReads(ctx context.Context, reads []pendingRead) ([]blockslice.Slice, error) {
	results := make([]blockslice.Slice, len(reads))
	for index := range reads {
		var err error
		if results[index], err = c.waitForRead(ctx, &reads[index]); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// FindLost reports for each block whether Get fails with errkind.NotFound. It searches for all of them at once.
func (c *Client) FindLost(ctx context.Context, hashes []id.Hash) ([]bool, error) {
	isLost := make([]bool, len(hashes))
	reads, loads := c.startReads(sliceutil.Map(hashes, blockslice.NewWholeRequest), nil)
	c.runAwaitedLoads(ctx, loads)
	for index, read := range reads {
		_, err := c.waitForRead(ctx, &read)
		if isLost[index] = errors.Is(err, errkind.NotFound); err != nil && !isLost[index] {
			return nil, err
		}
	}
	return isLost, nil
}

// FetchUncached is GetMany for a scan: it adds nothing to the cache. A block that a complete member of its bucket and
// every other reachable peer lack gives a nil element.
func (c *Client) FetchUncached(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	loads := sliceutil.Map(hashes, func(hash id.Hash) *load { return newLoad(blockslice.NewWholeRequest(hash), true) })
	c.runLoads(ctx, loads, swarm.Need{})
	blocks := make([][]byte, len(hashes))
	for index, l := range loads {
		switch {
		case ctx.Err() != nil:
			return nil, errkind.NewContextError(ctx, "fetch blocks")
		case errors.Is(l.err, errkind.NotFound):
		case l.err != nil:
			return nil, l.err
		case l.result.Data == nil:
			blocks[index] = []byte{}
		default:
			blocks[index] = l.result.Data
		}
	}
	return blocks, nil
}

// Warm returns once the blocks are on the local disk, in the store or in the cache.
func (c *Client) Warm(ctx context.Context, hashes []id.Hash) error {
	remote := sliceutil.Filter(hashes, func(hash id.Hash) bool { return !c.Store.Contains(hash) })
	for batch := range slices.Chunk(remote, warmBatchSize) {
		token := c.Fence.GetToken()
		reads, loads := c.startReads(sliceutil.Map(batch, blockslice.NewWholeRequest), nil)
		c.runAwaitedLoads(ctx, loads)
		blocks, err := c.waitForReads(ctx, reads)
		if err != nil {
			return err
		}
		err = c.Cache.Warm(ctx, func(put func(id.Hash, blockslice.Slice) blockslice.Slice) {
			for index, block := range blocks {
				c.putThroughFence(put, batch[index], block, reads[index].getToken(token))
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// pendingRead is the answer to a request: what was in memory, merged with the results of loads.
type pendingRead struct {
	request  blockslice.Request
	scope    *blockbuffer.Scope
	cached   blockslice.Slice
	isCached bool
	loads    []*load
}

// getToken returns the lowest purge token of the sources of a finished read. localToken is this peer's from before the read.
func (r pendingRead) getToken(localToken purgefence.Token) purgefence.Token {
	token := localToken
	for _, l := range r.loads {
		token = min(token, l.token)
	}
	return token
}

// findInMemory returns a read without loads, and the request for what it lacks. cached is what the memory tier has of the block.
func (c *Client) findInMemory(request blockslice.Request, cached blockslice.Slice, isCached bool) (read pendingRead, remainder blockslice.Request, isAnswered bool) {
	read = pendingRead{request: request, cached: cached, isCached: isCached}
	if isCached && cached.Answers(request) {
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

// startRead returns a read whose unclaimed loads the caller must run.
func (c *Client) startRead(request blockslice.Request, scope *blockbuffer.Scope) pendingRead {
	c.diskReadahead.recordRead(request)
	cached, isCached := c.Cache.GetFromMemory(request.Hash, scope)
	read, remainder, isAnswered := c.findInMemory(request, cached, isCached)
	if read.scope = scope; isAnswered {
		c.metrics.memoryReadBytes.Add(float64(cmp.Or(request.CountBytes(), len(read.cached.Data))))
	} else {
		c.Cache.RecordMemoryMiss(request.Hash)
		read.loads = c.loads.joinLoadsAsReader(remainder, scope)
	}
	return read
}

// waitForRead takes over an abandoned load, and then replaces read.
func (c *Client) waitForRead(ctx context.Context, read *pendingRead) (blockslice.Slice, error) {
	result := read.cached
	for index, l := range read.loads {
		switch err := c.waitForLoad(ctx, l); {
		case errors.Is(err, errLoadAbandoned):
			*read = c.startRead(read.request, read.scope)
			c.runAwaitedLoads(ctx, read.loads)
			return c.waitForRead(ctx, read)
		case err != nil:
			return blockslice.Slice{}, err
		case index == 0 && !read.isCached:
			result = l.result
		default:
			result = blockslice.Merge(result, l.result)
		}
	}
	return result, nil
}

// waitForLoad returns errLoadAbandoned only if the caller can take over.
func (c *Client) waitForLoad(ctx context.Context, l *load) error {
	if !l.isFinished.Load() {
		select {
		case <-l.done:
		case <-c.Lifetime.Done():
			return peers.ErrClosed
		case <-ctx.Done():
			return errkind.NewContextError(ctx, "fetch block "+l.Hash.String())
		}
	}
	switch <-l.done; {
	case !errors.Is(l.err, errLoadAbandoned):
	case ctx.Err() != nil:
		return errkind.NewContextError(ctx, "fetch block "+l.Hash.String())
	case c.Lifetime.Err() != nil:
		return peers.ErrClosed
	}
	return l.err
}

// runLoads finishes each of loads, which the caller owns, or passes it to the scheduler at need.
func (c *Client) runLoads(ctx context.Context, loads []*load, need swarm.Need) {
	if len(loads) == 0 {
		return
	}
	var local, remote []*load
	for _, l := range loads {
		switch {
		case c.finishFromUpload(l):
		case c.Store.Contains(l.Hash) || !l.isScan && c.Cache.Contains(l.Request):
			local = append(local, l)
		default:
			remote = append(remote, l)
			c.recordSlice(l.Request)
		}
	}
	if len(local) == 0 {
		c.loadFromPeers(ctx, remote, need)
		return
	}
	var tasks []func()
	for batch := range slices.Chunk(local, len(local)/localReaderCount+1) {
		tasks = append(tasks, func() {
			for _, l := range batch {
				c.readFromDisk(l)
			}
			c.loadFromPeers(ctx, sliceutil.Filter(batch, func(l *load) bool { return !l.isFinished.Load() }), need)
		})
	}
	if len(remote) > 0 {
		tasks = append(tasks, func() { c.loadFromPeers(ctx, remote, need) })
	}
	goroutine.RunInParallel(tasks, func(task func()) { task() })
}

// finishFromUpload finishes l if this peer is uploading its block, and reports whether it did.
func (c *Client) finishFromUpload(l *load) bool {
	token := c.Fence.GetToken()
	data, isUploading := c.GetPendingBlock(l.Hash)
	if isUploading {
		c.finishLoad(l, blockslice.NewWhole(data), token, nil)
	}
	return isUploading
}

// loadFromPeers asks the holders on the caller's goroutine, unless loads can gain from the scheduler.
func (c *Client) loadFromPeers(ctx context.Context, loads []*load, need swarm.Need) {
	switch {
	case len(loads) == 0:
	case loads[0].isScan || need.Urgency == swarm.Awaited && (!c.swarm.isInCrowd() || isTile(loads)):
		c.fetchFromPeers(ctx, newFetches(loads, replicationpb.ModeAwaited, false))
	default:
		c.swarm.addLoads(loads, need)
	}
}

// isTile reports whether loads are slices. The readers in a crowd seldom need the same ones, and the holders decline those.
func isTile(loads []*load) bool {
	return !slices.ContainsFunc(loads, func(l *load) bool { return l.IsWhole() })
}

// isLocal reports whether this peer probably has the answer to request.
func (c *Client) isLocal(request blockslice.Request) bool {
	return c.Cache.Contains(request) || c.Store.Contains(request.Hash) && !c.Store.IsLost(request.Hash)
}

// newLoadScope returns nil for a scan, whose results are never released and so would only drain the pools.
func newLoadScope(isScan bool) *blockbuffer.Scope {
	if isScan {
		return nil
	}
	return new(blockbuffer.Scope)
}

// readFromDisk finishes l if the local store or cache has an intact copy.
func (c *Client) readFromDisk(l *load) {
	token := c.Fence.GetToken()
	scope := newLoadScope(l.isScan)
	defer scope.Close()
	if result, isStored := c.cutter.readFromStore(l.Request, scope); isStored {
		if !l.isScan {
			c.TaskStatistics.RecordLoad(l.Hash, taskstats.Source{Kind: taskstats.KindStore})
			c.metrics.storeReadBytes.Add(float64(result.GetEncodedSize()))
			result = c.putThroughFence(c.Cache.PutInMemory, l.Hash, result, token)
		}
		c.finishLoad(l, result, token, nil)
	} else if result, isCached := c.Cache.Get(l.Request, scope); isCached {
		c.TaskStatistics.RecordLoad(l.Hash, taskstats.Source{Kind: taskstats.KindDiskCache})
		c.metrics.diskCacheReadBytes.Add(float64(len(result.Data)))
		c.finishLoad(l, result, token, nil)
	}
}
