package ring

import (
	"cmp"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// entryTimes are when an entry reached each step at the leader. A step that it has not reached is zero.
type entryTimes struct {
	proposal time.Time
	sync     time.Time // on the leader's disk
	majority time.Time // and on a majority of the disks
	commit   time.Time // and confirmed by the in-sync set
	apply    time.Time
}

// commitPhases has the time of each batch in consecutive phases at the leader, and in all of them at its relay.
type commitPhases struct {
	revocation, queue, sync, majority, confirmation, apply, answer, relay prometheus.Observer
}

func newCommitPhases(registerer prometheus.Registerer) *commitPhases {
	getPhase := promauto.With(registerer).NewHistogramVec(prometheus.HistogramOpts{
		Name: "pumalo_ring_commit_phase_seconds", Help: "Time of a committed batch in each phase at the leader, and in all at a follower that relays it.",
		Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14),
	}, []string{"phase"}).WithLabelValues
	return &commitPhases{
		revocation: getPhase("revocation"), queue: getPhase("queue"), sync: getPhase("sync"), majority: getPhase("majority"),
		confirmation: getPhase("confirmation"), apply: getPhase("apply"), answer: getPhase("answer"), relay: getPhase("relay"),
	}
}

func (p *commitPhases) observeBatch(arrivalTime, admissionTime time.Time, entry *entryTimes) {
	startTime := arrivalTime
	observe := func(phase prometheus.Observer, endTime time.Time) {
		phase.Observe(endTime.Sub(startTime).Seconds())
		startTime = endTime
	}
	observe(p.revocation, admissionTime)
	observe(p.queue, entry.proposal)
	observe(p.sync, cmp.Or(entry.sync, entry.commit)) // Without an in-sync set, the followers alone can commit.
	observe(p.majority, cmp.Or(entry.majority, entry.commit))
	observe(p.confirmation, entry.commit)
	observe(p.apply, entry.apply)
	observe(p.answer, time.Now())
}

// recordReplicationTimesLocked notes the uncommitted entries that have reached the leader's disk, or a majority.
func (r *replica) recordReplicationTimesLocked() {
	if r.leadership == nil {
		return
	}
	for index := r.status.commit + 1; index <= r.appender.synced.Index; index++ {
		entry := r.leadership.proposed[index]
		if entry == nil || !entry.times.majority.IsZero() {
			continue
		}
		if entry.times.sync.IsZero() {
			entry.times.sync = time.Now()
		}
		membership, syncedCount := r.store.GetMembership(), 0
		for _, member := range membership.Members {
			if !member.IsLearner && r.gate.GetAcknowledgedIndex(member.Id) >= index {
				syncedCount++
			}
		}
		if syncedCount >= membership.GetMajority() {
			entry.times.majority = time.Now()
		}
	}
}

func (r *replica) recordCommitTimesLocked() {
	for index := r.status.commit; r.leadership != nil && index > r.applier.applied.Index; index-- {
		if entry := r.leadership.proposed[index]; entry != nil && entry.times.commit.IsZero() {
			entry.times.commit = time.Now()
		}
	}
}
