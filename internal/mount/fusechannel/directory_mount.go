package fusechannel

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// OpenDirectoryMount is OpenMount for a directory of the file system, whose path starts with a slash.
func (c *Channel) OpenDirectoryMount(directory string) (mount *os.File, err error) {
	root, err := c.OpenMount()
	if err != nil {
		return nil, err
	}
	defer root.Close()
	runOnTemporaryThread(func() { mount, err = copyDirectoryMount(root, directory) })
	return mount, err
}

// copyDirectoryMount gives the calling thread a mount namespace of its own, and attaches root there. Before Linux 6.15 only a
// mount of the caller's namespace can be copied.
func copyDirectoryMount(root *os.File, directory string) (*os.File, error) {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return nil, os.NewSyscallError("unshare", err)
	}
	if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return nil, os.NewSyscallError("mount", err)
	}
	if err := unix.MoveMount(int(root.Fd()), "", unix.AT_FDCWD, "/", unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return nil, os.NewSyscallError("move_mount", err)
	}
	copied, err := unix.OpenTree(int(root.Fd()), "."+directory, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("open_tree", err)
	}
	return os.NewFile(uintptr(copied), directory), nil
}

// runOnTemporaryThread calls run on a thread that ends afterwards. That is never the main thread, which cannot end and which
// /proc/self describes.
func runOnTemporaryThread(run func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		if unix.Gettid() != os.Getpid() {
			run()
			return
		}
		defer runtime.UnlockOSThread()
		runOnTemporaryThread(run)
	}()
	<-done
}
