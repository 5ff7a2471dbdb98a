package upload

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	// uploadTimeout is how long a block is retried while too few peers accept it.
	uploadTimeout       = 15 * time.Second
	uploadRetryDelay    = 250 * time.Millisecond
	maxUploadRetryDelay = 2 * time.Second

	// maxTargetCount limits the peers to which one round of attempts sends a block.
	maxTargetCount = 16

	// The receipts of a transaction have a bit for each of this many copies of this many blocks.
	maxReceiptCopyCount, maxReceiptBlockCount = 4, 16

	resolveTimeout = 5 * time.Second

	// alwaysOnRetryDelay is how long no save waits for an always-on peer that was full or timed out.
	alwaysOnRetryDelay = 30 * time.Second

	// directoryMaxAge is how old the list of always-on peers may be for a block whose bucket has moved.
	directoryMaxAge = time.Second
)

// alwaysOnTimeouts is how long, by lane, a block with three copies waits for its always-on ones.
var alwaysOnTimeouts = [laneCount]time.Duration{smallLane: time.Second, largeLane: 3 * time.Second}

type copyStatus byte

const (
	copyInFlight copyStatus = iota
	copyLate                // still in flight, and another peer was asked in its place
	copySynced
	copyFailed
)

type copyAttempt struct {
	target           *peers.Peer
	status           copyStatus
	startTime        time.Duration  // when it was queued; for a large block, when its request began
	isAwaitingWindow bool           // the request of a large block has not begun
	copyBit          receipt.Copies // zero if the target sends no receipt
	isForMember      bool           // the cached locations listed the target as a member
	isSource         bool           // the target passes the block on
	isIndirect       bool           // it is pending, and the target is to get the data from a source; see indirect.go
	requiresMember   bool           // the target is to decline if it is none; see relocation.go
}

func (a copyAttempt) isAlwaysOn() bool { return a.target.IsAlwaysOn.Load() }
func (a copyAttempt) isPending() bool  { return a.status <= copyLate }

// outgoingBlock is the state machine that obtains three synced copies of one block. It has no goroutine: the senders
// and its timer drive it.
type outgoingBlock struct {
	upload  *Upload
	bucket  bucket.Number
	lane    int
	dueTime time.Duration       // orders the queues of large blocks
	budget  *semaphore.Weighted // has been charged for the block
	done    chan struct{}
	// ticket, unless it is zero, asks the first targets for receipts, whose bits start at firstCopyBit.
	ticket       receipt.Ticket
	firstCopyBit int

	mu          sync.Mutex
	block       blockstore.Block
	startTime   time.Duration // when it was put; for a large block, when its first request began
	isSent      bool
	isFinished  bool
	isRelocated bool          // a former member has declined it, and its bucket was located again
	attempts    []copyAttempt // of the current round
	syncedCount int
	hedgeTimer  *time.Timer
	hedgeDelay  time.Duration // how long a copy may make no progress
	lastError   error         // of the current round; errkind.NoSpace takes precedence

	requiredAlwaysOnCount int
	alwaysOnDeadline      time.Duration // zero until three copies are synced
	isAwaitingDirectory   bool

	allowsIndirectCopies bool
	indirection          indirection
}

// newOutgoingBlock requires the lock of upload.
func newOutgoingBlock(upload *Upload, block blockstore.Block, budget *semaphore.Weighted) *outgoingBlock {
	uploader := upload.uploader
	now := uploader.Peers.GetUptime()
	isLaterLargeBlock := getLane(block.Data) == largeLane && upload.putBytes.Load()-getBudgetCost(block.Data) >= directUploadBytes
	return &outgoingBlock{
		allowsIndirectCopies: isLaterLargeBlock && uploader.AllowsIndirectCopies(),
		upload:               upload, block: block, bucket: uploader.Layout.GetBucket(block.Hash), lane: getLane(block.Data), startTime: now,
		dueTime: now + min(time.Duration(upload.pendingBytes)*queueDelayPerByte, maxQueueDelay), budget: budget, done: make(chan struct{}),
	}
}

// start returns the copies whose receipts prove the block durable, or zero.
func (b *outgoingBlock) start() (required receipt.Copies) {
	uploader := b.upload.uploader
	if uploader.Locator.IsVacant(b.bucket) {
		uploader.Locator.RecordMisses(locator.BulkLoadMissCount)
		go b.resolveAndStartRound()
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.startRoundLocked(nil)
	targets := b.appendTargetsLocked(make([]*peers.Peer, 0, maxReceiptCopyCount), copyInFlight)
	if b.ticket == (receipt.Ticket{}) || len(targets) > maxReceiptCopyCount || !b.isSafeOn(targets) {
		return 0
	}
	if b.requiredAlwaysOnCount < uploader.countPossibleAlwaysOnCopies() {
		return 0 // only the answers show whether the bucket has moved to always-on peers
	}
	for index := range b.attempts {
		b.attempts[index].copyBit = 1 << (b.firstCopyBit + index)
		required |= b.attempts[index].copyBit
	}
	return required
}

// isSafeOn reports whether copies on holders complete the block.
func (b *outgoingBlock) isSafeOn(holders []*peers.Peer) bool {
	table := b.upload.uploader.Peers
	return table.CountCopies(holders) >= bucket.CopyCount && table.CountAlwaysOnCopies(holders) >= b.requiredAlwaysOnCount
}

func (b *outgoingBlock) resolveAndStartRound() {
	uploader := b.upload.uploader
	ctx, cancel := context.WithTimeout(uploader.Lifetime, resolveTimeout)
	defer cancel()
	err := uploader.ResolveMembers(ctx, b.bucket) // without members, substitutes take the block
	b.mu.Lock()
	defer b.mu.Unlock()
	b.startRoundLocked(err)
}

func (b *outgoingBlock) startRoundLocked(resolveErr error) {
	b.attempts, b.lastError = make([]copyAttempt, 0, bucket.CopyCount), resolveErr
	b.syncedCount, b.requiredAlwaysOnCount = 0, b.upload.uploader.countRequiredAlwaysOnCopies(b.bucket)
	b.hedgeDelay = unansweredHedgeDelays[b.lane]
	b.hedgeTimer = time.AfterFunc(b.hedgeDelay, b.hedgeLateCopies)
	b.upload.uploader.retryBudget.RecordRequests(bucket.CopyCount)
	b.advanceLocked()
}

// beginCopy returns the block and its attempt at target, unless it needs no further copy.
func (b *outgoingBlock) beginCopy(target *peers.Peer) (block blockstore.Block, _ copyAttempt, isNeeded bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isFinished {
		return block, copyAttempt{}, false
	}
	attempt := &b.attempts[b.findAttemptLocked(target)]
	if attempt.isAwaitingWindow {
		attempt.isAwaitingWindow, attempt.startTime = false, b.upload.uploader.Peers.GetUptime()
		if !b.isSent {
			b.isSent, b.startTime = true, attempt.startTime
		}
	}
	attempt.isSource = b.indirection.source == target
	return b.block, *attempt, true
}

// recordResult is called once for each attempt. isSubstitute is what target answered for the whole request.
func (b *outgoingBlock) recordResult(target *peers.Peer, isSubstitute bool, err error) {
	uploader := b.upload.uploader
	b.mu.Lock()
	defer b.mu.Unlock()
	attempt := &b.attempts[b.findAttemptLocked(target)]
	if attempt.isForMember && (isSubstitute || err != nil) {
		uploader.Locator.MarkStale(b.bucket)
	}
	if now := uploader.Peers.GetUptime(); attempt.status == copyLate && err == nil {
		uploader.tailLatencies[b.lane].recordUnnecessaryHedge(target, now-attempt.startTime, now)
	}
	if b.isFinished {
		return
	}
	if err != nil {
		if attempt.status = copyFailed; !errors.Is(b.lastError, errkind.NoSpace) {
			b.lastError = err
		}
		if errors.Is(err, errkind.NoSpace) {
			target.AlwaysOnRetryTime.Store(int64(uploader.Peers.GetUptime() + alwaysOnRetryDelay))
		}
	} else {
		if attempt.status == copyInFlight {
			target.WriteBackoff.RecordSuccess()
		}
		attempt.status = copySynced
		if isSubstitute && attempt.isForMember { // the bucket may have moved to always-on peers
			b.requiredAlwaysOnCount = max(b.requiredAlwaysOnCount, uploader.countPossibleAlwaysOnCopies())
			if b.requiredAlwaysOnCount < bucket.AlwaysOnCopyCount && !b.isAwaitingDirectory {
				b.isAwaitingDirectory = true
				go b.waitForDirectory()
			}
		}
		// The time that the block waited for dead peers says nothing of live ones, and would delay the next substitution.
		latency, estimator := uploader.Peers.GetUptime()-attempt.startTime, &uploader.storeLatencies[b.lane]
		if b.syncedCount++; b.syncedCount == bucket.CopyCount-1 { // the median, which one slow peer cannot raise
			estimator.AddSample(min(latency, max(b.getMinimumHedgeDelay(), estimator.GetUpperBound())))
		}
		// A copy is late only relative to a synced one, so a stall that affects all peers causes no substitution.
		b.hedgeDelay = max(b.getMinimumHedgeDelay(), 2*latency, 2*estimator.GetUpperBound())
		if b.hedgeTimer.Reset(b.hedgeDelay); b.indirection.hasResent { // The source may have been late for long enough already.
			b.hedgeTimer.Reset(b.hedgeDelay / 4)
		}
	}
	b.advanceLocked()
}

// waitForDirectory requires copies on the always-on peers that were marked since this peer last listed them.
func (b *outgoingBlock) waitForDirectory() {
	uploader := b.upload.uploader
	select {
	case <-uploader.directoryRefresh.DoChan("", func() (any, error) {
		uploader.AlwaysOn.Refresh(uploader.Lifetime, directoryMaxAge)
		return struct{}{}, nil
	}):
	case <-time.After(alwaysOnTimeouts[smallLane]):
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.isAwaitingDirectory = false; !b.isFinished && len(b.attempts) > 0 {
		b.requiredAlwaysOnCount = max(b.requiredAlwaysOnCount, uploader.countPossibleAlwaysOnCopies())
		b.advanceLocked()
	}
}

// advanceLocked finishes the block, or sends it to further peers until three copies are synced or on time.
func (b *outgoingBlock) advanceLocked() {
	uploader := b.upload.uploader
	synced := b.appendTargetsLocked(make([]*peers.Peer, 0, maxTargetCount), copySynced)
	syncedCount := uploader.Peers.CountCopies(synced)
	isDurable := syncedCount >= bucket.CopyCount
	if b.isSafeOn(synced) {
		if !b.isAwaitingDirectory {
			b.finishLocked(nil)
		}
		return
	}
	b.sendToFurtherTargetsLocked(b.appendTargetsLocked(synced, copyInFlight))
	if isDurable {
		b.waitForAlwaysOnCopyLocked()
	} else if !slices.ContainsFunc(b.attempts, copyAttempt.isPending) {
		b.endRoundLocked(syncedCount)
	}
}

// waitForAlwaysOnCopyLocked finishes a block that has three copies, unless an always-on one may still arrive in time.
func (b *outgoingBlock) waitForAlwaysOnCopyLocked() {
	now := b.upload.uploader.Peers.GetUptime()
	pending := sliceutil.Filter(b.attempts, func(attempt copyAttempt) bool { return attempt.isPending() && attempt.isAlwaysOn() })
	if b.alwaysOnDeadline == 0 {
		b.alwaysOnDeadline = now + alwaysOnTimeouts[b.lane]
	}
	if len(pending) > 0 && now < b.alwaysOnDeadline {
		b.hedgeTimer.Reset(min(max(b.getMinimumHedgeDelay(), now-b.startTime), b.alwaysOnDeadline-now))
		return
	}
	for _, attempt := range pending {
		attempt.target.AlwaysOnRetryTime.Store(int64(now + alwaysOnRetryDelay))
	}
	b.upload.uploader.missedAlwaysOnCopies.Inc()
	b.finishLocked(nil)
}

// endRoundLocked fails the block or schedules another round, after every attempt has ended.
func (b *outgoingBlock) endRoundLocked(syncedCount int) {
	uploader := b.upload.uploader
	kind, cause := errkind.Unavailable, b.lastError
	if errors.Is(cause, errkind.NoSpace) {
		kind = errkind.NoSpace
	} else if cause == nil {
		cause = errors.New("no peer on another machine is reachable")
	}
	age := uploader.Peers.GetUptime() - b.startTime
	isTimeout := age > uploadTimeout && !b.upload.hasNoTimeout.Load()
	if kind == errkind.NoSpace || isTimeout || uploader.Lifetime.Err() != nil || b.upload.getFailure() != nil {
		b.finishLocked(kind.Errorf("block %s is stored on %d of the required %d peers: %w", b.block.Hash, syncedCount, bucket.CopyCount, cause))
		return
	}
	b.hedgeTimer.Stop()
	b.attempts = nil
	go func() {
		goroutine.Sleep(uploader.Lifetime, goroutine.AddJitter(min(uploadRetryDelay+age/4, maxUploadRetryDelay)))
		b.resolveAndStartRound()
	}()
}

func (b *outgoingBlock) finishLocked(err error) {
	b.hedgeTimer.Stop()
	b.upload.finishBlock(b.block, b.budget, err)
	b.isFinished, b.block.Data = true, nil
	close(b.done)
}

func (b *outgoingBlock) findAttemptLocked(target *peers.Peer) int {
	return slices.IndexFunc(b.attempts, func(attempt copyAttempt) bool { return attempt.target == target })
}

func (b *outgoingBlock) appendTargetsLocked(targets []*peers.Peer, status copyStatus) []*peers.Peer {
	for _, attempt := range b.attempts {
		if attempt.status == status {
			targets = append(targets, attempt.target)
		}
	}
	return targets
}
