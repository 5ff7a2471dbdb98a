package process

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// pathIndexes are the indexes of a path among the arguments of a system call, and of the descriptor at which it starts.
type pathIndexes struct{ descriptor, path int }

const noDescriptor = -1

var firstPath, firstPathAt, twoPathsAt = []pathIndexes{{noDescriptor, 0}}, []pathIndexes{{0, 1}}, []pathIndexes{{0, 1}, {2, 3}}

// pathArguments has calls that the kernel repeats once after ESTALE.
var pathArguments = map[int][]pathIndexes{
	unix.SYS_MKDIRAT: firstPathAt, unix.SYS_MKNODAT: firstPathAt, unix.SYS_UNLINKAT: firstPathAt, unix.SYS_OPENAT: firstPathAt,
	unix.SYS_OPENAT2: firstPathAt, unix.SYS_FCHMODAT: firstPathAt, unix.SYS_FCHMODAT2: firstPathAt, unix.SYS_FCHOWNAT: firstPathAt,
	unix.SYS_UTIMENSAT: firstPathAt, unix.SYS_NEWFSTATAT: firstPathAt, unix.SYS_STATX: firstPathAt, unix.SYS_FACCESSAT: firstPathAt,
	unix.SYS_FACCESSAT2: firstPathAt, unix.SYS_READLINKAT: firstPathAt, unix.SYS_SYMLINKAT: {{1, 2}},
	unix.SYS_LINKAT: twoPathsAt, unix.SYS_RENAMEAT: twoPathsAt, unix.SYS_RENAMEAT2: twoPathsAt, unix.SYS_CHDIR: firstPath,
	unix.SYS_SETXATTR: firstPath, unix.SYS_LSETXATTR: firstPath, unix.SYS_REMOVEXATTR: firstPath, unix.SYS_LREMOVEXATTR: firstPath,
}

var (
	statCalls     = []int{unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2}
	renameCalls   = []int{unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2}
	creatingCalls = []int{unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_LINKAT}
)

// PathCall is a system call that takes paths, and that the kernel repeats once after ESTALE.
type PathCall struct {
	// Paths is empty for any other call, and for one that is unknown.
	Paths []Path
	// IsStat reports a call that only reads the attributes at its path. IsCreation reports one that fails if its last path exists.
	IsStat, IsCreation, IsRename bool
}

// Path is an argument of a PathCall.
type Path struct {
	Text string
	// start is the working directory or descriptor at which a relative path starts.
	start Descriptor
}

// ReadPathCall returns the arguments of systemCall, in which the thread waits. It can block like ReadOrigin.
func ReadPathCall(threadID uint32, systemCall string) (call PathCall) {
	number, arguments, err := parseSystemCall(systemCall)
	if err != nil || pathArguments[number] == nil {
		return call
	}
	memory, err := os.Open(getPath(threadID, "mem"))
	if err != nil {
		return call
	}
	defer memory.Close()
	for _, indexes := range pathArguments[number] {
		buffer := make([]byte, unix.PathMax)
		count, _ := memory.ReadAt(buffer, int64(arguments[indexes.path])) // The mapping may end after the path.
		text, _, isTerminated := bytes.Cut(buffer[:count], []byte{0})
		if !isTerminated || len(text) == 0 {
			return PathCall{}
		}
		start := "cwd"
		if indexes.descriptor != noDescriptor && int32(arguments[indexes.descriptor]) != unix.AT_FDCWD {
			start = fmt.Sprint("fd/", int32(arguments[indexes.descriptor]))
		}
		call.Paths = append(call.Paths, Path{string(text), Descriptor{path: getPath(threadID, start)}})
	}
	call.IsStat, call.IsCreation = slices.Contains(statCalls, number), slices.Contains(creatingCalls, number)
	call.IsRename = slices.Contains(renameCalls, number)
	return call
}

// ListMountPoints returns where the thread's mount namespace has mounted root, a path in the file system of source.
func ListMountPoints(threadID uint32, source, root string) (mountPoints []string) {
	text, _ := readFile(threadID, "mountinfo")
	mounts, _ := mountinfo.GetMountsFromReader(strings.NewReader(text), nil)
	for _, mount := range mounts {
		if mount.Source == source && strings.TrimSuffix(mount.Root, "//deleted") == root {
			mountPoints = append(mountPoints, mount.Mountpoint)
		}
	}
	return mountPoints
}

// StartsAt reports whether a relative path starts at inodeNumber, on the file system of mountPoint. It sends no FUSE request.
func (p Path) StartsAt(mountPoint string, inodeNumber uint64) bool {
	startNumber, isInMount := p.ReadStartInodeNumber(mountPoint)
	return isInMount && startNumber == inodeNumber
}

// ReadStartInodeNumber returns the inode at which a relative path starts, and whether that is on the file system of
// mountPoint. It sends no FUSE request.
func (p Path) ReadStartInodeNumber(mountPoint string) (inodeNumber uint64, isInMount bool) {
	var start unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, p.start.path, unix.AT_STATX_DONT_SYNC, unix.STATX_INO, &start)
	return start.Ino, err == nil && p.start.IsOnFileSystemOf(mountPoint)
}
