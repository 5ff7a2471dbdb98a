// Package atomicfile replaces small files so that a crash leaves either the old or the new content. It also has
// the whole-file and directory operations that vfs.FS lacks.
package atomicfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Write durably replaces the file at path with data. After an error either content may be on disk.
func Write(path string, data []byte, mode fs.FileMode) error {
	return WriteStream(path, mode, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// WriteStream is Write with content that produce writes. If produce fails, the file at path is unchanged.
func WriteStream(path string, mode fs.FileMode, produce func(io.Writer) error) error {
	temporary, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+".*")
	if err != nil {
		return err
	}
	err = errors.Join(produce(temporary), temporary.Chmod(mode), temporary.Sync(), temporary.Close())
	if err == nil {
		err = os.Rename(temporary.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporary.Name()))
	}
	return SyncDirectory(vfs.Default, filepath.Dir(path))
}
