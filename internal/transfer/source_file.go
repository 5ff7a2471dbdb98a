package transfer

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

var errChanged = errors.New("the local file changed while it was read")

// SourceFile is a scanned regular file that is open for reading. It is safe for concurrent use.
type SourceFile struct {
	entry Entry
	File  *os.File
}

// OpenSource opens an entry of the scan of directory.
func OpenSource(directory string, entry Entry) (SourceFile, error) {
	// The name may have become a symlink or a FIFO since the scan.
	file, err := os.OpenFile(directory+"/"+entry.Path, os.O_RDONLY|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0)
	return SourceFile{entry, file}, errors.Unwrap(err)
}

// Close fails if the file has changed since the scan, because the bytes that were read may then mix two versions.
func (f SourceFile) Close() error {
	defer f.File.Close()
	var status unix.Stat_t
	if err := unix.Fstat(int(f.File.Fd()), &status); err != nil {
		return err
	}
	if !matchesStatus(f.entry.TransferEntry, &status) || status.Ino != f.entry.inode.number {
		return errChanged
	}
	return nil
}
