package replication

import (
	"context"
	"maps"
	"time"

	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	// The pause between two rounds doubles from the minimum to the maximum while no bucket changes its state.
	minimumRoundInterval = 100 * time.Millisecond
	maximumRoundInterval = 5 * time.Second

	// A holder looks its bucket up, to find members that no partner knows, at intervals that double up to this.
	maximumLocateInterval = 5 * time.Minute

	overlayTimeout = 5 * time.Second
)

// bucketHistory is what the rounds remember of a bucket. Times are uptimes.
type bucketHistory struct {
	nextLocateTime, locateInterval time.Duration

	hasDeficit, hasSurplus bool          // fewer or more than CopyCount members are reachable
	changeTime             time.Duration // when one of those two last changed
	hadMismatch            bool          // in the previous round, another complete member had a different digest
}

// maintainer runs the rounds in which a peer surveys its buckets and acts on what it finds.
type maintainer struct {
	*Service
	histories          map[bucket]*bucketHistory
	recruitmentWarning rate.Sometimes
}

func (s *Service) runMaintenanceLoop() {
	m := &maintainer{Service: s, histories: map[bucket]*bucketHistory{}, recruitmentWarning: rate.Sometimes{Interval: time.Minute}}
	for interval := minimumRoundInterval; goroutine.Sleep(s.lifetime, minimumRoundInterval); {
		select {
		case <-s.holdings.changeSignal:
			interval = minimumRoundInterval
		case <-time.After(goroutine.AddJitter(interval)):
			interval = min(2*interval, maximumRoundInterval, s.config.RepairGracePeriod/2)
		case <-s.lifetime.Done():
			return
		}
		m.runRound()
	}
}

func (m *maintainer) runRound() {
	buckets := m.holdings.selectBuckets(func(held *holding) bool { return held.state != stateNone })
	maps.DeleteFunc(m.histories, func(b bucket, _ *bucketHistory) bool { return m.holdings.getState(b) == stateNone })
	for _, b := range buckets {
		if m.histories[b] == nil {
			m.histories[b] = &bucketHistory{}
		}
	}
	m.discoverPartners(buckets)
	views := m.surveyBuckets(buckets)
	plan := newRoundPlan(m.Service)
	for _, view := range views {
		plan.planBucket(view, m.histories[view.bucket])
	}
	m.scheduleTransfers(plan.transfers)
	m.runRecruitments(plan.recruitments)

	ctx, cancel := context.WithTimeout(m.lifetime, overlayTimeout)
	defer cancel()
	changed := m.holdings.selectBuckets(func(held *holding) bool { return held.publishedState != held.state })
	if err := m.syncPublications(ctx, changed); err != nil {
		m.config.Logger.Debug("cannot publish bucket states", "error", err)
	}
}

// discoverPartners adds the published members of the buckets that are due to their partners.
func (m *maintainer) discoverPartners(buckets []bucket) {
	ctx, cancel := context.WithTimeout(m.lifetime, overlayTimeout)
	defer cancel()
	now := m.getUptime()
	due := filterSlice(buckets, func(b bucket) bool { return m.histories[b].nextLocateTime <= now })
	located, err := m.locateBuckets(ctx, due, m.config.Overlay.LocateManyAtRoots)
	if err != nil {
		m.config.Logger.Debug("cannot locate the members of held buckets", "error", err)
	}
	m.holdings.mu.Lock()
	defer m.holdings.mu.Unlock()
	for index, locations := range located {
		history := m.histories[due[index]]
		history.locateInterval = min(max(2*history.locateInterval, maximumRoundInterval), maximumLocateInterval)
		history.nextLocateTime = now + history.locateInterval
		for _, holder := range locations {
			if holder.state.isMember() && holder.ID != m.self.ID {
				m.holdings.buckets[due[index]].addPartner(holder.peer)
			}
		}
	}
}

func (m *maintainer) runRecruitments(recruitments map[recruitmentKey]*recruitment) {
	if len(recruitments) == 0 {
		return
	}
	candidates := m.sampleCandidates(m.lifetime, candidateSampleSize, m.sampleUnderloadedPeers())
	for _, r := range recruitments {
		// The buckets stay together, which keeps the number of member sets constant, unless no peer has space for all.
		for len(r.buckets) > 1 && m.countCopies(r.members) < CopyCount && m.chooseCandidate(*r, candidates) == nil {
			r.halve()
		}
		if err := m.recruitMembers(m.lifetime, *r, candidates); err != nil {
			m.recruitmentWarning.Do(func() { m.config.Logger.Warn("cannot recruit a bucket member", "error", err) })
			continue
		}
		m.config.Logger.Info("recruited bucket members", "buckets", len(r.buckets), "bytes", r.requiredBytes)
		m.changeReplacedState(*r, stateComplete, stateLeaving) // a surplus member leaves without an assignment
	}
}
