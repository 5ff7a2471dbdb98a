package process

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const maxBlockingPolls = 100

// entryOnlyCalls can answer from the mere existence and type of their last name, as with EEXIST.
var entryOnlyCalls = []int{
	unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_LINKAT, unix.SYS_RENAMEAT2, unix.SYS_BIND,
	unix.SYS_READLINKAT, unix.SYS_OPENAT2,
}

// openFlagArguments has the index of the flags of each call that opens a path.
var openFlagArguments = map[int]int{unix.SYS_OPENAT: 2}

// MayAnswerFromEntry reports whether the thread's system call may return a result for a directory without asking for
// its attributes. It is true if that call is unknown. It can block like ReadOrigin.
func MayAnswerFromEntry(threadID uint32) bool {
	text, _ := readFile(threadID, "syscall")
	// A thread that has just sent its request may not have blocked yet.
	for attempt := 0; text == "running\n" && attempt < maxBlockingPolls; attempt++ {
		time.Sleep(time.Millisecond)
		text, _ = readFile(threadID, "syscall")
	}
	var number int
	var arguments [3]uint64
	if _, err := fmt.Sscan(text, &number, &arguments[0], &arguments[1], &arguments[2]); err != nil {
		return true
	}
	index, isOpening := openFlagArguments[number]
	return slices.Contains(entryOnlyCalls, number) || isOpening && arguments[index]&(unix.O_EXCL|unix.O_PATH) != 0
}
