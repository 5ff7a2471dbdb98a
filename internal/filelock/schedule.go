package filelock

import (
	"cmp"
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
)

const (
	// maxLocksPerFile applies to each user, so that a reader cannot keep others from their shared locks.
	maxLocksPerFile = 512
	// maxPublishedWaiters bounds a queue record. Further waiters are published as earlier ones leave.
	maxPublishedWaiters = 512
	// minOvertakingDelay is the least time for which a waiter stays behind one that is itself blocked.
	minOvertakingDelay = 10 * time.Second
)

// waiter is a request of this peer or a published waiter of another.
type waiter struct {
	*filelockpb.Waiter
	request *request // nil for another peer's waiter
	// isGrantable marks another peer's waiter that nothing blocks. Its lock is reserved for it.
	isGrantable bool
}

// schedule is the outcome of serving the waiters on one file in order. It makes no network call.
type schedule struct {
	locks lockList // with the grants
	// ahead has the waiters so far that were not granted or refused.
	ahead []waiter

	granted, waiting []*request
	refusals         map[*request]error
	// grantableSessions have a waiter to notify, in order.
	grantableSessions []string
	// mustPoll is set if a request is next in line behind a holder that will send no notification.
	mustPoll bool
}

// newSchedule serves requests, which are in order of arrival, among the waiters of records. held replaces the locks
// that records has for session. findBlockers extends deadlock detection to other files.
func newSchedule(records *fileRecords, session string, held lockList, requests []*request, findBlockers blockerFinder) *schedule {
	_, others := records.locks.splitBySession(session)
	s := &schedule{locks: append(others, held...), refusals: make(map[*request]error)}
	for _, next := range mergeWaiters(records, session, requests) {
		holder, isHolding := s.locks.findConflict(next.Waiter, session), s.locks.hasOwner(getOwnerID(next.Lock))
		// A holder does not queue behind waiters, which may be waiting for it.
		isBlocked := holder != nil || (!isHolding && s.isBehindWaiter(next))
		switch request := next.request; {
		case request == nil:
			if next.isGrantable = !isBlocked; next.isGrantable && !slices.Contains(s.grantableSessions, next.Lock.Session) {
				s.grantableSessions = append(s.grantableSessions, next.Lock.Session)
			}
			s.ahead = append(s.ahead, next)
		case !isBlocked:
			s.grantLock(next)
		case !request.canWait:
			s.refusals[request] = errkind.WouldBlock
		case holder != nil && (isHolding || !request.isQueued()) && s.closesCycle(next, findBlockers):
			s.refusals[request] = errkind.Deadlock
		default:
			if holder != nil {
				request.precedingIndex = 0
				s.mustPoll = s.mustPoll || s.needsPolling(next, isHolding)
			}
			s.ahead, s.waiting = append(s.ahead, next), append(s.waiting, request)
		}
	}
	return s
}

// mergeWaiters returns all waiters in the order of the commits that queued them, and then the new requests.
func mergeWaiters(records *fileRecords, session string, requests []*request) []waiter {
	var waiters []waiter
	for _, other := range slices.Sorted(maps.Keys(records.queues)) {
		if other != session {
			for _, published := range records.queues[other].Waiters {
				waiters = append(waiters, waiter{Waiter: published})
			}
		}
	}
	for _, request := range requests {
		if request.Type != Unlock && !request.isFinished {
			waiters = append(waiters, waiter{Waiter: request.encodeWaiter(session), request: request})
		}
	}
	// The subtraction wraps index zero, of a new request, to the end.
	slices.SortStableFunc(waiters, func(first, second waiter) int { return cmp.Compare(first.CommitIndex-1, second.CommitIndex-1) })
	return waiters
}

func (s *schedule) grantLock(next waiter) {
	locks := s.locks.addLock(next.Lock)
	uid := next.request.UID
	if count := s.locks.countLocksOf(uid); locks.countLocksOf(uid) > max(maxLocksPerFile, count) {
		s.refusals[next.request] = errkind.TooManyLocks.Errorf("uid %d has %d locks on the file; the limit is %d", uid, count, maxLocksPerFile)
		return
	}
	s.locks, s.granted = locks, append(s.granted, next.request)
}

// isBehindWaiter reports whether next, which no holder excludes, must yield to an earlier waiter. A request that cannot
// wait yields only to a reserved lock, since POSIX lets it fail only because of a holder.
func (s *schedule) isBehindWaiter(next waiter) bool {
	var first *filelockpb.Waiter
	for _, earlier := range s.ahead {
		if isExcludedBy(next.Waiter, earlier.Lock) {
			if earlier.isGrantable || next.request == nil {
				return true
			}
			first = cmp.Or(first, earlier.Waiter)
		}
	}
	return first != nil && (next.request.canWait || next.request.YieldsToWaiters) && !next.request.mayOvertake(first)
}

// mayOvertake ends the deadlocks that the queue's order alone causes: a holder of a shared lock may be waiting for r,
// as in nested calls of flock -s, while a writer waits between them. Requests overtake preceding together, each time
// that its waiting time has doubled. The gaps grow until the readers drain in one, so they cannot starve it.
func (r *request) mayOvertake(preceding *filelockpb.Waiter) bool {
	if !r.isQueued() {
		return false
	}
	if r.precedingIndex != preceding.CommitIndex {
		r.precedingIndex, r.precedingTime = preceding.CommitIndex, time.Now()
	}
	ageAtArrival := r.queueCommit.Time.Sub(time.Unix(0, preceding.CommitUnixNano))
	overtakingAge := minOvertakingDelay << bits.Len64(uint64(max(0, ageAtArrival)/minOvertakingDelay))
	return time.Since(r.precedingTime) >= max(minOvertakingDelay, overtakingAge-ageAtArrival)
}

func (s *schedule) needsPolling(next waiter, isHolding bool) bool {
	if !isHolding && slices.ContainsFunc(s.ahead, func(earlier waiter) bool { return isExcludedBy(next.Waiter, earlier.Lock) }) {
		return false
	}
	return slices.ContainsFunc(s.locks, func(held *filelockpb.Lock) bool { return !held.NotifiesWaiters && isExcludedBy(next.Waiter, held) })
}

// hasBlockedNewRequest reports whether a request that was not queued yet is refused or must wait.
func (s *schedule) hasBlockedNewRequest() bool {
	return len(s.refusals) > 0 || s.hasNewWaiter()
}

func (s *schedule) hasNewWaiter() bool {
	return slices.ContainsFunc(s.waiting, func(waiting *request) bool { return !waiting.isQueued() })
}

// listPublishedWaiters returns the waiters of this peer that others must see. Of equal requests the first stands for all,
// because whatever conflicts with the others conflicts with it. A holder's request is distinct: it can close a cycle.
func (s *schedule) listPublishedWaiters() (published []*filelockpb.Waiter) {
	type requestKey struct {
		lockKey
		excludesOtherCaches bool
	}
	isPublished := make(map[requestKey]bool)
	for _, next := range s.ahead {
		if next.request == nil || len(published) == maxPublishedWaiters {
			continue
		}
		key := requestKey{getLockKey(next.Lock), next.ExcludesOtherCaches}
		if !s.locks.hasOwner(getOwnerID(next.Lock)) && !next.request.holdsOtherLock {
			key.owner = 0
		}
		if !isPublished[key] {
			isPublished[key], published = true, append(published, next.Waiter)
		}
	}
	return published
}
