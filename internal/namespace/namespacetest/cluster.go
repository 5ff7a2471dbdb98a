// Package namespacetest runs a ring and peers with namespaces on an in-memory network and in-memory disks, inside or
// outside testing/synctest.
package namespacetest

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/ring"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const versionCacheBytes = 16 << 20

// Options describe a cluster.
type Options struct {
	PeerCount   int
	MemberCount int           // of the ring; zero: 3
	Retention   time.Duration // zero: the ring's default
	// FormatLevel, if not nil, limits what files record about their directories.
	FormatLevel *atomic.Int32
	// Configure is as in replicationtest.Options.
	Configure func(index int, config *replicationtest.PeerConfig)
}

// Cluster is stopped when its test ends.
type Cluster struct {
	Network *simnet.Network
	Ring    *ringtest.Cluster
	Peers   []*replicationtest.Peer
	// Namespaces has the namespace of each peer, for its first run.
	Namespaces []*namespace.Namespace
	// Metrics has the metrics of each namespace.
	Metrics []*prometheus.Registry
}

// Start starts the ring members and the peers.
func Start(t testing.TB, options Options) *Cluster {
	cluster := &Cluster{Network: simnet.New(1)}
	cluster.Ring = ringtest.Start(t, ringtest.Options{Network: cluster.Network, MemberCount: options.MemberCount, Retention: options.Retention})
	cluster.Peers = replicationtest.Start(t, replicationtest.Options{Network: cluster.Network, PeerCount: options.PeerCount, Configure: options.Configure}).Peers
	getRetention := func(context.Context) (time.Duration, error) {
		return cmp.Or(options.Retention, ring.DefaultRetention), nil
	}
	for _, peer := range cluster.Peers {
		client, metrics := cluster.Ring.NewClient(peer.Endpoint), prometheus.NewRegistry()
		started := namespace.New(namespace.Config{
			Tree: tree.New(tree.Config{Ring: client, ReadCurrent: client.ReadLeased, ReadParts: client.ReadParts, NeedsLease: client.NeedsLease, NewTicket: client.NewTicket, Blocks: peer.Service, Versions: newVersionStore(peer.Service),
				AllowsNonces: newLevelCheck(options.FormatLevel, 4), GetGroupInterval: client.GetGroupInterval,
				RecordsFileParents: newLevelCheck(options.FormatLevel, 2), RecordsLinks: newLevelCheck(options.FormatLevel, 3), LogsEntries: newLevelCheck(options.FormatLevel, 4)}),
			Transport: peer.Endpoint, Overlay: peer.Overlay, GetRetention: getRetention, Logger: slog.New(slog.DiscardHandler), Metrics: metrics,
		})
		t.Cleanup(started.Close)
		cluster.Namespaces, cluster.Metrics = append(cluster.Namespaces, started), append(cluster.Metrics, metrics)
	}
	return cluster
}

func newLevelCheck(level *atomic.Int32, minLevel int32) func() bool {
	return func() bool { return level == nil || level.Load() >= minLevel }
}

// Isolate cuts a peer off from every other node, until Network.Heal.
func (c *Cluster) Isolate(peerIndex int) {
	isolated, addresses := c.Namespaces[peerIndex].Transport.Address(), c.Ring.GetAddresses()
	for _, peer := range c.Namespaces {
		addresses = append(addresses, peer.Transport.Address())
	}
	for _, address := range addresses {
		c.Network.SetReachable(isolated, address, address == isolated)
		c.Network.SetReachable(address, isolated, address == isolated)
	}
}

// newVersionStore returns the store of a peer in a cluster that allows patches.
func newVersionStore(blocks version.Getter) *version.Store {
	store := version.NewStore(blocks, versionCacheBytes)
	store.AllowPatchesIf(func() bool { return true })
	return store
}
