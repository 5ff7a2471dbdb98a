package launch

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

var errOtherFileSystem = errors.New("it is on another file system than the peer's")

// enterNamespace moves the calling thread to a new mount namespace, and mounts the view there. The descriptors that it
// opens end with the exec.
func (p *plan) enterNamespace() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return fmt.Errorf("create a mount namespace: %w", err)
	}
	err := stopPropagation()
	if err == nil && p.stagingDirectory != "" {
		p.view, err = cloneStagedView(p.stagingDirectory)
	}
	if err != nil {
		return err
	}
	return p.attachView(mounter{})
}

// stopPropagation keeps later mounts in this mount namespace from appearing in others.
func stopPropagation() error {
	// Under MS_SLAVE, later mounts of the host, such as automounts, still appear. MS_SHARED first clears MS_UNBINDABLE,
	// because cloneMounts would leave out such a mount, and so uncover what is below it.
	return os.NewSyscallError("mount",
		cmp.Or(unix.Mount("", "/", "", unix.MS_REC|unix.MS_SHARED, ""), unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")))
}

// attachView mounts the view as the layout says.
func (p *plan) attachView(m mounter) (err error) {
	livePaths := p.WritePaths
	if !isWithinAny(controlPath, livePaths) { // The live mount serves history, with its permission checks and pins.
		livePaths = append(slices.Clip(livePaths), controlPath)
	}
	liveMounts := make([]int, len(livePaths))
	for index, path := range livePaths {
		if liveMounts[index], err = m.cloneMounts(p.MountPoint + path); err != nil {
			return err
		}
	}
	otherMounts := make([]int, len(p.OtherMounts))
	for index, path := range p.OtherMounts {
		if otherMounts[index], err = (mounter{}).cloneMounts(path); isUnreachable(err) {
			otherMounts[index] = -1
		} else if err != nil {
			return err
		}
	}
	if p.stagingDirectory == "" {
		if err := m.attachMount(p.sentinel, p.MountPoint); err != nil {
			return err
		}
	}
	if err := m.attachMount(p.view, p.MountPoint); err != nil {
		return err
	}
	for index, path := range livePaths {
		err := m.attachMount(liveMounts[index], p.MountPoint+path)
		if err != nil && (path != controlPath || !errors.Is(err, unix.ENOENT)) { // A view of 0.2.0 lacks controlPath.
			return err
		}
	}
	for index, alias := range p.Aliases {
		err := m.pinAlias(alias, p.MountPoint+p.AliasPaths[index])
		isInner := isWithin(alias, p.MountPoint) || isWithinAny(alias, p.Aliases[:index])
		if err != nil && (!isInner || !isUnreachable(err)) {
			return fmt.Errorf("pin the bind mount %q: %w", alias, err)
		}
	}
	for index, path := range p.OtherMounts {
		if otherMounts[index] >= 0 {
			if err := m.attachMount(otherMounts[index], path); err != nil && !isUnreachable(err) {
				return err
			}
		}
	}
	return nil
}

// isUnreachable reports whether err means that the caller cannot reach a path as a directory of the tree. The view may be older
// than the mount point, and a write directory already has the mounts below it.
func isUnreachable(err error) bool {
	return slices.ContainsFunc([]error{unix.ENOENT, unix.ENOTDIR, unix.ELOOP, unix.ENAMETOOLONG, unix.EACCES, errOtherFileSystem},
		func(target error) bool { return errors.Is(err, target) })
}

// cloneStagedView serves a peer of 0.2.0. It refuses the empty directory that a caller sees if the peer's mounts do not propagate to it.
func cloneStagedView(directory string) (int, error) {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, directory, unix.AT_STATX_DONT_SYNC, 0, &status) != nil || status.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		return -1, fmt.Errorf("the peer's view at %q is not mounted here; start the task in the peer's mount namespace, or run the peer as root", directory)
	}
	return mounter{}.cloneMounts(directory)
}

// mounter copies and attaches mounts.
type mounter struct {
	// devices, unless nil, are the only file systems whose directories it copies or mounts on.
	devices []uint64
}

// readDevice makes no call into the file system of descriptor. It returns zero after a failure.
func readDevice(descriptor int) uint64 {
	var status unix.Statx_t
	_ = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, 0, &status)
	return unix.Mkdev(status.Dev_major, status.Dev_minor)
}

// withDirectory is withPath for a directory.
func (m mounter) withDirectory(path string, use func(directory int) error) error {
	return m.withPath(path, unix.O_DIRECTORY, use)
}

// withPath calls use with a descriptor of path, which must have no symlink: the pinned tree may have one where
// the live tree has a directory.
func (m mounter) withPath(path string, flags uint64, use func(descriptor int) error) error {
	descriptor, err := unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC | flags, Resolve: unix.RESOLVE_NO_SYMLINKS})
	if err == nil {
		defer unix.Close(descriptor)
		if device := readDevice(descriptor); m.devices != nil && (device == 0 || !slices.Contains(m.devices, device)) {
			return fmt.Errorf("directory %q: %w", path, errOtherFileSystem)
		}
		err = use(descriptor)
	}
	if err != nil {
		return fmt.Errorf("mount directory %q: %w", path, err)
	}
	return nil
}

// cloneMounts returns a detached copy of the directory at path. It includes the mounts below, so it uncovers nothing.
func (m mounter) cloneMounts(path string) (mount int, err error) {
	err = m.withDirectory(path, func(directory int) (err error) {
		mount, err = cloneDescriptor(directory)
		return err
	})
	return mount, err
}

func (m mounter) attachMount(mount int, path string) error {
	return m.withDirectory(path, func(directory int) error { return moveMount(mount, directory) })
}

func cloneDescriptor(descriptor int) (int, error) {
	return unix.OpenTree(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE|unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
}

func moveMount(mount, target int) error {
	return unix.MoveMount(mount, "", target, "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH)
}
