// Package process reads from /proc what the kernel does not send with a FUSE request.
package process

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Status is the part of a thread's /proc status that the mount uses.
type Status struct {
	ProcessID uint32
	Groups    []uint32
	// IsTerminating reports a pending, unblocked signal with which users end a program.
	IsTerminating bool
}

const terminationSignals = 1<<(unix.SIGHUP-1) | 1<<(unix.SIGINT-1) | 1<<(unix.SIGQUIT-1) | 1<<(unix.SIGKILL-1) | 1<<(unix.SIGTERM-1)

// ReadStatus returns the status of a thread. It does not block while the thread is in execve.
func ReadStatus(threadID uint32) (Status, error) {
	text, err := readFile(threadID, "status")
	if err != nil {
		return Status{}, err
	}
	status := Status{ProcessID: uint32(parseField(text, "Tgid", 10))}
	for field := range strings.FieldsSeq(findField(text, "Groups")) {
		group, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return Status{}, fmt.Errorf("parse the groups of thread %d: %w", threadID, err)
		}
		status.Groups = append(status.Groups, uint32(group))
	}
	pending := (parseField(text, "SigPnd", 16) | parseField(text, "ShdPnd", 16)) &^ parseField(text, "SigBlk", 16)
	status.IsTerminating = pending&terminationSignals != 0
	return status, nil
}

// ReadStartTime returns the start time of a process in clock ticks, which distinguishes it from a later process
// with the same ID. It blocks while the process closes its descriptors in execve.
func ReadStartTime(processID uint32) (uint64, error) {
	text, err := readFile(processID, "stat")
	if err != nil {
		return 0, err
	}
	// The command name, which may contain any byte, ends at the last parenthesis.
	const startTimeIndex = 19
	fields := strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
	if len(fields) <= startTimeIndex {
		return 0, fmt.Errorf("the stat file of process %d has only %d fields after the command name", processID, len(fields))
	}
	return strconv.ParseUint(fields[startTimeIndex], 10, 64)
}

// HasExited reports whether the process that had processID at startTime is provably gone.
func HasExited(processID uint32, startTime uint64) bool {
	current, err := ReadStartTime(processID)
	return errors.Is(err, os.ErrNotExist) || (err == nil && current != startTime)
}

// HoldsWritableDescriptor reports whether the process provably has the file with inodeNumber open for writing.
// It may block while the process closes its descriptors in execve.
func HoldsWritableDescriptor(processID uint32, inodeNumber uint64) bool {
	descriptors, _ := os.ReadDir(getPath(processID, "fdinfo"))
	for _, descriptor := range descriptors {
		text, _ := readFile(processID, "fdinfo/"+descriptor.Name())
		if parseField(text, "ino", 10) == inodeNumber && parseField(text, "flags", 8)&unix.O_ACCMODE != unix.O_RDONLY {
			return true
		}
	}
	return false
}

func getPath(id uint32, name string) string { return fmt.Sprintf("/proc/%d/%s", id, name) }

func readFile(id uint32, name string) (string, error) {
	data, err := os.ReadFile(getPath(id, name))
	return string(data), err
}

// findField returns the value of the line "key: value", which must not be the first line.
func findField(text, key string) string {
	_, rest, _ := strings.Cut(text, "\n"+key+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

// parseField returns zero for a missing or malformed field.
func parseField(text, key string, base int) uint64 {
	value, _ := strconv.ParseUint(findField(text, key), base, 64)
	return value
}
