package fetch

import (
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/swarm"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	// maxPrefetchCount is the number of blocks with unfinished loads from which prefetches are dropped.
	maxPrefetchCount = 8192
	// prefetchBatchSize is the number of loads whose results stay in memory until the last of them has arrived.
	prefetchBatchSize = 512
	// prefetchInterval is the least time between two batches, which collects a burst of calls into few requests.
	prefetchInterval = time.Millisecond
	// maxDiskReadaheadBytes is the distance beyond which a block on the local disk is not read into memory.
	maxDiskReadaheadBytes = 8 << 20
)

// prefetchQueue has the loads for the next batch, in the order of the calls. A reader claims a queued load that it
// needs, so it never waits for the queue.
type prefetchQueue struct {
	mu            sync.Mutex
	loads         []*load
	isDispatching bool
}

// Prefetch starts to load blocks or slices into the caches, which a reader needs in this order once it has read bytesAhead
// other bytes. A repetition can only raise their priority. It never waits, and drops what exceeds its limit.
func (c *Client) Prefetch(requests []blockslice.Request, bytesAhead int64) {
	var loads []*load
	var needs []swarm.Need
	for _, request := range requests {
		_, remainder, isAnswered := c.findInMemory(request)
		if !isAnswered && c.loads.countBlocks() < maxPrefetchCount && (bytesAhead <= maxDiskReadaheadBytes || !c.isLocal(request)) {
			for _, l := range c.loads.joinLoads(remainder) {
				loads, needs = append(loads, l), append(needs, swarm.PredictNeed(bytesAhead))
			}
		}
		bytesAhead += int64(request.CountBytes())
	}
	if len(loads) == 0 {
		return
	}
	c.swarm.promoteLoads(loads, func(index int) swarm.Need { return needs[index] })
	q := &c.prefetches
	q.mu.Lock()
	defer q.mu.Unlock()
	q.loads = append(q.loads, sliceutil.Filter(loads, func(l *load) bool { return !l.isClaimed.Load() })...)
	if len(q.loads) > 0 && !q.isDispatching {
		q.isDispatching = true
		go c.dispatchPrefetches()
	}
}

func (c *Client) dispatchPrefetches() {
	for batch := c.prefetches.takeBatch(); len(batch) > 0; batch = c.prefetches.takeBatch() {
		go c.runBackgroundLoads(batch)
		goroutine.Sleep(c.Lifetime, prefetchInterval)
	}
}

// takeBatch empties the queue. If it was empty, the next Prefetch starts a new dispatcher.
func (q *prefetchQueue) takeBatch() (batch []*load) {
	q.mu.Lock()
	defer q.mu.Unlock()
	batch, q.loads, q.isDispatching = q.loads, nil, len(q.loads) > 0
	return batch
}

// runBackgroundLoads runs those of loads that no reader claims first. It takes ownership of the list.
func (c *Client) runBackgroundLoads(loads []*load) {
	for batch := range slices.Chunk(loads, prefetchBatchSize) {
		c.runLoads(c.Lifetime, claimLoads(batch))
		clear(batch)
	}
}
