package mount

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/mount/treefs"
)

// A mount point must never show the empty directory below it, where a save would go to the local disk and
// rsync --delete would empty a backup. So a peer that ends leaves its dead mount, on which every call fails with
// ENOTCONN. Root mounts over that mount. Other users cannot, so the directory below lacks its owner's permissions.
// See journal/mount-points.md.

const ownerPermissions fs.FileMode = 0o700

// BlockMountPoint creates directory if necessary, and makes calls on it fail until the peer at socketPath mounts there.
// It leaves an existing mount as it is.
func BlockMountPoint(directory, socketPath string) error {
	// The root of a dead mount exists but cannot be examined.
	if _, err := findMountID(directory); errors.Is(err, fs.ErrNotExist) {
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return err
		}
	}
	if layerCount, err := countLayers(directory); err != nil || layerCount > 0 {
		return err
	}
	if os.Geteuid() != 0 {
		return setOwnerPermissions(directory, 0)
	}
	return fusechannel.MountDead(directory, treefs.Config{SocketPath: socketPath}.NewMountOptions())
}

// ReleaseMountPoint removes the dead mounts at directory, and makes it an ordinary directory again. It leaves a mount
// whose peer is running.
func ReleaseMountPoint(directory string) error {
	err := detachDeadMounts(directory, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if layerCount, _ := countLayers(directory); err != nil || layerCount > 0 || os.Geteuid() == 0 {
		return err
	}
	return setOwnerPermissions(directory, ownerPermissions)
}

// ReplaceDeadMount lets mountAt mount on directory, which it gets under some path.
func ReplaceDeadMount(directory string, mountAt func(path string) error) error {
	if os.Geteuid() == 0 {
		if err := detachDeadMounts(directory, 1); err != nil {
			return err
		}
		return mountAt(directory)
	}
	if err := detachDeadMounts(directory, 0); err != nil {
		return err
	}
	return mountAsUser(directory, mountAt)
}

func setOwnerPermissions(directory string, permissions fs.FileMode) error {
	info, err := os.Stat(directory)
	if err != nil || info.Mode()&ownerPermissions == permissions {
		return err
	}
	if err := os.Chmod(directory, info.Mode()&^ownerPermissions|permissions); err != nil {
		return fmt.Errorf("the mount point of a peer that is not root's must belong to its user: %w", err)
	}
	return nil
}

// detachDeadMounts removes dead mounts at directory from the top, until keptCount mounts are left there.
func detachDeadMounts(directory string, keptCount int) error {
	for {
		if layerCount, err := countLayers(directory); err != nil || layerCount <= keptCount {
			return err
		}
		// A request that was waiting when the daemon ended fails with ECONNABORTED, and a later one with ENOTCONN.
		if err := unix.Statfs(directory, new(unix.Statfs_t)); !errors.Is(err, unix.ENOTCONN) && !errors.Is(err, unix.ECONNABORTED) {
			return nil
		}
		if err := Detach(directory); err != nil {
			return err
		}
	}
}

// findMountID returns the ID of the mount whose root is directory, or zero. It sends no FUSE request.
func findMountID(directory string) (int, error) {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, directory, unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		return 0, &os.PathError{Op: "statx", Path: directory, Err: err}
	}
	if status.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		return 0, nil
	}
	return int(status.Mnt_id), nil
}

// countLayers returns the number of Pumalo mounts that are stacked at directory.
func countLayers(directory string) (layerCount int, err error) {
	mountID, err := findMountID(directory)
	if err != nil || mountID == 0 {
		return 0, err
	}
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter(FileSystemType))
	byID := make(map[int]*mountinfo.Info)
	for _, info := range mounts {
		byID[info.ID] = info
	}
	for layer := byID[mountID]; layer != nil && layer.Mountpoint == byID[mountID].Mountpoint; layer = byID[layer.Parent] {
		layerCount++
	}
	return layerCount, err
}

// Detach removes the top mount at directory, even if it is in use or its daemon is dead.
func Detach(directory string) error { return fusechannel.Detach(directory) }
