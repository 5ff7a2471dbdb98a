package traffic

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/test/robustness/history"
)

// Several processes of several users save these files through each mount. The files are never removed.

const (
	// maxEditDuration is the longest time between a read and its save. It spans some restarts of the peer.
	maxEditDuration = 6 * time.Second
	// maxOpenDuration is the longest time between a write and its close.
	maxOpenDuration = 2 * time.Second
	// writableTimeout is how long a save waits for the end of a fault.
	writableTimeout = 30 * time.Second
)

// stepScene uses files that are protected from every other process.
func (w *worker) stepScene(directory string) { w.stepSharedFile(drawKey(directory) + ".blend") }

// stepDocument uses files that are protected from other users and other peers.
func (w *worker) stepDocument(directory string) { w.stepSharedFile(drawKey(directory)) }

// stepSlowEdit uses a scene of its own, because each step lasts long.
func (w *worker) stepSlowEdit(directory string) {
	key := fmt.Sprintf("%s/slow-%d.blend", directory, rand.N(keysPerDirectory))
	base, _, isRead := w.readCommittedValue(key)
	if !isRead {
		return
	}
	if drawPercent(50) {
		w.saveIgnoringClose(key, base)
		return
	}
	time.Sleep(rand.N(maxEditDuration))
	if w.waitUntilWritable(directory) {
		w.saveSharedFile(key, base, "after a pause")
	}
}

func (w *worker) stepSharedFile(key string) {
	base, versionID, isRead := w.readCommittedValue(key)
	if !isRead {
		return
	}
	time.Sleep(rand.N(2 * w.Interval))
	switch {
	case drawPercent(16):
		w.putValue(key, base, versionID, drawValue(multiBlockSize))
	case drawPercent(15):
		w.killWriter(key)
	default:
		w.saveSharedFile(key, base, "shared")
	}
}

// readOrCreate reads key through the socket, and creates it if it is absent.
func (w *worker) readOrCreate(key string) (value history.Value, versionID client.VersionID, isRead bool) {
	read, versionID := w.readValue(key, key, false)
	if read.Outcome == history.Succeeded && read.Value == history.Absent {
		w.putValue(key, history.Absent, versionID, drawValue(inlineSize))
	}
	return read.Value, versionID, read.Outcome == history.Succeeded && read.Value != history.Absent
}

// readCommittedValue makes a version of key the base of this process. The mount also shows the unsaved writes of its other
// processes, so its result counts only if the socket returns the same before and after.
func (w *worker) readCommittedValue(key string) (value history.Value, versionID client.VersionID, isRead bool) {
	if value, versionID, isRead = w.readOrCreate(key); !isRead {
		return value, versionID, false
	}
	content, err := readFile(key)
	w.recoverMount(err)
	_, nextVersionID := w.readValue(key, key, false)
	return value, versionID, err == nil && nextVersionID == versionID && bytes.Equal(content, encodeContent(value))
}

// saveSharedFile replaces base, by rename or in place.
func (w *worker) saveSharedFile(key string, base history.Value, purpose string) (isAcknowledged bool) {
	return w.recordMountSave(history.Swap, key, base, purpose, drawPercent(50))
}

func (w *worker) recordMountSave(kind history.Kind, key string, base history.Value, purpose string, renames bool) (isAcknowledged bool) {
	value, temporaryPath := drawValue(multiBlockSize), drawTemporaryPath(key)
	if !renames {
		save := w.recordChange(kind, "mount O_TRUNC, "+purpose, key, base, value, func(*history.Operation) error { return writeFile(key, unix.O_TRUNC, encodeContent(value)) })
		return save.Outcome == history.Succeeded
	}
	if err := writeFile(temporaryPath, unix.O_CREAT, encodeContent(value)); err != nil {
		w.recoverMount(err)
		return false
	}
	return w.renameOntoKey(kind, "mount rename, "+purpose, temporaryPath, key, base, value)
}

// failedDeferredCreateMethod is the rename of a file that was created with O_TRUNC alone, and whose close has failed.
const failedDeferredCreateMethod = "mount rename, failed deferred create"

// errNeverCommitted is a failure without any effect, which says nothing of the key.
var errNeverCommitted = errors.New("the temporary file disappeared with its failed save")

func (w *worker) renameOntoKey(kind history.Kind, method, temporaryPath, key string, base, value history.Value) (isAcknowledged bool) {
	rename := w.recordChange(kind, method, key, base, value, func(*history.Operation) error {
		err := unix.Rename(temporaryPath, key)
		if method == failedDeferredCreateMethod && errors.Is(err, unix.ENOENT) {
			return errNeverCommitted
		}
		return err
	})
	if rename.Outcome == history.Refused {
		_ = unix.Unlink(temporaryPath) // only saves space
		w.readRefusedSave(rename)
	}
	return rename.Outcome == history.Succeeded
}

// saveIgnoringClose renames its temporary file even if close has failed, as many programs do. key must then get the whole
// value, or keep base.
func (w *worker) saveIgnoringClose(key string, base history.Value) {
	value, temporaryPath := drawValue(multiBlockSize), drawTemporaryPath(key)
	isWritten, method := false, "mount rename, slow close"
	flags, failureMethod := unix.O_TRUNC, failedDeferredCreateMethod
	if drawPercent(50) {
		flags, failureMethod = unix.O_EXCL, "mount rename, failed close"
	}
	err := withDescriptor(temporaryPath, unix.O_WRONLY|unix.O_CREAT|flags, func(descriptor int) error {
		err := writeDescriptor(descriptor, encodeContent(value))
		isWritten = err == nil
		time.Sleep(rand.N(maxOpenDuration))
		return err
	})
	if err != nil {
		method = failureMethod
	}
	if w.recoverMount(err); isWritten && w.waitUntilWritable(path.Dir(key)) {
		w.renameOntoKey(history.Swap, method, temporaryPath, key, base, value)
	}
}

// probeMount reports whether a save through the mount succeeds.
func (w *worker) probeMount(directory string) bool {
	err := writeFile(drawTemporaryPath(directory+"/"), unix.O_CREAT, encodeContent(drawValue(inlineSize)))
	w.recoverMount(err)
	return err == nil
}

// waitUntilWritable returns false after writableTimeout.
func (w *worker) waitUntilWritable(directory string) bool {
	for deadline := time.Now().Add(writableTimeout); !w.probeMount(directory); time.Sleep(errorBackoff) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// killWriter kills tee while it saves key in place. The history has that as a change that must never take effect.
func (w *worker) killWriter(key string) {
	command := exec.Command("tee", key)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if cmp.Or(inputErr, outputErr) != nil || command.Start() != nil {
		return
	}
	value := drawValue(multiBlockSize)
	operation := w.Recorder.Begin(history.Operation{Kind: history.Write, Method: "mount killed writer", Key: key, Value: value, Size: getSize(value)})
	go func() { _, _ = input.Write(encodeContent(value)) }() // The pipe stays open, so tee never closes the file.
	if drawPercent(75) {
		_, _ = io.CopyN(io.Discard, output, 1+rand.N(getSize(value)))
	}
	time.Sleep(rand.N(w.Interval / 5))
	_ = command.Process.Kill()
	_ = command.Wait() // reports the signal
	w.Recorder.End(operation, history.Failed)
}

// stepOwnFile saves a file that only this user's processes on this peer use. No save of it may be refused.
func (w *worker) stepOwnFile(directory string) {
	key := fmt.Sprintf("%s/%s-%d", directory, w.Peer, os.Getuid())
	if _, _, isRead := w.readOrCreate(key); isRead {
		_, _ = readFile(key) // gives the process a base, which the other one outdates
		time.Sleep(rand.N(4 * w.Interval))
		w.recordMountSave(history.Write, key, 0, "own file", drawPercent(50))
	}
}
