package process

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

const maxBlockingPolls = 100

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

// IsOverridingAppend reports whether the thread is provably blocked in a pwritev2 with RWF_NOAPPEND.
func IsOverridingAppend(threadID uint32) bool {
	number, arguments := readSystemCall(threadID)
	return number == unix.SYS_PWRITEV2 && arguments[5]&unix.RWF_NOAPPEND != 0
}
