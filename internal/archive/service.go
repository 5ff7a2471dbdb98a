// Package archive keeps erasure-coded fragments of every block on many peers, so that a block outlives its three whole
// copies. It needs no ring.
//
// Every peer has four roles. As a holder it stores the fragments of its slots. As an encoder it makes the fragments of
// some of its buckets match its whole copies; that one comparison archives new blocks, repairs fragments, removes
// garbage and restores lost blocks. As a reader it reconstructs blocks. And one peer at a time, the coordinator, takes a
// census and revises the plan, which assigns the slots.
//
// Safety rests on three rules that depend on no plan. A reconstructed block is verified against its hash. A fragment
// carries the stamp of the copy that it encodes, and is garbage only by the rule for that copy. Any other fragment is
// removed only by a peer that has the whole block, and has seen the fragments that replace it.
package archive

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragmentstore"
	"github.com/pumalo/pumalo/internal/archive/placement"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/replication/throttle"
	"github.com/pumalo/pumalo/internal/rpc"
)

// DefaultDelay is the default of Config.Delay.
const DefaultDelay = 2 * time.Minute

// Replicas is what the archive needs of the service that keeps the whole copies.
type Replicas interface {
	GetBucketBits() int
	ListHeldBuckets() []replication.BucketMembers
	// WaitForSubstitutions returns the buckets in which this peer has taken blocks without being a member.
	WaitForSubstitutions(ctx context.Context) (buckets []uint32, isRunning bool)
	// RecreateUnreachableBuckets gives new, empty members to the buckets that have no reachable holder.
	RecreateUnreachableBuckets(ctx context.Context) (recreatedCount int, err error)
	IsAlwaysOn() bool
	GetFence() *purgefence.Fence
	GetThrottle() *throttle.Throttle
	// IsConnected reports whether the connection for blocks to a peer is probably open.
	IsConnected(nodeID overlay.ID, address string) bool
}

// Config configures a Service. Zero sizes and durations select the defaults.
type Config struct {
	Transport rpc.Transport
	Overlay   *overlay.Node
	Store     *blockstore.Store
	Replicas  Replicas
	// ListRevokedPeers returns peers that will never answer again. It must not block. Nil means that there are none.
	ListRevokedPeers func() []overlay.ID

	FS        vfs.FS // nil: the operating system's
	Directory string
	DiskKey   *encryption.DiskKey // nil: the fragments are not encrypted

	// Delay is the pause between two rounds of encoding, and so the longest that a new block waits for one.
	Delay time.Duration
	// These three have the meanings and the defaults of replication.Config.
	AllowSameMachine     bool
	RepairGracePeriod    time.Duration
	RepairBytesPerSecond int64

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// peer is the state that the roles share.
type peer struct {
	Config
	self       overlay.Contact
	layout     bucket.Layout
	groupBits  int
	fragments  *fragmentstore.Store
	views      *viewKeeper
	metrics    *metrics
	lifetime   context.Context
	background sync.WaitGroup

	// encodedState is the store's state at the start of the last round that left no new block to send.
	encodedState atomic.Int64
}

// getStoreState returns a number that changes when a block is added or deleted. It is zero for an empty store.
func (p *peer) getStoreState() int64 {
	blockCount, liveBytes := p.Store.CountBlocks()
	return blockCount<<40 + liveBytes
}

func (p *peer) hasNewBlocks() bool { return p.getStoreState() != p.encodedState.Load() }

func (p *peer) getBucket(hash id.Hash) uint32 { return uint32(p.layout.GetBucket(hash)) }

func (p *peer) getGroup(number uint32) int { return int(number >> (p.layout.Bits - p.groupBits)) }

// getGroupKey returns the overlay key that the peers with fragments of a group publish.
func getGroupKey(group int) overlay.ID {
	return overlay.HashID(append([]byte("archive.Group"), byte(group)))
}

// Service is one peer's part in the archive. It is safe for concurrent use.
type Service struct {
	peer        *peer
	holder      *holder
	reader      *reader
	encoder     *encoder
	coordinator *coordinator
	stop        context.CancelFunc
}

// New returns a service that answers requests on config.Transport. Call Start once the overlay is joined.
func New(config Config) (_ *Service, err error) {
	if config.Delay < 0 {
		return nil, errkind.Invalid.Errorf("archive delay is %s, and must not be negative", config.Delay)
	}
	if config.ListRevokedPeers == nil {
		config.ListRevokedPeers = func() []overlay.ID { return nil }
	}
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.Delay = cmp.Or(config.Delay, DefaultDelay)
	config.RepairGracePeriod = cmp.Or(config.RepairGracePeriod, replication.DefaultRepairGracePeriod)
	config.RepairBytesPerSecond = cmp.Or(config.RepairBytesPerSecond, replication.DefaultRepairBytesPerSecond)
	p := &peer{Config: config, self: config.Overlay.Self(), layout: bucket.NewLayout(config.Replicas.GetBucketBits())}
	p.groupBits = min(p.layout.Bits, placement.MaxGroupBits)
	p.fragments, err = fragmentstore.Open(fragmentstore.Config{
		FS: config.FS, Directory: config.Directory, BucketBits: p.layout.Bits, Capacity: config.Store.GetUsage().Capacity, Logger: config.Logger,
		DiskKey: config.DiskKey,
	})
	if err != nil {
		return nil, err
	}
	p.views, p.metrics = newViewKeeper(p), newMetrics(p)
	s := &Service{peer: p, holder: newHolder(p), reader: newReader(p, nil)}
	p.lifetime, s.stop = context.WithCancel(context.Background())
	s.encoder, s.coordinator = newEncoder(p), newCoordinator(p, s.holder)
	config.Overlay.HandleMulticast(statusTopic, s.handleStatus)
	return s, nil
}

// Start begins the background work.
func (s *Service) Start() {
	w := &watch{encoder: s.encoder}
	for _, run := range []func(){
		s.holder.runHousekeeping, s.holder.runSpaceChecks, s.encoder.runRounds, w.runProbes, w.runSubstituteRounds, s.coordinator.runCensuses,
	} {
		s.peer.background.Go(run)
	}
}

// Close stops the service. It leaves the transport, the overlay and the block store open.
func (s *Service) Close() error {
	s.stop()
	s.peer.background.Wait()
	return s.peer.fragments.Close()
}

// Reconstruct returns blocks that it has verified against hashes, with nil for each that has too few reachable fragments.
// It takes at most reconstructionTimeout.
func (s *Service) Reconstruct(ctx context.Context, hashes []id.Hash) [][]byte {
	blocks, _ := s.reader.reconstructBlocks(ctx, hashes)
	return blocks
}

// ReconstructWithTokens is Reconstruct, with the highest token of the holders that sent a fragment of each block.
func (s *Service) ReconstructWithTokens(ctx context.Context, hashes []id.Hash) ([][]byte, []purgefence.Token) {
	return s.reader.reconstructBlocks(ctx, hashes)
}

// IsActive reports whether new blocks are being archived, or will be once the absent peers return.
func (s *Service) IsActive() bool {
	state := s.peer.views.get().findings.GetState()
	return state == archivepb.State_STATE_ACTIVE || state == archivepb.State_STATE_PEERS_ABSENT
}

// ExpectsAbsentPeers reports whether peers have left without replacements, as from the evening to the morning.
func (s *Service) ExpectsAbsentPeers() bool { return s.peer.views.get().plan.ExpectsAbsentPeers() }

// SetGarbagePredicate installs the garbage collector's predicate, which must not block.
func (s *Service) SetGarbagePredicate(isGarbage func(blockstore.Entry) bool) {
	s.encoder.garbagePredicate.Store(&isGarbage)
}

// ListOrphans returns the blocks of this peer's buckets of which it has seen fragments but has no copy. They are lost or
// garbage, and only a mark tells which.
func (s *Service) ListOrphans() []blockstore.Entry { return s.encoder.listOrphans() }

// RemoveGarbage removes, from the reachable holders, the garbage fragments of the buckets that this peer encodes. The
// ordinary rounds remove those of the other holders.
func (s *Service) RemoveGarbage(ctx context.Context) {
	s.encoder.runRound(ctx, roundOptions{isForced: true})
}

// VerifyFragments reads all of this peer's fragments, and drops the corrupt ones.
func (s *Service) VerifyFragments(ctx context.Context) (verifiedBytes, corruptCount int64, err error) {
	return s.peer.fragments.Verify(ctx)
}

// AcceptLoss declares that the absent peers will not return, so that their slots are reassigned at once.
func (s *Service) AcceptLoss(ctx context.Context) error { return s.coordinator.takeOver(ctx, true) }

// StartEncryption is fragmentstore.Store.StartEncryption.
func (s *Service) StartEncryption() { s.peer.fragments.StartEncryption() }
