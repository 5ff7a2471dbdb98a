package traffic

import (
	"fmt"
	"math/rand/v2"
	"path"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// The index of a name, modulo nameKindCount, selects the call that creates it.
const (
	directoryName = iota
	hardLinkName
	symlinkName
	nameKindCount

	namesPerKind = 2
)

func getNameKind(key string) int {
	index, _ := strconv.Atoi(path.Base(key)) // listEntries reports any other name
	return index % nameKindCount
}

// stepName competes with all other clients for a few names, by mkdir, link and symlink.
func (w *worker) stepName(directory string) {
	key, usesMount := history.FormatEntryKey(directory, rand.N(nameKindCount*namesPerKind)), w.Mount != "" && drawPercent(80)
	switch rand.N(6) {
	case 0, 1:
		w.createName(key, usesMount)
	case 2:
		if usesMount && getNameKind(key) == directoryName {
			w.recordChange(history.Remove, "mount rmdir", key, 0, history.Absent, func(*history.Operation) error { return unix.Rmdir(key) })
		} else {
			w.removeFile(key, usesMount)
		}
	case 3:
		w.listEntries(directory, usesMount)
	default:
		w.readName(key, usesMount)
	}
}

func (w *worker) createName(key string, usesMount bool) {
	recordCreation := func(method string, value history.Value, create func() error) {
		w.recordChange(history.Swap, formatMethod(method, usesMount), key, history.Absent, value, func(*history.Operation) error { return create() })
	}
	switch kind, value := getNameKind(key), drawValue(singleBlockSize); {
	case kind == directoryName && usesMount:
		recordCreation("mkdir", history.Empty, func() error { return unix.Mkdir(key, directoryMode) })
	case kind == directoryName:
		recordCreation("mkdir", history.Empty, func() error { return w.client.Mkdir(w.ctx, "/"+key, directoryMode) })
	case kind == symlinkName && usesMount:
		recordCreation("symlink", value, func() error { return unix.Symlink(fmt.Sprint(value), key) })
	case usesMount:
		// The content is lost with the first name unless the link was counted.
		if firstPath := drawTemporaryPath(path.Dir(key)); writeFile(firstPath, unix.O_CREAT, encodeContent(value)) == nil {
			recordCreation("link", value, func() error { return unix.Link(firstPath, key) })
			_ = unix.Unlink(firstPath) // the audit skips a name that stays
		}
	}
}

func (w *worker) readName(key string, usesMount bool) *history.Operation {
	switch getNameKind(key) {
	case directoryName:
		return w.recordCall(history.Operation{Kind: history.Exists, Method: formatMethod("stat", usesMount), Key: key}, func(*history.Operation) error {
			_, err := w.getFileSize(key, usesMount)
			return err
		})
	case symlinkName:
		return w.recordRead(formatMethod("readlink", usesMount), key, func() (history.Value, error) {
			target, err := w.readSymlink(key, usesMount)
			if err != nil {
				return 0, err
			}
			value, err := strconv.ParseUint(target, 10, 64)
			return history.Value(value), err
		})
	}
	read, _ := w.readValue(key, key, usesMount)
	return read
}
