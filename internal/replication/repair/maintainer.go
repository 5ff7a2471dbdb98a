// Package repair keeps each bucket of this peer at three complete members. It decides; packages placement and
// reconcile carry the decisions out.
package repair

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/holdings"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/placement"
	"github.com/pumalo/pumalo/internal/replication/reconcile"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	// The pause between two rounds doubles from the minimum to the maximum while no bucket changes its state.
	minimumRoundInterval = 100 * time.Millisecond
	maximumRoundInterval = 5 * time.Second

	// A holder looks its bucket up, to find members that no partner knows, at intervals that double up to this.
	maximumLocateInterval = 5 * time.Minute
)

// bucketHistory is what the rounds remember of a bucket. Times are uptimes.
type bucketHistory struct {
	nextLocateTime, locateInterval time.Duration

	hasDeficit, hasSurplus bool          // fewer or more than CopyCount members are reachable
	isVacant               bool          // none is
	changeTime             time.Duration // when one of those three last changed
	hadMismatch            bool          // in the previous round, another complete member had a different digest

	pushTime     time.Duration // of the last attempt to copy a partial bucket to too few members
	pushedDigest atomic.Uint64 // this peer's digest at the last success

	verifiedTime time.Time // when a continuous member last accounted for all of its last members
}

// Config holds the dependencies and settings of a Maintainer.
type Config struct {
	Lifetime  context.Context
	Layout    bucket.Layout
	Transport rpc.Transport
	Peers     *peers.Table
	Locator   *locator.Locator
	Holdings  *holdings.Table
	Placer    *placement.Placer
	Copier    *reconcile.Copier
	Logger    *slog.Logger

	// CheckRing fails unless a ring majority is reachable.
	CheckRing         func(context.Context) error
	GetArchive        func() Archive
	RepairGracePeriod time.Duration
}

// Maintainer runs the rounds in which a peer surveys its buckets and acts on what it finds.
type Maintainer struct {
	Config
	histories map[bucket.Number]*bucketHistory
}

// New returns a Maintainer that answers surveys on config.Transport.
func New(config Config) *Maintainer {
	m := &Maintainer{Config: config, histories: map[bucket.Number]*bucketHistory{}}
	rpc.Handle(config.Transport, replicationpb.SurveyMethod, m.handleSurvey)
	return m
}

// RunRounds returns when Lifetime ends.
func (m *Maintainer) RunRounds() {
	for interval := minimumRoundInterval; goroutine.Sleep(m.Lifetime, minimumRoundInterval); {
		select {
		case <-m.Holdings.ChangeSignal:
			interval = minimumRoundInterval
		case <-time.After(goroutine.AddJitter(interval)):
			interval = min(2*interval, maximumRoundInterval, m.RepairGracePeriod/2)
		case <-m.Lifetime.Done():
			return
		}
		m.runRound()
	}
}

func (m *Maintainer) runRound() {
	buckets := m.Holdings.SelectBuckets(func(held *holdings.Holding) bool { return held.State != bucket.None })
	maps.DeleteFunc(m.histories, func(b bucket.Number, _ *bucketHistory) bool { return m.Holdings.GetState(b) == bucket.None })
	for _, b := range buckets {
		if m.histories[b] == nil {
			m.histories[b] = &bucketHistory{}
		}
	}
	m.discoverPartners(buckets)
	views := m.surveyBuckets(buckets)
	plan := newRoundPlan(&m.Config, views)
	isConnected := sync.OnceValue(m.checkConnectivity)
	for _, view := range views {
		plan.planBucket(view, m.histories[view.bucket])
		m.recordSurvey(view)
		m.updateContinuity(view, m.histories[view.bucket], isConnected)
	}
	m.Copier.ScheduleTransfers(plan.transfers)
	m.Placer.RunRecruitments(slices.Collect(maps.Values(plan.recruitments)))

	ctx, cancel := context.WithTimeout(m.Lifetime, locator.OverlayTimeout)
	defer cancel()
	if err := m.Holdings.SyncChangedPublications(ctx); err != nil {
		m.Logger.Debug("cannot publish bucket states", "error", err)
	}
}

// discoverPartners adds the published members of the buckets that are due to their partners.
func (m *Maintainer) discoverPartners(buckets []bucket.Number) {
	ctx, cancel := context.WithTimeout(m.Lifetime, locator.OverlayTimeout)
	defer cancel()
	now := m.Peers.GetUptime()
	due := sliceutil.Filter(buckets, func(b bucket.Number) bool { return m.histories[b].nextLocateTime <= now })
	located, err := m.Locator.LocateAtRoots(ctx, due)
	if err != nil {
		m.Logger.Debug("cannot locate the members of held buckets", "error", err)
	}
	for index, locations := range located {
		history := m.histories[due[index]]
		history.locateInterval = min(max(2*history.locateInterval, maximumRoundInterval), maximumLocateInterval)
		history.nextLocateTime = now + history.locateInterval
		for _, holder := range locations {
			if holder.State.IsMember() && holder.ID != m.Peers.Self.ID {
				m.Holdings.AddPartner(due[index:index+1], holder.Peer)
			}
		}
	}
}
