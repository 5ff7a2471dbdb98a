package traffic

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/test/robustness/history"
)

// pinnedGenerationCount is the number of generations that are read in a pinned mount before its last reads.
const pinnedGenerationCount = 16

// unmountTimeout is what a client with the default timeout allows.
const unmountTimeout = client.DefaultTimeout

var errNotMounted = errors.New("the pinned mount is gone")

type pinnedMount struct {
	mountPoint string
	// directory has the keys that were still being published at pinTime.
	directory   string
	pinTime     time.Duration
	commitIndex uint64 // zero if the mount is only to be removed
}

// stepPinnedMount mounts the current tree for up to three retention periods.
func (w *worker) stepPinnedMount(directory string) {
	mountPoint, err := os.MkdirTemp("", "pumalo-pinned-")
	if err != nil {
		return
	}
	pin := w.recordCall(history.Operation{Kind: history.Pin, Method: "client mount at now"}, func(operation *history.Operation) error {
		commitIndex, err := w.client.MountPinned(w.ctx, mountPoint, "now")
		operation.CommitIndex = uint64(commitIndex)
		return err
	})
	w.pinnedMounts.addItem(pinnedMount{mountPoint, directory, pin.Call, pin.CommitIndex}, pin.Call+rand.N(min(3*w.Retention, maxCatalogAge)))
}

// stepPinnedMountRead reads an earlier generation in one mount. Versions that only the pin retains are first read just
// before the unmount, because the kernel caches everything.
func (w *worker) stepPinnedMountRead(string) {
	drawn, expired := w.pinnedMounts.drawItem(w.getTime())
	if drawn != nil {
		age := generationLength + rand.N(pinnedGenerationCount*generationLength)
		w.readPinnedMount(*drawn, drawKey(w.formatDirectory(publishedDirectory, drawn.pinTime-age)))
	}
	for _, mounted := range expired {
		for index := range keysPerDirectory {
			w.readPinnedMount(mounted, history.FormatEntryKey(mounted.directory, index))
		}
		if w.removePinnedMount(mounted) != nil {
			w.pinnedMounts.addItem(pinnedMount{mountPoint: mounted.mountPoint}, w.getTime()+generationLength)
		}
	}
}

func (w *worker) readPinnedMount(mounted pinnedMount, key string) {
	if mounted.commitIndex == 0 {
		return
	}
	operation := history.Operation{
		Kind: history.ReadPinnedMount, Method: "mount read", Key: key, CommitIndex: mounted.commitIndex,
		Since: mounted.pinTime, RetainedUntil: history.Infinity, Retention: w.Retention,
	}
	w.recordPublishedRead(operation, func(filePath string) (content []byte, err error) {
		err = withDescriptor(mounted.mountPoint, unix.O_PATH, func(root int) error {
			var status unix.Statx_t
			if err := unix.Statx(root, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
				return err
			}
			if status.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
				return errNotMounted
			}
			content, err = readFile(fmt.Sprintf("/proc/self/fd/%d/%s", root, filePath))
			return err
		})
		return content, err
	})
}

func (w *worker) removePinnedMount(mounted pinnedMount) error {
	unmountErr := w.client.UnmountPinned(w.ctx, mounted.mountPoint) // It also fails if nothing was mounted.
	if err := os.Remove(mounted.mountPoint); err != nil {
		return errors.Join(unmountErr, err)
	}
	return nil
}

// removePinnedMounts repeats an unmount that has timed out. All clients unmount at once, and a peer serves them in turn.
func (w *worker) removePinnedMounts() (err error) {
	_, remaining := w.pinnedMounts.drawItem(history.Infinity)
	deadline := time.Now().Add(unmountTimeout)
	for _, mounted := range remaining {
		removalErr := w.removePinnedMount(mounted)
		for errors.Is(removalErr, client.ErrOutcomeUnknown) && time.Now().Before(deadline) {
			removalErr = w.removePinnedMount(mounted)
		}
		err = errors.Join(err, removalErr)
	}
	return err
}
