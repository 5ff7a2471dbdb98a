// Package reconcile copies blocks between the holders of a bucket, at the repair rate: a member pulls what it lacks,
// and any other holder hands its blocks over.
package reconcile

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/fetch"
	"github.com/pumalo/pumalo/internal/replication/holdings"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicas"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/replication/throttle"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Config holds the dependencies and settings of a Copier.
type Config struct {
	Lifetime  context.Context
	Layout    bucket.Layout
	Transport rpc.Transport
	Peers     *peers.Table
	Holdings  *holdings.Table
	Replicas  *replicas.Service
	Fetcher   *fetch.Client
	Store     *blockstore.Store
	Throttle  *throttle.Throttle
	Logger    *slog.Logger
	Metrics   promauto.Factory

	// IsGarbage reports whether a complete mark proves that a copy with this stamp is not needed. It must not block.
	IsGarbage      func(blockstore.Entry) bool
	BytesPerSecond int64
}

// Copier runs one peer's transfers. It is safe for concurrent use.
type Copier struct {
	Config
	transferQueue transferQueue
	running       sync.WaitGroup
	repairLimiter *rate.Limiter

	pulledBytes, handedOverBytes, releasedBlocks prometheus.Counter
}

// New returns a Copier that answers requests on config.Transport.
func New(config Config) *Copier {
	newCounter := func(name, help string) prometheus.Counter {
		return config.Metrics.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	c := &Copier{
		Config: config, transferQueue: transferQueue{retryTimes: map[bucket.Number]time.Time{}},
		repairLimiter:   rate.NewLimiter(rate.Limit(config.BytesPerSecond), replicationpb.MaxBatchBytes),
		pulledBytes:     newCounter("pulled_bytes_total", "Bytes copied from other members, for repair or rebalancing."),
		handedOverBytes: newCounter("handed_over_bytes_total", "Bytes of partial buckets sent to members that lacked them."),
		releasedBlocks:  newCounter("released_blocks_total", "Copies deleted after three other peers verified theirs."),
	}
	rpc.Handle(config.Transport, replicationpb.ListMethod, c.handleList)
	rpc.Handle(config.Transport, replicationpb.FindGarbageMethod, c.handleFindGarbage)
	return c
}

// WaitForTransfers returns once Lifetime has ended the active transfers. No ScheduleTransfers may follow.
func (c *Copier) WaitForTransfers() { c.running.Wait() }
