package upload

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/storage"
)

// A block that has three copies, but none on an always-on peer in time, is durable and may be committed. It is still sent
// to those peers, and only the acknowledgement of the save waits for that late copy. A wait before the commit would be
// repeated by each transaction in the queue of a directory.

// maxLateCopyBytes limits, by lane, the blocks that a peer keeps for late copies.
var maxLateCopyBytes = [laneCount]int64{smallLane: 16 << 20, largeLane: maxUploadingBytes}

// lateCopy is the state of a durable block until its first always-on copy is synced or abandoned.
type lateCopy struct {
	done  chan struct{}
	timer *time.Timer
	// token is the upload token when the block became durable. A later purge may have erased the block.
	token purgefence.Token
}

// startLateCopyLocked reports whether a block that is about to finish needs a late copy, and now has one in flight.
func (b *outgoingBlock) startLateCopyLocked() bool {
	uploader := b.upload.uploader
	if b.hasAlwaysOnCopyLocked() {
		return false
	}
	lateBytes, cost := &uploader.lateCopyBytes[b.lane], getBudgetCost(b.block.Data)
	if lateBytes.Add(cost) > maxLateCopyBytes[b.lane] || !b.sendLateCopiesLocked() {
		lateBytes.Add(-cost)
		return false
	}
	b.lateCopy = &lateCopy{done: make(chan struct{}), timer: time.AfterFunc(storage.LateCopyTimeout, b.expireLateCopy), token: uploader.Replicas.GetUploadToken()}
	b.upload.mu.Lock()
	defer b.upload.mu.Unlock()
	if b.upload.lateCopies == nil {
		b.upload.lateCopies = map[*lateCopy]struct{}{}
	}
	b.upload.lateCopies[b.lateCopy] = struct{}{}
	return true
}

func (b *outgoingBlock) hasAlwaysOnCopyLocked() bool {
	return slices.ContainsFunc(b.attempts, func(attempt copyAttempt) bool { return attempt.status == copySynced && attempt.isAlwaysOn() })
}

func (b *outgoingBlock) listPendingAlwaysOnLocked() []copyAttempt {
	return sliceutil.Filter(b.attempts, func(attempt copyAttempt) bool { return attempt.isPending() && attempt.isAlwaysOn() })
}

// sendLateCopiesLocked also asks the always-on peers that no commit waits for. It reports whether any attempt is pending.
func (b *outgoingBlock) sendLateCopiesLocked() bool {
	for len(b.listPendingAlwaysOnLocked()) < bucket.AlwaysOnCopyCount {
		target := b.chooseAlwaysOnTargetLocked(nil, func(target *peers.Peer) int64 { return target.LateCopyRetryTime.Load() })
		if target == nil {
			break
		}
		b.sendToTargetLocked(target)
	}
	return len(b.listPendingAlwaysOnLocked()) > 0
}

// advanceLateCopyLocked follows the result of an attempt.
func (b *outgoingBlock) advanceLateCopyLocked() {
	if b.hasAlwaysOnCopyLocked() || !b.sendLateCopiesLocked() {
		b.endLateCopyLocked()
	}
}

func (b *outgoingBlock) expireLateCopy() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.lateCopy == nil {
		return
	}
	uploader := b.upload.uploader
	for _, attempt := range b.listPendingAlwaysOnLocked() {
		// A peer that has synced other blocks meanwhile only has a backlog.
		if uploader.Peers.GetUptime()-time.Duration(attempt.target.LastStoreTime.Load()) >= storage.LateCopyTimeout {
			uploader.skipAlwaysOnPeer(attempt.target)
		}
	}
	b.endLateCopyLocked()
}

func (b *outgoingBlock) endLateCopyLocked() {
	if !b.isSafeOn(b.appendTargetsLocked(nil, copySynced)) {
		b.upload.uploader.missedAlwaysOnCopies.Inc()
	}
	b.upload.uploader.lateCopyBytes[b.lane].Add(-getBudgetCost(b.block.Data))
	b.upload.mu.Lock()
	delete(b.upload.lateCopies, b.lateCopy)
	b.upload.mu.Unlock()
	b.lateCopy.timer.Stop()
	close(b.lateCopy.done)
	b.lateCopy, b.block.Data = nil, nil
}

// skipAlwaysOnPeer requires no copy on target, which is full or stalled, for alwaysOnRetryDelay.
func (uploader *Uploader) skipAlwaysOnPeer(target *peers.Peer) {
	retryTime := int64(uploader.Peers.GetUptime() + alwaysOnRetryDelay)
	target.AlwaysOnRetryTime.Store(retryTime)
	target.LateCopyRetryTime.Store(retryTime)
}

// HasLateCopies reports whether a durable block still waits for its first always-on copy.
func (u *Upload) HasLateCopies() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return len(u.lateCopies) > 0
}

// WaitForLateCopies returns once those copies are synced or abandoned, or ctx has ended. It also works after Close.
func (u *Upload) WaitForLateCopies(ctx context.Context) {
	u.waitForLateCopiesWhile(ctx, func() bool { return true })
}

func (u *Upload) waitForLateCopiesWhile(ctx context.Context, mustWait func() bool) {
	u.mu.Lock()
	copies := slices.Collect(maps.Keys(u.lateCopies))
	u.mu.Unlock()
	for index := 0; index < len(copies) && mustWait(); index++ {
		select {
		case <-copies[index].done:
		case <-ctx.Done():
			return
		}
	}
}

// throttleLargeBlock keeps a large file from exceeding maxLateCopyBytes, as far as ctx has time to spare.
func (u *Upload) throttleLargeBlock(ctx context.Context) {
	isAtLimit := func() bool {
		return u.uploader.lateCopyBytes[largeLane].Load()+u.uploader.uploadingBytes.Load() >= maxLateCopyBytes[largeLane]/2
	}
	if u.HasLateCopies() && isAtLimit() {
		ctx, cancel := storage.WithLateCopyDeadline(ctx)
		defer cancel()
		u.waitForLateCopiesWhile(ctx, isAtLimit)
	}
}
