package launch

import (
	"cmp"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// enterNamespace moves the calling thread to a new mount namespace, and mounts the view there. The descriptors that it
// opens end with the exec.
func (p *plan) enterNamespace() (err error) {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("create a mount namespace: %w", err)
	}
	// Under MS_SLAVE, later mounts of the host, such as automounts, still appear. MS_SHARED first clears MS_UNBINDABLE,
	// because cloneMounts would leave out such a mount, and so uncover what is below it.
	if err := cmp.Or(unix.Mount("", "/", "", unix.MS_REC|unix.MS_SHARED, ""), unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")); err != nil {
		return os.NewSyscallError("mount", err)
	}
	liveMounts := make([]int, len(p.WritePaths))
	for index, path := range p.WritePaths {
		if liveMounts[index], err = cloneMounts(p.MountPoint + path); err != nil {
			return err
		}
	}
	if p.stagingDirectory != "" {
		p.view, err = cloneStagedView(p.stagingDirectory)
	} else {
		err = attachMount(p.sentinel, p.MountPoint)
	}
	if err != nil {
		return err
	}
	if err := attachMount(p.view, p.MountPoint); err != nil {
		return err
	}
	for index, path := range p.WritePaths {
		if err := attachMount(liveMounts[index], p.MountPoint+path); err != nil {
			return err
		}
	}
	for index, alias := range p.Aliases {
		mount, err := cloneMounts(p.MountPoint + p.AliasPaths[index])
		if err == nil {
			err = attachMount(mount, alias)
		}
		if err != nil {
			return fmt.Errorf("pin the bind mount %q: %w", alias, err)
		}
	}
	if p.WorkingDirectory == "" {
		return nil
	}
	if err := unix.Chdir(p.WorkingDirectory); err != nil {
		return fmt.Errorf("enter the working directory %q in the pinned tree: %w", p.WorkingDirectory, err)
	}
	return nil
}

// cloneStagedView refuses the empty directory that a caller sees if the peer's mounts do not propagate to it.
func cloneStagedView(directory string) (int, error) {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, directory, unix.AT_STATX_DONT_SYNC, 0, &status) != nil || status.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		return -1, fmt.Errorf("the peer's view at %q is not mounted here; start the task in the peer's mount namespace, or run the peer as root", directory)
	}
	return cloneMounts(directory)
}

// withDirectory calls use with a descriptor of path, which must have no symlink: the pinned tree may have one where
// the live tree has a directory.
func withDirectory(path string, use func(directory int) error) error {
	directory, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err == nil {
		err = cmp.Or(use(directory), unix.Close(directory))
	}
	if err != nil {
		return fmt.Errorf("mount directory %q: %w", path, err)
	}
	return nil
}

// cloneMounts returns a detached copy of the directory at path. It includes the mounts below, so it uncovers nothing.
func cloneMounts(path string) (mount int, err error) {
	err = withDirectory(path, func(directory int) (err error) {
		mount, err = unix.OpenTree(directory, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		return err
	})
	return mount, err
}

func attachMount(mount int, path string) error {
	return withDirectory(path, func(directory int) error {
		return unix.MoveMount(mount, "", directory, "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH)
	})
}
