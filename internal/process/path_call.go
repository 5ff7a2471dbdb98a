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

// getStartName returns the name, in the thread's directory of /proc, of the link at which a relative path starts.
func (p pathIndexes) getStartName(arguments []uint64) string {
	if p.descriptor != noDescriptor && int32(arguments[p.descriptor]) != unix.AT_FDCWD {
		return fmt.Sprint("fd/", int32(arguments[p.descriptor]))
	}
	return "cwd"
}

var firstPath, firstPathAt, twoPathsAt = []pathIndexes{{noDescriptor, 0}}, []pathIndexes{{0, 1}}, []pathIndexes{{0, 1}, {2, 3}}

// pathArguments has calls that take paths. The kernel repeats each that can change a file once after ESTALE.
var pathArguments = map[int][]pathIndexes{
	unix.SYS_MKDIRAT: firstPathAt, unix.SYS_MKNODAT: firstPathAt, unix.SYS_UNLINKAT: firstPathAt, unix.SYS_OPENAT: firstPathAt,
	unix.SYS_OPENAT2: firstPathAt, unix.SYS_FCHMODAT: firstPathAt, unix.SYS_FCHMODAT2: firstPathAt, unix.SYS_FCHOWNAT: firstPathAt,
	unix.SYS_UTIMENSAT: firstPathAt, unix.SYS_NEWFSTATAT: firstPathAt, unix.SYS_STATX: firstPathAt, unix.SYS_FACCESSAT: firstPathAt,
	unix.SYS_FACCESSAT2: firstPathAt, unix.SYS_READLINKAT: firstPathAt, unix.SYS_SYMLINKAT: {{1, 2}},
	unix.SYS_LINKAT: twoPathsAt, unix.SYS_RENAMEAT: twoPathsAt, unix.SYS_RENAMEAT2: twoPathsAt, unix.SYS_CHDIR: firstPath,
	unix.SYS_SETXATTR: firstPath, unix.SYS_LSETXATTR: firstPath, unix.SYS_REMOVEXATTR: firstPath, unix.SYS_LREMOVEXATTR: firstPath,
	unix.SYS_GETXATTR: firstPath, unix.SYS_LGETXATTR: firstPath, unix.SYS_LISTXATTR: firstPath, unix.SYS_LLISTXATTR: firstPath,
	unix.SYS_EXECVE: firstPath, unix.SYS_EXECVEAT: firstPathAt, unix.SYS_TRUNCATE: firstPath, unix.SYS_STATFS: firstPath,
	unix.SYS_CHROOT: firstPath, unix.SYS_INOTIFY_ADD_WATCH: {{noDescriptor, 1}},
}

// atFlagArguments has the index of the argument that can have AT_SYMLINK_NOFOLLOW.
var atFlagArguments = map[int]int{
	unix.SYS_NEWFSTATAT: 3, unix.SYS_STATX: 2, unix.SYS_FACCESSAT2: 3, unix.SYS_FCHMODAT2: 3, unix.SYS_FCHOWNAT: 4,
	unix.SYS_UTIMENSAT: 3, unix.SYS_EXECVEAT: 4,
}

var (
	statCalls     = []int{unix.SYS_NEWFSTATAT, unix.SYS_STATX, unix.SYS_FACCESSAT, unix.SYS_FACCESSAT2}
	renameCalls   = []int{unix.SYS_RENAMEAT, unix.SYS_RENAMEAT2}
	creatingCalls = []int{unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_LINKAT}
	// contentCalls can read, replace or remove the content at a path, as renameCalls can.
	contentCalls = []int{unix.SYS_OPENAT, unix.SYS_OPENAT2, unix.SYS_UNLINKAT, unix.SYS_TRUNCATE}
	// noFollowCalls act on a symlink itself, as renameCalls and creatingCalls do.
	noFollowCalls = []int{unix.SYS_UNLINKAT, unix.SYS_READLINKAT, unix.SYS_LSETXATTR, unix.SYS_LREMOVEXATTR, unix.SYS_LGETXATTR, unix.SYS_LLISTXATTR}
)

// PathCall is a system call of pathArguments.
type PathCall struct {
	// Paths is empty for any other call, and for one that is unknown.
	Paths []Path
	// IsStat reports a call that only reads the attributes at its path. IsCreation reports one that fails if its last path exists.
	IsStat, IsCreation, IsRename bool
	// UsesContent reports a call that opens, truncates, renames or unlinks.
	UsesContent bool
}

// Path is an argument of a PathCall.
type Path struct {
	Text string
	// FollowsSymlink reports that the call follows a symlink that is the path's last name.
	FollowsSymlink bool
	// HasDescriptor reports that a relative path does not start at the working directory.
	HasDescriptor bool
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
	for pathIndex, indexes := range pathArguments[number] {
		buffer := make([]byte, unix.PathMax)
		count, _ := memory.ReadAt(buffer, int64(arguments[indexes.path])) // The mapping may end after the path.
		text, _, isTerminated := bytes.Cut(buffer[:count], []byte{0})
		if !isTerminated || len(text) == 0 {
			return PathCall{}
		}
		start := indexes.getStartName(arguments[:])
		call.Paths = append(call.Paths, Path{string(text), followsSymlink(number, arguments, pathIndex), start != "cwd", Descriptor{path: getPath(threadID, start)}})
	}
	call.IsStat, call.IsCreation = slices.Contains(statCalls, number), slices.Contains(creatingCalls, number)
	call.IsRename = slices.Contains(renameCalls, number)
	call.UsesContent = call.IsRename || slices.Contains(contentCalls, number)
	return call
}

func followsSymlink(number int, arguments [6]uint64, pathIndex int) bool {
	if index, hasFlags := atFlagArguments[number]; hasFlags {
		return arguments[index]&unix.AT_SYMLINK_NOFOLLOW == 0
	}
	if index, isOpening := openFlagArguments[number]; isOpening {
		return arguments[index]&(unix.O_NOFOLLOW|unix.O_EXCL) == 0
	}
	if number == unix.SYS_LINKAT {
		return pathIndex == 0 && arguments[4]&unix.AT_SYMLINK_FOLLOW != 0
	}
	return !slices.Contains(slices.Concat(noFollowCalls, renameCalls, creatingCalls), number)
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
