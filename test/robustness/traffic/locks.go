package traffic

import (
	"cmp"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// lockMethods exclude only their own kind, so each has its own key.
var lockMethods = []struct {
	name         string
	lock, unlock func(descriptor int) error
}{
	{"flock", func(descriptor int) error { return unix.Flock(descriptor, unix.LOCK_EX|unix.LOCK_NB) }, func(descriptor int) error { return unix.Flock(descriptor, unix.LOCK_UN) }},
	{"fcntl", func(descriptor int) error { return setRecordLock(descriptor, unix.F_WRLCK) }, func(descriptor int) error { return setRecordLock(descriptor, unix.F_UNLCK) }},
}

func setRecordLock(descriptor int, lockType int16) error {
	return unix.FcntlFlock(uintptr(descriptor), unix.F_SETLK, &unix.Flock_t{Type: lockType})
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
			_, grantTime := w.Recorder.Clock.GetBounds()
			lock := w.Recorder.Begin(history.Operation{Kind: history.Lock, Method: "mount " + method.name, Key: key, Since: requestTime, Call: grantTime})
			w.overwriteDescriptor(lock.Method, key, descriptor, requestTime, func(descriptor int, content []byte) error {
				writeErr := replaceContent(descriptor, content)
				lock.Return = w.getTime()
				w.Recorder.End(lock, history.Succeeded)
				return cmp.Or(writeErr, method.unlock(descriptor))
			})
			return nil
		})
	}
}
