package fetch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/swarm"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/storage"
)

const (
	// warmBatchSize blocks of the default size fit into the cache's write queue.
	warmBatchSize = 128
	// warmRetryDelay follows a batch from peers that have not swept for the last purge.
	warmRetryDelay = time.Second
)

// warmNeed sorts behind every need that swarm.PredictNeed returns for less than a petabyte.
var warmNeed = swarm.Need{Urgency: swarm.Later, Delay: 365 * 24 * time.Hour}

// Warm implements storage.Blocks. Its blocks are fetched at the lowest priority, and not while the disk cache is backlogged.
func (c *Client) Warm(ctx context.Context, requests []blockslice.Request) (fetchedBytes int64, err error) {
	remote := sliceutil.Filter(requests, func(request blockslice.Request) bool { return !c.Store.Contains(request.Hash) })
	for batch := range slices.Chunk(remote, warmBatchSize) {
		isCached, err := c.warmBatch(ctx, batch, &fetchedBytes)
		for ; err == nil && !isCached; isCached, err = c.warmBatch(ctx, batch, &fetchedBytes) {
			if !goroutine.Sleep(ctx, warmRetryDelay) {
				return fetchedBytes, errkind.NewContextError(ctx, "wait for the holders to sweep for the last purge")
			}
		}
		if err != nil {
			return fetchedBytes, err
		}
	}
	return fetchedBytes, c.Cache.Flush(ctx)
}

func (c *Client) warmBatch(ctx context.Context, requests []blockslice.Request, fetchedBytes *int64) (isCached bool, err error) {
	token, uncachedCount := c.Fence.GetToken(), c.uncachedCount.Load()
	wasCached := sliceutil.Map(requests, c.Cache.Contains)
	blocks, err := c.getAtWarmNeed(ctx, requests)
	for index, block := range blocks {
		if !wasCached[index] {
			*fetchedBytes += int64(len(block.Data))
		}
	}
	if err != nil || c.uncachedCount.Load() != uncachedCount {
		return false, err
	}
	for index, block := range blocks {
		hash := requests[index].Hash
		if !c.Cache.IsOnDisk(hash) && c.Cache.IsBacklogged() { // Concurrent calls exceed the write queue.
			if err := c.Cache.Flush(ctx); err != nil {
				return false, err
			}
		}
		c.putThroughFence(c.Cache.Put, hash, block, token) // it may have been in the memory tier alone
	}
	return c.uncachedCount.Load() == uncachedCount, nil
}

// getAtWarmNeed is GetSlices at the lowest priority. If it fails, it abandons the loads that no reader has promoted.
func (c *Client) getAtWarmNeed(ctx context.Context, requests []blockslice.Request) ([]blockslice.Slice, error) {
	receivedCount := c.receivedCount.Load()
	reads, loads := c.startReads(requests)
	c.runLoadsAtNeed(ctx, loads, warmNeed)
	blocks, err := c.waitForReads(ctx, reads, warmNeed)
	if err == nil {
		return blocks, nil
	}
	for _, request := range requests {
		for _, l := range c.loads.findLoads(request) {
			if c.swarm.getNeed(l) == warmNeed {
				c.finishLoad(l, blockslice.Slice{}, errLoadAbandoned)
			}
		}
	}
	switch {
	case !errors.Is(err, context.DeadlineExceeded):
	case c.Cache.IsBacklogged():
		err = errkind.NewContextError(ctx, "wait for the disk cache to write its queue")
	case c.receivedCount.Load() != receivedCount:
		err = errors.Join(err, storage.ErrPreempted)
	}
	return nil, err
}
