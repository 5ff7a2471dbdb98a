package filelock

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
)

// updateTimeout is how long an update waits through a failover, unless a request has a later deadline.
const updateTimeout = 30 * time.Second

// lockedFile is the state of an identity on which this peer has locks or requests. One goroutine serves all requests,
// and commits together those that arrive together. held is what callers were told. The ring has at least those locks,
// and each update makes it have exactly those, which also undoes a grant whose caller has given up. After a local
// hand-over, the ring's lock names an earlier owner.
type lockedFile struct {
	client   *Client
	identity id.Identity
	wakeup   goroutine.Signal

	// Guarded by client.mu. Only serveRequests writes session.
	session    *Session
	held       lockList
	requests   []*request // in order of arrival
	isNotified bool
	record     journal.Record

	// Used only by serveRequests.
	records *fileRecords // as last read or written; nil if they must be read
	// checkTime is when waiters next look for expired sessions and missed notifications.
	checkTime time.Time
	// deadlockCheckTime is when refuseDeadlocks last ran.
	deadlockCheckTime time.Time
	// mustNotify is set from a commit that may have unblocked a waiter until the next read.
	mustNotify bool
	// hasSentCommit is set once the ring may have locks or waiters of session on the file.
	hasSentCommit bool
	// hasUnknownCommit is set while a commit that timed out may still be applied.
	hasUnknownCommit bool
}

func (f *lockedFile) serveRequests() {
	lifetime := f.client.lifetime
	for f.wakeup.Wait(lifetime); lifetime.Err() == nil; {
		err := f.updateWithRetries()
		isRemoved, hasWaiter := f.removeIfUnused(err == nil && !f.mustNotify)
		switch {
		case isRemoved:
			return
		case err != nil:
			f.wakeup.WaitWithTimeout(lifetime, retryInterval)
		case f.mustNotify:
		case hasWaiter:
			f.wakeup.WaitWithTimeout(lifetime, time.Until(f.checkTime))
		default:
			f.wakeup.Wait(lifetime)
		}
	}
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	for _, request := range f.requests {
		request.finishLocked(nil, ErrClosed)
	}
}

// removeIfUnused removes f from its client if it has nothing left to do. isFlushed states that the last update succeeded
// and needs no further one.
func (f *lockedFile) removeIfUnused(isFlushed bool) (isRemoved, hasWaiter bool) {
	c := f.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(f.requests)+len(f.held) == 0 && (!f.hasSentCommit || isFlushed && !f.records.hasSession(f.session.name)) {
		delete(c.files, f.identity)
		c.journal.Delete(&f.record)
		delete(c.otherMarkers, f.identity)
		c.lastUseTime = time.Now()
		return true, false
	}
	return false, slices.ContainsFunc(f.requests, (*request).isQueued)
}

// updateWithRetries runs updates until one has no conflict. An error fails the requests that were not queued yet.
func (f *lockedFile) updateWithRetries() error {
	retryContext, retries := pointer.WithRetries(f.client.lifetime)
	defer retries.End()
	for attempt := 0; ; attempt++ {
		update := f.beginUpdate()
		deadline := time.Now().Add(updateTimeout)
		for _, request := range update.requests {
			if request.deadline.After(deadline) {
				deadline = request.deadline
			}
		}
		ctx, cancel := context.WithDeadline(retryContext, deadline)
		err := update.run(ctx)
		cancel()
		if err == nil {
			return nil
		}
		f.records, f.checkTime = nil, time.Time{}
		if _, isConflict := errors.AsType[*pointer.ConflictError](err); isConflict || errors.Is(err, ErrSessionLost) {
			if err = tree.WaitBeforeRetry(retryContext, attempt); err == nil {
				continue
			}
		}
		f.failNewRequests(update.requests, err)
		return err
	}
}

// beginUpdate takes the pending requests. If the session is lost, it first drops its locks and fails their owners' requests.
func (f *lockedFile) beginUpdate() *update {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	if f.session.IsLost() {
		for _, request := range f.requests {
			if request.Type != Unlock && f.hasOwnerLocked(request.Owner) {
				request.finishLocked(nil, ErrSessionLost)
			}
		}
		f.dropFinishedLocked()
		f.session, f.held, f.records, f.checkTime = nil, nil, nil, time.Time{}
		f.mustNotify, f.hasSentCommit, f.hasUnknownCommit = false, false, false
		f.saveRecordLocked()
	}
	select {
	case <-f.wakeup: // This update serves whatever has arrived.
	default:
	}
	update := &update{file: f, requests: slices.Clone(f.requests), wasNotified: f.isNotified}
	f.isNotified = false
	return update
}

func (f *lockedFile) failNewRequests(requests []*request, err error) {
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	if f.client.lifetime.Err() != nil {
		err = ErrClosed
	}
	for _, request := range requests {
		if !request.isQueued() {
			request.finishLocked(nil, err)
		}
	}
	f.dropFinishedLocked()
}

func (f *lockedFile) dropFinishedLocked() {
	f.requests = slices.DeleteFunc(f.requests, func(request *request) bool { return request.isFinished })
}

func (f *lockedFile) hasOwnerLocked(owner uint64) bool {
	return slices.ContainsFunc(f.held, func(held *filelockpb.Lock) bool { return held.Owner == owner })
}

func minTime(first, second time.Time) time.Time {
	if first.Before(second) {
		return first
	}
	return second
}
