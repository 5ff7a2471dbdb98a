package taskview

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// mountWatcher tells whether mounts still exist, without keeping them: the kernel removes a fanotify mark with its
// mount or its file system, and lists the remaining marks in fdinfo. No event is ever read.
type mountWatcher struct{ group *os.File }

// mountMark is the start of a mark's line in fdinfo.
type mountMark string

func newMountWatcher() (mountWatcher, error) {
	group, err := unix.FanotifyInit(unix.FAN_CLASS_NOTIF|unix.FAN_CLOEXEC, unix.O_RDONLY)
	if err != nil {
		return mountWatcher{}, os.NewSyscallError("fanotify_init", err)
	}
	return mountWatcher{os.NewFile(uintptr(group), "fanotify")}, nil
}

// watchMount returns a mark that lasts while a namespace, descriptor, mapping or working directory uses mount itself.
func (w mountWatcher) watchMount(mount *os.File) (mountMark, error) {
	status, err := w.addMark(mount, unix.FAN_MARK_MOUNT)
	return mountMark(fmt.Sprintf("fanotify mnt_id:%x ", status.Mnt_id)), err
}

// watchFileSystem returns a mark that lasts while any copy of mount exists.
func (w mountWatcher) watchFileSystem(mount *os.File) (mountMark, error) {
	const minorBitCount = 20 // in the kernel's own device numbers
	status, err := w.addMark(mount, unix.FAN_MARK_FILESYSTEM)
	return mountMark(fmt.Sprintf("fanotify sdev:%x ", status.Dev_major<<minorBitCount|status.Dev_minor)), err
}

func (w mountWatcher) addMark(mount *os.File, kind uint) (unix.Statx_t, error) {
	status, err := readMountStatus(mount)
	markErr := unix.FanotifyMark(int(w.group.Fd()), unix.FAN_MARK_ADD|kind, unix.FAN_MODIFY, unix.AT_FDCWD, getDescriptorPath(mount))
	return status, cmp.Or(err, os.NewSyscallError("fanotify_mark", markErr))
}

func readMountStatus(mount *os.File) (status unix.Statx_t, err error) {
	err = unix.Statx(int(mount.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &status)
	return status, os.NewSyscallError("statx", err)
}

// listMarks returns the marks that remain.
func (w mountWatcher) listMarks() (map[mountMark]bool, error) {
	text, err := os.ReadFile(fmt.Sprint("/proc/self/fdinfo/", w.group.Fd()))
	marks := make(map[mountMark]bool)
	for line := range strings.Lines(string(text)) {
		mark, _, _ := strings.Cut(line, "mflags:")
		marks[mountMark(mark)] = true
	}
	return marks, err
}

// hasExited reports whether the process of pidfd has exited.
func hasExited(pidfd *os.File) bool {
	for {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(pidfd.Fd()), Events: unix.POLLIN}}, 0)
		if !errors.Is(err, unix.EINTR) {
			return readyCount > 0
		}
	}
}
