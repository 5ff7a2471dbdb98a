package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
)

// directoryStore is an objectStore whose value is an absolute path.
type directoryStore string

// exclusiveRenameMutex joins the check for an object to the rename. Network and FAT file systems lack RENAME_NOREPLACE or links.
var exclusiveRenameMutex sync.Mutex

func openDirectoryStore(directory string, mayCreate bool) (directoryStore, error) {
	info, err := os.Stat(directory)
	if mayCreate && errors.Is(err, fs.ErrNotExist) {
		err = atomicfile.CreateDirectory(vfs.Default, directory)
	} else if err == nil && !info.IsDir() {
		err = syscall.ENOTDIR
	}
	return directoryStore(directory), err
}

func (s directoryStore) getPath(key string) string { return filepath.Join(string(s), key) }

func (s directoryStore) put(ctx context.Context, key string, data []byte, mustBeNew bool) error {
	objectPath := s.getPath(key)
	if err := os.MkdirAll(filepath.Dir(objectPath), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(objectPath+"."+rand.Text()+temporarySuffix, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	if _, err = file.Write(data); err == nil {
		err = file.Sync()
	}
	if err = cmp.Or(err, file.Close(), ctx.Err()); err == nil {
		err = renameObject(file.Name(), objectPath, mustBeNew)
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The next prune removes what remains.
		return err
	}
	return s.syncDirectory(path.Dir(key))
}

func renameObject(temporaryPath, objectPath string, mustBeNew bool) error {
	if mustBeNew {
		exclusiveRenameMutex.Lock()
		defer exclusiveRenameMutex.Unlock()
		if _, err := os.Stat(objectPath); err == nil {
			return errObjectExists
		}
	}
	return os.Rename(temporaryPath, objectPath)
}

func (s directoryStore) syncDirectory(prefix string) error {
	if err := atomicfile.SyncDirectory(vfs.Default, s.getPath(prefix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return atomicfile.SyncDirectory(vfs.Default, string(s))
}

func (s directoryStore) openRange(ctx context.Context, key string, offset, length int64) (io.ReadCloser, int64, error) {
	if err := ctx.Err(); err != nil {
		return nil, 0, err
	}
	file, err := os.Open(s.getPath(key))
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err == nil && info.IsDir() {
		err = errObjectNotFound
	} else if err == nil {
		_, err = file.Seek(offset, io.SeekStart)
	}
	if err != nil {
		_ = file.Close()
		return nil, 0, err
	}
	if remaining := max(info.Size()-offset, 0); length < 0 || length > remaining {
		length = remaining
	}
	return file, length, nil
}

func (s directoryStore) remove(_ context.Context, key string) error { return os.Remove(s.getPath(key)) }

func (s directoryStore) list(_ context.Context, prefix string) (objects []objectInfo, err error) {
	entries, err := os.ReadDir(s.getPath(prefix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil {
			objects = append(objects, objectInfo{prefix + entry.Name(), info.Size(), info.ModTime()})
		} else if !errors.Is(err, fs.ErrNotExist) { // A file can be renamed meanwhile.
			return nil, err
		}
	}
	return objects, err
}
