package filelock

import (
	"slices"

	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
)

// Type is the kind of a lock request.
type Type uint8

// The lock types.
const (
	Unlock Type = iota
	Shared
	Exclusive
)

// Lock is a request on the bytes from Start to End inclusive. flock locks and fcntl locks do not interact.
type Lock struct {
	Owner      uint64 // unique on this workstation
	IsFlock    bool
	Type       Type
	Start, End uint64
	PID, UID   uint32
	// CacheID identifies, on this workstation, the page cache through which the owner uses the file.
	CacheID uint64
	// ExcludesOtherCaches makes the request conflict with every lock of another page cache, whatever its range and type.
	ExcludesOtherCaches bool
	// YieldsToWaiters makes TryLock fail wherever WaitForLock would wait, for a caller that then does.
	YieldsToWaiters bool
}

func (l Lock) encode(session string) *filelockpb.Lock {
	return &filelockpb.Lock{
		Session: session, Owner: l.Owner, IsFlock: l.IsFlock, IsExclusive: l.Type == Exclusive, Start: l.Start, End: l.End,
		Pid: l.PID, Uid: &l.UID, CacheId: l.CacheID, NotifiesWaiters: true,
	}
}

// ownerID identifies an owner in the whole cluster.
type ownerID struct {
	session string
	owner   uint64
	isFlock bool
}

func getOwnerID(lock *filelockpb.Lock) ownerID {
	return ownerID{lock.Session, lock.Owner, lock.IsFlock}
}

func isOverlapping(first, second *filelockpb.Lock) bool {
	return first.IsFlock == second.IsFlock && first.Start <= second.End && second.Start <= first.End
}

// isExcludedBy reports whether waiter cannot have its lock while other is held.
func isExcludedBy(waiter *filelockpb.Waiter, other *filelockpb.Lock) bool {
	lock := waiter.Lock
	if waiter.ExcludesOtherCaches && other.IsFlock == lock.IsFlock && (other.Session != lock.Session || other.CacheId != lock.CacheId) {
		return true
	}
	return isOverlapping(lock, other) && (other.IsExclusive || lock.IsExclusive) && getOwnerID(lock) != getOwnerID(other)
}

// lockList is a set of held locks. Its methods modify neither the list nor its elements.
type lockList []*filelockpb.Lock

// findConflict returns a lock that excludes waiter, or nil. It ignores those that ownSession has retained, so that
// another peer's waiter keeps its turn ahead of later requests of that session.
func (l lockList) findConflict(waiter *filelockpb.Waiter, ownSession string) *filelockpb.Lock {
	for _, held := range l {
		if isExcludedBy(waiter, held) && (held.Owner != retainedOwner || held.Session != ownSession) {
			return held
		}
	}
	return nil
}

func (l lockList) hasOwner(owner ownerID) bool {
	return slices.ContainsFunc(l, func(held *filelockpb.Lock) bool { return getOwnerID(held) == owner })
}

func (l lockList) countLocksOf(uid uint32) (count int) {
	for _, held := range l {
		if held.Uid != nil && *held.Uid == uid {
			count++
		}
	}
	return count
}

// removeRange returns l without the locks that the owner of request has in its range. It splits those that extend beyond it.
func (l lockList) removeRange(request *filelockpb.Lock) lockList {
	remaining := make(lockList, 0, len(l)+2)
	for _, held := range l {
		if getOwnerID(held) != getOwnerID(request) || !isOverlapping(held, request) {
			remaining = append(remaining, held)
			continue
		}
		if held.Start < request.Start {
			remaining = append(remaining, copyWithRange(held, held.Start, request.Start-1))
		}
		if held.End > request.End {
			remaining = append(remaining, copyWithRange(held, request.End+1, held.End))
		}
	}
	return remaining
}

// addLock returns l with request in place of its owner's locks in its range.
func (l lockList) addLock(request *filelockpb.Lock) lockList {
	return append(l.removeRange(request), request)
}

// downgradeRange is addLock for a shared request, on only those bytes that its owner holds exclusively.
func (l lockList) downgradeRange(request *filelockpb.Lock) lockList {
	downgraded := l
	for _, held := range l {
		if held.IsExclusive && getOwnerID(held) == getOwnerID(request) && isOverlapping(held, request) {
			downgraded = downgraded.addLock(copyWithRange(request, max(held.Start, request.Start), min(held.End, request.End)))
		}
	}
	return downgraded
}

// splitBySession returns the locks of session, and the others.
func (l lockList) splitBySession(session string) (own, others lockList) {
	for _, held := range l {
		if held.Session == session {
			own = append(own, held)
		} else {
			others = append(others, held)
		}
	}
	return own, others
}

func copyWithRange(lock *filelockpb.Lock, start, end uint64) *filelockpb.Lock {
	return &filelockpb.Lock{
		Session: lock.Session, Owner: lock.Owner, IsFlock: lock.IsFlock, IsExclusive: lock.IsExclusive, Start: start, End: end,
		Pid: lock.Pid, Uid: lock.Uid, CacheId: lock.CacheId, NotifiesWaiters: lock.NotifiesWaiters,
	}
}

// lockKey is a comparable form of a lock within one session.
type lockKey struct {
	owner, start, end, cacheID uint64
	isFlock, isExclusive       bool
}

func getLockKey(lock *filelockpb.Lock) lockKey {
	return lockKey{lock.Owner, lock.Start, lock.End, lock.CacheId, lock.IsFlock, lock.IsExclusive}
}

// containsAll reports whether l has every lock of other. All locks belong to one session.
func (l lockList) containsAll(other lockList) bool {
	isPresent := make(map[lockKey]bool, len(l))
	for _, held := range l {
		isPresent[getLockKey(held)] = true
	}
	return !slices.ContainsFunc(other, func(held *filelockpb.Lock) bool { return !isPresent[getLockKey(held)] })
}
