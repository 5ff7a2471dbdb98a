package node

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/backup/service"
	"github.com/pumalo/pumalo/internal/blockcache"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/capacity"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/fsck"
	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper"
	"github.com/pumalo/pumalo/internal/localapi"
	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/mount/pinned"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/pinnedmount"
	"github.com/pumalo/pumalo/internal/profile"
	"github.com/pumalo/pumalo/internal/purge"
	"github.com/pumalo/pumalo/internal/quota"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/ring/seal"
	"github.com/pumalo/pumalo/internal/ring/slowness"
	"github.com/pumalo/pumalo/internal/ring/witness"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/taskstats"
	"github.com/pumalo/pumalo/internal/taskview"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// DefaultMemoryCache is the default of PeerConfig.MemoryCache. Blocks get two thirds of it, decoded versions the rest.
const DefaultMemoryCache ByteSize = 768 << 20

// getLargerCacheBytes returns the greater of DiskCache and MemoryCache, or zero if DiskCache has its large default.
func (c *PeerConfig) getLargerCacheBytes() int64 {
	if c.DiskCache == 0 {
		return 0
	}
	return int64(max(c.DiskCache, cmp.Or(c.MemoryCache, DefaultMemoryCache)))
}

// peer is the process on a workstation.
type peer struct {
	*process

	agent     *enrollment.Agent
	overlay   *overlay.Node
	store     *blockstore.Store
	cache     *blockcache.Cache
	blocks    *replication.Service
	archive   *archive.Service
	namespace *namespace.Namespace
	collector *gc.Collector
	profiles  *profile.Service
	capacity  *capacity.Service

	taskStatistics taskstats.Registry

	encryption diskEncryption
	// encryptionSignal is notified when the peer learns that the cluster has enabled encryption.
	encryptionSignal goroutine.Signal
	// treeLogger is for the components whose log records can name files of the tree.
	treeLogger *slog.Logger
}

// start never waits for a ring majority.
func (p *peer) start(ctx context.Context) error {
	memoryCacheBytes := int64(cmp.Or(p.config.Peer.MemoryCache, DefaultMemoryCache))
	witnessService := witness.NewService(p.credentials.Name, p.endpoint) // first, because the ring may be waiting for it
	seal.ServeRegisters(p.credentials.Name, p.endpoint, vfs.Default, filepath.Join(p.config.DataDirectory, "ring-registers"))
	checkOwnAddress := func(ctx context.Context) error { return p.checkOwnAddress(ctx, witnessService.GetIncarnation()) }
	if err := checkOwnAddress(ctx); err != nil {
		return err
	}
	p.startCheck(ownAddressCheckInterval, checkOwnAddress)
	p.encryptionSignal, p.treeLogger = goroutine.NewSignal(), encryption.NewLogger(p.logger, &p.encryption.key)
	p.identity.OnEncryptionRequired = p.encryptionSignal.Notify
	if err := p.waitForDiskKey(ctx); err != nil {
		return err
	}
	p.createOverlayNode()
	p.overlay.HandleMulticast(encryptionTopic, p.answerEncryptionQuery)
	_, storeErr := os.Stat(filepath.Join(p.config.DataDirectory, "blocks"))
	if err := p.openStorage(memoryCacheBytes / 3 * 2); err != nil {
		return err
	}
	versions := version.NewStore(p.blocks, memoryCacheBytes/3)
	versions.AllowPatchesIf(func() bool { return p.credentials.GetFormatLevel() >= enrollment.FormatLevelPatches })
	p.namespace = namespace.New(namespace.Config{
		MountDirectory: p.config.Peer.Mount,
		ACLMarkerPath:  filepath.Join(p.config.DataDirectory, "acl-enabled"),
		GetLoad:        getLoadPerCore,
		GetStolenShare: new(slowness.StealMeter).GetStolenShare,
		DefersCreates:  func() bool { return p.credentials.GetFormatLevel() >= enrollment.FormatLevelPatches },
		Tree: tree.New(tree.Config{Ring: p.ring, Now: p.readWallClock, ReadCurrent: p.ring.ReadLeased, ReadParts: p.ring.ReadParts, NeedsLease: p.ring.NeedsLease, PrefetchNames: p.ring.PrefetchNames, NewTicket: p.newTicket, Blocks: p.blocks, Versions: versions,
			RecordsFileParents: p.recordsFileParents, RecordsLinks: p.recordsLinks, SeenIndexes: p.seenIndexes,
			AllowsNonces: func() bool { return p.credentials.GetFormatLevel() >= enrollment.FormatLevelNonces }, GetGroupInterval: p.ring.GetGroupInterval,
			LogsEntries: func() bool { return p.credentials.GetFormatLevel() >= enrollment.FormatLevelDirectoryLogs }}),
		Transport: p.endpoint, Overlay: p.overlay, GetRetention: p.getRetention, Logger: p.treeLogger, Metrics: p.metrics,
		RepeatErasure: func(ctx context.Context) error { return p.collector.RepeatErasure(ctx) },
	})
	quotas := quota.New(quota.Config{Namespace: p.namespace, Fetch: p.blocks.FetchUncached, Logger: p.treeLogger})
	p.collector = gc.New(gc.Config{Ring: p.ring, GetRetention: p.getRetention, Transport: p.endpoint, Overlay: p.overlay, Blocks: p.blocks,
		Store: p.store, Archive: p.archive, MarkPath: filepath.Join(p.config.DataDirectory, "gc-mark"), Logger: p.treeLogger, Metrics: p.metrics,
		RemoveOrphans: p.namespace.RemoveOrphans, CompleteUpgrade: quotas.RecordOldLinks,
		ForgetPurged: p.namespace.Tree.ForgetPurged, HasNoData: errors.Is(storeErr, os.ErrNotExist)})
	p.capacity = capacity.New(capacity.Config{Transport: p.endpoint, FindRoot: p.overlay.FindRoot, Measure: p.measureCapacity})
	p.profiles = profile.New(profile.Config{Transport: p.wrapTransport(p.endpoint), Overlay: p.overlay, Tree: p.namespace.Tree, Metrics: p.metrics})
	p.addCleanup(p.profiles.Close)
	apiConfig := localapi.Config{
		Namespace:             p.namespace,
		ResolveWhen:           history.New(history.Config{Namespace: p.namespace}).ResolveWhen,
		Activity:              activity.NewRecorder(p.overlay),
		Collector:             p.collector,
		Checker:               fsck.New(fsck.Config{Ring: p.ring, Transport: p.endpoint, Overlay: p.overlay, Blocks: p.blocks, Store: p.store, Archive: p.archive}),
		Purger:                purge.New(purge.Config{Namespace: p.namespace, Collector: p.collector, Fetch: p.blocks.FetchUncached, Quotas: quotas}),
		Quotas:                quotas,
		Backups:               service.New(service.Config{Namespace: p.namespace, Fetch: p.blocks.FetchUncached, Quotas: quotas}),
		CheckUpgraded:         p.checkUpgraded,
		Node:                  p,
		ClusterID:             p.getClusterID(),
		SourceRecordDirectory: filepath.Join(p.config.DataDirectory, "sources"),
		Logger:                p.treeLogger,
	}

	// Every handler for other peers is registered by now.
	if err := p.joinOverlay(ctx); err != nil {
		return err
	}
	p.setPhase("publishing the stored buckets")
	if err := p.blocks.Start(ctx); err != nil {
		return err
	}
	if p.config.IsStorageless() {
		p.announcePresence(ctx)
	} else {
		p.archive.Start()
		p.startTask(func(ctx context.Context) {
			witnessService.RunAnnouncements(ctx, witness.Candidacy{Zone: p.config.Peer.Zone, IsAlwaysOn: p.blocks.IsAlwaysOn, GetRingAddresses: p.addresses.getRingAddresses})
			witnessService.Withdraw(p.addresses.getRingAddresses())
		})
		p.blocks.StartVerification(apiConfig.Checker.CheckBlocksAreReadable)
	}
	p.startTask(p.runConversion)
	p.collector.Start()
	p.addCleanup(p.collector.Close)
	p.addCleanup(quotas.Close)
	p.addFinalCleanup(func() error { p.namespace.Close(); return nil })
	p.routes.Handle("GET /metrics/cluster", newClusterMetricsHandler(p.GetStatus, quotas))
	if err := p.serveWorkstation(apiConfig); err != nil {
		return err
	}
	if p.config.IsStorageless() {
		p.collector.ApplyPurgesToMounts(ctx)
	}
	if p.succession == nil {
		return nil
	}
	return p.serveReloads()
}

func (p *peer) getClusterID() uint64 { return binary.BigEndian.Uint64(p.credentials.GetAuthorityKey()) }

// newTicket returns none while the ring leader may be of a release without receipts.
func (p *peer) newTicket(isDirectoryBatch bool) receipt.Ticket {
	if p.credentials.GetFormatLevel() < enrollment.FormatLevelPatches {
		return receipt.Ticket{}
	}
	return p.ring.NewTicket(isDirectoryBatch)
}

func (p *peer) openStorage(memoryCacheBytes int64) (err error) {
	p.setPhase("opening the block store")
	settings, directory := p.config.Peer, p.config.DataDirectory
	p.store, err = blockstore.Open(blockstore.Config{Directory: filepath.Join(directory, "blocks"), Capacity: int64(settings.Capacity),
		DiskKey: &p.encryption.key, Logger: p.logger, Metrics: p.metrics})
	if err != nil {
		return err
	}
	p.addCleanup(p.store.Close)
	p.cache, err = blockcache.Open(blockcache.Config{Directory: filepath.Join(directory, "cache"), MemoryBytes: memoryCacheBytes,
		DiskBytes: int64(settings.DiskCache), DiskKey: &p.encryption.key, Logger: p.logger, Metrics: p.metrics})
	if err != nil {
		return err
	}
	p.addCleanup(p.cache.Close)
	p.blocks, err = replication.New(replication.Config{Transport: p.wrapTransport(p.endpoint), Overlay: p.overlay, Store: p.store, Cache: p.cache,
		Directory: filepath.Join(directory, "buckets"), TemporaryDirectory: directory, DiskKey: &p.encryption.key,
		BucketBits: p.config.Cluster.BucketBits, AllowSameMachine: p.config.Cluster.AllowSameMachine,
		RepairGracePeriod: time.Duration(settings.RepairGracePeriod), RepairBytesPerSecond: int64(settings.RepairRate),
		ServeBytesPerSecond: int64(settings.ServeRate), Registry: enrollment.PeerRegistry{Ring: p.ring},
		CheckRing: p.ring.CheckMajority, ReadRootVersion: p.readRootVersion, TaskStatistics: &p.taskStatistics,
		AllowsIndirectCopies: func() bool { return p.credentials.GetFormatLevel() >= enrollment.FormatLevelIndirectCopies },
		AlwaysOn:             settings.AlwaysOn, PreloadLocations: settings.Mount != "", Logger: p.logger, Metrics: p.metrics})
	if err != nil {
		return err
	}
	p.addCleanup(p.blocks.Close)
	p.setPhase("opening the archive")
	p.archive, err = archive.New(archive.Config{Transport: p.endpoint, Overlay: p.overlay, Store: p.store, Replicas: p.blocks, DiskKey: &p.encryption.key,
		ListRevokedPeers: func() []overlay.ID { return sliceutil.Map(p.credentials.ListRevokedKeys(), overlay.HashID) },
		Directory:        filepath.Join(directory, "archive"), Delay: time.Duration(settings.ArchiveDelay), AllowSameMachine: p.config.Cluster.AllowSameMachine,
		RepairGracePeriod: time.Duration(settings.RepairGracePeriod), RepairBytesPerSecond: int64(settings.RepairRate), Logger: p.logger, Metrics: p.metrics})
	if err != nil {
		return err
	}
	p.addCleanup(p.archive.Close)
	p.blocks.SetArchive(p.archive)
	return p.checkFragmentsAreDrained()
}

func (p *peer) readRootVersion(ctx context.Context) (id.Version, error) {
	pointers, _, err := p.ring.Read(ctx, []id.Identity{id.RootIdentity})
	if err != nil {
		return id.Version{}, err
	}
	return pointers[0].Version, nil
}

// serveWorkstation opens the socket and the mounts.
func (p *peer) serveWorkstation(apiConfig localapi.Config) (err error) {
	p.setPhase("mounting")
	settings := p.config.Peer
	mountConfig := treefs.Config{Namespace: p.namespace, Profiles: p.profiles, CacheBytes: settings.getLargerCacheBytes(), SocketPath: settings.Socket, ResolveWhen: apiConfig.ResolveWhen, GetCapacity: p.capacity.Get,
		GetQuotaCapacity: apiConfig.Quotas.GetCapacity, Timeout: time.Duration(settings.Timeout), Activity: apiConfig.Activity, TaskStatistics: &p.taskStatistics, Logger: p.treeLogger}
	liveConfig := mount.LiveConfig{
		SpoolDirectory: filepath.Join(p.config.DataDirectory, "unsaved"), DiskKey: &p.encryption.key, IsRelativeTime: history.IsRelativeTime,
		ListSnapshotNames: history.New(history.Config{Namespace: p.namespace}).ListSnapshotNames,
		HoldName:          p.ring.HoldName, WatchPointer: p.ring.WatchPointer, Metrics: p.metrics,
	}
	if err := os.MkdirAll(filepath.Dir(settings.Socket), 0o755); err != nil {
		return err
	}
	if p.keeper, err = keeper.Start(keeper.Config{SocketPath: settings.Socket, Timeout: p.getTimeout(), Logger: p.logger}); err != nil {
		return err
	}
	p.addFinalCleanup(p.keeper.Stop)
	// Resuming comes first, because anything that reads /proc can wait for a process that waits for a mount.
	mountConfig.Keeper = p.keeper
	taskViews, pinnedViews, liveMountConfig := pinned.ResumeViews(mountConfig, true), pinned.ResumeViews(mountConfig, false), mountConfig
	liveMountConfig.Directory = settings.Mount
	if p.mounted, err = mount.Resume(liveMountConfig, liveConfig); err != nil {
		return err
	}
	p.keeper.CloseUntaken()
	if p.mounted == nil {
		p.readACLSetting()
	}
	if apiConfig.PinnedMounts, err = pinnedmount.Start(mountConfig, pinnedViews); err != nil {
		return err
	}
	p.addCleanup(apiConfig.PinnedMounts.Close)

	// Handlers precede the socket, because a client that waits through a restart connects at once.
	var methods rpc.Mux
	api := localapi.Register(barrierRegistry{&methods, p.blocks.GetFence().WaitUntilCurrent}, apiConfig)
	socket, err := rpc.ServeLocal(settings.Socket, &methods)
	if err != nil {
		return err
	}
	api.StartSweeps()
	p.addCleanup(api.Close)
	p.addCleanup(socket.Close)
	if settings.Mount == "" {
		return nil
	}

	p.taskServer, err = taskview.Start(taskview.Config{Mount: mountConfig, DataDirectory: p.config.DataDirectory, ResumedViews: taskViews, Metrics: p.metrics})
	if err != nil {
		return err
	}
	p.addCleanup(p.taskServer.Close)
	if p.mounted == nil {
		if p.mounted, err = mount.Mount(liveMountConfig, liveConfig); err != nil {
			return err
		}
	}
	p.hasMountWithoutACLs.Store(!p.mounted.EnforcesACLs())
	// A mount that has refused calls must not be resumed, even if this process is killed during its stop.
	p.addFinalCleanup(func() error { return errors.Join(p.keeper.Stop(), p.mounted.Close()) })
	return nil
}

// recordsFileParents also knows the level from a checkout, which may precede this peer's next check-in.
func (p *peer) recordsFileParents() bool {
	return p.credentials.GetFormatLevel() >= enrollment.FormatLevelPatches || p.namespace.Policy.IsInUse()
}

func (p *peer) recordsLinks() bool {
	return p.credentials.GetFormatLevel() >= enrollment.FormatLevelLinks
}

func (p *peer) checkUpgraded(ctx context.Context) error {
	if p.credentials.GetFormatLevel() < enrollment.FormatLevelControl {
		if err := p.identity.FetchFormatLevel(ctx, p.ring); err != nil {
			return err
		}
	}
	if level := p.credentials.GetFormatLevel(); level < enrollment.FormatLevelControl {
		return errkind.Unsupported.Errorf("the cluster is at format level %d, and this needs level %d, because a node of an earlier release would ignore it; "+
			"`pumalo ring nodes` shows the nodes to upgrade or revoke, after which the level rises by itself", level, enrollment.FormatLevelControl)
	}
	return nil
}

func (p *peer) getRetention(ctx context.Context) (time.Duration, error) {
	if p.ring.GetRetention() == 0 {
		if _, _, err := p.ring.Read(ctx, nil); err != nil {
			return 0, err
		}
	}
	return p.ring.GetRetention(), nil
}

func (p *peer) measureCapacity(ctx context.Context) (totalBytes, freeBytes int64, err error) {
	status, err := p.getClusterStatus(ctx)
	return (status.UsedBytes + status.FreeBytes) / replication.CopyCount, status.FreeBytes / replication.CopyCount, err
}

// Drain implements localapi.Node.
func (p *peer) Drain(ctx context.Context) error {
	if p.config.IsStorageless() {
		return nil
	}
	err := p.archive.Drain(ctx)
	if err == nil {
		err = p.blocks.Drain(ctx)
	}
	if err == nil {
		// A plan that was made meanwhile may not record the drain. The fragments have moved, so an error changes nothing.
		_ = p.archive.Drain(ctx)
		return p.markDrained()
	}
	p.archive.CancelDrain()
	return err
}

// AcceptLoss implements localapi.Node.
func (p *peer) AcceptLoss(ctx context.Context) error {
	if p.config.IsStorageless() {
		return errkind.NotPermitted.Errorf("peer %s has no storage, and cannot revise the archive's plan: run this on a peer with storage", p.credentials.Name)
	}
	return errors.Join(p.blocks.AcceptLoss(ctx), p.archive.AcceptLoss(ctx))
}

// CreateBuckets implements localapi.Node.
func (p *peer) CreateBuckets(ctx context.Context) error { return p.blocks.LoadLocations(ctx) }

// GetStoredBytes implements localapi.Node.
func (p *peer) GetStoredBytes() int64 { return p.store.GetUsage().LiveBytes }
