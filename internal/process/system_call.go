package process

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const maxBlockingPolls = 100

// creationPathArguments has, for each call other than open that creates a name, the indexes of the paths that it
// walks. The last is the new name.
var creationPathArguments = map[int][]int{
	unix.SYS_MKDIRAT: {1}, unix.SYS_MKNODAT: {1}, unix.SYS_SYMLINKAT: {2}, unix.SYS_LINKAT: {1, 3},
}

// openFlagArguments has the index of the flags of each call that opens a path.
var openFlagArguments = map[int]int{unix.SYS_OPENAT: 2}

// writingCalls need write access to the path that they name.
var writingCalls = []int{unix.SYS_CONNECT, unix.SYS_SENDTO, unix.SYS_SENDMSG, unix.SYS_SENDMMSG}

// readSystemCall returns the call in which the thread is blocked. Its number is -1 if that is unknown.
func readSystemCall(threadID uint32) (number int, arguments [6]uint64) {
	text, _ := readFile(threadID, "syscall")
	// A thread that has just sent its request may not have blocked yet.
	for attempt := 0; text == "running\n" && attempt < maxBlockingPolls; attempt++ {
		time.Sleep(time.Millisecond)
		text, _ = readFile(threadID, "syscall")
	}
	if _, err := fmt.Sscan(text, &number, &arguments[0], &arguments[1], &arguments[2], &arguments[3], &arguments[4], &arguments[5]); err != nil {
		return -1, arguments
	}
	return number, arguments
}

// IsInDescriptorCall reports whether the thread is provably blocked in a system call that walks no path.
func IsInDescriptorCall(threadID uint32) bool {
	number, arguments := readSystemCall(threadID)
	switch number {
	case unix.SYS_FSTAT, unix.SYS_FCHDIR, unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_GETDENTS64,
		unix.SYS_FGETXATTR, unix.SYS_FLISTXATTR, unix.SYS_FSETXATTR, unix.SYS_FREMOVEXATTR:
		return true
	case unix.SYS_NEWFSTATAT:
		return arguments[3]&unix.AT_EMPTY_PATH != 0
	case unix.SYS_STATX:
		return arguments[2]&unix.AT_EMPTY_PATH != 0
	case unix.SYS_UTIMENSAT:
		return arguments[1] == 0
	}
	return false
}

// IsOverridingAppend reports whether the thread is provably blocked in a pwritev2 with RWF_NOAPPEND.
func IsOverridingAppend(threadID uint32) bool {
	number, arguments := readSystemCall(threadID)
	return number == unix.SYS_PWRITEV2 && arguments[5]&unix.RWF_NOAPPEND != 0
}

// FindOpenMode returns the access mode, such as O_RDONLY, with which the thread is opening or connecting to a path.
// An O_PATH descriptor counts as O_RDWR, because it can be reopened without a lookup.
func FindOpenMode(threadID uint32) (mode uint32, isOpening bool) {
	number, arguments := readSystemCall(threadID)
	index, hasFlags := openFlagArguments[number]
	switch {
	case hasFlags && arguments[index]&unix.O_PATH == 0:
		return uint32(arguments[index] & unix.O_ACCMODE), true
	case hasFlags, number == unix.SYS_OPENAT2, number == unix.SYS_OPEN_TREE:
		return unix.O_RDWR, true
	}
	return unix.O_WRONLY, slices.Contains(writingCalls, number)
}

// IsCreating reports whether the thread is blocked in a mkdir, mknod, symlink or link whose paths contain name only
// as the new entry.
func IsCreating(threadID uint32, name string) bool {
	number, arguments := readSystemCall(threadID)
	var components []string
	for _, index := range creationPathArguments[number] {
		path, isRead := readPath(threadID, arguments[index])
		if !isRead {
			return false
		}
		components = append(components, strings.Split(strings.TrimRight(path, "/"), "/")...)
	}
	return len(components) > 0 && slices.Index(components, name) == len(components)-1
}

func readPath(threadID uint32, address uint64) (path string, isRead bool) {
	memory, err := os.Open(getPath(threadID, "mem"))
	if err != nil {
		return "", false
	}
	defer memory.Close()
	buffer := make([]byte, unix.PathMax)
	length, _ := memory.ReadAt(buffer, int64(address)) // The read stops with an error at the end of a mapping.
	path, _, isRead = strings.Cut(string(buffer[:length]), "\x00")
	return path, isRead
}
