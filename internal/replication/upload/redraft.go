package upload

import (
	"time"

	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/storage"
)

// This file abandons a steered root whose last holder is late. Its writer drafts the save again, with a nonce for other holders.
// That costs three stores where a substitute costs over 100 calls, so it need not wait as long (journal/cost-of-a-save.md).

// AllowRedraft implements storage.Upload.
func (u *Upload) AllowRedraft() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.allowsRedraft.Store(len(u.blocks) == 1)
}

// tryRedraftLocked reports whether it has failed the block. That needs two synced copies, so the delay is the holder's and not this peer's.
func (b *outgoingBlock) tryRedraftLocked(now time.Duration) bool {
	uploader := b.upload.uploader
	if !b.upload.allowsRedraft.Load() || b.syncedCount != bucket.CopyCount-1 || len(b.attempts) != bucket.CopyCount {
		return false
	}
	for _, attempt := range b.attempts {
		if attempt.status == copyInFlight && now-attempt.startTime >= b.hedgeDelay && uploader.leaveLateHolder(attempt.target, now) && uploader.redraftBudget.TryOptionalRetry() {
			uploader.redraftedBlocks.Inc()
			b.finishLocked(storage.ErrLateHolder)
			return true
		}
	}
	return false
}

// leaveLateHolder reports whether the next steered block will go to a set without holder.
func (uploader *Uploader) leaveLateHolder(holder *peers.Peer, now time.Duration) bool {
	s := &uploader.steering
	s.mu.Lock()
	defer s.mu.Unlock()
	if latency := s.latencies[holder]; latency.pendingTime != 0 {
		latency.isLate = true
		s.latencies[holder] = latency
	}
	uploader.updateSetLocked(now)
	return s.set != nil && !s.set.contains(holder)
}
