package transfer

import (
	"errors"
	"hash/maphash"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

var errChanged = errors.New("the local file changed while it was read")

// SourceFile is a local regular file whose bytes must all be of one version. It is not safe for concurrent use.
type SourceFile struct {
	File  *os.File
	entry Entry
	seed  maphash.Seed
	reads []sourceRead
}

type sourceRead struct {
	offset int64
	length int
	hash   uint64
}

// OpenSource opens an entry of the scan of directory.
func OpenSource(directory string, entry Entry) (*SourceFile, error) {
	file, err := openScanned(directory+"/"+entry.Path, entry)
	return &SourceFile{File: file, entry: entry, seed: maphash.MakeSeed()}, err
}

// NewSource starts to read an open file, which the caller closes.
func NewSource(file *os.File) (*SourceFile, error) {
	var status unix.Stat_t
	err := os.NewSyscallError("fstat", unix.Fstat(int(file.Fd()), &status))
	entry := Entry{TransferEntry: encodeStatus(&status), inode: inodeKey{status.Dev, status.Ino}, changeTime: status.Ctim}
	return &SourceFile{File: file, entry: entry, seed: maphash.MakeSeed()}, err
}

// openScanned opens localPath for reading only if it is still the inode of entry. It may have become a symlink, a FIFO or a device.
func openScanned(localPath string, entry Entry) (*os.File, error) {
	descriptor, err := unix.Open(localPath, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC|getDirectoryFlag(entry), 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	var status unix.Stat_t
	if err := unix.Fstat(descriptor, &status); err != nil {
		return nil, err
	} else if (inodeKey{status.Dev, status.Ino}) != entry.inode || status.Mode&unix.S_IFMT != getType(entry.TransferEntry) {
		return nil, errChanged
	}
	file, err := os.Open(getDescriptorPath(descriptor))
	return file, errors.Unwrap(err)
}

func getDirectoryFlag(entry Entry) int {
	if getType(entry.TransferEntry) == unix.S_IFDIR {
		return unix.O_DIRECTORY
	}
	return 0
}

// ReadFull fills buffer from offset.
func (f *SourceFile) ReadFull(buffer []byte, offset int64) error {
	err := ReadFull(f.File, buffer, offset)
	if err == nil {
		f.reads = append(f.reads, sourceRead{offset, len(buffer), maphash.Bytes(f.seed, buffer)})
	}
	return err
}

// Verify fails if the file has changed, because the bytes that were read may then mix two versions. It reads them again,
// because a write through a mapping, or one that began before the scan, changes no time.
func (f *SourceFile) Verify() error {
	var buffer []byte
	for _, read := range f.reads {
		buffer = slices.Grow(buffer[:0], read.length)[:read.length]
		if err := ReadFull(f.File, buffer, read.offset); err != nil {
			return err
		} else if maphash.Bytes(f.seed, buffer) != read.hash {
			return errChanged
		}
	}
	var status unix.Stat_t
	if err := unix.Fstat(int(f.File.Fd()), &status); err != nil {
		return err
	}
	return f.entry.checkStatus(&status)
}

// Close is Verify for the result of OpenSource, which it closes.
func (f *SourceFile) Close() error {
	defer f.File.Close()
	return f.Verify()
}

func (e *Entry) checkStatus(status *unix.Stat_t) error {
	if !matchesStatus(e.TransferEntry, status) || (inodeKey{status.Dev, status.Ino}) != e.inode || status.Ctim != e.changeTime {
		return errChanged
	}
	return nil
}

// CheckUnchanged fails unless entry is still as the scan of directory found it. If that holds for all entries after the scan,
// they existed together at its end.
func CheckUnchanged(directory string, entry Entry) error {
	localPath := directory + "/" + entry.Path
	if getType(entry.TransferEntry) != unix.S_IFDIR {
		var status unix.Stat_t
		if err := unix.Lstat(localPath, &status); err != nil {
			return errChanged
		}
		return entry.checkStatus(&status)
	}
	opened, err := openScanned(localPath, entry)
	if err != nil {
		return errChanged
	}
	defer opened.Close()
	names, err := listNames(opened)
	if err == nil && !slices.Equal(names, entry.names) {
		err = errors.New("the local directory changed while it was read")
	}
	return err
}
