package upload

import (
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicas"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

// This file lets a writer send a large block once, to one of its targets: the source. When that has it, the other targets get
// indirect stores, and take the data from the source. Each still answers the writer itself. An indirect copy that fails or
// waits too long for its source becomes a direct one (journal/send-once.md).

const (
	// The blocks within the first directUploadBytes of an upload go to each holder directly, which saves two round trips.
	directUploadBytes = 192 << 10
	// indirectStallTimeout is how long the indirect copies of a block may all wait for their source. Their targets report its progress every 300 ms.
	indirectStallTimeout = 500 * time.Millisecond
)

// indirection is the state of a block's indirect copies. The block's lock guards it.
type indirection struct {
	source *peers.Peer
	timer  *time.Timer
	// isRequested is set once the source has the block, and hasSyncedCopy once an indirect copy is synced.
	isRequested, hasSyncedCopy bool
	// hasResent is set once an indirect copy has become a direct one.
	hasResent bool
}

// dispatchLocked queues the attempts from firstIndex on, except for those that it makes indirect.
func (b *outgoingBlock) dispatchLocked(firstIndex int) {
	uploader := b.upload.uploader
	if firstIndex == 0 && b.allowsIndirectCopies {
		b.allowsIndirectCopies = false // A later round follows a failure.
		b.chooseIndirectCopiesLocked()
	}
	for _, attempt := range b.attempts[firstIndex:] {
		if !attempt.isIndirect {
			uploader.enqueueBlock(attempt.target, b)
		}
	}
}

// chooseIndirectCopiesLocked prefers a source in this peer's zone. The hash spreads a bucket's blocks over its holders.
func (b *outgoingBlock) chooseIndirectCopiesLocked() {
	table := b.upload.uploader.Peers
	now := table.GetUptime()
	var source *peers.Peer
	for offset := range b.attempts {
		target := b.attempts[(int(b.block.Hash[len(b.block.Hash)-1])+offset)%len(b.attempts)].target
		isPrompt := target != table.Self && !table.IsDown(target) && !target.WriteBackoff.IsActive(now) && !target.SourceBackoff.IsActive(now)
		if isPrompt && (source == nil || source.Zone != table.Self.Zone && target.Zone == table.Self.Zone) {
			source = target
		}
	}
	if source == nil {
		return
	}
	for index := range b.attempts {
		attempt := &b.attempts[index]
		attempt.isIndirect = attempt.target != source && attempt.target != table.Self
	}
	b.indirection = indirection{source: source, timer: time.AfterFunc(b.getIndirectTimeoutLocked(nil), b.replaceLateIndirectCopies)}
}

// isSilentLocked reports whether the target of an indirect attempt has not reacted to its request. That is not the source's
// fault, so it is hedged like a direct copy.
func (b *outgoingBlock) isSilentLocked(attempt *copyAttempt) bool {
	return b.indirection.isRequested && attempt.target.GetProgressTime(replicationpb.StoreIndirectlyMethod, attempt.startTime) == attempt.startTime
}

// getIndirectTimeoutLocked returns how long the source, or later attempt, may make no progress. attempt is nil for the least such time.
func (b *outgoingBlock) getIndirectTimeoutLocked(attempt *copyAttempt) time.Duration {
	uploader := b.upload.uploader
	timeout := max(b.getMinimumHedgeDelay(), uploader.tailLatencies[largeLane].getDelay(uploader.Peers.GetUptime()))
	switch {
	case attempt == nil || !b.indirection.isRequested:
		return timeout
	case b.indirection.hasSyncedCopy && !b.isSilentLocked(attempt):
		return max(timeout, b.hedgeDelay)
	}
	return max(timeout, indirectStallTimeout)
}

// replaceLateIndirectCopies sends the block directly to each target whose indirect copy has stalled.
func (b *outgoingBlock) replaceLateIndirectCopies() {
	b.mu.Lock()
	defer b.mu.Unlock()
	now, nextDelay := b.upload.uploader.Peers.GetUptime(), b.getIndirectTimeoutLocked(nil)
	for index := range b.attempts {
		attempt := &b.attempts[index]
		if !attempt.isIndirect || b.isFinished {
			continue
		}
		var progressTime time.Duration
		if b.indirection.isRequested {
			progressTime = attempt.target.GetProgressTime(replicationpb.StoreIndirectlyMethod, attempt.startTime)
		} else if sourceIndex := b.findAttemptLocked(b.indirection.source); sourceIndex >= 0 {
			progressTime = b.attempts[sourceIndex].getProgressTime(now)
		}
		timeout := b.getIndirectTimeoutLocked(attempt)
		if stalledFor := now - progressTime; stalledFor < timeout {
			nextDelay = min(nextDelay, timeout-stalledFor)
		} else {
			b.sendDirectlyLocked(attempt)
		}
	}
	if b.hasIndirectCopyLocked() {
		b.indirection.timer.Reset(nextDelay)
	}
}

func (b *outgoingBlock) hasIndirectCopyLocked() bool {
	return !b.isFinished && slices.ContainsFunc(b.attempts, func(attempt copyAttempt) bool { return attempt.isIndirect })
}

// sendDirectlyLocked turns an indirect attempt into a direct one. The result of its indirect store is then ignored.
func (b *outgoingBlock) sendDirectlyLocked(attempt *copyAttempt) {
	uploader := b.upload.uploader
	now := uploader.Peers.GetUptime()
	if !b.indirection.hasSyncedCopy && !uploader.Peers.IsDown(attempt.target) {
		b.indirection.source.SourceBackoff.RecordFailure(now)
	}
	attempt.isIndirect, attempt.isAwaitingWindow, attempt.startTime = false, true, now
	b.indirection.hasResent = true
	uploader.resentCopies.Inc()
	uploader.enqueueBlock(attempt.target, b)
	b.hedgeTimer.Reset(b.hedgeDelay)
}

// abandonSource follows a failed store of b at target. The indirect copies that depend on that become direct.
func (b *outgoingBlock) abandonSource(target *peers.Peer) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for index := range b.attempts {
		if attempt := &b.attempts[index]; attempt.isIndirect && b.indirection.source == target && !b.isFinished {
			b.sendDirectlyLocked(attempt)
		}
	}
}

// indirectBatch is one indirect store.
type indirectBatch struct {
	outgoing []*outgoingBlock
	blocks   []blockstore.Block
	options  replicas.StoreOptions
}

// beginIndirectCopies adds those of b to batches, if source is their source and they have not begun.
func (b *outgoingBlock) beginIndirectCopies(source *peers.Peer, batches map[*peers.Peer]*indirectBatch) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.indirection.source != source || b.indirection.isRequested || !b.hasIndirectCopyLocked() {
		return
	}
	b.indirection.isRequested = true
	for index := range b.attempts {
		attempt := &b.attempts[index]
		if !attempt.isIndirect {
			continue
		}
		attempt.isAwaitingWindow, attempt.startTime = false, b.upload.uploader.Peers.GetUptime()
		batch := batches[attempt.target]
		if batch == nil {
			batch = &indirectBatch{options: replicas.StoreOptions{Source: source, Receipts: map[receipt.Ticket]receipt.Copies{}, RequiresMember: true}}
			batches[attempt.target] = batch
		}
		block := b.block
		block.Data = nil
		batch.outgoing, batch.blocks = append(batch.outgoing, b), append(batch.blocks, block)
		if batch.options.RequiresMember = batch.options.RequiresMember && attempt.requiresMember; attempt.copyBit != 0 {
			batch.options.Receipts[b.ticket] |= attempt.copyBit
		}
	}
}

// startIndirectStores follows the arrival of batch at source.
func (uploader *Uploader) startIndirectStores(source *peers.Peer, batch []queuedBlock) {
	token, batches := uploader.Replicas.GetUploadToken(), map[*peers.Peer]*indirectBatch{}
	for _, queued := range batch {
		queued.beginIndirectCopies(source, batches)
	}
	for target, indirect := range batches {
		go func() {
			isSubstitute, err := uploader.Replicas.StoreWithOptions(target, indirect.blocks, token, indirect.options)
			uploader.lateTargets.Delete(target)
			for _, b := range indirect.outgoing {
				if b.endIndirectCopy(target, err) {
					b.recordResult(target, isSubstitute, nil)
				}
			}
		}()
	}
}

// endIndirectCopy reports whether the indirect store at target has succeeded, and is the result of its attempt.
func (b *outgoingBlock) endIndirectCopy(target *peers.Peer, err error) (isSynced bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	index := b.findAttemptLocked(target)
	if index < 0 || !b.attempts[index].isIndirect {
		return false
	}
	if b.isFinished {
		return err == nil // The result shows whether its hedge was unnecessary.
	}
	if err != nil {
		b.sendDirectlyLocked(&b.attempts[index])
		return false
	}
	b.attempts[index].isIndirect, b.indirection.hasSyncedCopy = false, true
	b.indirection.source.SourceBackoff.RecordSuccess()
	if b.hasIndirectCopyLocked() {
		b.indirection.timer.Reset(b.getMinimumHedgeDelay())
	} else {
		b.indirection.timer.Stop()
	}
	return true
}
