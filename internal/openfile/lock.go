package openfile

import (
	"cmp"
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
)

// TestLock returns a lock that excludes lock, or one of type filelock.Unlock.
func (h *Handle) TestLock(ctx context.Context, lock filelock.Lock) (filelock.Lock, error) {
	if err := h.file.commitDeferred(ctx); err != nil {
		return filelock.Lock{}, err
	}
	return h.file.table.Namespace.Locks.TestLock(ctx, h.file.GetIdentity(), lock)
}

// LockRequest is one call that takes a lock.
type LockRequest struct {
	// RefusesRemovedFile makes Finish fail with errkind.WouldBlock if the file has no name. It is for a non-blocking call
	// that has outlasted a holder, which may have replaced the file meanwhile.
	RefusesRemovedFile bool

	handle *Handle
	locker *process
	lock   filelock.Lock
	// threadID makes the call.
	threadID uint32
	// isFirst reports that the owner held no lock on the file, and must hold none after an error.
	isFirst bool
	// mustDropPages reports that the reads which follow the lock have to reach the peer.
	mustDropPages bool
}

// BeginLock prepares a request for lock. It saves the owner's writes if the request may weaken a lock.
func (h *Handle) BeginLock(ctx context.Context, caller Caller, lock filelock.Lock) (*LockRequest, error) {
	f, t := h.file, h.file.table
	if err := f.commitDeferred(ctx); err != nil {
		return nil, err
	}
	locker, err := t.getFencedCredentials(caller)
	if err != nil {
		return nil, err
	}
	t.mu.Lock()
	h.usesLocks = true
	for holder := locker.process; holder != nil; holder = holder.parent { // The waiters may be waiting for a nested lock's caller.
		lock.YieldsToWaiters = lock.YieldsToWaiters && !holder.holdsLockOnAnyLocked([]id.Identity{f.GetIdentity()})
	}
	t.mu.Unlock()
	lock.CacheID = f.ID
	held := h.findOwnLock(getOwner(lock))
	request := &LockRequest{handle: h, locker: locker.process, lock: lock, threadID: caller.ThreadID, isFirst: held == nil}
	if held != nil && (lock.Type == filelock.Shared || lock.IsFlock) {
		start, end := getRange(lock)
		err := t.saveGuardedWrites(ctx, caller, held, byteRange{start, end})
		f.group.editMu.Lock()
		defer f.group.editMu.Unlock()
		return request, cmp.Or(err, f.saveOwnWrites(ctx, caller.ProcessID, h.changes))
	}
	if request.isFirst && lock.Start == sqlitePendingByte {
		request.lock.ExcludesOtherCaches, err = f.isWALDatabase(ctx)
	}
	return request, err
}

// findOwnLock returns the locks of owner. The kernel gives the owner ID of a closed description to a new one before its
// release arrives, so this first waits for that release.
func (h *Handle) findOwnLock(owner lockOwner) *heldLock {
	f, t := h.file, h.file.table
	var closed []*Handle
	t.mu.Lock()
	if held := f.group.locks[owner]; held != nil && held.handle != h && (owner.isFlock || held.isOfDescription) {
		closed = []*Handle{held.handle}
	}
	t.mu.Unlock()
	waitForHandles(closed, lastReleaseTimeout)
	return f.findLock(owner)
}

func getOwner(lock filelock.Lock) lockOwner { return lockOwner{lock.Owner, lock.IsFlock} }

// getRange returns the bytes of lock, whose End is inclusive.
func getRange(lock filelock.Lock) (start, end int64) {
	return int64(min(lock.Start, endOfFile-1)), int64(min(lock.End, endOfFile-1)) + 1
}

// IsOfSQLite reports a request of a program that takes no locks of descriptions, and for which refusals are routine.
func (r *LockRequest) IsOfSQLite() bool {
	return !r.lock.IsFlock && ((r.lock.Start >= sqlitePendingByte && r.lock.End < sqlitePendingByte+sqliteLockByteCount) || r.handle.isWALFile(nil))
}

// Try takes the lock, or fails with errkind.WouldBlock. Finish must follow.
func (r *LockRequest) Try(ctx context.Context) error {
	return r.acquire(ctx, r.handle.file.table.Namespace.Locks.TryLock)
}

// Wait is Try that waits for the lock until ctx ends.
func (r *LockRequest) Wait(ctx context.Context) error {
	return r.acquire(ctx, r.handle.file.table.Namespace.Locks.WaitForLock)
}

func (r *LockRequest) acquire(ctx context.Context, take func(context.Context, id.Identity, filelock.Lock) (*filelock.Session, error)) error {
	h, f, t := r.handle, r.handle.file, r.handle.file.table
	owner := getOwner(r.lock)
	previous := f.findLock(owner)
	session, err := take(ctx, f.GetIdentity(), r.lock)
	if err != nil && r.isFirst {
		return err
	}
	f.group.editMu.Lock()
	if err == nil && previous != nil && previous.isEnded {
		f.group.editMu.Unlock()
		r.isFirst = true
		return r.acquire(ctx, take) // The end of the owner's earlier locks may have released this one.
	}
	defer f.group.editMu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	held := f.group.locks[owner]
	if err != nil {
		// An flock conversion releases its lock before it waits.
		if held != nil && !held.isLost() && !t.Namespace.Locks.HoldsLock(f.GetIdentity(), owner.id) {
			f.removeLockLocked(held)
		}
		return err
	}
	if held == nil {
		if f.group.locks == nil {
			f.group.locks = map[lockOwner]*heldLock{}
		}
		held = &heldLock{owner: owner, identity: f.GetIdentity(), locker: r.locker, session: session}
		f.group.locks[owner] = held
	}
	held.handle, held.wasLost, held.isRecordCurrent = h, held.session != session, false
	held.isWALConnection = held.isWALConnection || r.lock.ExcludesOtherCaches
	start, end := getRange(r.lock)
	if held.locked.add(start, end); r.lock.Type == filelock.Exclusive {
		held.exclusive.add(start, end)
	} else {
		held.exclusive.remove(start, end)
	}
	// An flock lock belongs to the description, which outlives a locker such as flock(1).
	if held.addHolderLocked(r.locker); owner.isFlock {
		held.addHolderLocked(h.opener)
	}
	return nil
}

// Finish moves the File to the current version. The lock counts as a read of that version.
func (r *LockRequest) Finish(ctx context.Context) error {
	f := r.handle.file
	r.waitForRetainedRewrites()
	f.table.discardAbandonedWrites(ctx, f.GetIdentity(), r.threadID)
	err := r.refresh(ctx)
	if err == nil && f.activeMoveCount.Load() > 0 { // Another lock has moved the File, and the kernel may not know yet.
		err = f.replacePages(ctx, 0)
	} else if r.mustDropPages {
		f.table.Kernel.InvalidatePages(f.ID, 0)
	}
	f.refreshKernelSize(r.threadID)
	if err == nil && r.isFirst && r.lock.Start == sqlitePendingByte && !r.lock.ExcludesOtherCaches {
		// The journal mode of the current version may differ.
		if r.lock.ExcludesOtherCaches, err = f.isWALDatabase(ctx); r.lock.ExcludesOtherCaches {
			err = r.Try(ctx)
		}
	}
	if err == nil && r.lock.ExcludesOtherCaches {
		err = f.checkNewWALConnection()
	}
	if state, _ := f.getView(); err == nil && r.isFirst && r.RefusesRemovedFile && (state.IsUnlinked || state.RemovalIndex != 0) {
		err = errkind.WouldBlock
	}
	if err != nil && r.isFirst {
		f.group.editMu.Lock()
		defer f.group.editMu.Unlock()
		if held := f.findLock(getOwner(r.lock)); held != nil {
			_ = f.endLock(ctx, held) // A failed unlock is repeated in the background.
		}
	}
	return err
}

func (f *File) findLock(owner lockOwner) *heldLock {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	return f.group.locks[owner]
}

// findAssignedLocks returns the locks that end with the handle.
func (h *Handle) findAssignedLocks() (locks []*heldLock) {
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	for _, lock := range h.file.group.locks {
		if lock.handle == h {
			locks = append(locks, lock)
		}
	}
	return locks
}
