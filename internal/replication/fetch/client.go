// Package fetch reads blocks from this peer's caches and from other peers, and serves their reads.
package fetch

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/blockcache"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/replication/throttle"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/taskstats"
)

// Config holds the dependencies and settings of a Client.
type Config struct {
	Lifetime  context.Context
	Layout    bucket.Layout
	Transport rpc.Transport
	Overlay   *overlay.Node
	Peers     *peers.Table
	Registry  PeerRegistry
	Locator   *locator.Locator
	Store     *blockstore.Store
	Cache     *blockcache.Cache
	Fence     *purgefence.Fence
	Throttle  *throttle.Throttle
	Logger    *slog.Logger
	Metrics   promauto.Factory
	// TaskStatistics may be nil.
	TaskStatistics *taskstats.Registry

	// GetPendingBlock returns a block that this peer is uploading.
	GetPendingBlock func(hash id.Hash) (data []byte, isPending bool)
	// GetCompleteness tells what it proves that this peer lacks a block of a bucket.
	GetCompleteness func(b bucket.Number) (isComplete, isRecreated bool)
	// Reconstruct returns verified blocks from the archive, and nil for each that it cannot decode.
	Reconstruct func(ctx context.Context, hashes []id.Hash) ([][]byte, []purgefence.Token)

	ServeBytesPerSecond int64
}

// Client reads blocks for this peer. It is safe for concurrent use.
type Client struct {
	Config
	metrics *metrics
	server  *server
	cutter  *sliceCutter

	loads          loadTable
	swarm          *swarmDriver
	typicalLatency atomic.Int64 // the mean time in which holders answer small requests
	fetchLatencies [fetchClassCount]peers.LatencyEstimator
	slowAnswerTime atomic.Int64 // the uptime of the last answer of a holder that took stallDelay
	hedgeBudget    rpc.RetryBudget
	archiveBudget  rpc.RetryBudget // of reconstructions of blocks whose holders are only late
	searchLimiter  *rate.Limiter
	searches       searchQueue
	connector      holderConnector
	outage         outage
	diskReadahead  diskReadahead
}

// New returns a Client, and answers the reads of other peers on config.Transport.
func New(config Config) *Client {
	c := &Client{
		Config: config, metrics: newMetrics(config.Metrics),
		cutter:        &sliceCutter{store: config.Store},
		searchLimiter: rate.NewLimiter(maxSearchesPerSecond, maxSearchBurst),
		searches:      searchQueue{byTimeout: map[time.Duration]*search{}},
		diskReadahead: diskReadahead{memoryBytes: config.Cache.GetMemoryCapacity()},
	}
	for class := range c.fetchLatencies {
		c.fetchLatencies[class].Initialize(initialFetchHedgeDelay)
	}
	c.swarm = startSwarmDriver(c)
	c.server = startServer(c)
	return c
}
