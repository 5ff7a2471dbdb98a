package process

import (
	"bytes"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

const (
	// maxRunningPolls is how often ReadWalk reads the system call of a thread that has not blocked yet.
	maxRunningPolls = 8
	// stackPointerIndex is that in a syscall file, after the number and six arguments.
	stackPointerIndex = 7
)

// attributeCalls are those of pathArguments that return the attributes at their path.
var attributeCalls = []int{unix.SYS_NEWFSTATAT, unix.SYS_STATX}

// Walk is a system call that takes a path.
type Walk struct {
	// StatPath is the absolute path whose attributes the call returns, as written. It is empty if the call returns none.
	StatPath string
	// IsExclusiveCreate reports an open with O_CREAT and O_EXCL.
	IsExclusiveCreate, IsRename bool
}

// ReadWalk describes the system call in which the thread waits, and reports false unless that takes a path and is known. It
// runs for each step of a path through a busy directory, so it does not wait for a thread that is still running. It can block
// like ReadOrigin.
func ReadWalk(threadID uint32) (walk Walk, isKnown bool) {
	number, arguments, isKnown := readPathArguments(threadID)
	if !isKnown {
		return Walk{}, false
	} else if !slices.Contains(attributeCalls, number) {
		return describeChange(number, arguments), true
	}
	walk.StatPath = readAbsolutePath(threadID, pathArguments[number][0], arguments)
	return walk, walk.StatPath != ""
}

// ReadChangedPaths is ReadWalk for an exclusive create or a rename, and also returns its absolute paths, as written. Each is empty
// if it is unknown.
func ReadChangedPaths(threadID uint32) (walk Walk, paths []string) {
	number, arguments, isKnown := readPathArguments(threadID)
	if walk = describeChange(number, arguments); !isKnown || walk == (Walk{}) {
		return Walk{}, nil
	}
	for _, indexes := range pathArguments[number] {
		paths = append(paths, readAbsolutePath(threadID, indexes, arguments))
	}
	return walk, paths
}

func describeChange(number int, arguments [stackPointerIndex]uint64) Walk {
	const exclusiveFlags = unix.O_CREAT | unix.O_EXCL
	index, isOpening := openFlagArguments[number]
	return Walk{IsExclusiveCreate: isOpening && arguments[index]&(exclusiveFlags|unix.O_PATH) == exclusiveFlags, IsRename: slices.Contains(renameCalls, number)}
}

// readPathArguments reports false unless the thread waits in a call of pathArguments.
func readPathArguments(threadID uint32) (number int, arguments [stackPointerIndex]uint64, isKnown bool) {
	var buffer [256]byte
	fields := strings.Fields(readBlockedCall(threadID, buffer[:]))
	if len(fields) <= stackPointerIndex {
		return 0, arguments, false
	}
	var values [stackPointerIndex + 1]uint64
	for index := range values {
		values[index], _ = strconv.ParseUint(fields[index], 0, 64) // The number is -1 outside a system call, and no path call has 0.
	}
	number, arguments = int(values[0]), [stackPointerIndex]uint64(values[1:])
	// A 32-bit program has other numbers, and a worker of io_uring shows the registers of its creator without a stack.
	return number, arguments, pathArguments[number] != nil && values[stackPointerIndex] > math.MaxUint32
}

// readAbsolutePath returns the empty string if the path is unknown.
func readAbsolutePath(threadID uint32, indexes pathIndexes, arguments [stackPointerIndex]uint64) string {
	text := readPathText(threadID, uintptr(arguments[indexes.path]))
	if text == "" || text[0] == '/' {
		return text
	}
	start, err := os.Readlink(getPath(threadID, indexes.getStartName(arguments[:])))
	if err != nil {
		return ""
	}
	return strings.TrimSuffix(start, "/") + "/" + text
}

func readBlockedCall(threadID uint32, buffer []byte) string {
	descriptor, err := unix.Open(getPath(threadID, "syscall"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(descriptor)
	for range maxRunningPolls {
		if count, err := unix.Pread(descriptor, buffer, 0); err != nil {
			break
		} else if string(buffer[:count]) != runningText {
			return string(buffer[:count])
		}
	}
	return ""
}

// readPathText returns the empty string if it cannot read the thread's path at address, or if that is unusually long.
func readPathText(threadID uint32, address uintptr) string {
	buffer := make([]byte, 512)
	// A segment is read whole or not at all, and the mapping may end with the path's page.
	firstLength := min(len(buffer), os.Getpagesize()-int(address)%os.Getpagesize())
	remote := []unix.RemoteIovec{{Base: address, Len: firstLength}, {Base: address + uintptr(firstLength), Len: len(buffer) - firstLength}}
	count, _ := unix.ProcessVMReadv(int(threadID), []unix.Iovec{{Base: &buffer[0], Len: uint64(len(buffer))}}, remote, 0)
	if text, _, isTerminated := bytes.Cut(buffer[:max(count, 0)], []byte{0}); isTerminated {
		return string(text)
	}
	return ""
}

// ListMountsBelow returns the thread's mount points below directory. It reports false unless the thread sees the root of the
// file system of source at directory.
func ListMountsBelow(threadID uint32, source, directory string) (mountPoints []string, isMounted bool) {
	text, _ := readFile(threadID, "mountinfo")
	mounts, _ := mountinfo.GetMountsFromReader(strings.NewReader(text), nil)
	for _, mount := range mounts {
		if strings.HasPrefix(mount.Mountpoint, directory+"/") {
			mountPoints = append(mountPoints, mount.Mountpoint)
		} else if strings.HasPrefix(directory+"/", strings.TrimSuffix(mount.Mountpoint, "/")+"/") {
			// A later mount at directory, or above it, hides an earlier one.
			isMounted = mount.Mountpoint == directory && mount.Source == source && mount.Root == "/"
		}
	}
	return mountPoints, isMounted
}
