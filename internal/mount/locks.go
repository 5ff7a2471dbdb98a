package mount

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	// releaseDelay is how long a non-blocking lock is retried. The kernel reports the close that ends a description's
	// locks only after that close has returned, so a holder may appear to outlive its process.
	releaseDelay       = 100 * time.Millisecond
	firstRetryInterval = 2 * time.Millisecond
)

// lockAttempt is the purpose of a request for a lock that does not wait.
type lockAttempt uint8

const (
	firstAttempt lockAttempt = iota
	repeatedAttempt
	attemptBeforeWait
)

var lockTypes = [...]uint32{filelock.Unlock: syscall.F_UNLCK, filelock.Shared: syscall.F_RDLCK, filelock.Exclusive: syscall.F_WRLCK}

func decodeLock(input *fuse.LkIn) filelock.Lock {
	return filelock.Lock{
		Owner: input.Owner, IsFlock: input.LkFlags&fuse.LK_FLOCK != 0, Type: filelock.Type(slices.Index(lockTypes[:], input.Lk.Typ)),
		Start: input.Lk.Start, End: input.Lk.End, PID: input.Lk.Pid, UID: input.Uid,
	}
}

// GetLk implements fuse.RawFileSystem. Files from history never change, so their locks exclude nobody.
func (fs *fileSystem) GetLk(interrupt <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "getlk", func(r *request) (err error) {
		var conflict filelock.Lock
		if r.Inode.Kind == nodes.CurrentFile {
			r.OutagePolicy = pointer.WaitInRecentOutage
			err = r.repeatThroughOutage(func() (err error) {
				conflict, err = fs.files.Get(input.Fh).TestLock(r, decodeLock(input))
				return err
			})
		}
		out.Lk = fuse.FileLock{Typ: lockTypes[conflict.Type], Start: conflict.Start, End: conflict.End, Pid: conflict.PID}
		return err
	})
}

// SetLk implements fuse.RawFileSystem.
func (fs *fileSystem) SetLk(interrupt <-chan struct{}, input *fuse.LkIn) fuse.Status {
	lock, status := fs.tryLock(interrupt, input, firstAttempt)
	for interval := firstRetryInterval; status == fuse.EAGAIN && !lock.IsOfSQLite() && interval < releaseDelay; interval *= 2 {
		fs.Kernel.EnsureReader()
		time.Sleep(interval)
		lock, status = fs.tryLock(interrupt, input, repeatedAttempt)
	}
	return status
}

// SetLkw implements fuse.RawFileSystem. Any signal ends the wait, after which the kernel may restart the call.
func (fs *fileSystem) SetLkw(interrupt <-chan struct{}, input *fuse.LkIn) fuse.Status {
	lock, status := fs.tryLock(interrupt, input, attemptBeforeWait)
	for mustWait := status == fuse.EAGAIN; mustWait; {
		status, mustWait = fs.waitForLock(interrupt, input, lock)
	}
	return status
}

// waitForLock sets mustRepeat if an outage has kept the request out of the queue, and has ended.
func (fs *fileSystem) waitForLock(interrupt <-chan struct{}, input *fuse.LkIn, lock *openfile.LockRequest) (status fuse.Status, mustRepeat bool) {
	waiting, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-interrupt:
			cancel()
		case <-waiting.Done():
		}
	}()
	fs.Kernel.EnsureReader()
	fs.Kernel.EndChange()
	waitErr := lock.Wait(waiting)
	fs.Kernel.BeginChange()
	status = fs.serve(interrupt, &input.InHeader, "lock", func(r *request) error {
		switch {
		case waitErr == nil:
			return lock.Finish(r)
		case waiting.Err() != nil && errkind.Of(waitErr) != errkind.LockLost:
			return syscall.EINTR
		case errors.Is(waitErr, filelock.ErrClosed):
			return syscall.ENOTCONN
		}
		r.OutagePolicy = pointer.WaitInRecentOutage
		err := fs.Tree.WaitThroughOutage(r, waitErr)
		mustRepeat = err == nil
		return err
	})
	return status, mustRepeat
}

func (fs *fileSystem) tryLock(interrupt <-chan struct{}, input *fuse.LkIn, attempt lockAttempt) (lock *openfile.LockRequest, status fuse.Status) {
	status = fs.serve(interrupt, &input.InHeader, "lock", func(r *request) (err error) {
		if r.Inode.Kind != nodes.CurrentFile {
			return nil
		}
		handle, requested := fs.files.Get(input.Fh), decodeLock(input)
		if requested.YieldsToWaiters = attempt == attemptBeforeWait; requested.Type == filelock.Unlock {
			r.OutagePolicy = pointer.WaitInAnyOutage
			return r.countSave(input.Fh, func() error { return handle.Unlock(r, r.getCaller(), requested) })
		}
		r.OutagePolicy = pointer.WaitInRecentOutage
		if lock, err = handle.BeginLock(r, r.getCaller(), requested); err != nil {
			return err
		}
		if err := r.repeatThroughOutage(func() error { return lock.Try(r) }); err != nil {
			return err
		}
		lock.RefusesRemovedFile = attempt == repeatedAttempt
		return lock.Finish(r)
	})
	return lock, status
}

func (r *request) repeatThroughOutage(call func() error) error {
	for err := call(); err != nil; err = call() {
		if openfile.HasLostWrites(err) {
			return err
		} else if err := r.fs.Tree.WaitThroughOutage(r, err); err != nil {
			return err
		}
	}
	return nil
}
