package fusechannel

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// MountDetached serves the file system without a mount point, read-only, until the returned mount and those of
// OpenMount are gone. It needs root, and may be called once, in place of Mount.
func (c *Channel) MountDetached() (mount *os.File, err error) {
	if err := c.watchdog.open(); err != nil {
		return nil, errors.Join(err, c.Journal.Close())
	}
	if c.device, err = unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0); err != nil {
		return nil, errors.Join(&os.PathError{Op: "open", Path: "/dev/fuse", Err: err}, c.watchdog.timer.Close(), c.Journal.Close())
	}
	if mount, err = c.OpenMount(); err == nil {
		err = c.addToKeeper()
	}
	if err != nil {
		_ = mount.Close() // It may be nil.
		return nil, errors.Join(err, unix.Close(c.device), c.watchdog.timer.Close(), c.Journal.Close())
	}
	c.EnsureReader()
	go c.runWatchdog()
	return mount, nil
}

// OpenMount returns a further detached mount, which shares the kernel's caches. Before Linux 5.15 it fails with EINVAL.
func (c *Channel) OpenMount() (*os.File, error) {
	c.deviceMutex.RLock()
	defer c.deviceMutex.RUnlock()
	return CreateDetachedMount("fuse", append([]string{
		"source=" + c.options.FsName, "subtype=" + c.options.Name, "allow_other", fmt.Sprint("fd=", c.device), fmt.Sprint("max_read=", MaxTransferBytes),
		fmt.Sprintf("rootmode=%o", unix.S_IFDIR), "user_id=0", fmt.Sprint("group_id=", os.Getegid()),
	}, c.options.Options...)...)
}

// CreateDetachedMount returns a read-only mount that belongs to no mount namespace. Each option is KEY or KEY=VALUE.
func CreateDetachedMount(fileSystemType string, options ...string) (*os.File, error) {
	configuration, err := unix.Fsopen(fileSystemType, unix.FSOPEN_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("fsopen", err)
	}
	defer unix.Close(configuration)
	for _, option := range options {
		if key, value, hasValue := strings.Cut(option, "="); hasValue {
			err = cmp.Or(err, unix.FsconfigSetString(configuration, key, value))
		} else {
			err = cmp.Or(err, unix.FsconfigSetFlag(configuration, key))
		}
	}
	if err = cmp.Or(err, unix.FsconfigCreate(configuration)); err != nil {
		return nil, os.NewSyscallError("fsconfig", err)
	}
	mount, err := unix.Fsmount(configuration, unix.FSMOUNT_CLOEXEC, unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NOSUID|unix.MOUNT_ATTR_NODEV)
	if err != nil {
		return nil, os.NewSyscallError("fsmount", err)
	}
	return os.NewFile(uintptr(mount), fileSystemType), nil
}
