package transfer

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

var errChanged = errors.New("the local file changed while it was read")

// SourceFile is a scanned regular file that is open for reading. It is safe for concurrent use.
type SourceFile struct {
	entry Entry
	file  *os.File
}

// OpenSource opens an entry of the scan of directory.
func OpenSource(directory string, entry Entry) (SourceFile, error) {
	// The name may have become a symlink or a FIFO since the scan.
	file, err := os.OpenFile(directory+"/"+entry.Path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	return SourceFile{entry, file}, errors.Unwrap(err)
}

// FindData returns the first offset from offset on that may not be in a hole, or the file's size.
func (f SourceFile) FindData(offset int64) int64 {
	dataOffset, err := f.file.Seek(offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return f.entry.Size
	}
	return max(dataOffset, offset)
}

// ReadFull fills buffer from offset.
func (f SourceFile) ReadFull(buffer []byte, offset int64) error {
	_, err := f.file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		return errChanged
	}
	return errors.Unwrap(err)
}

// Close fails if the file has changed since the scan, because the bytes that were read may then mix two versions.
func (f SourceFile) Close() error {
	defer f.file.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(f.file.Fd()), &status); err != nil {
		return err
	}
	if !matchesStatus(f.entry.TransferEntry, &status) || status.Ino != f.entry.inode.number {
		return errChanged
	}
	return nil
}
