package replication

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const metricPrefix = "pumalo_replication_"

type metrics struct {
	memoryReadBytes, diskCacheReadBytes, storeReadBytes, peerReadBytes prometheus.Counter

	servedBytes, uploadedBytes                              prometheus.Counter
	hedgedFetches, corruptFetches, searches, locatedBuckets prometheus.Counter
	upstreamHits, upstreamMisses                            prometheus.Counter
	substituteWrites, declinedHotBlocks                     prometheus.Counter

	pulledBytes, handedOverBytes, rebalancedBytes, releasedBlocks prometheus.Counter
}

func newMetrics(s *Service) *metrics {
	factory := promauto.With(s.config.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	for state := statePartial; state < stateCount; state++ {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: metricPrefix + "buckets", Help: "Buckets that this peer holds, by its state.", ConstLabels: prometheus.Labels{"state": state.String()},
		}, func() float64 {
			counts, _ := s.holdings.getStateCounts()
			return float64(counts[state])
		})
	}
	readBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: metricPrefix + "read_bytes_total", Help: "Bytes of blocks that this peer read, by where it found them.",
	}, []string{"source"})
	return &metrics{
		memoryReadBytes:    readBytes.WithLabelValues("memory_cache"),
		diskCacheReadBytes: readBytes.WithLabelValues("disk_cache"),
		storeReadBytes:     readBytes.WithLabelValues("store"),
		peerReadBytes:      readBytes.WithLabelValues("peer"),
		servedBytes:        newCounter("served_bytes_total", "Bytes of blocks sent to readers on other peers."),
		uploadedBytes:      newCounter("uploaded_bytes_total", "Bytes of blocks that this peer wrote, counted once when three copies are synced."),
		hedgedFetches:      newCounter("hedged_fetches_total", "Requests for blocks that were repeated elsewhere because the answer was late."),
		corruptFetches:     newCounter("corrupt_fetches_total", "Blocks received that did not match their hashes."),
		searches:           newCounter("searches_total", "Multicasts for blocks that their published holders lacked."),
		locatedBuckets:     newCounter("located_buckets_total", "Buckets looked up in the overlay."),
		pulledBytes:        newCounter("pulled_bytes_total", "Bytes copied from other members, for repair or rebalancing."),
		handedOverBytes:    newCounter("handed_over_bytes_total", "Bytes of partial buckets sent to members that lacked them."),
		rebalancedBytes:    newCounter("rebalanced_bytes_total", "Bytes of the buckets that this peer gave to less loaded peers."),
		releasedBlocks:     newCounter("released_blocks_total", "Copies deleted after three other peers verified theirs."),
		declinedHotBlocks:  newCounter("declined_hot_blocks_total", "Requests for a hot block whose reader was sent to a relay."),
		upstreamHits:       newCounter("upstream_hits_total", "Blocks that a recent reader sent before any holder was asked."),
		upstreamMisses:     newCounter("upstream_misses_total", "Blocks that a recent reader was asked for first, and did not send."),
		substituteWrites:   newCounter("substitute_writes_total", "Writes accepted for a bucket of which this peer is not a member."),
	}
}
