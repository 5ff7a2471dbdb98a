package traffic

import (
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// maxHoldDuration is the longest time for which a lock is held before its save.
const maxHoldDuration = 600 * time.Millisecond

// stepGuardedFile waits for the lock on one file, and saves another under it. It reads that through the socket, so the
// process has no base, and only the lock keeps the save from overwriting that of a later holder.
func (w *worker) stepGuardedFile(directory string) {
	index := rand.N(len(lockMethods))
	method, key := lockMethods[index], fmt.Sprintf("%s/guarded-%d", directory, index)
	lockPath := directory + "/" + temporaryPrefix + method.name
	w.recoverMount(withDescriptor(lockPath, unix.O_RDWR|unix.O_CREAT, func(descriptor int) error {
		requestTime := w.getTime()
		if err := method.wait(descriptor); err != nil {
			return err
		}
		lock := w.beginLock("mount waiting "+method.name, lockPath, requestTime)
		defer w.Recorder.End(lock, history.Succeeded)
		base, _, isRead := w.readOrCreate(key)
		time.Sleep(rand.N(maxHoldDuration))
		if lock.Return = w.getTime(); isRead {
			w.waitForMount()
			lock.IsConfirmed = w.saveSharedFile(key, base, "under a lock")
		}
		return nil
	}))
}

// waitForMount returns once the peer runs, or after writableTimeout.
func (w *worker) waitForMount() {
	for deadline := time.Now().Add(writableTimeout); enterMount(w.Mount) != nil && time.Now().Before(deadline); {
		time.Sleep(errorBackoff)
	}
}
