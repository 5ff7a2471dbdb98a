package mount

import (
	"cmp"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/namespace"
)

const (
	minLockPollInterval = 2 * time.Millisecond
	maxLockPollInterval = 100 * time.Millisecond
	// releaseDelay is how long a non-blocking flock is retried. The kernel reports the close that ends an flock
	// only after that close has returned, so a holder may appear to outlive its process.
	releaseDelay = 100 * time.Millisecond
	// unlockedReaderTimeout is how long a lock waits for the readers that keep its file at an old version.
	unlockedReaderTimeout = 10 * time.Second
)

var lockTypes = [...]uint32{filelock.Unlock: syscall.F_UNLCK, filelock.Shared: syscall.F_RDLCK, filelock.Exclusive: syscall.F_WRLCK}

type lockOwner struct {
	id      uint64
	isFlock bool
}

func decodeLock(input *fuse.LkIn) filelock.Lock {
	return filelock.Lock{
		Owner: input.Owner, IsFlock: input.LkFlags&fuse.LK_FLOCK != 0, Type: filelock.Type(slices.Index(lockTypes[:], input.Lk.Typ)),
		Start: input.Lk.Start, End: input.Lk.End, PID: input.Lk.Pid, CacheID: input.NodeId,
	}
}

// GetLk implements fuse.RawFileSystem. Files from history never change, so their locks exclude nobody.
func (fs *fileSystem) GetLk(interrupt <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "getlk", func(r *request) (err error) {
		var conflict filelock.Lock
		if r.inode.kind == currentFile {
			conflict, err = fs.Namespace.Locks.TestLock(r, r.inode.identity, decodeLock(input))
		}
		out.Lk = fuse.FileLock{Typ: lockTypes[conflict.Type], Start: conflict.Start, End: conflict.End, Pid: conflict.PID}
		return err
	})
}

// SetLk implements fuse.RawFileSystem.
func (fs *fileSystem) SetLk(interrupt <-chan struct{}, input *fuse.LkIn) fuse.Status {
	if input.LkFlags&fuse.LK_FLOCK == 0 {
		return fs.tryLock(interrupt, input)
	}
	return fs.waitForLock(nil, time.After(releaseDelay), input)
}

// SetLkw implements fuse.RawFileSystem.
func (fs *fileSystem) SetLkw(interrupt <-chan struct{}, input *fuse.LkIn) fuse.Status {
	return fs.waitForLock(interrupt, nil, input)
}

func (fs *fileSystem) waitForLock(interrupt <-chan struct{}, timeout <-chan time.Time, input *fuse.LkIn) fuse.Status {
	for interval := minLockPollInterval; ; interval = min(2*interval, maxLockPollInterval) {
		if status := fs.tryLock(interrupt, input); status != fuse.EAGAIN {
			return status
		}
		select {
		case <-interrupt:
			return fuse.EINTR
		case <-timeout:
			return fuse.EAGAIN
		case <-time.After(interval):
		}
	}
}

func (fs *fileSystem) tryLock(interrupt <-chan struct{}, input *fuse.LkIn) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "lock", func(r *request) error {
		if r.inode.kind != currentFile {
			return nil
		}
		handle, lock := fs.files.get(input.Fh), decodeLock(input)
		if lock.Type == filelock.Unlock && handle.isWritable && !fs.Namespace.Locks.HoldsLock(r.inode.identity, lock.Owner) {
			return r.saveUnlessIdle(handle) // The lock may have expired, and its release is still an acknowledgement.
		}
		return r.setLock(handle, lock)
	})
}

// setLock saves before it releases or weakens a lock, and moves the file to the current version after it takes one.
func (r *request) setLock(handle *fileHandle, lock filelock.Lock) error {
	identity := r.inode.identity
	if lock.Type == filelock.Unlock {
		if !r.fs.Namespace.Locks.HoldsLock(identity, lock.Owner) {
			return nil
		}
		return cmp.Or(r.save(handle), r.fs.Namespace.Locks.Unlock(r, identity, lock))
	}
	if lock.Type == filelock.Shared && r.fs.Namespace.Locks.HoldsLock(identity, lock.Owner) {
		if err := r.save(handle); err != nil {
			return err
		}
	}
	if r.fs.Namespace.Locks.HoldsLock(identity, lock.Owner) {
		return r.acquireLock(handle, lock)
	}
	return r.acquireFirstLock(handle, lock)
}

// acquireFirstLock is acquireLock for an owner that holds no lock on the file, and must hold none after an error.
func (r *request) acquireFirstLock(handle *fileHandle, lock filelock.Lock) error {
	acquire := r.acquireLock
	if lock.Start == sqlitePendingByte {
		acquire = r.acquireDatabaseLock
	}
	err := acquire(handle, lock)
	if err != nil && r.fs.Namespace.Locks.HoldsLock(r.inode.identity, lock.Owner) {
		_ = r.fs.Namespace.Locks.Unlock(r, r.inode.identity, lock) // A failed unlock is repeated in the background.
	}
	return err
}

func (r *request) acquireLock(handle *fileHandle, lock filelock.Lock) error {
	r.inode.assignLockOwner(lockOwner{lock.Owner, lock.IsFlock}, handle)
	if _, err := r.fs.Namespace.Locks.TryLock(r, r.inode.identity, lock); err != nil {
		return err
	}
	// A process that truncated the file without having read it, as in (flock 9) 9>file, names the current version.
	if handle.isTruncating && handle.bases.get(handle.entry) == (namespace.Base{}) {
		if isRebased, err := handle.file.RebaseTruncation(r); isRebased || err != nil {
			return err
		}
	}
	if _, err := handle.file.Save(r); err != nil {
		return err
	}
	isOutdated, err := handle.file.IsOutdated(r)
	if isOutdated {
		err = r.moveToCurrentVersion(handle)
	}
	if err == nil {
		handle.advanceBase(&r.fs.inodes)
	}
	return err
}

// moveToCurrentVersion replaces the content of an outdated file. The kernel writes back the dirty pages of a mapping as
// it drops them, so it must drop them before the move: they are a stale save of the old version.
func (r *request) moveToCurrentVersion(handle *fileHandle) error {
	if err := r.waitForUnlockedReaders(handle); err != nil {
		return err
	}
	r.fs.dropPages(r.inode)
	r.inode.activeMoveCount.Add(1)
	defer r.inode.activeMoveCount.Add(-1)
	if isChanged, err := handle.file.Refresh(r); !isChanged {
		return err
	}
	return r.replaceCachedContent(handle.file)
}

// waitForUnlockedReaders returns once the file of handle can move to the current version without mixing two versions
// for another process, which shares its pages.
func (r *request) waitForUnlockedReaders(handle *fileHandle) error {
	for timeout := time.After(unlockedReaderTimeout); handle.hasUnlockedReader(); {
		select {
		case <-time.After(minLockPollInterval):
		case <-r.Done():
			return r.Err()
		case <-timeout:
			return errkind.Stale.Errorf("the locked descriptor has an old version that another process is reading; open the file again")
		}
	}
	return nil
}

// hasUnlockedReader reports whether another process reads the handle's inode without locks. The readers of an inode
// that is open for writing do not count, since they follow its writer.
func (h *fileHandle) hasUnlockedReader() bool {
	h.inode.openMu.Lock()
	defer h.inode.openMu.Unlock()
	return !h.inode.hasWriter(func(*fileHandle) bool { return true }) && slices.ContainsFunc(h.inode.handles, func(other *fileHandle) bool {
		return !other.usesLocks && other.opener.processID != h.opener.processID
	})
}

// replaceCachedContent makes the kernel forget the previous version of the request's file.
func (r *request) replaceCachedContent(file *namespace.File) error {
	defer r.fs.dropPages(r.inode)
	size := file.GetState().Size
	if size == 0 {
		return nil
	}
	// The kernel appends at its cached size even when the attributes are invalid. Storing the last byte raises it.
	lastByte, err := file.Read(r, make([]byte, 1), size-1, 1)
	if err == nil {
		r.fs.kernel.InodeNotifyStoreCache(r.inode.nodeID, size-1, slices.Concat(lastByte...))
	}
	return err
}

// releaseLocks saves the file of handle and releases every lock of owner on it.
func (r *request) releaseLocks(handle *fileHandle, owner lockOwner) error {
	return r.setLock(handle, filelock.Lock{Owner: owner.id, IsFlock: owner.isFlock, End: math.MaxInt64})
}

// assignLockOwner makes the release of assigned, and of no other handle of the inode, end the locks of owner. A late
// release of a closed handle would otherwise end the locks that its process has taken since.
func (i *inode) assignLockOwner(owner lockOwner, assigned *fileHandle) {
	i.openMu.Lock()
	defer i.openMu.Unlock()
	for _, handle := range i.handles {
		if handle.lockOwners = deleteValue(handle.lockOwners, owner); handle == assigned {
			handle.lockOwners, handle.usesLocks = append(handle.lockOwners, owner), true
		}
	}
}
