package process

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// descriptorCalls are those that a writer makes on an unfinished file, whose descriptor is their first argument.
var descriptorCalls = []int{
	unix.SYS_WRITE, unix.SYS_PWRITE64, unix.SYS_WRITEV, unix.SYS_PWRITEV, unix.SYS_PWRITEV2, unix.SYS_SENDFILE, unix.SYS_FTRUNCATE,
	unix.SYS_FALLOCATE, unix.SYS_FCHMOD, unix.SYS_FCHOWN, unix.SYS_FSETXATTR, unix.SYS_LSEEK, unix.SYS_FSTAT,
}

// MultiplexesThreads reports whether the process moves its tasks between threads, as Go does. Such a runtime preempts
// them with SIGURG, which few other programs catch. It does not block.
func MultiplexesThreads(processID uint32) bool {
	status, _ := readFile(processID, "status")
	return parseField(status, "SigCgt", 16)&(1<<(unix.SIGURG-1)) != 0
}

// ListChildren returns the processes whose parent is the thread. It needs CONFIG_PROC_CHILDREN, and does not block.
func ListChildren(threadID uint32) (processIDs []uint32) {
	text, _ := readFile(threadID, fmt.Sprintf("task/%d/children", threadID))
	for field := range strings.FieldsSeq(text) {
		if processID, err := strconv.ParseUint(field, 10, 32); err == nil {
			processIDs = append(processIDs, uint32(processID))
		}
	}
	return processIDs
}

// ThreadActivity is what the threads of a process are doing.
type ThreadActivity struct {
	// IsRunning reports a thread that is not asleep, and IsStopped a stop by a signal.
	IsRunning, IsStopped bool
	// InodeNumbers are those of the descriptors on which a thread is blocked in one of descriptorCalls, on any file system.
	InodeNumbers []uint64
}

// ReadThreadActivity describes the threads of the process other than excludedID. It can block like ReadOrigin.
func ReadThreadActivity(processID, excludedID uint32) (activity ThreadActivity, err error) {
	entries, err := os.ReadDir(getPath(processID, "task"))
	for _, entry := range entries {
		if entry.Name() == strconv.FormatUint(uint64(excludedID), 10) {
			continue
		}
		status, _ := readFile(processID, "task/"+entry.Name()+"/status")
		state := findField(status, "State")
		activity.IsStopped = activity.IsStopped || strings.HasPrefix(state, "T")
		activity.IsRunning = activity.IsRunning || !strings.HasPrefix(state, "S")
		systemCall, _ := readFile(processID, "task/"+entry.Name()+"/syscall")
		if number, arguments, err := parseSystemCall(systemCall); err == nil && slices.Contains(descriptorCalls, number) {
			if text, err := readFile(processID, fmt.Sprintf("fdinfo/%d", arguments[0])); err == nil {
				activity.InodeNumbers = append(activity.InodeNumbers, parseField(text, "ino", 10))
			}
		}
	}
	return activity, err
}
