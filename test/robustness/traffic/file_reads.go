package traffic

import (
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/test/robustness/history"
)

// observeFile reads the current state of key with a random method.
func (w *worker) observeFile(key string, mayUseMount bool) {
	usesMount := mayUseMount && drawPercent(75)
	switch rand.N(5) {
	case 0:
		w.recordCall(history.Operation{Kind: history.Exists, Method: formatMethod("list", usesMount), Key: key}, func(*history.Operation) error {
			names, err := w.listNames(path.Dir(key), usesMount)
			if err == nil && !slices.Contains(names, path.Base(key)) {
				return fs.ErrNotExist
			}
			return err
		})
	case 1, 2:
		w.recordCall(history.Operation{Kind: history.Stat, Method: formatMethod("stat", usesMount), Key: key}, func(operation *history.Operation) (err error) {
			operation.Size, err = w.getFileSize(key, usesMount)
			return err
		})
	default:
		w.readValue(key, key, usesMount)
	}
}

func formatMethod(method string, usesMount bool) string {
	if usesMount {
		return "mount " + method
	}
	return "client " + method
}

// readValue reads the file that holds the value of key. It returns the version ID only without usesMount.
func (w *worker) readValue(key, filePath string, usesMount bool) (read *history.Operation, versionID client.VersionID) {
	read = w.recordCall(history.Operation{Kind: history.Read, Method: formatMethod("read", usesMount), Key: key}, func(operation *history.Operation) (err error) {
		if usesMount {
			operation.Value, err = decodeContent(readFile(filePath))
			return err
		}
		content, info, err := w.client.ReadFile(w.ctx, "/"+filePath)
		if operation.Value, err = decodeContent(content, err); err == nil {
			versionID = info.VersionID
			w.recordVersion(operation, info)
		}
		return err
	})
	return read, versionID
}

// recordVersion stores in operation the version that was current at some time during it.
func (w *worker) recordVersion(operation *history.Operation, info *client.FileInfo) {
	operation.Identity, operation.Sequence, operation.Version = info.Identity.String(), info.Sequence, info.VersionID.String()
	operation.CommitIndex = uint64(info.CommitIndex)
	retainedUntil := operation.Call + w.Retention
	w.versions.addItem(observedVersion{key: operation.Key, id: info.VersionID, retainedUntil: retainedUntil}, min(retainedUntil, operation.Call+maxCatalogAge))
}

func (w *worker) getFileSize(filePath string, usesMount bool) (int64, error) {
	if usesMount {
		var status unix.Stat_t
		err := unix.Stat(filePath, &status)
		return status.Size, err
	}
	info, err := w.client.Stat(w.ctx, "/"+filePath)
	if err != nil {
		return 0, err
	}
	return info.Size, nil
}

func (w *worker) readSymlink(filePath string, usesMount bool) (string, error) {
	if usesMount {
		buffer := make([]byte, unix.NAME_MAX)
		length, err := unix.Readlink(filePath, buffer)
		return string(buffer[:max(length, 0)]), err
	}
	info, err := w.client.Stat(w.ctx, "/"+filePath, client.NoFollow())
	if err != nil {
		return "", err
	}
	return info.SymlinkTarget, nil
}

func (w *worker) listNames(directory string, usesMount bool) (names []string, err error) {
	if usesMount {
		return readDirectory(directory)
	}
	for info, err := range w.client.List(w.ctx, "/"+directory) {
		if err != nil {
			return nil, err
		}
		names = append(names, info.Name)
	}
	return names, nil
}
