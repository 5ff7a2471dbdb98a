package pinnedmount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mount"
)

// A user can replace any part of their path between two system calls of the peer. So a peer that runs as root opens
// the path once, and both checks and uses that descriptor.

func openDirectory(directory string, flags uint64) (*os.File, error) {
	how := &unix.OpenHow{Flags: flags | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS}
	descriptor, err := unix.Openat2(unix.AT_FDCWD, directory, how)
	if err != nil {
		return nil, fmt.Errorf("open %q: %w", directory, err)
	}
	return os.NewFile(uintptr(descriptor), directory), nil
}

func getDescriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

// openMountPoint opens directory, if callerUID may mount on it.
func openMountPoint(directory string, callerUID uint32) (mountPoint *os.File, ownerUID uint32, err error) {
	var status unix.Stat_t
	if mountPoint, err = openDirectory(directory, unix.O_RDONLY); err == nil {
		err = unix.Fstat(int(mountPoint.Fd()), &status)
	}
	if callerUID != 0 && (err != nil || status.Uid != callerUID) {
		// One error for every cause, because the peer can see paths that the caller cannot.
		err = errkind.NotPermitted.Errorf("%q is not a directory that uid %d owns and the peer can open", directory, callerUID)
	}
	if err == nil {
		err = checkMountPoint(mountPoint)
	}
	if err != nil {
		_ = mountPoint.Close() // it may be nil
		return nil, 0, err
	}
	return mountPoint, status.Uid, nil
}

func checkMountPoint(mountPoint *os.File) error {
	var fileSystem unix.Statfs_t
	if err := unix.Fstatfs(int(mountPoint.Fd()), &fileSystem); err != nil {
		return err
	}
	if fileSystem.Type == unix.FUSE_SUPER_MAGIC || fileSystem.Type == unix.PROC_SUPER_MAGIC {
		return errkind.Invalid.Errorf("%q is already a FUSE mount, or is inside one or /proc; expected a directory on a local disk", mountPoint.Name())
	}
	_, err := mountPoint.Readdirnames(1)
	switch {
	case err == nil:
		return errkind.NotEmpty.Errorf("%q is not empty, and a mount would hide its files", mountPoint.Name())
	case errors.Is(err, io.EOF):
		return nil
	}
	return err
}

// mountByDescriptor lets mountAt mount on a private directory, and transfers that mount to mountPoint.
func mountByDescriptor(mountPoint *os.File, mountAt func(stagingDirectory string) error) error {
	privateDirectory, err := os.MkdirTemp("", "pumalo-mount-")
	if err != nil {
		return err
	}
	defer os.Remove(privateDirectory)
	stagingDirectory, err := filepath.EvalSymlinks(privateDirectory)
	if err != nil {
		return err
	}
	stagingDirectory += "/tree"
	if err := os.Mkdir(stagingDirectory, 0o700); err != nil {
		return err
	}
	defer os.Remove(stagingDirectory)
	if err := mountAt(stagingDirectory); err != nil {
		return err
	}
	err = os.NewSyscallError("mount", unix.Mount(stagingDirectory, getDescriptorPath(mountPoint), "", unix.MS_BIND, ""))
	return errors.Join(err, mount.Detach(stagingDirectory))
}

// findCoveredOwner returns the owner of the directory below the mounts at directory.
func findCoveredOwner(directory string) (uint32, error) {
	parent, err := openDirectory(filepath.Dir(directory), unix.O_PATH)
	if err != nil {
		return 0, err
	}
	defer parent.Close()
	// The copy of the parent's mount has no mounts on it.
	copied, err := unix.OpenTree(int(parent.Fd()), "", unix.AT_EMPTY_PATH|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("open_tree", err)
	}
	defer unix.Close(copied)
	var status unix.Stat_t
	err = unix.Fstatat(copied, filepath.Base(directory), &status, unix.AT_SYMLINK_NOFOLLOW)
	return status.Uid, os.NewSyscallError("fstatat", err)
}
