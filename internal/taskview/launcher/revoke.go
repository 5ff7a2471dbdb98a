package launcher

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/taskview/launch"
)

// minOldLauncherBytes tells the launcher of 0.2.0, which is the whole program and needs no peer, from today's.
const minOldLauncherBytes = 1 << 20

// RevokeOldLaunchers removes the capability from the launchers that peers of 0.2.0 created in directory, if a process
// has one open or executes one, and returns their number. It kills the processes that execute one, which keep the capability.
func RevokeOldLaunchers(directory string) (revokedCount int) {
	matcher, err := newOldLauncherMatcher(directory)
	if err != nil {
		return 0
	}
	isFound := false
	visitFileLinks(func(_ int, link string) {
		if file := matcher.openLink(link); file != nil {
			defer file.Close()
			if isFound = true; removeCapability(file) == nil {
				revokedCount++
			}
		}
	})
	if isFound { // A second pass includes the executions that began during the first.
		visitFileLinks(matcher.killExecution)
	}
	return revokedCount
}

// oldLauncherMatcher recognizes the launchers of 0.2.0 in one directory.
type oldLauncherMatcher struct {
	pathPrefix string
	directory  unix.Statx_t
}

func newOldLauncherMatcher(directory string) (matcher oldLauncherMatcher, err error) {
	opened, err := os.OpenFile(directory, unix.O_PATH, 0)
	if err != nil {
		return matcher, err
	}
	defer opened.Close()
	realPath, linkErr := os.Readlink(launch.GetDescriptorPath(int(opened.Fd())))
	matcher.pathPrefix = filepath.Join(realPath, "#") // The kernel names a file of O_TMPFILE by its inode number.
	err = unix.Statx(int(opened.Fd()), "", unix.AT_EMPTY_PATH, 0, &matcher.directory)
	return matcher, cmp.Or(linkErr, err)
}

// openLink returns nil unless link leads to a launcher. It checks the opened file, because the process can change link at any time.
func (m oldLauncherMatcher) openLink(link string) *os.File {
	// Reading the link makes no call into the file's file system, which may hang.
	if target, _ := os.Readlink(link); !strings.HasPrefix(target, m.pathPrefix) {
		return nil
	}
	file, err := os.OpenFile(link, unix.O_PATH, 0)
	if err != nil {
		return nil
	}
	var status unix.Statx_t
	err = unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_BASIC_STATS, &status)
	if err == nil && status.Dev_major == m.directory.Dev_major && status.Dev_minor == m.directory.Dev_minor && status.Uid == 0 &&
		status.Nlink == 0 && status.Mode == unix.S_IFREG|0o555 && status.Size >= minOldLauncherBytes {
		return file
	}
	_ = file.Close()
	return nil
}

// killExecution kills the process processID if link is that of its program, and leads to a launcher.
func (m oldLauncherMatcher) killExecution(processID int, link string) {
	if filepath.Base(link) != "exe" {
		return
	}
	pidfd, err := unix.PidfdOpen(processID, 0) // It precedes the check, because another process can reuse processID.
	if err != nil {
		return
	}
	defer unix.Close(pidfd)
	if file := m.openLink(link); file != nil {
		_, _ = unix.PidfdSendSignal(pidfd, unix.SIGKILL, nil, 0), file.Close()
	}
}

// visitFileLinks visits the links in /proc to each thread's program and descriptors.
func visitFileLinks(visit func(processID int, link string)) {
	ownProgram, _ := os.Readlink("/proc/self/exe")
	for _, processID := range listNumbers("/proc") {
		// A local cluster has up to a thousand nodes, with as many sockets each.
		var status unix.Stat_t
		program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", processID))
		if program == ownProgram && unix.Stat(fmt.Sprint("/proc/", processID), &status) == nil && status.Uid == 0 {
			continue
		}
		for _, threadID := range listNumbers(fmt.Sprintf("/proc/%d/task", processID)) {
			if threadID != processID && sharesDescriptors(processID, threadID) {
				continue
			}
			thread := fmt.Sprintf("/proc/%d/task/%d", processID, threadID)
			visit(processID, thread+"/exe")
			for _, descriptor := range listNumbers(thread + "/fd") {
				visit(processID, fmt.Sprint(thread, "/fd/", descriptor))
			}
		}
	}
}

func sharesDescriptors(firstThreadID, secondThreadID int) bool {
	const compareFiles = 2 // KCMP_FILES
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(firstThreadID), uintptr(secondThreadID), compareFiles, 0, 0, 0)
	return errno == 0 && order == 0
}

func listNumbers(directory string) (numbers []int) {
	entries, _ := os.ReadDir(directory) // The process may have ended.
	for _, entry := range entries {
		if number, err := strconv.Atoi(entry.Name()); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
