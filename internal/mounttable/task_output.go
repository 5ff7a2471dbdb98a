package mounttable

import "golang.org/x/sys/unix"

// TaskOutputIoctl tells the mount that a descriptor is the standard output or error of a task. It has no argument.
const TaskOutputIoctl = 0xb9<<8 | 0x70

// MarkTaskOutput sends TaskOutputIoctl for each of the two streams that is a regular file and may be on a mount.
func MarkTaskOutput() {
	for _, descriptor := range []int{unix.Stdout, unix.Stderr} {
		var status unix.Statx_t
		// A FUSE file system has an anonymous device. Unlike fstatfs, this sends no request.
		err := unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &status)
		if err == nil && status.Mode&unix.S_IFMT == unix.S_IFREG && status.Dev_major == 0 {
			_ = unix.IoctlSetInt(descriptor, TaskOutputIoctl, 0) // Other file systems refuse it, and a failed save fails the next write.
		}
	}
}
