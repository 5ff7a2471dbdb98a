package node

import (
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/pinnedmount"
)

// BlockMountPoint makes calls on the peer's mount point fail until the peer has mounted. It also fails if this process
// could not serve a mount.
func BlockMountPoint(config *Config) error {
	if config.Peer == nil || config.Peer.Mount == "" {
		return nil
	}
	blockErr := mount.BlockMountPoint(config.Peer.Mount, config.Peer.Socket)
	if err := mount.CheckAvailable(); err != nil {
		return err // It names the cause of blockErr, if any.
	}
	return blockErr
}

// ReleaseMountPoints removes the mount and the pinned mounts that a stopped peer has left.
func ReleaseMountPoints(config *Config) error {
	if config.Peer == nil {
		return nil
	}
	if pid, err := FindLockHolder(config.DataDirectory); err != nil {
		return err
	} else if pid != 0 {
		return errkind.WouldBlock.Errorf("the peer is running as process %d: stop it first", pid)
	}
	err := pinnedmount.DetachAll(config.Peer.Socket)
	if config.Peer.Mount != "" {
		err = errors.Join(err, mount.ReleaseMountPoint(config.Peer.Mount))
	}
	return err
}
