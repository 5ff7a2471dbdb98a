package filelock

import "github.com/pumalo/pumalo/internal/filelock/filelockpb"

// blockerFinder returns the owners for which owner waits on other files, in requests that arrived before latest.
type blockerFinder func(owner ownerID, latest *request) []ownerID

// closesCycle reports whether next would wait for its own owner through earlier waiters, so that only the last
// request of a cycle is refused. As on Linux, flock locks have no deadlock detection.
func (s *schedule) closesCycle(next waiter, findBlockers blockerFinder) bool {
	if next.Lock.IsFlock {
		return false
	}
	isVisited := make(map[ownerID]bool)
	for stack := s.locks.listBlockers(next.Waiter); len(stack) > 0; {
		owner := stack[len(stack)-1]
		if stack = stack[:len(stack)-1]; isVisited[owner] {
			continue
		}
		if owner == getOwnerID(next.Lock) {
			return true
		}
		isVisited[owner] = true
		stack = append(stack, findBlockers(owner, next.request)...)
		for _, earlier := range s.ahead {
			if getOwnerID(earlier.Lock) == owner {
				stack = append(stack, s.locks.listBlockers(earlier.Waiter)...)
			}
		}
	}
	return false
}

// listBlockers returns the other owners whose locks exclude waiter.
func (l lockList) listBlockers(waiter *filelockpb.Waiter) (blockers []ownerID) {
	for _, held := range l {
		if isExcludedBy(waiter, held) && getOwnerID(held) != getOwnerID(waiter.Lock) {
			blockers = append(blockers, getOwnerID(held))
		}
	}
	return blockers
}

// findBlockersLocked is the blockerFinder of f. On other files it knows only this peer's holders and waiters.
func (f *lockedFile) findBlockersLocked(owner ownerID, latest *request) (blockers []ownerID) {
	for _, other := range f.client.files {
		if other == f || other.session == nil || other.session.name != owner.session {
			continue
		}
		for _, request := range other.requests {
			if request.canWait && !request.IsFlock && request.Owner == owner.owner && request.sequence < latest.sequence {
				blockers = append(blockers, other.held.listBlockers(request.encodeWaiter(owner.session))...)
			}
		}
	}
	return blockers
}
