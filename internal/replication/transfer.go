package replication

import (
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/id"
)

// maxActiveTransfers limits the buckets that a peer copies at once.
const maxActiveTransfers = 4

// urgentRateFactor multiplies the repair rate while this peer copies a bucket from its last complete member. The risk of
// losing that member is proportional to the duration of the copy (journal/large-tree.md).
const urgentRateFactor = 8

// transfer is background copying into or out of one bucket.
type transfer struct {
	bucket        bucket
	completeCount int // the bucket with the fewest complete members goes first
	run           func(context.Context) error
}

// transferQueue has the transfers of the latest round. One that fails is planned again by the next.
type transferQueue struct {
	mu      sync.Mutex
	waiting []transfer
	active  []bucket

	// isUrgent speeds up all transfers, because an urgent one may wait for an active one.
	isUrgent atomic.Bool
}

// scheduleTransfers replaces the waiting transfers.
func (s *Service) scheduleTransfers(transfers []transfer) {
	slices.SortStableFunc(transfers, func(a, b transfer) int { return a.completeCount - b.completeCount })
	queue := &s.transferQueue
	queue.isUrgent.Store(len(transfers) > 0 && transfers[0].completeCount <= 1)
	queue.mu.Lock()
	defer queue.mu.Unlock()
	queue.waiting = slices.DeleteFunc(transfers, func(t transfer) bool { return slices.Contains(queue.active, t.bucket) })
	s.startTransfersLocked()
}

func (s *Service) startTransfersLocked() {
	queue := &s.transferQueue
	for len(queue.active) < maxActiveTransfers && len(queue.waiting) > 0 && s.lifetime.Err() == nil {
		next := queue.waiting[0]
		queue.waiting, queue.active = queue.waiting[1:], append(queue.active, next.bucket)
		s.loops.Go(func() {
			if err := next.run(s.lifetime); err != nil {
				s.config.Logger.Debug("a bucket transfer failed", "bucket", next.bucket, "error", err)
			}
			queue.mu.Lock()
			defer queue.mu.Unlock()
			queue.active = slices.DeleteFunc(queue.active, func(b bucket) bool { return b == next.bucket })
			s.startTransfersLocked()
		})
	}
}

// throttleBatches yields entries in batches that fit one request, at the repair rate. It stops when ctx ends.
func (s *Service) throttleBatches(ctx context.Context, entries []blockstore.Entry) iter.Seq[[]blockstore.Entry] {
	return func(yield func([]blockstore.Entry) bool) {
		for len(entries) > 0 {
			count, size := 0, 0
			for ; count < len(entries) && size < maxBatchBytes; count++ {
				size += int(entries[count].Size) + blockOverheadBytes
			}
			if s.transferQueue.isUrgent.Load() {
				size /= urgentRateFactor
			}
			if !waitForTokens(ctx, s.repairLimiter, size) || !yield(entries[:count]) {
				return
			}
			entries = entries[count:]
		}
	}
}

func listEntryHashes(entries []blockstore.Entry) []id.Hash {
	return mapSlice(entries, func(entry blockstore.Entry) id.Hash { return entry.Hash })
}
