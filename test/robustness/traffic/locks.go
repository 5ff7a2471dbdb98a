package traffic

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// lockMethods exclude only their own kind, so each has its own key.
var lockMethods = []struct {
	name               string
	lock, wait, unlock func(descriptor int) error
}{
	{"flock", newFlockCall(unix.LOCK_EX | unix.LOCK_NB), newFlockCall(unix.LOCK_EX), newFlockCall(unix.LOCK_UN)},
	{"fcntl", newRecordLockCall(unix.F_SETLK, unix.F_WRLCK), newRecordLockCall(unix.F_SETLKW, unix.F_WRLCK), newRecordLockCall(unix.F_SETLK, unix.F_UNLCK)},
}

func newFlockCall(operation int) func(descriptor int) error {
	return func(descriptor int) error { return unix.Flock(descriptor, operation) }
}

func newRecordLockCall(command int, lockType int16) func(descriptor int) error {
	return func(descriptor int) error {
		return unix.FcntlFlock(uintptr(descriptor), command, &unix.Flock_t{Type: lockType})
	}
}

// beginLock records that the lock which was requested at requestTime is held from now on.
func (w *worker) beginLock(method, key string, requestTime time.Duration) *history.Operation {
	_, grantTime := w.Recorder.Clock.GetBounds()
	return w.Recorder.Begin(history.Operation{Kind: history.Lock, Method: method, Key: key, Since: requestTime, Call: grantTime})
}

// stepLockedFile saves under a lock. Taking it must move the descriptor to the current version, and releasing it must save.
func (w *worker) stepLockedFile(directory string) {
	for _, method := range lockMethods {
		key := directory + "/" + method.name
		if read, _ := w.readValue(key, key, true); read.Outcome == history.Succeeded && read.Value == history.Absent {
			w.createExclusively(key, history.Empty)
		}
		// A failure to open or lock changes nothing.
		_ = withDescriptor(key, unix.O_RDWR, func(descriptor int) error {
			requestTime := w.getTime()
			if err := method.lock(descriptor); err != nil {
				return err
			}
			lock := w.beginLock("mount "+method.name, key, requestTime)
			w.overwriteDescriptor(lock.Method, key, descriptor, requestTime, func(descriptor int, content []byte) error {
				writeErr := replaceContent(descriptor, content)
				lock.Return = w.getTime()
				unlockErr := method.unlock(descriptor)
				lock.IsConfirmed = unlockErr == nil
				w.Recorder.End(lock, history.Succeeded)
				return cmp.Or(writeErr, unlockErr)
			})
			return nil
		})
	}
}
