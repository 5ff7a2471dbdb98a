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
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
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

	placementLock    *semaphore.Weighted // held while this peer creates or donates buckets
	transferQueue    transferQueue
	repairLimiter    *rate.Limiter
	garbagePredicate atomic.Pointer[func(blockstore.Entry) bool]

	uploadBudget   *semaphore.Weighted // bytes of blocks that are not yet durable
	uploading      uploadingBlocks
	openUploads    sync.Map // set of the *Upload that have a block
	storeLatencies [laneCount]latencyEstimator

	fetches        fetchTable
	fetchLatencies [fetchClassCount]latencyEstimator
	prefetchBudget *semaphore.Weighted // blocks
	hedgeSlots     *semaphore.Weighted
	searchLimiter  *rate.Limiter
	upstreams      upstreamSet

	popularity    popularityTable
	upstreamQuota upstreamQuota
	servingSlots  *semaphore.Weighted
	serveLimiter  *rate.Limiter
}

// New returns a service that answers requests on config.Transport. Call Start once the overlay is joined.
func New(config Config) (*Service, error) {
	config.applyDefaults()
	if err := config.validate(); err != nil {
		return nil, err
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
		hedgeSlots:     semaphore.NewWeighted(maxSpeculativeHedges),
		servingSlots:   semaphore.NewWeighted(maxServingCount),
		serveLimiter:   rate.NewLimiter(rate.Limit(config.ServeBytesPerSecond), maxBatchBytes),
		searchLimiter:  rate.NewLimiter(searchesPerSecond, searchesPerSecond),
	}
	for class := range s.fetchLatencies {
		s.fetchLatencies[class].initialize(initialFetchHedgeDelay)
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

// SetGarbagePredicate installs the garbage collector's predicate. Repair does not copy a block for which it returns true.
// It must not block.
func (s *Service) SetGarbagePredicate(isGarbage func(blockstore.Entry) bool) {
	s.garbagePredicate.Store(&isGarbage)
}

func (s *Service) isGarbage(entry blockstore.Entry) bool {
	predicate := s.garbagePredicate.Load()
	return predicate != nil && *predicate != nil && (*predicate)(entry)
}
