// Package replicationtest runs peers on an in-memory network and in-memory disks, inside or outside testing/synctest.
package replicationtest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockcache"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

const (
	defaultBucketBits = 6
	startTimeout      = 2 * time.Minute
)

// Options configures a Cluster.
type Options struct {
	PeerCount int
	Network   *simnet.Network // nil: a new network without delay
	// Configure, if not nil, may change the configuration of a peer before each of its starts.
	Configure func(index int, config *PeerConfig)
}

// PeerConfig is the configuration of a peer's components.
type PeerConfig struct {
	Overlay     overlay.Config
	Store       blockstore.Config
	Cache       blockcache.Config
	Replication replication.Config // with 6 bucket bits
}

// Cluster is a set of peers, which are stopped when the test ends. Only the test's goroutine may change it.
type Cluster struct {
	Network *simnet.Network
	Peers   []*Peer // stopped peers included

	t       testing.TB
	options Options

	mu               sync.Mutex
	runningAddresses []string
	registeredNames  map[string]bool // see peerRegistry
}

// Peer is one peer. Each start replaces its components.
type Peer struct {
	Name string // also its address and its machine
	// FS is the disk of the store and the bucket states. Replace it while the peer is stopped to wipe or roll back.
	FS *vfs.MemFS
	// IsRegistryUnreachable makes this peer's calls of its replication.PeerRegistry fail.
	IsRegistryUnreachable atomic.Bool

	Endpoint *simnet.Endpoint
	Overlay  *overlay.Node
	Store    *blockstore.Store
	Cache    *blockcache.Cache // empty after each start
	Service  *replication.Service
	Metrics  *prometheus.Registry

	cluster *Cluster
	index   int
	address string
}

const creationTimeout, creationRetryDelay = 2 * time.Minute, 100 * time.Millisecond

// Start starts the peers and, if there are at least three, creates the buckets.
func Start(t testing.TB, options Options) *Cluster {
	c := &Cluster{Network: options.Network, t: t, options: options, registeredNames: map[string]bool{}}
	if c.Network == nil {
		c.Network = simnet.New(1)
	}
	t.Cleanup(func() {
		for _, peer := range c.ListRunning() {
			peer.Kill()
		}
	})
	for range options.PeerCount {
		c.AddPeer()
	}
	if options.PeerCount >= replication.CopyCount {
		c.createBuckets()
	}
	return c
}

// createBuckets repeats LoadLocations as a node does, because on the real clock a stall of a second fails one attempt.
func (c *Cluster) createBuckets() {
	isFakeClock := time.Now().Year() == 2000 // Package synctest starts there. Nothing stalls, so one attempt must succeed.
	for deadline := time.Now().Add(creationTimeout); ; time.Sleep(creationRetryDelay) {
		if err := c.Peers[0].Service.LoadLocations(c.t.Context()); err == nil || isFakeClock || time.Now().After(deadline) {
			require.NoError(c.t, err)
			return
		}
	}
}

// AddPeer starts a new peer with an empty disk.
func (c *Cluster) AddPeer() *Peer {
	peer := &Peer{Name: fmt.Sprintf("peer-%d", len(c.Peers)), FS: vfs.NewCrashableMem(), cluster: c, index: len(c.Peers)}
	c.Peers = append(c.Peers, peer)
	require.NoError(c.t, peerRegistry{peer}.UnmarkLost(c.t.Context(), peer.Name)) // enrolls it
	peer.Start()
	return peer
}

// ListRunning returns the peers that are not stopped.
func (c *Cluster) ListRunning() []*Peer {
	addresses := c.listRunningAddresses()
	return slices.DeleteFunc(slices.Clone(c.Peers), func(peer *Peer) bool { return !slices.Contains(addresses, peer.address) })
}

func (c *Cluster) listRunningAddresses() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.Clone(c.runningAddresses)
}

// Start starts a stopped peer on its FS.
func (p *Peer) Start() {
	c := p.cluster
	p.Endpoint, p.Metrics = c.Network.NewEndpoint(p.Name, rpc.RolePeer), prometheus.NewRegistry()
	config := PeerConfig{
		Overlay: overlay.Config{
			Self:      overlay.Contact{ID: overlay.HashID([]byte(p.Name)), Name: p.Name, Address: p.Name, Machine: p.Name},
			Transport: p.Endpoint, Seeds: c.listRunningAddresses, MayBootstrap: func(context.Context) bool { return true },
		},
		Store:       blockstore.Config{FS: p.FS, Directory: "store", Capacity: 1 << 30},
		Cache:       blockcache.Config{FS: vfs.NewMem(), Directory: "cache", MemoryBytes: 16 << 20, DiskBytes: 16 << 20},
		Replication: replication.Config{Transport: p.Endpoint, FS: p.FS, Directory: "replication", BucketBits: defaultBucketBits, Metrics: p.Metrics},
	}
	if c.options.Configure != nil {
		c.options.Configure(p.index, &config)
	}
	var err error
	p.Store, err = blockstore.Open(config.Store)
	require.NoError(c.t, err)
	p.Cache, err = blockcache.Open(config.Cache)
	require.NoError(c.t, err)
	p.Overlay = overlay.New(config.Overlay)
	config.Replication.Overlay, config.Replication.Store, config.Replication.Cache = p.Overlay, p.Store, p.Cache
	config.Replication.Registry = peerRegistry{p}
	p.Service, err = replication.New(config.Replication)
	require.NoError(c.t, err)

	p.address = config.Overlay.Self.Address
	c.mu.Lock()
	c.runningAddresses = append(c.runningAddresses, p.address)
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(c.t.Context(), startTimeout)
	defer cancel()
	require.NoError(c.t, p.Overlay.Join(ctx))
	require.NoError(c.t, p.Service.Start(ctx))
}

// Kill stops a running peer as a power loss would: it tells no other peer, and its unsynced writes are lost.
func (p *Peer) Kill() {
	c := p.cluster
	c.mu.Lock()
	c.runningAddresses = slices.DeleteFunc(c.runningAddresses, func(address string) bool { return address == p.address })
	c.mu.Unlock()
	require.NoError(c.t, p.Endpoint.Close())
	p.FS = p.FS.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(c.t, p.Service.Close())
	require.NoError(c.t, p.Overlay.Close())
	require.NoError(c.t, p.Cache.Close())
	require.NoError(c.t, p.Store.Close())
}
