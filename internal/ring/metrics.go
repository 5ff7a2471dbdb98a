package ring

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/ring/lease"
)

type metrics struct {
	isLeader, hasLeader, isCurrent, isStandby, isSlow, term, commitIndex, pointers, diskBytes prometheus.Gauge

	appliedEntries, pointerReads, refusedBatches, prunedRows, stateDownloads, exclusions, handovers, pauseSeconds prometheus.Counter

	syncSeconds  prometheus.Histogram
	commitPhases *commitPhases
	leases       *lease.TableMetrics
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "pumalo_ring_"
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		isLeader:       newGauge("is_leader", "1 if this member is the leader."),
		hasLeader:      newGauge("has_leader", "1 if this member knows a leader."),
		isCurrent:      newGauge("is_current", "1 if this member has proved that its disk is current, and so votes."),
		isStandby:      newGauge("is_standby", "1 if this member answers current reads without a leader."),
		exclusions:     newCounter("exclusions_total", "Members that this leader excluded from an in-sync set."),
		isSlow:         newGauge("is_slow", "1 if the leader finds this member's machine slower than another member's."),
		handovers:      newCounter("handovers_total", "Attempts of this member to hand over the leadership because its machine is slow."),
		pauseSeconds:   newCounter("pause_seconds_total", "Time in which this process could not run, measured while the ring is loaded."),
		commitPhases:   newCommitPhases(registerer),
		term:           newGauge("term", "The Raft term, which each election increases."),
		commitIndex:    newGauge("commit_index", "The last transaction that this member has applied."),
		pointers:       newGauge("pointers", "Identities in memory."),
		diskBytes:      newGauge("disk_bytes", "Size of the member's data directory."),
		appliedEntries: newCounter("applied_entries_total", "Raft entries applied."),
		pointerReads:   newCounter("pointer_reads_total", "Current pointers answered."),
		refusedBatches: newCounter("overload_refusals_total", "Batches refused because the proposal queue was full."),
		prunedRows:     newCounter("pruned_pointers_total", "Pointers deleted from history after the retention period."),
		stateDownloads: newCounter("state_downloads_total", "Downloads of another member's state that were started."),
		leases:         lease.NewTableMetrics(registerer),
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "log_sync_seconds", Help: "Duration of one write and sync of the Raft log.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 2, 16),
		}),
	}
}

func setFlag(gauge prometheus.Gauge, isSet bool) {
	if isSet {
		gauge.Set(1)
	} else {
		gauge.Set(0)
	}
}
