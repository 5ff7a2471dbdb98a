package openfile

import (
	"cmp"
	"context"
	"slices"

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
	handle *Handle
	locker *process
	lock   filelock.Lock
	// isFirst reports that the owner held no lock on the file, and must hold none after an error.
	isFirst bool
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
	t.mu.Unlock()
	lock.CacheID = f.ID
	held := f.findLock(getOwner(lock))
	request := &LockRequest{handle: h, locker: locker.process, lock: lock, isFirst: held == nil}
	if held != nil && (lock.Type == filelock.Shared || lock.IsFlock) {
		f.group.editMu.Lock()
		defer f.group.editMu.Unlock()
		return request, f.saveOwnWrites(ctx, caller.ProcessID, h.changes)
	}
	if request.isFirst && lock.Start == sqlitePendingByte {
		request.lock.ExcludesOtherCaches, err = f.isWALDatabase(ctx)
	}
	return request, err
}

func getOwner(lock filelock.Lock) lockOwner { return lockOwner{lock.Owner, lock.IsFlock} }

// getRange returns the bytes of lock, whose End is inclusive.
func getRange(lock filelock.Lock) (start, end int64) {
	return int64(min(lock.Start, endOfFile-1)), int64(min(lock.End, endOfFile-1)) + 1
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
	session, err := take(ctx, f.GetIdentity(), r.lock)
	if err != nil && r.isFirst {
		return err
	}
	f.group.editMu.Lock()
	defer f.group.editMu.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	owner := getOwner(r.lock)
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
	held.handle, held.wasLost = h, held.session != session
	held.isWALConnection = held.isWALConnection || r.lock.ExcludesOtherCaches
	start, end := getRange(r.lock)
	if held.locked.add(start, end); r.lock.Type == filelock.Exclusive {
		held.exclusive.add(start, end)
	} else {
		held.exclusive.remove(start, end)
	}
	// An flock lock belongs to the description, which outlives a locker such as flock(1).
	for _, holder := range []*process{r.locker, h.opener} {
		if (holder == r.locker || owner.isFlock) && !slices.Contains(holder.locks, held) {
			holder.locks, held.holders = append(holder.locks, held), append(held.holders, holder)
			holder.logLocksLocked(held.identity)
		}
	}
	return nil
}

// Finish moves the File to the current version. The lock counts as a read of that version.
func (r *LockRequest) Finish(ctx context.Context) error {
	f := r.handle.file
	err := r.refresh(ctx)
	if err == nil && r.isFirst && r.lock.Start == sqlitePendingByte && !r.lock.ExcludesOtherCaches {
		// The journal mode of the current version may differ.
		if r.lock.ExcludesOtherCaches, err = f.isWALDatabase(ctx); r.lock.ExcludesOtherCaches {
			err = r.Try(ctx)
		}
	}
	if err == nil && r.lock.ExcludesOtherCaches {
		err = f.checkNewWALConnection()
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

// Unlock saves the owner's writes, and then releases the range of lock.
func (h *Handle) Unlock(ctx context.Context, caller Caller, lock filelock.Lock) error {
	f, t := h.file, h.file.table
	f.group.editMu.Lock()
	defer f.group.editMu.Unlock()
	held := f.findLock(getOwner(lock))
	if held == nil {
		return nil
	}
	err := f.saveOwnWrites(ctx, caller.ProcessID, h.changes)
	err = cmp.Or(h.failure, err, t.Namespace.Locks.Unlock(ctx, f.GetIdentity(), lock))
	t.mu.Lock()
	defer t.mu.Unlock()
	if held.isLost() {
		return cmp.Or(err, filelock.ErrSessionLost) // The record stays, and fences its holders until they close the file.
	}
	start, end := getRange(lock)
	held.exclusive.remove(start, end)
	if held.locked.remove(start, end); len(held.locked) == 0 {
		f.removeLockLocked(held)
	}
	return err
}

// endLock releases every lock of an owner that has closed the file. The caller holds editMu.
func (f *File) endLock(ctx context.Context, held *heldLock) error {
	t := f.table
	err := t.Namespace.Locks.Unlock(ctx, held.identity, filelock.Lock{Owner: held.owner.id, IsFlock: held.owner.isFlock, End: endOfFile})
	t.mu.Lock()
	defer t.mu.Unlock()
	f.removeLockLocked(held)
	return err
}

func (f *File) removeLockLocked(held *heldLock) {
	held.wasLost, held.isEnded = held.isLost(), true
	delete(f.group.locks, held.owner)
	for _, holder := range held.holders {
		holder.locks = deleteValue(holder.locks, held)
		holder.logLocksLocked(held.identity)
	}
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
