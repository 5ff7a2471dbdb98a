// Package replication stores each block on three peers, finds it again, and keeps it at three copies.
//
// A bucket is all blocks whose hashes share a prefix. A holder is a peer that publishes a bucket in the overlay. The
// members of a bucket, normally three, are the holders that are responsible for all of its blocks. Any other holder
// is partial: it took blocks as a substitute or is a former member, and hands them over to the members.
//
// Safety rests on two rules that depend on no bucket state. An upload succeeds only after three distinct peers have
// each synced the block and published its bucket. A peer deletes its copy only after three other peers, none of
// which is releasing that block, have verified theirs. Membership, hints and digests decide only cost and time.
package replication

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/blockcache"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// CopyCount is the number of distinct peers that store each block.
	CopyCount = 3

	// DefaultBucketBits is the default length of the hash prefix that selects a bucket.
	DefaultBucketBits = 12
	// MaxBucketBits limits Config.BucketBits.
	MaxBucketBits = 16
)

var errClosed = errkind.Unavailable.Errorf("the replication service is closed")

// Config configures a Service. Zero sizes and durations select the defaults.
type Config struct {
	Transport rpc.Transport
	Overlay   *overlay.Node
	Store     *blockstore.Store // the service installs its observer, and so repairs quarantined blocks by itself
	Cache     *blockcache.Cache

	FS        vfs.FS // nil: the operating system's
	Directory string // for the bucket states

	// BucketBits is the length of the hash prefix that selects a bucket. It must be equal on all peers.
	BucketBits int
	// AllowSameMachine lets peers with equal Contact.Machine count as distinct copies, for a local cluster.
	AllowSameMachine bool
	// PreloadHints calls LoadHints once the overlay has stopped growing, instead of at the first reads and writes.
	// Set it on a peer with a mount.
	PreloadHints bool

	// RepairGracePeriod is how long a bucket with two complete members waits for the third to return before another is
	// recruited. The default is one minute. A bucket with one complete member does not wait.
	RepairGracePeriod time.Duration
	// RepairBytesPerSecond limits what this peer copies for repair, handover and rebalancing. The default is 50 MiB/s.
	RepairBytesPerSecond int64

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Service is one peer's part in replication. It is safe for concurrent use.
type Service struct {
	config    Config
	layout    bucketLayout
	self      *peer
	startTime time.Time
	metrics   *metrics

	lifetime    context.Context
	endLifetime context.CancelFunc
	loops       sync.WaitGroup

	peers    sync.Map // overlay.Contact to *peer
	hints    *hintTable
	holdings *holdings

	placementLock      *semaphore.Weighted // held while this peer creates or donates buckets
	transferQueue      transferQueue
	repairLimiter      *rate.Limiter
	condemnedPredicate atomic.Pointer[func(blockstore.Entry) bool]

	uploadBudget   *semaphore.Weighted // bytes of blocks that are not yet durable
	uploading      uploadingBlocks
	openUploads    sync.Map // set of the *Upload that have a block
	storeLatencies [laneCount]latencyEstimator

	fetches        fetchTable
	fetchLatencies [fetchClassCount]latencyEstimator
	prefetchBudget *semaphore.Weighted // blocks
	searchLimiter  *rate.Limiter
}

// New returns a service that answers requests on config.Transport. Call Start once the overlay is joined.
func New(config Config) (*Service, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.BucketBits = cmp.Or(config.BucketBits, DefaultBucketBits)
	if config.BucketBits < 1 || config.BucketBits > MaxBucketBits {
		return nil, errkind.Invalid.Errorf("bucket bits is %d, expected 1 to %d", config.BucketBits, MaxBucketBits)
	}
	config.RepairGracePeriod = cmp.Or(config.RepairGracePeriod, time.Minute)
	config.RepairBytesPerSecond = cmp.Or(config.RepairBytesPerSecond, 50<<20)
	if config.RepairGracePeriod < 0 || config.RepairBytesPerSecond < 0 {
		return nil, errkind.Invalid.Errorf("repair grace period %s and repair rate %d must not be negative", config.RepairGracePeriod, config.RepairBytesPerSecond)
	}
	layout := newBucketLayout(config.BucketBits)
	s := &Service{
		config: config, layout: layout, startTime: time.Now(),
		hints:          newHintTable(layout),
		holdings:       newHoldings(layout),
		repairLimiter:  rate.NewLimiter(rate.Limit(config.RepairBytesPerSecond), maxBatchBytes),
		placementLock:  semaphore.NewWeighted(1),
		uploadBudget:   semaphore.NewWeighted(maxUploadingBytes),
		prefetchBudget: semaphore.NewWeighted(maxPrefetchCount),
		searchLimiter:  rate.NewLimiter(searchesPerSecond, searchesPerSecond),
	}
	s.self = s.getPeer(config.Overlay.Self())
	if err := s.loadHoldings(); err != nil {
		return nil, err
	}
	s.metrics = newMetrics(s)
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.registerHandlers()
	return s, nil
}

// Start begins the background work, and returns once this peer's buckets are published. If ctx ends first, it fails,
// and publishing continues in the background.
func (s *Service) Start(ctx context.Context) error {
	s.loops.Go(s.runHintLoop)
	s.loops.Go(s.runSaveLoop)
	s.loops.Go(s.runMaintenanceLoop)
	s.loops.Go(s.runRebalanceLoop)
	if s.config.PreloadHints {
		s.loops.Go(s.preloadHints)
	}
	return s.syncPublications(ctx, s.layout.listBuckets())
}

// Close stops the service. It leaves the transport, overlay, store and cache open.
func (s *Service) Close() error {
	s.endLifetime()
	s.loops.Wait()
	return nil
}

// GetBucketBits returns the length of the hash prefix that selects a bucket.
func (s *Service) GetBucketBits() int { return s.config.BucketBits }

// SetCondemned installs the garbage collector's predicate. Repair does not copy a block for which it returns true.
// It must not block.
func (s *Service) SetCondemned(isCondemned func(blockstore.Entry) bool) {
	s.condemnedPredicate.Store(&isCondemned)
}

func (s *Service) isCondemned(entry blockstore.Entry) bool {
	predicate := s.condemnedPredicate.Load()
	return predicate != nil && *predicate != nil && (*predicate)(entry)
}
