// Package gc deletes the blocks that no retained version contains, by a mark and sweep that is spread over the peers.
//
// A cycle runs under the retention hold, so it has one coordinator, and nothing expires while it marks. With the ring
// in epoch E, it marks every version that is retained at one later commit, the cut, and sweeps the unmarked blocks that
// are stamped before E-1. That is safe because a version committed after the cut contains only
//
//   - blocks that were stored or confirmed for it, which the ring requires to be stamped E-1 or later, and
//   - blocks of versions that were retained at its commit, which by induction are marked or stamped likewise.
//
// A complete mark therefore stays valid forever, and a delayed sweep is harmless. Markers send the fingerprints of the
// blocks that they find directly to the peers that store those buckets. No peer has the whole mark.
//
// A fragment of the archive has the stamp of the copy that it encodes, so the same rule applies to it. The peer that
// encodes its bucket removes it.
package gc

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/rpc"
)

const beginTopic = "gc.Begin"

var (
	markMethod     = &rpc.Method{ID: 500, Name: "gc.Mark", Callers: rpc.RolePeer, Bulk: true, MaxRequestSize: 16 << 20}
	addMarksMethod = &rpc.Method{ID: 501, Name: "gc.AddMarks", Callers: rpc.RolePeer, Bulk: true, MaxRequestSize: 4 << 20}
	sweepMethod    = &rpc.Method{ID: 502, Name: "gc.Sweep", Callers: rpc.RolePeer, MaxRequestSize: 4 << 20}
	eraseMethod    = &rpc.Method{ID: 503, Name: "gc.Erase", Callers: rpc.RolePeer}
)

// Config holds the dependencies of a Collector.
type Config struct {
	Ring         pointer.Ring
	GetRetention func(ctx context.Context) (time.Duration, error)
	Transport    rpc.Transport
	Overlay      *overlay.Node
	Blocks       *replication.Service
	Store        *blockstore.Store
	Archive      *archive.Service
	// ForgetPurged drops what this peer has cached above the blocks. Nil means that there is nothing.
	ForgetPurged func(context.Context) error
	// RemoveOrphans precedes each cycle that this peer coordinates, other than that of a purge. It may be nil.
	RemoveOrphans func(context.Context) error
	// CompleteUpgrade is called on the peer that schedules the cycles, at least once a minute between them. It may be nil.
	CompleteUpgrade func(context.Context)
	// HasNoData states that this peer has never stored or cached a block, so that it need not erase for earlier purges.
	HasNoData bool

	FS       vfs.FS // nil: the operating system's
	MarkPath string // the file that keeps the last mark, in an existing directory

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Collector is one peer's part in garbage collection. It is safe for concurrent use.
type Collector struct {
	config Config
	// bucketShift turns a fingerprint into its bucket.
	bucketShift int

	eraser      *eraser
	cacheEraser *cacheEraser // nil on a peer with storage
	pendingMark pendingMark
	lastMark    atomic.Pointer[gcpb.Mark]

	cycles       *prometheus.CounterVec
	deletedBytes prometheus.Counter

	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
}

// New returns a Collector that takes part in cycles. Call it before repair starts, which needs the last mark.
func New(config Config) *Collector {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.ForgetPurged == nil {
		config.ForgetPurged = func(context.Context) error { return nil }
	}
	factory := promauto.With(config.Metrics)
	c := &Collector{
		config:      config,
		bucketShift: 64 - config.Blocks.GetBucketBits(),
		cycles: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pumalo_gc_cycles_total", Help: "Garbage collection cycles that this peer coordinated.",
		}, []string{"result"}),
		deletedBytes: factory.NewCounter(prometheus.CounterOpts{
			Name: "pumalo_gc_deleted_bytes_total", Help: "Bytes of the blocks that garbage collection deleted from this peer.",
		}),
	}
	c.lifetime, c.stop = context.WithCancel(context.Background())
	if c.eraser = newEraser(c); config.Overlay.IsLeaf() {
		c.cacheEraser = newCacheEraser(c.eraser)
	}
	c.loadMarkFile()
	config.Blocks.SetGarbagePredicate(c.isGarbageByLastMark)
	config.Archive.SetGarbagePredicate(c.isGarbageByLastMark)
	config.Blocks.GetFence().SetMarkPredicate(c.isMarkedAfter)
	rpc.Handle(config.Transport, markMethod, c.handleMark)
	rpc.Handle(config.Transport, addMarksMethod, c.handleAddMarks)
	rpc.Handle(config.Transport, sweepMethod, c.handleSweep)
	rpc.Handle(config.Transport, eraseMethod, c.eraser.handleErase)
	config.Overlay.HandleMulticast(beginTopic, c.handleBegin)
	return c
}

// Start begins to schedule cycles. The peer must have joined the overlay. A peer without storage instead applies the
// purges that it has missed.
func (c *Collector) Start() {
	if c.cacheEraser != nil {
		c.cacheEraser.start()
		return
	}
	c.background.Go((&scheduler{Collector: c}).runCycles)
	c.background.Go(c.eraser.runCatchUps)
	c.background.Go(c.runEpochHolds)
}

// Close stops the scheduler, and abandons a cycle that it is coordinating.
func (c *Collector) Close() error {
	c.eraser.mu.Lock() // handleErase starts no job afterwards.
	c.stop()
	c.eraser.mu.Unlock()
	c.background.Wait()
	return nil
}
