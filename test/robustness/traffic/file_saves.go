package traffic

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/test/robustness/history"
)

// stepRenamedFile uses files that never have uncommitted writes, and which every process may therefore read in its mount.
func (w *worker) stepRenamedFile(directory string) {
	w.stepFile(drawKey(directory), w.Mount != "", w.saveByRename)
}

func (w *worker) stepInPlaceFile(directory string) {
	w.stepFile(drawKey(directory), w.WritesMount, w.saveInPlace)
}

func (w *worker) stepFile(key string, mayReadMount bool, saveInMount func(key string, base history.Value)) {
	// The mount takes a save by its user through its peer's socket for no conflict. stepSharedFile has those that are.
	if drawPercent(70) || (w.Mount != "" && !w.WritesMount) {
		w.observeFile(key, mayReadMount)
		return
	}
	usesMount := w.WritesMount && drawPercent(90)
	read, versionID := w.readValue(key, key, usesMount)
	if read.Outcome != history.Succeeded {
		return
	}
	time.Sleep(rand.N(w.Interval))
	switch {
	case drawPercent(7):
		w.removeFile(key, usesMount)
	case usesMount:
		saveInMount(key, read.Value)
	case drawPercent(15):
		w.replaceUnconditionally(key)
	default:
		w.putValue(key, read.Value, versionID, drawValue(multiBlockSize))
	}
}

func (w *worker) putValue(key string, base history.Value, baseVersionID client.VersionID, value history.Value) {
	w.recordChange(history.Swap, "client put", key, base, value, func(operation *history.Operation) error {
		info, err := w.client.Put(w.ctx, "/"+key, bytes.NewReader(encodeContent(value)), client.PutOptions{Replaces: baseVersionID, Mode: getFileMode(key)})
		if err == nil {
			w.recordVersion(operation, info)
		}
		return err
	})
}

func (w *worker) replaceUnconditionally(key string) {
	value, temporaryPath := drawValue(multiBlockSize), "/"+drawTemporaryPath(key)
	if _, err := w.client.Put(w.ctx, temporaryPath, bytes.NewReader(encodeContent(value)), client.PutOptions{}); err == nil {
		w.recordChange(history.Write, "client rename", key, 0, value, func(*history.Operation) error {
			return w.renamingClient.Rename(w.ctx, temporaryPath, "/"+key)
		})
	}
}

func (w *worker) removeFile(key string, usesMount bool) {
	w.recordChange(history.Remove, formatMethod("unlink", usesMount), key, 0, history.Absent, func(*history.Operation) error {
		if usesMount {
			return unix.Unlink(key)
		}
		return w.client.Remove(w.ctx, "/"+key)
	})
}

// saveByRename relies on the mount to refuse the rename unless key still has base, which this process read last.
func (w *worker) saveByRename(key string, base history.Value) {
	value, temporaryPath := drawValue(multiBlockSize), drawTemporaryPath(key)
	if writeFile(temporaryPath, unix.O_CREAT, encodeContent(value)) != nil {
		return
	}
	kind, flags := history.Rename, uint(0)
	if base == history.Absent {
		kind, flags = history.Swap, unix.RENAME_NOREPLACE
	}
	rename := w.recordChange(kind, "mount rename", key, base, value, func(*history.Operation) error { return renameWithFlags(temporaryPath, key, flags) })
	if rename.Outcome == history.Refused {
		_ = unix.Unlink(temporaryPath) // only saves space
		w.readRefusedSave(rename)
	}
}

func (w *worker) saveInPlace(key string, base history.Value) {
	value := drawValue(multiBlockSize)
	switch {
	case base == history.Absent:
		w.createExclusively(key, value)
	case drawPercent(50):
		openTime := w.getTime()
		if descriptor, err := unix.Open(key, unix.O_RDWR, 0); err == nil {
			if drawPercent(30) {
				w.overwriteDescriptor("mount mapping and msync", key, descriptor, openTime, saveByMapping)
			} else {
				w.overwriteDescriptor("mount overwrite and fsync", key, descriptor, openTime, func(descriptor int, content []byte) error {
					return cmp.Or(replaceContent(descriptor, content), unix.Fsync(descriptor))
				})
			}
			_ = unix.Close(descriptor) // the sync was the acknowledgement
		}
	default:
		// A reader on the same mount must keep its version through a truncating save.
		if drawPercent(30) {
			reader := w.openForReading(key)
			if reader == nil {
				return
			}
			base = reader.value
			defer w.readAndClose(reader)
		}
		w.recordChange(history.Swap, "mount O_TRUNC", key, base, value, func(*history.Operation) error { return writeFile(key, unix.O_TRUNC, encodeContent(value)) })
	}
}

// overwriteDescriptor reads descriptor, which was at the current version at some time after since, and replaces its
// content by calling save.
func (w *worker) overwriteDescriptor(method, key string, descriptor int, since time.Duration, save func(descriptor int, content []byte) error) {
	read := w.recordCall(history.Operation{Kind: history.Read, Method: method, Key: key, Call: since}, func(operation *history.Operation) (err error) {
		operation.Value, err = decodeContent(readDescriptor(descriptor))
		return err
	})
	if read.Outcome != history.Succeeded {
		return
	}
	value := drawValue(multiBlockSize)
	swap := history.Operation{Kind: history.Swap, Method: method, Key: key, Call: since, Expected: read.Value, Value: value, Size: getSize(value)}
	w.readRefusedSave(w.recordCall(swap, func(*history.Operation) error { return save(descriptor, encodeContent(value)) }))
}

func (w *worker) createExclusively(key string, value history.Value) {
	w.recordExclusiveCreate(key, value, func(descriptor int, content []byte) error {
		return cmp.Or(writeDescriptor(descriptor, content), unix.Close(descriptor))
	})
}

// recordExclusiveCreate records two changes, because the open commits an empty file whatever becomes of saveAndClose.
func (w *worker) recordExclusiveCreate(key string, value history.Value, saveAndClose func(descriptor int, content []byte) error) {
	var descriptor int
	create := w.recordChange(history.Swap, "mount O_EXCL", key, history.Absent, history.Empty, func(*history.Operation) (err error) {
		descriptor, err = unix.Open(key, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o644)
		return err
	})
	if create.Outcome != history.Succeeded {
		return
	}
	if value == history.Empty {
		_ = unix.Close(descriptor) // nothing was written
		return
	}
	swap := history.Operation{
		Kind: history.Swap, Method: "mount first close", Key: key, Call: create.Call,
		Expected: history.Empty, Value: value, Size: getSize(value),
	}
	w.recordCall(swap, func(*history.Operation) error { return saveAndClose(descriptor, encodeContent(value)) })
}
