package fetch

import (
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	// maxPrefetchCount is the number of blocks with unfinished fetches from which prefetches are dropped.
	maxPrefetchCount = 8192
	// prefetchBatchSize is the number of fetches whose results stay in memory until the last of them has arrived.
	prefetchBatchSize = 512
	// prefetchInterval is the least time between two batches, which collects a burst of calls into few requests.
	prefetchInterval = time.Millisecond
)

// prefetchQueue has the fetches for the next batch, in the order of the calls. A reader claims a queued fetch that it
// needs, so it never waits for the queue.
type prefetchQueue struct {
	mu            sync.Mutex
	fetches       []*fetch
	isDispatching bool
}

// Prefetch starts to load blocks or slices into the caches. It never waits, and drops what exceeds its limit.
func (c *Client) Prefetch(requests []blockslice.Request) {
	q := &c.prefetches
	q.mu.Lock()
	defer q.mu.Unlock()
	for _, request := range requests {
		for _, f := range c.joinBackgroundFetches(request) {
			if !f.isClaimed.Load() {
				q.fetches = append(q.fetches, f)
			}
		}
	}
	if len(q.fetches) > 0 && !q.isDispatching {
		q.isDispatching = true
		go c.dispatchPrefetches()
	}
}

func (c *Client) dispatchPrefetches() {
	for batch := c.prefetches.takeBatch(); len(batch) > 0; batch = c.prefetches.takeBatch() {
		go c.runBackgroundFetches(batch)
		goroutine.Sleep(c.Lifetime, prefetchInterval)
	}
}

// takeBatch empties the queue. If it was empty, the next Prefetch starts a new dispatcher.
func (q *prefetchQueue) takeBatch() (batch []*fetch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch, q.fetches, q.isDispatching = q.fetches, nil, len(q.fetches) > 0
	return batch
}

// joinBackgroundFetches returns the fetches for request, or nil if it is answered in memory or exceeds the limit. The
// caller must pass the unclaimed ones to runBackgroundFetches.
func (c *Client) joinBackgroundFetches(request blockslice.Request) []*fetch {
	_, remainder, isAnswered := c.findInMemory(request)
	if isAnswered || c.fetches.countBlocks() >= maxPrefetchCount {
		return nil
	}
	return c.fetches.joinFetches(remainder)
}

// runBackgroundFetches runs those of fetches that no reader claims first. It takes ownership of the list.
func (c *Client) runBackgroundFetches(fetches []*fetch) {
	for batch := range slices.Chunk(fetches, prefetchBatchSize) {
		c.runFetches(c.Lifetime, claimFetches(batch))
		clear(batch)
	}
}
