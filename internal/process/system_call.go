package process

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxBlockingPolls = 100
	// maxSegmentCount is IOV_MAX.
	maxSegmentCount = 1024
	// runningText is the system call of a thread that is not blocked.
	runningText = "running\n"
)

// entryOnlyCalls can answer from the mere existence and type of their last name, as with EEXIST.
var entryOnlyCalls = []int{
	unix.SYS_MKDIRAT, unix.SYS_MKNODAT, unix.SYS_SYMLINKAT, unix.SYS_LINKAT, unix.SYS_RENAMEAT2, unix.SYS_BIND,
	unix.SYS_READLINKAT, unix.SYS_OPENAT2,
}

var extendedAttributeReads = []int{unix.SYS_GETXATTR, unix.SYS_LGETXATTR, unix.SYS_LISTXATTR, unix.SYS_LLISTXATTR}

// openFlagArguments has the index of the flags of each call that opens a path.
var openFlagArguments = map[int]int{unix.SYS_OPENAT: 2}

// ReadSystemCall returns the number, arguments and call site of the system call in which the thread waits for the mount.
// It can block like ReadOrigin.
func ReadSystemCall(threadID uint32) string {
	text, _ := readFile(threadID, "syscall")
	// A thread that has just sent its request may not have blocked yet.
	for attempt := 0; text == runningText && attempt < maxBlockingPolls; attempt++ {
		time.Sleep(time.Millisecond)
		text, _ = readFile(threadID, "syscall")
	}
	return text
}

func parseSystemCall(systemCall string) (number int, arguments [6]uint64, err error) {
	_, err = fmt.Sscan(systemCall, &number, &arguments[0], &arguments[1], &arguments[2], &arguments[3], &arguments[4], &arguments[5])
	return number, arguments, err
}

// WriteCall is a call of write or one of its variants.
type WriteCall struct {
	// Text is the result of ReadSystemCall.
	Text string
	// Length is the number of bytes that the kernel will write, or zero if that is unknown.
	Length     int64
	IsVectored bool
	// Flags is the last argument of pwritev2.
	Flags uint64
}

// ReadWriteCall describes the write at offset in which the thread waits for the mount. It can block like ReadOrigin.
func ReadWriteCall(threadID uint32, offset int64) WriteCall {
	call := WriteCall{Text: ReadSystemCall(threadID)}
	number, arguments, err := parseSystemCall(call.Text)
	if err != nil {
		return call
	}
	switch number {
	case unix.SYS_WRITE, unix.SYS_PWRITE64:
		call.Length = int64(arguments[2])
	case unix.SYS_PWRITEV2:
		call.Flags = arguments[5]
		fallthrough
	case unix.SYS_WRITEV, unix.SYS_PWRITEV:
		call.Length, call.IsVectored = readVectorLength(threadID, uintptr(arguments[1]), int(min(arguments[2], maxSegmentCount))), true
	}
	var limit unix.Rlimit
	if unix.Prlimit(int(threadID), unix.RLIMIT_FSIZE, nil, &limit) == nil && limit.Cur > uint64(offset) {
		call.Length = int64(min(uint64(call.Length), limit.Cur-uint64(offset)))
	}
	return call
}

// readVectorLength returns the sum of the lengths in the thread's array of iovec at address, or zero.
func readVectorLength(threadID uint32, address uintptr, segmentCount int) (length int64) {
	const segmentSize, lengthOffset = 16, 8
	vector := make([]byte, segmentCount*segmentSize)
	if len(vector) == 0 {
		return 0
	}
	local, remote := []unix.Iovec{{Base: &vector[0], Len: uint64(len(vector))}}, []unix.RemoteIovec{{Base: address, Len: len(vector)}}
	if _, err := unix.ProcessVMReadv(int(threadID), local, remote, 0); err != nil {
		return 0
	}
	for segment := range slices.Chunk(vector, segmentSize) {
		length += int64(binary.NativeEndian.Uint64(segment[lengthOffset:]))
	}
	return length
}

// HasLeftSystemCall reports whether the thread is provably gone, or blocked elsewhere than in systemCall.
func HasLeftSystemCall(threadID uint32, systemCall string) bool {
	text, err := readFile(threadID, "syscall")
	if err != nil {
		return errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ESRCH)
	}
	return text != systemCall && text != runningText
}

// IsReadingCall reports whether systemCall reads extended attributes by path, or is an open for reading whose flags need no owner.
func IsReadingCall(systemCall string) bool {
	number, arguments, err := parseSystemCall(systemCall)
	index, isOpening := openFlagArguments[number]
	return err == nil && (slices.Contains(extendedAttributeReads, number) ||
		isOpening && arguments[index]&(unix.O_ACCMODE|unix.O_CREAT|unix.O_TRUNC|unix.O_NOATIME|unix.O_PATH) == 0)
}

// MayAnswerFromEntry reports whether the thread's system call may return a result for a directory without asking for
// its attributes. It is true if that call is unknown. It can block like ReadOrigin.
func MayAnswerFromEntry(threadID uint32) bool {
	number, arguments, err := parseSystemCall(ReadSystemCall(threadID))
	if err != nil {
		return true
	}
	index, isOpening := openFlagArguments[number]
	return slices.Contains(entryOnlyCalls, number) || isOpening && arguments[index]&(unix.O_EXCL|unix.O_PATH) != 0
}
