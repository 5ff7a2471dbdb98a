package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/blockcache"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/ring"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/seal"
	"github.com/pumalo/pumalo/internal/ring/witness"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const cacheDirectory, storeDirectory, archiveDirectory = "cache", "store", "archive"

// peer is the components of a running peer that clients use.
type peer struct {
	*namespace.Namespace
	name      string
	processID int
	ring      *ringclient.Client
	blocks    *replication.Service
	cache     *blockcache.Cache
	metrics   *prometheus.Registry // of blocks
	history   *history.History
	archive   *archive.Service
	collector *gc.Collector
}

func (m *machine) getMemberConfig() ring.Config {
	config := ring.Config{
		Name: m.name, FS: m.disk, Directory: "ring", RuntimeFS: m.tmpfs, RuntimeDirectory: "run",
		Retention: m.cluster.retention, Now: m.getWallTime, LeaseClock: drawDriftingClock(), Logger: trace.newLogger(m.name),
		MeasurePauses: m.measurePauses,
	}
	for _, name := range m.cluster.listAddresses(rpc.RoleRing) {
		config.InitialMembers = append(config.InitialMembers, ring.Member{Name: name, Address: name})
	}
	return config
}

// runMember returns the error with which the member's process exits.
func (m *machine) runMember() error {
	config := m.getMemberConfig()
	config.Transport = m.process.transport
	started := m.process
	server, err := ring.Start(config)
	started.member = server
	return err
}

// peerRegistry is a replication.PeerRegistry in which a removed machine counts as revoked. No scenario accepts a loss.
type peerRegistry struct{ cluster *cluster }

func (r peerRegistry) ListPeerNames(context.Context) ([]string, error) {
	return r.cluster.listAddresses(rpc.RolePeer), nil
}

func (peerRegistry) MarkLost(context.Context, []string) error { return errors.ErrUnsupported }
func (peerRegistry) UnmarkLost(context.Context, string) error { return nil }

const archiveDelay = 5 * time.Second

// startPeer starts a peer's components and then its clients.
func (m *machine) startPeer() error {
	c, transport, logger := m.cluster, m.process.transport, trace.newLogger(m.name)
	witnessService := witness.NewService(m.name, transport)
	seal.ServeRegisters(m.name, transport, m.disk, "registers")
	store, err := blockstore.Open(blockstore.Config{FS: m.disk, Directory: storeDirectory, Capacity: 256 << 20, ScrubInterval: time.Minute, Logger: logger})
	if err != nil {
		return err
	}
	m.store = store
	cache, err := blockcache.Open(blockcache.Config{FS: m.disk, Directory: cacheDirectory, MemoryBytes: c.cacheBytes, DiskBytes: 4 * c.cacheBytes, Logger: logger})
	if err != nil {
		return err
	}
	node := overlay.New(overlay.Config{
		Self: overlay.Contact{ID: overlay.HashID(fmt.Append(nil, m.name, trace.seed)), Name: m.name, Machine: m.name}, Transport: transport, Logger: logger,
		Seeds: func() []string { return c.listAddresses(rpc.RolePeer) }, MayBootstrap: func(context.Context) bool { return true },
	})
	metrics := prometheus.NewRegistry()
	blocks, err := replication.New(replication.Config{
		Transport: transport, Overlay: node, Store: store, Cache: cache, FS: m.disk, Directory: "replication", Logger: logger,
		BucketBits: c.bucketBits, PreloadLocations: drawBoolean(0.5), Metrics: metrics, Registry: peerRegistry{c},
	})
	if err != nil {
		return err
	}
	p := &peer{name: m.name, processID: transport.processID, blocks: blocks, cache: cache, metrics: metrics, ring: ringclient.New(ringclient.Config{
		Transport: transport, Addresses: c.listAddresses(rpc.RoleRing), LeaseClock: drawLeaseClock(), OutageTimeout: namespace.DefaultTimeout, Logger: logger,
	})}
	p.archive, err = archive.New(archive.Config{
		Transport: transport, Overlay: node, Store: store, Replicas: blocks, FS: m.disk, Directory: archiveDirectory, Delay: archiveDelay, Logger: logger,
	})
	if err != nil {
		return err
	}
	blocks.SetArchive(p.archive)
	getRetention := func(context.Context) (time.Duration, error) { return c.retention, nil }
	p.collector = gc.New(gc.Config{
		Ring: p.ring, GetRetention: getRetention, Transport: transport, Overlay: node, Blocks: blocks, Store: store, Archive: p.archive, FS: m.disk, MarkPath: "mark", Logger: logger,
	})
	p.Namespace = namespace.New(namespace.Config{
		Tree:      tree.New(tree.Config{Ring: p.ring, ReadCurrent: p.readCurrent, ReadParts: p.readParts, NewTicket: p.ring.NewTicket, AllowsNonces: func() bool { return true }, GetGroupInterval: p.ring.GetGroupInterval, Blocks: blocks, Versions: version.NewStore(blocks, c.cacheBytes), Now: m.getWallTime}),
		Transport: transport, Overlay: node, GetRetention: getRetention, Logger: logger,
	})
	p.history = history.New(history.Config{Namespace: p.Namespace})
	if err := node.Join(context.Background()); err != nil {
		return err
	}
	if err := blocks.Start(context.Background()); err != nil {
		return err
	}
	p.archive.Start()
	p.collector.Start()
	go witnessService.RunAnnouncements(context.Background(), witness.Candidacy{
		IsAlwaysOn: func() bool { return m.isAlwaysOn }, GetRingAddresses: func() []string { return c.listAddresses(rpc.RoleRing) },
	})
	m.process.peer, m.process.witness = p, witnessService
	c.startClients(p)
	return nil
}

// drawLeaseClock returns nil, which disables leases, or a drifting clock.
func drawLeaseClock() lease.Clock {
	if drawBoolean(0.2) {
		return nil
	}
	return drawDriftingClock()
}

// drawDriftingClock returns a clock that drifts by up to 1%.
func drawDriftingClock() lease.Clock {
	bootTime, rate := time.Now().Add(-drawDuration(time.Second, time.Hour)), 0.99+rand.Float64()/50
	return func() time.Duration { return time.Duration(rate * float64(time.Since(bootTime))) }
}

func (p *peer) readCurrent(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, id.CommitIndex, error) {
	pointers, index, err := p.ring.ReadLeased(ctx, identities)
	if err == nil && index == 0 {
		trace.counts["leased reads"]++
	}
	return pointers, index, err
}

func (p *peer) countNeighborHits() int {
	families, err := p.metrics.Gather()
	requireNoError(err, "gather the metrics of "+p.name)
	for _, family := range families {
		if family.GetName() == "pumalo_replication_neighbor_hits_total" {
			return int(family.GetMetric()[0].GetCounter().GetValue())
		}
	}
	panic("the metric of neighbor hits does not exist")
}

// runWithTimeout calls run as part of the peer's process, which must not be killed meanwhile.
func (p *peer) runWithTimeout(run func(context.Context, *peer) error) error {
	defer scheduler.enterProcess(scheduler.enterProcess(p.processID))
	ctx, cancel := context.WithTimeout(context.Background(), namespace.DefaultTimeout)
	defer cancel()
	return run(ctx, p)
}
