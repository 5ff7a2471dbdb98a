// Package placement chooses the members of buckets: the first ones, replacements, and moves that balance the load.
package placement

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/alwayson"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/holdings"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Config holds the dependencies and settings of a Placer.
type Config struct {
	Lifetime  context.Context
	Layout    bucket.Layout
	Transport rpc.Transport
	Overlay   *overlay.Node
	Peers     *peers.Table
	Locator   *locator.Locator
	Holdings  *holdings.Table
	AlwaysOn  *alwayson.Directory
	Logger    *slog.Logger
	Metrics   promauto.Factory

	RepairGracePeriod time.Duration
	// ReadRootVersion is that of replication.Config.
	ReadRootVersion func(context.Context) (id.Version, error)
}

// Placer is one peer's part in placement. It is safe for concurrent use.
type Placer struct {
	Config
	placementLock      *semaphore.Weighted // held while this peer creates or moves buckets
	recruitmentWarning rate.Sometimes
	rebalancedBytes    prometheus.Counter

	alwaysOnWithSpace atomic.Pointer[[]*peers.Peer] // as of the last sample of RunAlwaysOnLoop
}

// New returns a Placer that answers requests on config.Transport.
func New(config Config) *Placer {
	p := &Placer{
		Config: config, placementLock: semaphore.NewWeighted(1), recruitmentWarning: rate.Sometimes{Interval: time.Minute},
		rebalancedBytes: config.Metrics.NewCounter(prometheus.CounterOpts{
			Name: "rebalanced_bytes_total", Help: "Bytes of the buckets that this peer gave to less loaded peers.",
		}),
	}
	rpc.Handle(config.Transport, replicationpb.CreateMethod, p.handleCreate)
	rpc.Handle(config.Transport, replicationpb.GetLoadMethod, p.handleGetLoad)
	rpc.Handle(config.Transport, replicationpb.AssignMethod, p.handleAssign)
	rpc.Handle(config.Transport, replicationpb.RebalanceMethod, p.handleRebalance)
	return p
}
