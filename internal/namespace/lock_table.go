package namespace

import (
	"slices"

	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
)

// LockType is the kind of a lock request.
type LockType uint8

// The lock types.
const (
	Unlock LockType = iota
	LockShared
	LockExclusive
)

// Lock is a request on the bytes from Start to End inclusive. flock locks and fcntl locks do not interact.
type Lock struct {
	Owner      uint64 // unique on this workstation
	IsFlock    bool
	Type       LockType
	Start, End uint64
	PID        uint32
	// CacheID identifies, on this workstation, the page cache through which the owner uses the file.
	CacheID uint64
	// ExcludesOtherCaches makes the request conflict with every lock of another page cache, whatever its range and type.
	ExcludesOtherCaches bool
}

func (l Lock) overlaps(held *namespacepb.Lock) bool {
	return held.IsFlock == l.IsFlock && held.Start <= l.End && l.Start <= held.End
}

func (l Lock) isOwnerOf(session string, held *namespacepb.Lock) bool {
	return held.Session == session && held.Owner == l.Owner
}

// findConflict returns a lock of another owner that excludes request, or nil.
func findConflict(table *namespacepb.LockTable, session string, request Lock) *namespacepb.Lock {
	for _, held := range table.Locks {
		if request.Type != Unlock && request.overlaps(held) && !request.isOwnerOf(session, held) && (held.IsExclusive || request.Type == LockExclusive) {
			return held
		}
		if request.ExcludesOtherCaches && held.IsFlock == request.IsFlock && (held.Session != session || held.CacheId != request.CacheID) {
			return held
		}
	}
	return nil
}

// applyLock replaces the owner's locks in the range of request, splitting those that extend beyond it.
func applyLock(table *namespacepb.LockTable, session string, request Lock) {
	var added []*namespacepb.Lock
	add := func(isExclusive bool, start, end uint64) {
		added = append(added, &namespacepb.Lock{
			Session: session, Owner: request.Owner, IsFlock: request.IsFlock, Pid: request.PID, IsExclusive: isExclusive, Start: start, End: end,
			CacheId: request.CacheID,
		})
	}
	table.Locks = slices.DeleteFunc(table.Locks, func(held *namespacepb.Lock) bool {
		if !request.isOwnerOf(session, held) || !request.overlaps(held) {
			return false
		}
		if held.Start < request.Start {
			add(held.IsExclusive, held.Start, request.Start-1)
		}
		if held.End > request.End {
			add(held.IsExclusive, request.End+1, held.End)
		}
		return true
	})
	if request.Type != Unlock {
		add(request.Type == LockExclusive, request.Start, request.End)
	}
	table.Locks = append(table.Locks, added...)
}
