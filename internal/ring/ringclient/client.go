// Package ringclient implements pointer.Ring over the ring's RPC methods, and the ring's administration.
package ringclient

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/relay"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Config describes a client.
type Config struct {
	Transport rpc.Transport

	// Addresses are those of some members. The client learns the others from any that answers.
	Addresses []string
	// OnMembersChanged, if not nil, is told the addresses of all members when they differ from the last known ones.
	OnMembersChanged func(addresses []string)
	// KnownRing, if not nil, has the ID and a membership version of the ring that an earlier process has used. The client
	// ignores the rings which that one has replaced.
	KnownRing *ringpb.Membership
	// OnRingFound, if not nil, is told the first membership of each ring that the client meets and does not ignore.
	OnRingFound func(*ringpb.Membership)
	// OnRingReplaced, if not nil, is called at least once when the client meets a ring that a restore or recovery has formed
	// since it observed a commit. The client is then closed, instead of following that ring.
	OnRingReplaced func()

	// EarlierIndex is a commit index that an earlier process has observed. Until the first linearizable read, GetLastKnown
	// treats it as observed.
	EarlierIndex id.CommitIndex
	// OnEarlierIndexMissing, if not nil, is told the ring's newest commit index if that read finds it below EarlierIndex,
	// which then belongs to another ring or to lost commits.
	OnEarlierIndexMissing func(newest id.CommitIndex)

	// LeaseClock, if not nil, lets ReadLeased hold read leases. The leader must be able to call Transport.
	LeaseClock lease.Clock

	// OutageTimeout is how long calls wait, from the start of an outage, for a leader or standby. Zero means that they fail
	// as soon as the outage is known.
	OutageTimeout time.Duration

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Client is one session with the ring. It is safe for concurrent use, and sends nothing while it is idle.
type Client struct {
	config      Config
	lifetime    context.Context
	endLifetime context.CancelFunc

	// The newest values that any answer had.
	commitIndex, elapsedNanoseconds, epoch atomic.Uint64
	retention                              atomic.Int64
	// earlierIndex is Config.EarlierIndex until the first linearizable read, and then zero.
	earlierIndex atomic.Uint64

	discovery discovery
	reads     readQueue
	commits   commitQueue
	feed      feedSource
	leases    *lease.Cache
	relays    *relay.Client
	owners    ownerCache

	retries, leaderConfirmations, leasedReads, standbyReads prometheus.Counter
	pacingSeconds, callSeconds                              prometheus.Observer
	isUnavailable                                           prometheus.Gauge
}

var _ pointer.Ring = (*Client)(nil)

// New returns a client. It does no I/O.
func New(config Config) *Client {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	factory := promauto.With(config.Metrics)
	phases := factory.NewHistogramVec(prometheus.HistogramOpts{
		Name: "pumalo_ring_client_commit_phase_seconds", Help: "Time of a transaction before its batch is sent (pacing), and from then until its result (call).",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
	}, []string{"phase"})
	c := &Client{
		pacingSeconds: phases.WithLabelValues("pacing"), callSeconds: phases.WithLabelValues("call"),
		config: config, relays: relay.NewClient(config.Transport),
		retries: factory.NewCounter(prometheus.CounterOpts{
			Name: "pumalo_ring_client_retries_total", Help: "Requests to the ring leader that were repeated.",
		}),
		leaderConfirmations: factory.NewCounter(prometheus.CounterOpts{
			Name: "pumalo_ring_client_slow_reads_total", Help: "Read requests that took extra round trips because a follower did not answer.",
		}),
		leasedReads: factory.NewCounter(prometheus.CounterOpts{
			Name: "pumalo_ring_client_leased_reads_total", Help: "Reads that leases answered without a request.",
		}),
		standbyReads: factory.NewCounter(prometheus.CounterOpts{
			Name: "pumalo_ring_client_standby_reads_total", Help: "Read requests that a member answered without a leader.",
		}),
		isUnavailable: factory.NewGauge(prometheus.GaugeOpts{
			Name: "pumalo_ring_client_outage", Help: "1 while this node knows that the ring has no majority or no leader.",
		}),
	}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	c.earlierIndex.Store(uint64(config.EarlierIndex))
	c.discovery.initialize(slices.Clone(config.Addresses))
	cryptorand.Read(c.commits.session[:])
	c.commits.hasManyClients = c.relays.HasManyClients
	c.commits.sendBatch = func(commits []*pendingCommit) { c.sendBatch(context.Background(), commits, nil) }
	c.reads.followerOffset = rand.IntN(1 << 16)
	if config.LeaseClock != nil {
		c.leases = lease.NewCache(config.LeaseClock, config.Transport, func(identities []id.Identity) {
			_, _ = c.readCoalesced(c.lifetime, identities, nil) // After a failure the lease expires.
		})
	}
	return c
}

// Close ends the client's calls and background work.
func (c *Client) Close() { c.endLifetime() }

// GetObservedIndex implements pointer.Ring.
func (c *Client) GetObservedIndex() id.CommitIndex { return id.CommitIndex(c.commitIndex.Load()) }

// GetEpoch implements pointer.Ring.
func (c *Client) GetEpoch() id.Epoch { return id.Epoch(c.epoch.Load()) }

// GetRingID implements pointer.Ring.
func (c *Client) GetRingID() uint64 { return c.discovery.membership.Load().GetClusterId() }

// GetRestoredIndex implements pointer.Ring.
func (c *Client) GetRestoredIndex() id.CommitIndex {
	return id.CommitIndex(c.discovery.membership.Load().GetRestoredIndex())
}

// GetRetention returns the retention period that the ring last reported, or zero before its first answer.
func (c *Client) GetRetention() time.Duration { return time.Duration(c.retention.Load()) }

func (c *Client) observeHeader(header *ringpb.Header) {
	if retention := header.GetRetentionNanoseconds(); retention > 0 && retention != c.retention.Load() && header.CommitIndex >= c.commitIndex.Load() {
		c.retention.Store(retention)
	}
	if header.GetHasFeed() && !c.HasFeed() {
		c.feed.isStarted.Store(true)
	}
	c.relays.ObserveHeader(header)
	storeMaximum(&c.epoch, uint64(header.GetEpoch()))
	storeMaximum(&c.elapsedNanoseconds, uint64(header.GetElapsedNanoseconds()))
	storeMaximum(&c.commitIndex, header.GetCommitIndex())
}

func storeMaximum(target *atomic.Uint64, value uint64) {
	for current := target.Load(); value > current && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}

// sleep reports false if ctx or the client ended first.
func (c *Client) sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	case <-c.lifetime.Done():
	}
	return ctx.Err() == nil && c.lifetime.Err() == nil
}
