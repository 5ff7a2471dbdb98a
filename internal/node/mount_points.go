package node

import (
	"context"
	"errors"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/keeper"
	"github.com/pumalo/pumalo/internal/keeper/presence"
	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/pinnedmount"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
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

// newRingObserver returns the peer's ringclient.Config.OnRingFound. The mounts of an earlier process may show versions that a
// restored ring has lost, although this process has observed no commit.
func (p *process) newRingObserver() func(*ringpb.Membership) {
	hasEarlierMounts, known := presence.IsExpectingPeer(p.config.Peer.Socket), p.addresses.getKnownRing()
	return func(found *ringpb.Membership) {
		if hasEarlierMounts && found.Supersedes(known) {
			p.abort(ErrRingReplaced)
		}
		p.addresses.setKnownRing(found)
	}
}

// endEarlierMounts ends the mounts that await this peer, if it is stopped before it has taken them over. After another failure of
// its start they wait for the next attempt.
func (p *process) endEarlierMounts() error {
	if p.keeper != nil || p.lifetime.Err() == nil {
		return nil
	}
	return keeper.EndMounts(p.config.Peer.Socket)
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
	err := errors.Join(keeper.EndMounts(config.Peer.Socket), pinnedmount.DetachAll(config.Peer.Socket))
	if config.Peer.Mount != "" {
		err = errors.Join(err, mount.ReleaseMountPoint(config.Peer.Mount))
	}
	return err
}

// aclSettingTimeout is how long a start waits for a ring that has a leader, before it mounts without ACLs.
const aclSettingTimeout = 10 * time.Second

// readACLSetting precedes the mounts of a start, because the kernel negotiates ACLs only once. It does not wait through an outage.
func (p *peer) readACLSetting() {
	ctx, cancel := context.WithTimeout(p.lifetime, aclSettingTimeout)
	defer cancel()
	if p.namespace.ACLs.IsKnownEnabled() || !p.ring.KnowsLeader() && describeRing(ctx, p.ring).Leader == "" {
		return
	}
	if _, err := p.namespace.ACLs.ReadEnabled(ctx); err != nil {
		p.logger.Info("mounting without ACLs, because the ring has not said whether they are enabled", "error", err)
	}
}
