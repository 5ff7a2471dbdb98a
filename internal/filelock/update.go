package filelock

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	// checkInterval is the longest time for which a peer with waiters does not read the file's records.
	checkInterval = 5 * time.Second
	// pollInterval replaces it behind a holder that sends no notification, and behind a session that is about to expire.
	pollInterval = 100 * time.Millisecond
)

// update is one attempt to serve the requests on a file, with at most one change to its records.
type update struct {
	file        *lockedFile
	requests    []*request
	wasNotified bool
}

func (u *update) run(ctx context.Context) error {
	f := u.file
	if err := u.prepareSession(ctx); err != nil {
		return err
	}
	if f.session == nil {
		u.finishRequests(&schedule{}, pointer.Commit{}, nil)
		return nil
	}
	planned, err := u.planRequests(ctx)
	if err != nil {
		return err
	}
	if f.mustNotify && len(planned.grantableSessions) > 0 {
		addresses := f.records.listAddresses(planned.grantableSessions)
		f.client.background.Go(func() { f.client.notifyFirstWaiter(f.client.lifetime, f.identity, addresses) })
	}
	f.mustNotify = false
	if planned.mustPoll {
		f.checkTime = minTime(f.checkTime, time.Now().Add(pollInterval))
	}
	commit, err := u.commitSchedule(ctx, planned)
	if err == nil || errkind.Of(err) == errkind.OutcomeUnknown {
		u.finishRequests(planned, commit, err)
	}
	return err
}

// prepareSession gives the file a session if a request needs one, and renews it if it must.
func (u *update) prepareSession(ctx context.Context) error {
	f := u.file
	needsSession := slices.ContainsFunc(u.requests, func(request *request) bool { return request.Type != Unlock })
	if needsSession && f.session == nil {
		session, err := f.client.acquireSession(ctx)
		if err != nil {
			return err
		}
		f.client.mu.Lock()
		f.session = session
		f.saveRecordLocked()
		f.client.mu.Unlock()
	}
	if f.hasUnknownCommit || f.session.hasUnfencedChange() || (needsSession && f.session.isRenewalOverdue()) {
		if err := f.session.renewLease(ctx); err != nil {
			return err
		}
		f.hasUnknownCommit = false
	}
	return nil
}

// planRequests reads only as much as the requests need. The commit checks the table's revision, so the last known
// records suffice for a release, for a hand-over to a queued request, and for a request that does not wait and succeeds.
func (u *update) planRequests(ctx context.Context) (planned *schedule, err error) {
	f := u.file
	isCheckDue := !time.Now().Before(f.checkTime) && slices.ContainsFunc(u.requests, (*request).isQueued)
	hasNewWaiter := slices.ContainsFunc(u.requests, func(request *request) bool { return request.canWait && !request.isQueued() })
	if f.records != nil && !isCheckDue && !u.wasNotified && !hasNewWaiter {
		if planned = u.buildSchedule(); !planned.hasBlockedNewRequest() {
			return planned, nil
		}
	}
	if isCheckDue && time.Since(f.deadlockCheckTime) >= checkInterval {
		if err := u.refuseDeadlocks(ctx); err != nil {
			return nil, err
		}
		f.deadlockCheckTime = time.Now()
	}
	if f.records, err = readFileRecords(ctx, f.client.ring, f.identity); err != nil {
		return nil, err
	}
	planned = u.buildSchedule()
	// A notification that unblocks nobody may come from a peer that has just ended its session.
	if !planned.hasBlockedNewRequest() && (len(planned.waiting) == 0 || !isCheckDue && (!u.wasNotified || len(planned.granted) > 0)) {
		return planned, nil
	}
	nextExpiry, err := f.records.removeExpiredSessions(ctx, f.client.ring, f.session.name)
	if err != nil {
		return nil, err
	}
	delay := checkInterval
	if !nextExpiry.IsZero() {
		delay = min(delay, max(pollInterval, time.Until(f.session.estimateLocalTime(nextExpiry))))
	}
	f.checkTime = time.Now().Add(delay)
	return u.buildSchedule(), nil
}

func (u *update) buildSchedule() *schedule {
	f := u.file
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	return newSchedule(f.records, f.session.name, f.held, u.requests, f.findBlockersLocked)
}

// commitSchedule returns a zero Commit if nothing needed one. A grant does unless it is a local hand-over, because it
// must check the session, and so does a new waiter, whose position is the commit's index.
func (u *update) commitSchedule(ctx context.Context, planned *schedule) (pointer.Commit, error) {
	f, session := u.file, u.file.session.name
	held, _ := planned.locks.splitBySession(session)
	queue := &filelockpb.Queue{FormatVersion: formatVersion, Address: f.client.transport.Address(), Waiters: planned.listPublishedWaiters()}
	writes := f.records.buildWrites(session, held, queue)
	if len(writes) == 0 && len(planned.granted) == 0 && !planned.hasNewWaiter() {
		return pointer.Commit{}, nil
	}
	previous, _ := f.records.locks.splitBySession(session)
	if len(planned.granted) == 1 && planned.granted[0].isQueued() && !planned.hasNewWaiter() && len(f.records.expiredSessions) == 0 &&
		isLocalHandOver(previous, held, f.records.queues[session].GetWaiters(), queue.Waiters) {
		return pointer.Commit{}, f.session.verifyExists(ctx)
	}
	isOnlyAddition := len(f.records.queues)+len(queue.Waiters)+len(f.records.expiredSessions) == 0 && held.containsAll(previous)
	commit, err := f.session.commitWrites(ctx, writes)
	f.hasSentCommit, f.hasUnknownCommit = true, errkind.Of(err) == errkind.OutcomeUnknown
	if !isOnlyAddition || err != nil {
		f.records, f.mustNotify = nil, true
	} else if len(writes) > 0 {
		f.records.locks, f.records.tableRevision = planned.locks, commit.Index
	}
	return commit, err
}

// isLocalHandOver reports whether this peer has one lock and one published waiter both before and after a grant, and all
// are the same exclusive flock lock. Only their owners change then, which no decision of another peer depends on.
func isLocalHandOver(previous, held lockList, previousWaiters, waiters []*filelockpb.Waiter) bool {
	if len(previous) != 1 || len(held) != 1 || len(previousWaiters) != 1 || len(waiters) != 1 {
		return false
	}
	expected := lockKey{start: held[0].Start, end: held[0].End, cacheID: held[0].CacheId, isFlock: true, isExclusive: true}
	return !slices.ContainsFunc(lockList{previous[0], held[0], previousWaiters[0].Lock, waiters[0].Lock}, func(lock *filelockpb.Lock) bool {
		key := getLockKey(lock)
		key.owner = 0
		return key != expected
	})
}

// finishRequests applies planned to the file. commitErr is nil, or means that the commit's outcome is unknown.
func (u *update) finishRequests(planned *schedule, commit pointer.Commit, commitErr error) {
	f := u.file
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	for _, request := range planned.granted {
		if lock := request.encode(f.session.name); commitErr == nil && !request.isFinished {
			f.held = f.held.addLock(lock)
			request.finishLocked(f.session, nil)
		} else if request.Type == Shared {
			f.held = f.held.downgradeRange(lock) // Another owner may share those bytes already.
		}
	}
	if f.saveRecordLocked(); commitErr != nil {
		return
	}
	if len(planned.granted) > 0 {
		f.recordOtherMarkersLocked(planned.locks)
	}
	for request, err := range planned.refusals {
		request.finishLocked(nil, err)
	}
	for _, request := range u.requests {
		if request.Type == Unlock {
			request.finishLocked(nil, nil)
		} else if !request.isQueued() {
			request.queueCommit = commit
		}
	}
	f.dropFinishedLocked()
}
