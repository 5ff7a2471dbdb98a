package localcluster

import (
	"cmp"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/ring"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	maxRingSize  = 7
	minPeerCount = 3
	maxPeerCount = 1000

	mountsDirectoryName = "mnt"
	sharedMemoryPath    = "/dev/shm"

	// creationConcurrency lets the file system merge the syncs of many small files.
	creationConcurrency = 64
)

// Layout describes a new cluster.
type Layout struct {
	RingSize, PeerCount, MountCount int
	Retention                       time.Duration // zero: ring.DefaultRetention
	AlwaysOnCount                   int           // the first peers are declared always on

	// Configure, if not nil, may change each node's configuration before it is saved. It is called for one node at a
	// time, ring members first, and before RingMembers is filled in from their Address fields.
	Configure func(name string, config *node.Config)
}

// Validate returns errkind.Invalid unless a cluster with this layout can accept writes.
func (l Layout) Validate() error {
	switch {
	case l.RingSize < 1 || l.RingSize > maxRingSize:
		return errkind.Invalid.Errorf("the ring size is %d, expected 1 to %d", l.RingSize, maxRingSize)
	case l.PeerCount < minPeerCount || l.PeerCount > maxPeerCount:
		return errkind.Invalid.Errorf("the peer count is %d, expected %d (one for each copy of a block) to %d", l.PeerCount, minPeerCount, maxPeerCount)
	case l.MountCount < 0 || l.MountCount > l.PeerCount:
		return errkind.Invalid.Errorf("the mount count is %d, expected 0 to the peer count %d", l.MountCount, l.PeerCount)
	case l.AlwaysOnCount < 0 || l.AlwaysOnCount > l.PeerCount:
		return errkind.Invalid.Errorf("the always-on count is %d, expected 0 to the peer count %d", l.AlwaysOnCount, l.PeerCount)
	}
	return nil
}

// Create writes a new cluster into directory and starts nothing. It overwrites no file, and after a failure removes
// what it wrote.
func Create(directory string, layout Layout) (cluster *Cluster, err error) {
	if err := layout.Validate(); err != nil {
		return nil, err
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return nil, err
	}
	configs := map[string]*node.Config{}
	defer func() {
		for name := range configs {
			if err != nil {
				err = errors.Join(err, os.RemoveAll(filepath.Join(directory, name)))
			}
		}
	}()
	var members []enrollment.RingMember
	addresses := newAddressAllocator()
	for index := range layout.RingSize + layout.PeerCount {
		role, number := rpc.RoleRing, index+1
		if index >= layout.RingSize {
			role, number = rpc.RolePeer, number-layout.RingSize
		}
		config, err := layout.prepareNode(directory, role, number, addresses)
		if err != nil {
			return nil, err
		}
		name := formatNodeName(role, number)
		if configs[name] = config; role == rpc.RoleRing {
			members = append(members, enrollment.RingMember{Name: name, Address: config.Address})
		}
	}

	authority := pki.NewAuthority()
	var group errgroup.Group
	group.SetLimit(creationConcurrency)
	for name, config := range configs {
		config.RingMembers = members
		group.Go(func() error { return node.CreateInitialNode(getConfigPath(directory, name), config, name, authority) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if cluster, err = readNodes(directory); err != nil {
		return nil, err
	}
	cluster.isNew = true
	return cluster, cluster.saveManifest()
}

// AddPeer creates one more peer, without a mount, and does not start it. configure is as in Layout.
// No other method may run concurrently.
func (c *Cluster) AddPeer(configure func(name string, config *node.Config)) (*Node, error) {
	member := c.Nodes[0].config
	authority, err := pki.LoadAuthority(member.CredentialsDirectory)
	if err != nil {
		return nil, err
	}
	number := len(c.GetPeers()) + 1
	name := formatNodeName(rpc.RolePeer, number)
	config, err := Layout{PeerCount: number, Configure: configure}.prepareNode(c.Directory, rpc.RolePeer, number, newAddressAllocator())
	if err != nil {
		return nil, err
	}
	config.RingMembers, config.Cluster = member.RingMembers, member.Cluster
	if err := node.CreateInitialNode(getConfigPath(c.Directory, name), config, name, authority); err != nil {
		return nil, err
	}
	added, err := readNode(c.Directory, name)
	if err != nil {
		return nil, err
	}
	c.Nodes = append(c.Nodes, added)
	return added, c.saveManifest()
}

// prepareNode creates a node's empty directory and returns its configuration, without RingMembers.
func (l Layout) prepareNode(directory string, role rpc.Role, number int, addresses *addressAllocator) (*node.Config, error) {
	name := formatNodeName(role, number)
	address, metricsAddress, err := addresses.allocate()
	if err != nil {
		return nil, err
	}
	config := &node.Config{
		Address: address, ListenAddress: address, MetricsAddress: metricsAddress, DataDirectory: "data", CredentialsDirectory: "credentials",
		Cluster: enrollment.ClusterSettings{BucketBits: replication.DefaultBucketBits, AllowSameMachine: true},
	}
	if role == rpc.RoleRing {
		config.Ring = &node.RingConfig{InitialRetention: node.Duration(cmp.Or(l.Retention, ring.DefaultRetention))}
		if unix.Access(sharedMemoryPath, unix.W_OK) == nil {
			config.Ring.RuntimeDirectory = filepath.Join(sharedMemoryPath, "pumalo-"+strings.ToLower(rand.Text()))
		}
	} else {
		config.Peer = &node.PeerConfig{Socket: "peer.sock", MemoryCache: getMemoryCacheShare(l.PeerCount)}
		if number <= l.AlwaysOnCount {
			config.Peer.AlwaysOn = new(true)
		}
		if number <= l.MountCount {
			config.Peer.Mount, config.Peer.MemoryCache = filepath.Join("..", mountsDirectoryName, name), getMemoryCacheShare(l.MountCount)
		}
	}
	if l.Configure != nil {
		l.Configure(name, config)
	}
	err = os.Mkdir(filepath.Join(directory, name), 0o755)
	if errors.Is(err, fs.ErrExist) {
		return nil, errkind.Exists.Errorf("cannot create node %s: %s exists and is not part of a cluster", name, filepath.Join(directory, name))
	}
	return config, err
}

// getMemoryCacheShare keeps the caches of peerCount peers within an eighth of the machine's memory. It returns zero if
// the default size fits.
func getMemoryCacheShare(peerCount int) node.ByteSize {
	const minShareMiB = 8
	var info unix.Sysinfo_t
	if unix.Sysinfo(&info) != nil {
		return 0
	}
	shareMiB := node.ByteSize(info.Totalram) * node.ByteSize(info.Unit) / 8 / node.ByteSize(peerCount) >> 20
	if share := max(shareMiB, minShareMiB) << 20; share < node.DefaultMemoryCache {
		return share
	}
	return 0
}
