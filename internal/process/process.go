// Package process reads from /proc what the kernel does not send with a FUSE request.
package process

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Status is the part of a thread's /proc status that the mount uses.
type Status struct {
	ProcessID, ProcessGroupID uint32
	ParentID                  uint32
	Groups                    []uint32
	// IsTerminating reports a pending, unblocked signal with which users end a program.
	IsTerminating bool
	// IsKilled reports a pending signal that ends the thread as soon as its system call returns.
	IsKilled bool
	// IsSMBServer reports a thread of Samba's smbd.
	IsSMBServer bool
}

const terminationSignals = 1<<(unix.SIGHUP-1) | 1<<(unix.SIGINT-1) | 1<<(unix.SIGQUIT-1) | 1<<(unix.SIGKILL-1) | 1<<(unix.SIGTERM-1)

// ReadStatus returns the status of a thread. It does not block while the thread is in execve.
func ReadStatus(threadID uint32) (Status, error) {
	text, err := readFile(threadID, "status")
	if err != nil {
		return Status{}, err
	}
	status := Status{ProcessID: uint32(parseField(text, "Tgid", 10)), ProcessGroupID: uint32(parseField(text, "NSpgid", 10))}
	status.ParentID, status.IsSMBServer = uint32(parseField(text, "PPid", 10)), isSMBServer(text)
	for field := range strings.FieldsSeq(findField(text, "Groups")) {
		group, err := strconv.ParseUint(field, 10, 32)
		if err != nil {
			return Status{}, fmt.Errorf("parse the groups of thread %d: %w", threadID, err)
		}
		status.Groups = append(status.Groups, uint32(group))
	}
	pending := (parseField(text, "SigPnd", 16) | parseField(text, "ShdPnd", 16)) &^ parseField(text, "SigBlk", 16)
	status.IsTerminating = pending&terminationSignals != 0
	// The kernel turns a fatal signal into SIGKILL, unless it dumps core or another signal is pending. A tracer can suppress any other.
	fatalSignals := uint64(1 << (unix.SIGKILL - 1))
	if parseField(text, "TracerPid", 10) == 0 {
		fatalSignals = terminationSignals &^ (parseField(text, "SigCgt", 16) | parseField(text, "SigIgn", 16))
	}
	status.IsKilled = pending&fatalSignals != 0 && findField(text, "VmSize") != "" // A thread that is exiting already has no memory.
	return status, nil
}

// HasOneThread reports whether the thread is the only one of its process, or is exiting. It does not block.
func HasOneThread(threadID uint32) bool {
	status, err := readFile(threadID, "status")
	return err == nil && (parseField(status, "Threads", 10) == 1 || findField(status, "VmSize") == "")
}

// ReadRunTime returns the CPU time of a thread, if it is running or waits for a CPU and the kernel reports that time. It
// does not block.
func ReadRunTime(threadID uint32) (runTime time.Duration, isRunnable bool) {
	if status, _ := readFile(threadID, "status"); !strings.HasPrefix(findField(status, "State"), "R") {
		return 0, false
	}
	text, _ := readFile(threadID, "schedstat")
	_, err := fmt.Sscan(text, (*int64)(&runTime))
	return runTime, err == nil && runTime > 0
}

// The indexes of fields in a stat file, counted from the one after the command name.
const (
	parentIDIndex  = 1
	flagsIndex     = 6
	startTimeIndex = 19
	coreIndex      = 36
	exitCodeIndex  = 49
)

// readStat returns the fields of a stat file from parentIDIndex to exitCodeIndex, at their indexes. It can block while
// the process closes its descriptors in execve.
func readStat(id uint32, name string) (fields [exitCodeIndex + 1]uint64, err error) {
	text, err := readFile(id, name)
	if errors.Is(err, unix.ESRCH) {
		return fields, os.ErrNotExist
	} else if err != nil {
		return fields, err
	}
	// The command name, which may contain any byte, ends at the last parenthesis.
	words := strings.Fields(text[strings.LastIndexByte(text, ')')+1:])
	if len(words) < len(fields) {
		return fields, fmt.Errorf("%s has only %d fields after the command name", getPath(id, name), len(words))
	}
	for _, index := range []int{parentIDIndex, flagsIndex, startTimeIndex, coreIndex, exitCodeIndex} {
		if fields[index], err = strconv.ParseUint(words[index], 10, 64); err != nil {
			return fields, fmt.Errorf("parse %s: %w", getPath(id, name), err)
		}
	}
	return fields, nil
}

// ReadOrigin returns the parent of a process, and its start time in clock ticks, which distinguishes it from a later
// process with the same ID. It can block while the process closes its descriptors in execve.
func ReadOrigin(processID uint32) (parentID uint32, startTime uint64, err error) {
	fields, err := readStat(processID, "stat")
	return uint32(fields[parentIDIndex]), fields[startTimeIndex], err
}

// ReadCore returns the core on which the thread ran last. It can block like ReadOrigin.
func ReadCore(threadID uint32) (int, error) {
	fields, err := readThreadStat(threadID)
	return int(fields[coreIndex]), err
}

func readThreadStat(threadID uint32) ([exitCodeIndex + 1]uint64, error) {
	return readStat(threadID, fmt.Sprintf("task/%d/stat", threadID))
}

// WasKilled reports whether the thread is exiting, or is a zombie, because of a signal. It does not block.
func WasKilled(threadID uint32) bool {
	// A thread gives up its memory before it closes its descriptors, and keeps it through an execve.
	if pageCounts, err := readFile(threadID, "statm"); err != nil || !strings.HasPrefix(pageCounts, "0 ") {
		return false
	}
	fields, err := readThreadStat(threadID)
	return err == nil && unix.WaitStatus(fields[exitCodeIndex]).Signaled()
}

// Descriptor is an open file of a process.
type Descriptor struct {
	Flags  uint32
	Offset int64
	path   string
}

// IsOnFileSystemOf reports whether the descriptor's file and path have one device. It sends no FUSE request.
func (d Descriptor) IsOnFileSystemOf(path string) bool {
	var own, other unix.Statx_t
	return unix.Statx(unix.AT_FDCWD, d.path, unix.AT_STATX_DONT_SYNC, 0, &own) == nil && unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, 0, &other) == nil &&
		own.Dev_major == other.Dev_major && own.Dev_minor == other.Dev_minor
}

// FetchSize returns the size of the descriptor's file from its file system.
func (d Descriptor) FetchSize() (int64, error) { return d.readSize(unix.AT_STATX_FORCE_SYNC) }

// GetCachedSize returns the size that the kernel has for the descriptor's file. It sends no FUSE request.
func (d Descriptor) GetCachedSize() (int64, error) { return d.readSize(unix.AT_STATX_DONT_SYNC) }

func (d Descriptor) readSize(flags int) (int64, error) {
	var attributes unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, d.path, flags, unix.STATX_SIZE, &attributes)
	return int64(attributes.Size), err
}

// HoldsDescriptor reports whether the process provably has a matching descriptor for the file with inodeNumber. It can
// block while the process closes its descriptors in execve.
func HoldsDescriptor(processID uint32, inodeNumber uint64, matches func(Descriptor) bool) bool {
	entries, _ := os.ReadDir(getPath(processID, "fdinfo"))
	for _, entry := range entries {
		if descriptor, isOfFile := readDescriptor(processID, entry.Name(), inodeNumber); isOfFile && matches(descriptor) {
			return true
		}
	}
	return false
}

// ReadCallDescriptor returns the first argument of the thread's system call, if that is a descriptor for inodeNumber.
func ReadCallDescriptor(threadID uint32, inodeNumber uint64) (descriptor Descriptor, isOfFile bool) {
	_, arguments, err := parseSystemCall(ReadSystemCall(threadID))
	if err != nil {
		return descriptor, false
	}
	return readDescriptor(threadID, fmt.Sprint(int32(arguments[0])), inodeNumber)
}

func readDescriptor(processID uint32, name string, inodeNumber uint64) (descriptor Descriptor, isOfFile bool) {
	text, _ := readFile(processID, "fdinfo/"+name)
	if parseField(text, "ino", 10) != inodeNumber {
		return descriptor, false
	}
	return Descriptor{uint32(parseField(text, "flags", 8)), int64(parseField("\n"+text, "pos", 10)), getPath(processID, "fd/"+name)}, true
}

// ListIDs returns the IDs of all processes.
func ListIDs() (processIDs []uint32) {
	entries, _ := os.ReadDir("/proc")
	for _, entry := range entries {
		if processID, err := strconv.ParseUint(entry.Name(), 10, 32); err == nil {
			processIDs = append(processIDs, uint32(processID))
		}
	}
	return processIDs
}

// ListMappers returns the processes that map a file with inodeNumber, on any file system.
func ListMappers(inodeNumber uint64) (processIDs []uint32) {
	inodeField := fmt.Sprintf(" %d ", inodeNumber)
	for _, processID := range ListIDs() {
		if text, _ := readFile(processID, "maps"); strings.Contains(text, inodeField) {
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

func getPath(id uint32, name string) string {
	return "/proc/" + strconv.FormatUint(uint64(id), 10) + "/" + name
}

// readFile takes four system calls, where os.ReadFile takes ten. Every save calls it.
func readFile(id uint32, name string) (string, error) {
	path := getPath(id, name)
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(descriptor)
	for data := make([]byte, 0, 2048); ; data = slices.Grow(data, 1) {
		switch count, err := unix.Read(descriptor, data[len(data):cap(data)]); {
		case err != nil:
			return string(data), &os.PathError{Op: "read", Path: path, Err: err}
		case count == 0:
			return string(data), nil
		default:
			data = data[:len(data)+count]
		}
	}
}

// findField returns the value of the line "key: value", which must not be the first line.
func findField(text, key string) string {
	_, rest, _ := strings.Cut(text, "\n"+key+":")
	value, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(value)
}

// parseField returns the first number of a field, or zero if that is missing or malformed.
func parseField(text, key string, base int) uint64 {
	first, _, _ := strings.Cut(findField(text, key), "\t")
	value, _ := strconv.ParseUint(first, base, 64)
	return value
}
