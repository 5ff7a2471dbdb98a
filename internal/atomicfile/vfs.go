package atomicfile

import (
	"errors"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// SyncDirectory makes the names in the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// CreateDirectory durably creates the directory at path and its missing ancestors, with mode 0700.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	parent := fileSystem.PathDir(path)
	if _, err := fileSystem.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := CreateDirectory(fileSystem, parent); err != nil {
		return err
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, parent)
}

// ReadFile is os.ReadFile for a regular file of fileSystem.
func ReadFile(fileSystem vfs.FS, path string) ([]byte, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

// WriteUnsynced replaces the file at path with data. A crash can tear it, so its content needs a checksum.
func WriteUnsynced(fileSystem vfs.FS, path string, data []byte) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

// SyncAndEvict makes later reads of file return what its disk holds. After a process crash, the page cache may hold
// writes that were never synced. After a failed sync, Linux keeps the unwritten pages and marks them clean, so that
// another sync succeeds without writing them.
func SyncAndEvict(file vfs.File) error {
	if err := file.SyncData(); err != nil || file.Fd() == vfs.InvalidFd {
		return err
	}
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// ReplaceFile is Write for a file of fileSystem. It uses the temporary name path + ".new".
func ReplaceFile(fileSystem vfs.FS, path string, data []byte) error {
	file, err := fileSystem.Create(path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fileSystem.Rename(path+".new", path); err != nil {
		return err
	}
	return SyncDirectory(fileSystem, fileSystem.PathDir(path))
}
