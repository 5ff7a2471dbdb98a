package traffic

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	mathrand "math/rand/v2"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/test/robustness/history"
)

// A key of stepParent is a directory that is replaced as a whole. Its value is both the content of parentValuePath and
// the name of that file's only sibling.
const (
	parentSubdirectory = "/shot"
	parentValuePath    = parentSubdirectory + "/value"
)

const (
	burstLength       = 12
	burstNameInterval = 20 * time.Millisecond
)

// stepEntry creates, removes and lists empty files in a directory that all clients share.
func (w *worker) stepEntry(directory string) {
	key := history.FormatEntryKey(directory, mathrand.N(history.ListedEntryCount))
	switch mathrand.N(5) {
	case 0:
		if w.WritesMount {
			w.createExclusively(key, history.Empty)
		} else {
			w.putValue(key, history.Absent, client.VersionID{}, history.Empty)
		}
	case 1:
		w.removeFile(key, w.WritesMount)
	case 2:
		w.listEntries(directory, w.Mount != "" && drawPercent(75))
	default:
		w.observeFile(key, w.Mount != "")
	}
}

// stepBurst creates consecutive names. The first depends on the time, so other peers race for the same ones.
func (w *worker) stepBurst(directory string) {
	firstIndex := int(w.getTime() / burstNameInterval)
	for index := firstIndex; index < firstIndex+burstLength; index++ {
		if key := history.FormatEntryKey(directory, index); w.WritesMount {
			w.createExclusively(key, history.Empty)
		} else if index%burstLength == 0 {
			w.observeFile(key, false)
			w.putValue(key, history.Absent, client.VersionID{}, history.Empty)
		}
	}
}

func (w *worker) listEntries(directory string, usesMount bool) {
	w.recordCall(history.Operation{Kind: history.List, Method: formatMethod("list", usesMount), Key: directory}, func(operation *history.Operation) error {
		names, err := w.listNames(directory, usesMount)
		for _, name := range names {
			index, err := strconv.ParseUint(name, 10, 0)
			if err != nil || index >= history.ListedEntryCount || operation.Value&(1<<index) != 0 {
				return fmt.Errorf("%w: the listing %q has the unknown or repeated name %q", errInvalidContent, names, name)
			}
			operation.Value |= 1 << index
		}
		return err
	})
}

// stepNewFile saves a file that nothing replaces, so that the audit detects the loss of any one of these saves.
func (w *worker) stepNewFile(directory string) {
	key, value := directory+"/"+rand.Text(), drawValue(singleBlockSize)
	if w.WritesMount {
		w.createExclusively(key, value)
	} else {
		w.putValue(key, history.Absent, client.VersionID{}, value)
	}
}

func (w *worker) stepParent(directory string) {
	key, usesMount := drawKey(directory), w.Mount != "" && drawPercent(85)
	switch {
	case drawPercent(6):
		w.replaceParent(key)
	case drawPercent(30):
		w.recordCall(history.Operation{Kind: history.Read, Method: formatMethod("list", usesMount), Key: key}, func(operation *history.Operation) error {
			names, err := w.listNames(key+parentSubdirectory, usesMount)
			if err != nil {
				return err
			}
			for _, name := range names {
				if _, err := fmt.Sscan(name, &operation.Value); err == nil {
					return nil
				}
			}
			return fs.ErrNotExist // renamed away and emptied during the call
		})
	default:
		read, _ := w.readValue(key, key+parentValuePath, usesMount)
		if read.Outcome != history.Succeeded || read.Value == history.Absent {
			return
		}
		w.recordCall(history.Operation{Kind: history.Probe, Method: formatMethod("stat", usesMount), Key: key, Expected: read.Value}, func(*history.Operation) error {
			_, err := w.getFileSize(formatMarkerPath(key, read.Value), usesMount)
			return err
		})
	}
}

func formatMarkerPath(parent string, value history.Value) string {
	return fmt.Sprintf("%s%s/%d", parent, parentSubdirectory, value)
}

func (w *worker) replaceParent(key string) {
	value, newPath, oldPath := drawValue(inlineSize), drawTemporaryPath(key), drawTemporaryPath(key)
	if w.buildParent(newPath, value) != nil {
		return
	}
	rename := func(from, to string) func(*history.Operation) error {
		return func(*history.Operation) error {
			if w.WritesMount {
				return renameWithFlags(from, to, unix.RENAME_NOREPLACE)
			}
			return w.client.RenameNoReplace(w.ctx, "/"+from, "/"+to)
		}
	}
	method := formatMethod("rename directory", w.WritesMount)
	w.recordChange(history.Remove, method, key, 0, history.Absent, rename(key, oldPath))
	w.recordChange(history.Swap, method, key, history.Absent, value, rename(newPath, key))
	// An outdated kernel entry for the old directory leads to an old value if it is kept, and to ENOENT otherwise.
	if drawPercent(70) {
		_ = w.client.RemoveAll(w.ctx, "/"+oldPath, nil)
	}
}

func (w *worker) buildParent(parent string, value history.Value) error {
	if err := w.client.MkdirAll(w.ctx, "/"+formatMarkerPath(parent, value), 0o755); err != nil {
		return err
	}
	_, err := w.client.Put(w.ctx, "/"+parent+parentValuePath, bytes.NewReader(encodeContent(value)), client.PutOptions{})
	return err
}
