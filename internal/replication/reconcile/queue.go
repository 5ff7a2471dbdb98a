package reconcile

import (
	"context"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// maxActiveTransfers limits the buckets that a peer copies at once.
const maxActiveTransfers = 4

// urgentRateFactor multiplies the repair rate while this peer copies a bucket from its last complete member. The risk of
// losing that member is proportional to the duration of the copy (journal/large-tree.md).
const urgentRateFactor = 8

// noSpaceRetryDelay is how long a transfer that found a peer full is not repeated.
const noSpaceRetryDelay = time.Minute

// Transfer is background copying into or out of one bucket.
type Transfer struct {
	Bucket        bucket.Number
	CompleteCount int // the bucket with the fewest complete members goes first
	Run           func(context.Context) error
}

// transferQueue has the transfers of the latest round. One that fails is planned again by the next.
type transferQueue struct {
	mu         sync.Mutex
	waiting    []Transfer
	active     []bucket.Number
	retryTimes map[bucket.Number]time.Time // of the buckets whose last transfer found a peer full

	// isUrgent speeds up all transfers, because an urgent one may wait for an active one.
	isUrgent atomic.Bool
}

// ScheduleTransfers replaces the waiting transfers.
func (c *Copier) ScheduleTransfers(transfers []Transfer) {
	slices.SortStableFunc(transfers, func(a, b Transfer) int { return a.CompleteCount - b.CompleteCount })
	queue := &c.transferQueue
	queue.isUrgent.Store(len(transfers) > 0 && transfers[0].CompleteCount <= 1)
	queue.mu.Lock()
	defer queue.mu.Unlock()
	maps.DeleteFunc(queue.retryTimes, func(_ bucket.Number, retryTime time.Time) bool { return time.Now().After(retryTime) })
	queue.waiting = slices.DeleteFunc(transfers, func(t Transfer) bool {
		return slices.Contains(queue.active, t.Bucket) || time.Now().Before(queue.retryTimes[t.Bucket])
	})
	c.startTransfersLocked()
}

func (c *Copier) startTransfersLocked() {
	queue := &c.transferQueue
	for len(queue.active) < maxActiveTransfers && len(queue.waiting) > 0 && c.Lifetime.Err() == nil {
		next := queue.waiting[0]
		queue.waiting, queue.active = queue.waiting[1:], append(queue.active, next.Bucket)
		c.running.Go(func() {
			err := next.Run(c.Lifetime)
			if err != nil {
				c.Logger.Debug("a bucket transfer failed", "bucket", next.Bucket, "error", err)
			}
			queue.mu.Lock()
			defer queue.mu.Unlock()
			if errors.Is(err, errkind.NoSpace) {
				queue.retryTimes[next.Bucket] = time.Now().Add(noSpaceRetryDelay)
			}
			queue.active = slices.DeleteFunc(queue.active, func(b bucket.Number) bool { return b == next.Bucket })
			c.startTransfersLocked()
		})
	}
}

// throttleBatches yields entries in batches that fit one request, at the repair rate and, unless a last copy is
// being repaired, at that of the throttle. It stops when ctx ends.
func (c *Copier) throttleBatches(ctx context.Context, entries []blockstore.Entry) iter.Seq[[]blockstore.Entry] {
	return func(yield func([]blockstore.Entry) bool) {
		for len(entries) > 0 {
			count, size := 0, 0
			for ; count < len(entries) && size < replicationpb.MaxBatchBytes; count++ {
				size += int(entries[count].Size) + replicationpb.BlockOverheadBytes
			}
			if c.transferQueue.isUrgent.Load() {
				size /= urgentRateFactor
			} else if !c.Throttle.WaitForBytes(ctx, size) {
				return
			}
			if !goroutine.WaitForTokens(ctx, c.repairLimiter, size) || !yield(entries[:count]) {
				return
			}
			entries = entries[count:]
		}
	}
}

func listEntryHashes(entries []blockstore.Entry) []id.Hash {
	return sliceutil.Map(entries, func(entry blockstore.Entry) id.Hash { return entry.Hash })
}
