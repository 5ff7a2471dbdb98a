package process

import (
	"fmt"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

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

// IsExiting reports whether the thread has given up its memory to exit. It does not block.
func IsExiting(threadID uint32) bool {
	status, err := readFile(threadID, "status")
	return err == nil && findField(status, "VmSize") == ""
}
