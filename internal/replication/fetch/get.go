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
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/replication/swarm"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// localReaderCount limits the goroutines that read one batch from the local disk.
const localReaderCount = 4

var awaitedNeed = swarm.Need{Urgency: swarm.Awaited}

// Get returns a block that it has verified against hash. The bytes are shared and immutable. It fails with
// errkind.NotFound if a continuous member of the bucket and every peer of the Registry lack the block, and with
// errkind.Unavailable if the peers that could have it do not answer.
func (c *Client) Get(ctx context.Context, hash id.Hash) ([]byte, error) {
	read := c.startRead(blockslice.NewWholeRequest(hash))
	c.runLoadsAtNeed(ctx, read.loads, awaitedNeed)
	block, err := c.waitForRead(ctx, read, awaitedNeed)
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
	reads, loads := c.startReads(requests)
	c.runLoadsAtNeed(ctx, loads, awaitedNeed)
	return c.waitForReads(ctx, reads, awaitedNeed)
}

// startReads returns the reads of requests, and all of their loads.
func (c *Client) startReads(requests []blockslice.Request) (reads []pendingRead, loads []*load) {
	reads = sliceutil.Map(requests, c.startRead)
	for _, read := range reads {
		loads = append(loads, read.loads...)
	}
	return reads, loads
}

// runLoadsAtNeed raises the priority of loads to need, and runs those that have no owner.
func (c *Client) runLoadsAtNeed(ctx context.Context, loads []*load, need swarm.Need) {
	if len(loads) > 0 {
		if need == awaitedNeed {
			need = swarm.GetReadNeed(len(loads))
		}
		c.swarm.promoteLoads(loads, func(int) swarm.Need { return need })
		c.runLoads(ctx, claimLoads(loads))
	}
}

func (c *Client) waitForReads(ctx context.Context, reads []pendingRead, need swarm.Need) ([]blockslice.Slice, error) {
	results := make([]blockslice.Slice, len(reads))
	for index, read := range reads {
		var err error
		if results[index], err = c.waitForRead(ctx, read, need); err != nil {
			return nil, err
		}
	}
	return results, nil
}

// FindLost reports for each block whether Get fails with errkind.NotFound. It searches for all of them at once.
func (c *Client) FindLost(ctx context.Context, hashes []id.Hash) ([]bool, error) {
	isLost := make([]bool, len(hashes))
	reads, loads := c.startReads(sliceutil.Map(hashes, blockslice.NewWholeRequest))
	c.runLoadsAtNeed(ctx, loads, awaitedNeed)
	for index, read := range reads {
		_, err := c.waitForRead(ctx, read, awaitedNeed)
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
	c.runLoads(ctx, loads)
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

// pendingRead is the answer to a request: what was in memory, merged with the results of loads.
type pendingRead struct {
	request  blockslice.Request
	cached   blockslice.Slice
	isCached bool
	loads    []*load
}

// findInMemory returns a read without loads, and the request for what it lacks.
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

// startRead returns a read whose unclaimed loads the caller must run.
func (c *Client) startRead(request blockslice.Request) pendingRead {
	read, remainder, isAnswered := c.findInMemory(request)
	if isAnswered {
		c.metrics.memoryReadBytes.Add(float64(cmp.Or(request.CountBytes(), len(read.cached.Data))))
	} else {
		read.loads = c.loads.joinLoads(remainder)
	}
	return read
}

// waitForRead takes over an abandoned load at need.
func (c *Client) waitForRead(ctx context.Context, read pendingRead, need swarm.Need) (blockslice.Slice, error) {
	result := read.cached
	for index, l := range read.loads {
		switch err := c.waitForLoad(ctx, l); {
		case errors.Is(err, errLoadAbandoned):
			read = c.startRead(read.request)
			c.runLoadsAtNeed(ctx, read.loads, need)
			return c.waitForRead(ctx, read, need)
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

// runLoads finishes each of loads, which the caller owns, or passes it to the scheduler.
func (c *Client) runLoads(ctx context.Context, loads []*load) {
	if len(loads) == 0 {
		return
	}
	var local, remote []*load
	for _, l := range loads {
		if data, isUploading := c.GetPendingBlock(l.Hash); isUploading {
			c.finishLoad(l, blockslice.NewWhole(data), nil)
		} else if c.Store.Contains(l.Hash) || !l.isScan && c.Cache.Contains(l.Request) {
			local = append(local, l)
		} else {
			remote = append(remote, l)
		}
	}
	if len(local) == 0 {
		c.loadFromPeers(ctx, remote)
		return
	}
	var tasks []func()
	for batch := range slices.Chunk(local, len(local)/localReaderCount+1) {
		tasks = append(tasks, func() {
			for _, l := range batch {
				c.readFromDisk(l)
			}
			c.loadFromPeers(ctx, sliceutil.Filter(batch, func(l *load) bool { return !l.isFinished.Load() }))
		})
	}
	if len(remote) > 0 {
		tasks = append(tasks, func() { c.loadFromPeers(ctx, remote) })
	}
	goroutine.RunInParallel(tasks, func(task func()) { task() })
}

func (c *Client) loadFromPeers(ctx context.Context, loads []*load) {
	if len(loads) > 0 {
		c.fetchFromPeers(ctx, newFetches(c.swarm.addLoads(loads), replicationpb.ModeAwaited, false))
	}
}

// isLocal reports whether this peer probably has the answer to request.
func (c *Client) isLocal(request blockslice.Request) bool {
	return c.Store.Contains(request.Hash) || c.Cache.Contains(request)
}

// readFromDisk finishes l if the local store or cache has an intact copy.
func (c *Client) readFromDisk(l *load) {
	token := c.Fence.GetToken()
	if result, isStored := c.cutter.readFromStore(l.Request); isStored {
		if !l.isScan {
			c.metrics.storeReadBytes.Add(float64(result.GetEncodedSize()))
			result = c.putThroughFence(c.Cache.PutInMemory, l.Hash, result, token)
		}
		c.finishLoad(l, result, nil)
	} else if result, isCached := c.Cache.Get(l.Request); isCached {
		c.metrics.diskCacheReadBytes.Add(float64(len(result.Data)))
		c.finishLoad(l, result, nil)
	}
}
