package filelock

import (
	"context"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
	"github.com/pumalo/pumalo/internal/pointer"
)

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

// holdsOtherLockLocked reports whether owner has an fcntl lock on a file other than excluded.
func (c *Client) holdsOtherLockLocked(excluded *lockedFile, owner uint64) bool {
	for _, other := range c.files {
		if other != excluded && other.hasOwnerLocked(owner) {
			return true
		}
	}
	return false
}

// waitEdge is a published fcntl waiter, and the owners that hold what it waits for.
type waitEdge struct {
	commitIndex uint64
	blockers    []ownerID
}

// refuseDeadlocks fails the queued requests that close a cycle over several files and peers. That needs every lock record, so
// it runs only at the periodic check, and only for a waiter that holds another lock.
func (u *update) refuseDeadlocks(ctx context.Context) error {
	f := u.file
	candidates := slices.DeleteFunc(slices.Clone(u.requests), func(request *request) bool { return !request.holdsOtherLock || !request.isQueued() })
	if len(candidates) == 0 {
		return nil
	}
	edges, err := readWaitEdges(ctx, f.client.ring, f.session.name)
	if err != nil {
		return err
	}
	f.client.mu.Lock()
	defer f.client.mu.Unlock()
	for _, request := range candidates {
		if reachesItself(edges, getOwnerID(request.encode(f.session.name)), uint64(request.queueCommit.Index)) {
			request.finishLocked(nil, errkind.Deadlock)
		}
	}
	return nil
}

// readWaitEdges returns what each owner of a live session waits for, at one moment.
func readWaitEdges(ctx context.Context, ring pointer.Ring, ownSession string) (map[ownerID][]waitEdge, error) {
	records, err := ring.ListRecords(ctx, tableKeyPrefix, false)
	if err != nil {
		return nil, err
	}
	byTable := make(map[string][]pointer.Record)
	for _, record := range records {
		identity, _, _ := strings.Cut(strings.TrimPrefix(record.Key, tableKeyPrefix), "/")
		byTable[tableKeyPrefix+identity] = append(byTable[tableKeyPrefix+identity], record)
	}
	edges := make(map[ownerID][]waitEdge)
	for tableKey, records := range byTable {
		if len(records) == 1 {
			continue // The file has no waiter, or no holder.
		}
		file, err := decodeFileRecords(tableKey, records)
		if err == nil {
			_, err = file.removeExpiredSessions(ctx, ring, ownSession)
		}
		if err != nil {
			return nil, err
		}
		for _, queue := range file.queues {
			for _, waiter := range queue.Waiters {
				if owner := getOwnerID(waiter.Lock); !waiter.Lock.IsFlock {
					edges[owner] = append(edges[owner], waitEdge{waiter.CommitIndex, file.locks.listBlockers(waiter)})
				}
			}
		}
	}
	return edges, nil
}

// reachesItself reports whether the wait that owner queued at commitIndex leads back to it through earlier ones.
func reachesItself(edges map[ownerID][]waitEdge, owner ownerID, commitIndex uint64) bool {
	isVisited := make(map[ownerID]bool)
	for stack := []ownerID{owner}; len(stack) > 0; {
		next := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		for _, edge := range edges[next] {
			if edge.commitIndex > commitIndex || (next == owner && edge.commitIndex != commitIndex) {
				continue
			}
			for _, blocker := range edge.blockers {
				if blocker == owner {
					return true
				} else if !isVisited[blocker] {
					isVisited[blocker], stack = true, append(stack, blocker)
				}
			}
		}
	}
	return false
}
