// Package transfer reads and writes the local trees of publish, import and export. It runs in the client's process,
// so that the peer never opens a local file on a user's behalf.
package transfer

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

const (
	// The entries of a directory are examined statConcurrency runs at a time, because each may be a round trip to
	// a file server.
	statConcurrency = 16
	statRunLength   = 16
)

// Entry is a local file or directory.
type Entry struct {
	*localapipb.TransferEntry
	// Path is below the scanned directory, for which it is empty.
	Path string
	// HasDroppedXattrs is set if the entry has an extended attribute, other than a POSIX ACL, that the tree cannot store.
	HasDroppedXattrs bool
	// IsListed is set for a directory in the first batch that has it.
	IsListed bool

	inode      inodeKey
	changeTime unix.Timespec
	// names are those of a directory.
	names []string
}

type inodeKey struct{ device, number uint64 }

func getType(entry *localapipb.TransferEntry) uint32 { return entry.Mode & unix.S_IFMT }

// Limits bound one batch. Its last entry may exceed them.
type Limits struct {
	EntryCount, MetadataBytes int
	ContentBytes              int64
}

// Scanner divides a local tree into batches, depth first and in name order. It follows no symlink below the top.
type Scanner struct {
	Directory string
	Limits    Limits
	// OnBatch takes ownership of each batch. A batch starts with the directories that the previous one left incomplete.
	OnBatch func([]Entry) error
	// OnProblem is called for an entry that cannot be read. The scan continues if it returns nil.
	OnProblem func(relativePath string, err error) error

	batch           []Entry
	used            Limits
	openDirectories []int // indexes in batch
	linkPaths       map[inodeKey][]byte
}

// Run scans the whole tree.
func (s *Scanner) Run() error {
	top, err := readEntry(s.Directory+"/", "", 0) // The trailing slash follows a symlink and requires a directory.
	if err != nil {
		return &fs.PathError{Op: "open directory", Path: s.Directory, Err: err}
	}
	s.linkPaths = map[inodeKey][]byte{}
	return s.addEntry(top, s.Directory+"/")
}

// addEntry reaches the children of a directory through its descriptor, so that a symlink which replaces it is never followed.
func (s *Scanner) addEntry(entry Entry, localPath string) error {
	isDirectory := getType(entry.TransferEntry) == unix.S_IFDIR
	if isDirectory {
		directory, err := openScanned(localPath, entry)
		if err == nil {
			defer directory.Close()
			localPath = getDescriptorPath(int(directory.Fd()))
			err = entry.readDirectory(directory)
		}
		if err != nil && entry.Depth == 0 {
			return fmt.Errorf("%q: %w", s.Directory, err)
		} else if err != nil {
			return s.OnProblem(entry.Path, err)
		}
	}
	if s.used.EntryCount >= s.Limits.EntryCount || s.used.MetadataBytes >= s.Limits.MetadataBytes || s.used.ContentBytes >= s.Limits.ContentBytes {
		if err := s.startNextBatch(); err != nil {
			return err
		}
	}
	if entry.HasLinks {
		if entry.LinkPath = s.linkPaths[entry.inode]; entry.LinkPath == nil {
			s.linkPaths[entry.inode] = []byte(entry.Path)
		}
	}
	s.used = Limits{s.used.EntryCount + 1, s.used.MetadataBytes + entry.SizeVT(), s.used.ContentBytes + entry.Size}
	if s.batch = append(s.batch, entry); !isDirectory {
		return nil
	}
	s.openDirectories = append(s.openDirectories, len(s.batch)-1)
	for page := range slices.Chunk(entry.names, statConcurrency*statRunLength) {
		if err := s.addChildren(entry, localPath, page); err != nil {
			return err
		}
	}
	if s.openDirectories = s.openDirectories[:entry.Depth]; entry.Depth == 0 {
		return s.OnBatch(s.batch)
	}
	return nil
}

// readDirectory sets the names, the SourceKey and the FetchRecord of e. The record is read before the files are, so it describes no later fetch.
func (e *Entry) readDirectory(directory *os.File) (err error) {
	e.SourceKey = getSourceKey(int(directory.Fd()), e.inode.number)
	if e.names, err = listNames(directory); err != nil {
		return err
	}
	e.IsListed = true
	if e.FetchRecord, _, err = readFetchRecord(getDescriptorPath(int(directory.Fd()))); len(e.names) == 0 { // It may not be searchable.
		return nil
	}
	return err
}

// LacksName reports whether a transfer would copy name, and the directory, which IsListed, does not have it.
func (e *Entry) LacksName(name string) bool {
	_, isFound := slices.BinarySearch(e.names, name)
	return !isFound && !isUncopiedName(name)
}

func isUncopiedName(name string) bool { return name == fetchRecordFileName || isTemporaryName(name) }

// listNames returns the names that a transfer copies, in order.
func listNames(directory *os.File) ([]string, error) {
	names, err := directory.Readdirnames(-1)
	slices.Sort(names)
	return slices.DeleteFunc(names, isUncopiedName), errors.Unwrap(err)
}

func (s *Scanner) addChildren(directory Entry, localPath string, names []string) error {
	children, errs := make([]Entry, len(names)), make([]error, len(names))
	readRun := func(first int) {
		for index := first; index < min(first+statRunLength, len(names)); index++ {
			children[index], errs[index] = readEntry(localPath+"/"+names[index], path.Join(directory.Path, names[index]), directory.Depth+1)
		}
	}
	var group sync.WaitGroup
	for first := statRunLength; first < len(names); first += statRunLength {
		group.Go(func() { readRun(first) })
	}
	readRun(0)
	group.Wait()
	for index, err := range errs {
		if err != nil {
			err = s.OnProblem(children[index].Path, err)
		} else {
			err = s.addEntry(children[index], localPath+"/"+names[index])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Scanner) startNextBatch() error {
	full := s.batch
	s.batch, s.used = nil, Limits{}
	for depth, index := range s.openDirectories {
		s.batch = append(s.batch, Entry{TransferEntry: proto.CloneOf(full[index].TransferEntry), Path: full[index].Path})
		full[index].IsIncomplete, s.openDirectories[depth] = true, depth
	}
	return s.OnBatch(full)
}

func readEntry(localPath, relativePath string, depth uint32) (Entry, error) {
	entry := Entry{Path: relativePath}
	if len(relativePath) >= unix.PathMax {
		return entry, unix.ENAMETOOLONG
	}
	var status unix.Stat_t
	if err := unix.Lstat(localPath, &status); err != nil {
		return entry, err
	}
	entry.TransferEntry, entry.inode, entry.changeTime = encodeStatus(&status), inodeKey{status.Dev, status.Ino}, status.Ctim
	entry.Depth, entry.Name = depth, []byte(path.Base(relativePath))
	if getType(entry.TransferEntry) == unix.S_IFLNK {
		target, err := os.Readlink(localPath)
		if entry.SymlinkTarget = []byte(target); err != nil {
			return entry, errors.Unwrap(err)
		}
	}
	err := entry.readXattrs(localPath, unix.Llistxattr, unix.Lgetxattr)
	return entry, err
}

func encodeStatus(status *unix.Stat_t) *localapipb.TransferEntry {
	entry := &localapipb.TransferEntry{
		Mode: status.Mode, Uid: status.Uid, Gid: status.Gid,
		ModifySeconds: status.Mtim.Sec, ModifyNanoseconds: uint32(status.Mtim.Nsec), AccessSeconds: status.Atim.Sec, AccessNanoseconds: uint32(status.Atim.Nsec),
		HasLinks: status.Nlink > 1 && status.Mode&unix.S_IFMT != unix.S_IFDIR,
	}
	switch getType(entry) {
	case unix.S_IFREG:
		entry.Size = status.Size
	case unix.S_IFBLK, unix.S_IFCHR:
		entry.Device = status.Rdev
	}
	return entry
}

// matchesStatus reports whether a local file has the type, size and modification time of entry.
func matchesStatus(entry *localapipb.TransferEntry, status *unix.Stat_t) bool {
	local := encodeStatus(status)
	return getType(local) == getType(entry) && local.Size == entry.Size && local.Device == entry.Device &&
		local.ModifySeconds == entry.ModifySeconds && local.ModifyNanoseconds == entry.ModifyNanoseconds
}

func (e *Entry) readXattrs(localPath string, list func(string, []byte) (int, error), get func(string, string, []byte) (int, error)) error {
	names, err := readSizedValue(func(buffer []byte) (int, error) { return list(localPath, buffer) })
	if err != nil && !errors.Is(err, unix.ENOTSUP) {
		return err
	}
	for name := range bytes.SplitSeq(names, []byte{0}) {
		switch {
		case string(name) == fetchRecordXattrName:
		case bytes.HasPrefix(name, []byte("user.")) || bytes.HasPrefix(name, []byte("trusted.")):
			value, err := readSizedValue(func(buffer []byte) (int, error) { return get(localPath, string(name), buffer) })
			if err != nil {
				return err
			}
			e.Xattrs = append(e.Xattrs, &localapipb.Xattr{Name: name, Value: value})
		case isACLName(string(name)):
			if err := e.readACL(string(name), func(buffer []byte) (int, error) { return get(localPath, string(name), buffer) }); err != nil {
				return err
			}
		case len(name) > 0 && string(name) != "security.selinux": // a label belongs to the mount, not to the file
			e.HasDroppedXattrs = true
		}
	}
	return nil
}

// readSizedValue uses a system call that returns the size of its value when given no buffer.
func readSizedValue(read func(buffer []byte) (int, error)) ([]byte, error) {
	size, err := read(nil)
	if err != nil || size == 0 {
		return nil, err
	}
	buffer := make([]byte, size)
	size, err = read(buffer)
	return buffer[:max(size, 0)], err
}
