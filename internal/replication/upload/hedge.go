package upload

import (
	"time"

	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// This file decides when a copy is late, and another peer is asked in its place.

// After one copy is synced, the others may make no progress for at least minimumStoreHedgeDelay. Those of a large block may
// also take transferTimePerByte for each byte that this peer has in flight, up to maximumBacklogHedgeDelay in all.
const (
	minimumStoreHedgeDelay   = 30 * time.Millisecond
	transferTimePerByte      = 30 * time.Nanosecond // three copies at 100 MB/s
	maximumBacklogHedgeDelay = 500 * time.Millisecond
)

// For loadedPeriod after a peer has been busy with loads, the holders probably are too, and a copy may take loadedHedgeDelay.
const loadedPeriod, loadedHedgeDelay = 15 * time.Second, 300 * time.Millisecond

// substitutionCost is the rpc.RetryBudget.Cost of a hedge. The substitute publishes the bucket, archives the block at once, and
// hands it over, which is over 100 calls. A budget at that price would not cover the failures of a quiet cluster.
const substitutionCost = 10

// unansweredHedgeDelays is how long, by lane, a copy may make no progress while its block has no synced one.
var unansweredHedgeDelays = [laneCount]time.Duration{smallLane: time.Second, largeLane: 5 * time.Second}

func (b *outgoingBlock) getMinimumHedgeDelay() time.Duration {
	if b.lane == smallLane {
		return minimumStoreHedgeDelay
	}
	return min(minimumStoreHedgeDelay+time.Duration(b.upload.uploader.uploadingBytes.Load())*transferTimePerByte, maximumBacklogHedgeDelay)
}

// getProgressTime returns the uptime of the last progress of attempt. One that waits for its turn in this process advances
// as long as the requests to its target do.
func (a *copyAttempt) getProgressTime(now time.Duration) time.Duration {
	startTime := a.startTime
	if a.isAwaitingWindow {
		var hasCall bool
		if startTime, hasCall = a.target.FindOldestCall(replicationpb.StoreMethod); !hasCall {
			return now
		}
	}
	return max(a.startTime, a.target.GetProgressTime(replicationpb.StoreMethod, startTime))
}

// admitHedgeLocked charges the budget for replacing the copy at target. That is free if target is down, if another block has
// just found it late, or if another holder has answered while target is unresponsive or still owes the answer for a replaced copy.
func (b *outgoingBlock) admitHedgeLocked(target *peers.Peer, stalledFor, now time.Duration) bool {
	uploader := b.upload.uploader
	_, isLate := uploader.lateTargets.Load(target)
	return target.WriteBackoff.IsActive(now) || uploader.Peers.IsDown(target) ||
		b.syncedCount > 0 && (isLate || uploader.Peers.IsUnresponsive(target, stalledFor)) || uploader.retryBudget.TryRetry()
}

// hedgeLateCopies replaces the copies that have made no progress for hedgeDelay, as far as the budget allows.
func (b *outgoingBlock) hedgeLateCopies() {
	uploader := b.upload.uploader
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isFinished || len(b.attempts) == 0 {
		return
	}
	now := uploader.Peers.GetUptime()
	if b.tryRedraftLocked(now) {
		return
	}
	age, hasHedged := now-b.startTime, false
	nextDelay := max(age, b.hedgeDelay)
	for index := range b.attempts {
		attempt := &b.attempts[index]
		if attempt.status != copyInFlight || attempt.isIndirect && !b.isSilentLocked(attempt) {
			continue
		}
		delay := b.hedgeDelay
		if !attempt.target.WriteBackoff.IsActive(now) && !uploader.Peers.IsDown(attempt.target) {
			delay = max(delay, uploader.tailLatencies[b.lane].getDelay(now))
			if uploader.Throttle.WasBusyWithin(loadedPeriod) {
				delay = max(delay, loadedHedgeDelay)
			}
		}
		switch stalledFor := now - attempt.getProgressTime(now); {
		case stalledFor < delay:
			nextDelay = min(nextDelay, delay-stalledFor)
		case b.admitHedgeLocked(attempt.target, stalledFor, now):
			attempt.status, hasHedged = copyLate, true
			attempt.target.WriteBackoff.RecordFailure(now)
			uploader.lateTargets.Store(attempt.target, nil)
			uploader.hedgedCopies.Inc()
		default:
			nextDelay = min(nextDelay, b.hedgeDelay, rpc.RetryRefillInterval)
		}
	}
	if hasHedged {
		b.hedgeDelay = max(b.hedgeDelay, age)
	}
	b.hedgeTimer.Reset(nextDelay)
	b.advanceLocked()
}
