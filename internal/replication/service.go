// Package replication stores each block on three peers, finds it again, and keeps it at three copies.
//
// A bucket is all blocks whose hashes share a prefix. A holder is a peer that publishes a bucket in the overlay. The
// members of a bucket, normally three, are the holders that are responsible for all of its blocks. Any other holder
// is partial: it took blocks as a substitute or is a former member, and hands them over to the members.
//
// Safety rests on two rules that depend on no bucket state. An upload succeeds only after three distinct peers have
// each synced the block and published its bucket. A peer deletes its copy only after three other peers, none of
// which is releasing that block, have verified theirs. Membership, cached locations and digests decide only cost and time.
//
// This package only connects the packages below it, each of which has one job; docs/architecture.md lists them.
package replication

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/alwayson"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/clusterstatus"
	"github.com/pumalo/pumalo/internal/replication/fetch"
	"github.com/pumalo/pumalo/internal/replication/holdings"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/placement"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/replication/reconcile"
	"github.com/pumalo/pumalo/internal/replication/repair"
	"github.com/pumalo/pumalo/internal/replication/replicas"
	"github.com/pumalo/pumalo/internal/replication/throttle"
	"github.com/pumalo/pumalo/internal/replication/upload"
)

const (
	// CopyCount is the number of distinct peers that store each block.
	CopyCount = bucket.CopyCount
	// DefaultBucketBits is the default of Config.BucketBits.
	DefaultBucketBits = bucket.DefaultBits
	// MaxBucketBits limits Config.BucketBits.
	MaxBucketBits = bucket.MaxBits

	// directoryRefreshInterval limits how often stale bucket locations also refresh the list of always-on peers.
	directoryRefreshInterval = 10 * time.Second
)

// Service is one peer's part in replication. It implements storage.Blocks and version.Getter, and is safe for
// concurrent use.
type Service struct {
	config Config
	layout bucket.Layout

	lifetime    context.Context
	endLifetime context.CancelFunc
	loops       sync.WaitGroup

	peers      *peers.Table
	locator    *locator.Locator
	holdings   *holdings.Table
	tracker    *alwayson.Tracker
	directory  *alwayson.Directory
	replicas   *replicas.Service
	throttle   *throttle.Throttle
	fetcher    *fetch.Client
	uploader   *upload.Uploader
	placer     *placement.Placer
	copier     *reconcile.Copier
	maintainer *repair.Maintainer
	reporter   *clusterstatus.Reporter

	// hasRestoredLocations is set if the previous process has passed on a member of every bucket.
	hasRestoredLocations bool

	archive          atomic.Pointer[Archive]
	fence            purgefence.Fence
	garbagePredicate atomic.Pointer[func(blockstore.Entry) bool]
}

// New returns a service that answers requests on config.Transport. Call Start once the overlay is joined.
func New(config Config) (s *Service, err error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
	}
	metrics := promauto.With(prometheus.WrapRegistererWithPrefix("pumalo_replication_", config.Metrics))
	s = &Service{config: config, layout: bucket.NewLayout(config.BucketBits), throttle: throttle.New(config.RepairBytesPerSecond)}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.peers = peers.NewTable(s.lifetime, config.Transport, config.Overlay, config.AllowSameMachine)
	s.SetArchive(noArchive{})
	s.locator = locator.New(config.Overlay, s.peers, s.layout, metrics)
	s.holdings, err = holdings.Open(holdings.Config{
		Layout: s.layout, Peers: s.peers, Overlay: config.Overlay, Store: config.Store, FS: config.FS, Directory: config.Directory,
		Logger: config.Logger, Metrics: metrics,
	})
	if err != nil {
		s.endLifetime()
		return nil, err
	}
	if config.Overlay.IsLeaf() {
		if err := s.refuseStorage(); err != nil {
			s.endLifetime()
			return nil, err
		}
	}
	s.directory = alwayson.NewDirectory(config.Overlay, s.peers)
	s.hasRestoredLocations = s.restoreLocations()
	s.tracker = alwayson.NewTracker(alwayson.Config{
		Setting: config.AlwaysOn, Self: s.peers.Self, Overlay: config.Overlay, FS: config.FS, Path: config.FS.PathJoin(config.Directory, "uptime"), Logger: config.Logger,
	})
	s.replicas = replicas.New(replicas.Config{
		Lifetime: s.lifetime, Layout: s.layout, Transport: config.Transport, Peers: s.peers, Locator: s.locator, Holdings: s.holdings,
		Store: config.Store, Fence: &s.fence, Metrics: metrics,
	})
	s.placer = placement.New(placement.Config{
		Lifetime: s.lifetime, Layout: s.layout, Transport: config.Transport, Overlay: config.Overlay, Peers: s.peers, Locator: s.locator,
		Holdings: s.holdings, AlwaysOn: s.directory, Logger: config.Logger, Metrics: metrics, RepairGracePeriod: config.RepairGracePeriod,
		ReadRootVersion: config.ReadRootVersion,
	})
	pending := new(upload.PendingBlocks)
	s.fetcher = fetch.New(fetch.Config{
		Lifetime: s.lifetime, Layout: s.layout, Transport: config.Transport, Overlay: config.Overlay, Peers: s.peers, Locator: s.locator,
		Store: config.Store, Cache: config.Cache, Fence: &s.fence, Throttle: s.throttle, Logger: config.Logger, Metrics: metrics,
		GetPendingBlock: pending.GetBlock, GetCompleteness: s.holdings.GetCompleteness, Registry: config.Registry,
		Reconstruct: func(ctx context.Context, hashes []id.Hash) ([][]byte, []purgefence.Token) {
			return s.getArchive().ReconstructWithTokens(ctx, hashes)
		},
		ServeBytesPerSecond: config.ServeBytesPerSecond, TaskStatistics: config.TaskStatistics,
	})
	s.uploader = upload.New(upload.Config{
		Lifetime: s.lifetime, Layout: s.layout, Overlay: config.Overlay, Peers: s.peers, Locator: s.locator, Replicas: s.replicas,
		Cache: config.Cache, AlwaysOn: s.directory, Pending: pending, Metrics: metrics, GetBlock: s.fetcher.Get,
		ResolveMembers: s.placer.ResolveMembers, TemporaryDirectory: config.TemporaryDirectory, DiskKey: config.DiskKey, AllowsIndirectCopies: config.AllowsIndirectCopies,
		Throttle: s.throttle, GetStoreUsage: config.Store.GetUsage,
	})
	s.copier = reconcile.New(reconcile.Config{
		Lifetime: s.lifetime, Layout: s.layout, Transport: config.Transport, Peers: s.peers, Holdings: s.holdings, Replicas: s.replicas,
		Fetcher: s.fetcher, Store: config.Store, Throttle: s.throttle, Logger: config.Logger, Metrics: metrics,
		IsGarbage: s.isGarbage, BytesPerSecond: config.RepairBytesPerSecond,
	})
	s.maintainer = repair.New(repair.Config{
		Lifetime: s.lifetime, Layout: s.layout, Transport: config.Transport, Peers: s.peers, Locator: s.locator, Holdings: s.holdings,
		Placer: s.placer, Copier: s.copier, Logger: config.Logger, RepairGracePeriod: config.RepairGracePeriod,
		CheckRing: config.CheckRing, GetArchive: func() repair.Archive { return s.getArchive() },
	})
	s.reporter = clusterstatus.New(clusterstatus.Config{Layout: s.layout, Overlay: config.Overlay, Peers: s.peers, Holdings: s.holdings, Placer: s.placer,
		Replicas: s.replicas, Store: config.Store, IsGarbage: s.isGarbage,
		ListPeerNames: func(ctx context.Context) ([]string, error) { return config.Registry.ListPeerNames(ctx) }})
	return s, nil
}

// Start begins the background work, and returns once this peer's buckets are published. If ctx ends first, it fails,
// and publishing continues in the background.
func (s *Service) Start(ctx context.Context) error {
	refreshDirectory := func(ctx context.Context) { s.directory.Refresh(ctx, directoryRefreshInterval) }
	s.loops.Go(func() {
		s.locator.RunRefreshLoop(s.lifetime, s.placer.LoadLocations, refreshDirectory, s.config.Logger)
	})
	if s.config.PreloadLocations && !s.hasRestoredLocations {
		s.loops.Go(s.placer.PreloadLocations)
	}
	if s.config.Overlay.IsLeaf() {
		return nil
	}
	s.loops.Go(func() { s.holdings.RunSaveLoop(s.lifetime) })
	s.loops.Go(s.maintainer.RunRounds)
	s.loops.Go(s.copier.RunUnreadableRepair)
	s.loops.Go(s.fetcher.RunUnmarkLoop)
	s.loops.Go(s.placer.RunRebalanceLoop)
	s.loops.Go(s.placer.RunAlwaysOnLoop)
	s.loops.Go(func() { s.tracker.RunLoop(s.lifetime) })
	return s.holdings.SyncPublications(ctx, s.layout.ListBuckets())
}

// Close stops the service. It leaves the transport, overlay, store and cache open.
func (s *Service) Close() error {
	s.endLifetime()
	s.loops.Wait()
	s.copier.WaitForTransfers()
	return nil
}

// GetBucketBits returns the length of the hash prefix that selects a bucket.
func (s *Service) GetBucketBits() int { return s.config.BucketBits }

// GetFence returns the fence of this peer's blocks, fragments and cache.
func (s *Service) GetFence() *purgefence.Fence { return &s.fence }

// GetThrottle returns the throttle that all background transfers of this peer share.
func (s *Service) GetThrottle() *throttle.Throttle { return s.throttle }

// IsConnected reports whether a call of a Bulk method to the peer with nodeID at address probably needs no dial.
func (s *Service) IsConnected(nodeID overlay.ID, address string) bool {
	return s.peers.IsNodeConnected(nodeID, address)
}

// SetGarbagePredicate installs the garbage collector's predicate. Repair does not copy a block for which it returns true,
// and a hand-over deletes it. It must not block.
func (s *Service) SetGarbagePredicate(isGarbage func(blockstore.Entry) bool) {
	s.garbagePredicate.Store(&isGarbage)
}

func (s *Service) isGarbage(entry blockstore.Entry) bool {
	predicate := s.garbagePredicate.Load()
	return predicate != nil && *predicate != nil && (*predicate)(entry)
}
