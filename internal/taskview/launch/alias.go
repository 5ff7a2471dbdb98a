package launch

import (
	"cmp"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// pinAlias covers the bind mount at alias with sourcePath, which is in the view. If the view has nothing of that type
// there, it covers alias with a placeholder, so that the task never sees the live tree through it.
func (m mounter) pinAlias(alias, sourcePath string) error {
	return m.withPath(alias, 0, func(target int) error {
		mount := -1
		err := m.withPath(sourcePath, 0, func(source int) (err error) {
			if isDirectory(source) != isDirectory(target) {
				return unix.ENOTDIR
			}
			mount, err = cloneDescriptor(source)
			return err
		})
		if isUnreachable(err) {
			mount, err = createPlaceholder(isDirectory(target))
		}
		if err != nil {
			return err
		}
		if err := moveMount(mount, target); !errors.Is(err, unix.ENOENT) {
			return err
		}
		// The kernel mounts on no file whose name it has dropped, so the cover replaces the bind mount.
		if err := unix.Unmount(GetDescriptorPath(target), unix.MNT_DETACH); err != nil {
			return os.NewSyscallError("umount", err)
		}
		return mounter{}.withPath(alias, 0, func(uncovered int) error { return moveMount(mount, uncovered) })
	})
}

// isDirectory makes no call into the file system of descriptor.
func isDirectory(descriptor int) bool {
	var status unix.Statx_t
	_ = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_TYPE, &status) // A failure gives no type.
	return status.Mode&unix.S_IFMT == unix.S_IFDIR
}

// createPlaceholder returns a detached mount of an empty read-only directory, or of a file that cannot be opened.
func createPlaceholder(isDirectory bool) (int, error) {
	const attributes = unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NODEV | unix.MOUNT_ATTR_NOSUID
	if !isDirectory {
		mount, err := unix.OpenTree(unix.AT_FDCWD, os.DevNull, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		if err != nil {
			return -1, os.NewSyscallError("open_tree", err)
		}
		return mount, os.NewSyscallError("mount_setattr", unix.MountSetattr(mount, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Attr_set: attributes}))
	}
	fileSystem, err := unix.Fsopen("tmpfs", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return -1, os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(fileSystem)
	if err := cmp.Or(unix.FsconfigSetString(fileSystem, "mode", "555"), unix.FsconfigCreate(fileSystem)); err != nil {
		return -1, os.NewSyscallError("fsconfig", err)
	}
	mount, err := unix.Fsmount(fileSystem, unix.FSMOUNT_CLOEXEC, attributes)
	return mount, os.NewSyscallError("fsmount", err)
}
