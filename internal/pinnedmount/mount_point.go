package pinnedmount

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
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

// tableEntry is a pinned mount in the kernel's mount table.
type tableEntry struct {
	*mountinfo.Info
	index id.CommitIndex
}

func listEntries(socketPath string) (entries []tableEntry, err error) {
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter(mount.FileSystemType))
	// Any user can give a FUSE mount any source, but the kernel records who mounted it.
	ownOption := fmt.Sprintf(",user_id=%d,", os.Geteuid())
	for _, info := range mounts {
		suffix, hasSocket := strings.CutPrefix(info.Source, socketPath+"@")
		index, err := strconv.ParseUint(suffix, 10, 64)
		if hasSocket && err == nil && info.Root == "/" && strings.Contains(info.VFSOptions, ownOption) {
			entries = append(entries, tableEntry{info, id.CommitIndex(index)})
		}
	}
	return entries, err
}

func findEntry(socketPath, directory string) (tableEntry, error) {
	entries, err := listEntries(socketPath)
	if err != nil {
		return tableEntry{}, err
	}
	for _, entry := range entries {
		if entry.Mountpoint == directory {
			return entry, nil
		}
	}
	return tableEntry{}, errkind.NotFound.Errorf("%q is not a pinned mount of the peer at %q", directory, socketPath)
}

func (e tableEntry) detach() error {
	if os.Geteuid() != 0 {
		return mount.Detach(e.Mountpoint)
	}
	root, err := openDirectory(e.Mountpoint, unix.O_PATH)
	if err != nil {
		return err
	}
	defer root.Close()
	// AT_STATX_DONT_SYNC sends no FUSE request, which a dead mount could not answer.
	var status unix.Statx_t
	if err := unix.Statx(int(root.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		return os.NewSyscallError("statx", err)
	}
	if int(status.Dev_major) != e.Major || int(status.Dev_minor) != e.Minor {
		return errkind.Unavailable.Errorf("the pinned mount at %q was moved, or is covered by another mount", e.Mountpoint)
	}
	return os.NewSyscallError("umount", unix.Unmount(getDescriptorPath(root), unix.MNT_DETACH))
}
