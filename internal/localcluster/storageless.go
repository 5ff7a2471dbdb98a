package localcluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/rpc"
)

// AddStoragelessPeers enrolls peerCount further peers without storage at once, with one token, and does not start them. The
// first mountCount of them get a mount. The ring must be running. configure is as in Layout. No other method may run concurrently.
func (c *Cluster) AddStoragelessPeers(ctx context.Context, peerCount, mountCount int, configure func(name string, config *node.Config)) (added []*Node, err error) {
	firstNumber := len(c.GetPeers()) + 1
	if peerCount < 1 || peerCount > maxPeerCount || mountCount < 0 || mountCount > peerCount {
		return nil, errkind.Invalid.Errorf("the peer count is %d and the mount count %d, expected 1 to %d peers and at most as many mounts", peerCount, mountCount, maxPeerCount)
	}
	var token *pki.Token
	if err := c.administerRing(ctx, func(ctx context.Context, administrator *node.Administrator) error {
		return retryUntilSuccess(ctx, func() (err error) { // A new cluster takes seconds to reach the format level.
			token, err = administrator.IssueStoragelessToken(ctx, startTimeout)
			return err
		})
	}); err != nil {
		return nil, err
	}
	var names []string
	var configs []*node.Config
	defer func() {
		for index := 0; index < len(names) && err != nil; index++ {
			err = errors.Join(err, os.RemoveAll(filepath.Join(c.Directory, names[index])))
		}
	}()
	layout, addresses, member := Layout{PeerCount: firstNumber + peerCount - 1}, newAddressAllocator(), c.Nodes[0].config
	for index := range peerCount {
		layout.Configure = func(name string, config *node.Config) {
			if config.RingMembers, config.Peer.Storage = member.RingMembers, new(false); index < mountCount {
				config.Peer.Mount, config.Peer.MemoryCache = filepath.Join("..", mountsDirectoryName, name), getMemoryCacheShare(len(c.GetMounts())+mountCount)
			}
			if configure != nil {
				configure(name, config)
			}
		}
		config, err := layout.prepareNode(c.Directory, rpc.RolePeer, firstNumber+index, addresses)
		if err != nil {
			return nil, err
		}
		names, configs = append(names, formatNodeName(rpc.RolePeer, firstNumber+index)), append(configs, config)
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	added = make([]*Node, peerCount)
	var group errgroup.Group
	for index, name := range names {
		group.Go(func() (err error) {
			if err = retryUntilSuccess(ctx, func() error { // A member may learn the format level later than the ring.
				return node.Join(ctx, getConfigPath(c.Directory, name), configs[index], name, token)
			}); err == nil {
				added[index], err = readNode(c.Directory, name)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	c.Nodes = append(c.Nodes, added...)
	return added, c.saveManifest()
}

// getStoringPeers returns the peers that have storage.
func (c *Cluster) getStoringPeers() []*Node {
	return slices.DeleteFunc(c.GetPeers(), func(peer *Node) bool { return peer.IsStorageless })
}
