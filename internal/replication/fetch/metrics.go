package fetch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

type metrics struct {
	memoryReadBytes, diskCacheReadBytes, storeReadBytes, peerReadBytes prometheus.Counter

	servedBytes, declinedHotBlocks          prometheus.Counter
	hedgedFetches, corruptFetches, searches prometheus.Counter
	neighborBytes, duplicateBytes           prometheus.Counter
	neighborHits, neighborMisses            prometheus.Counter
}

func newMetrics(factory promauto.Factory) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	readBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "read_bytes_total", Help: "Bytes of blocks that this peer read, by where it found them.",
	}, []string{"source"})
	return &metrics{
		memoryReadBytes:    readBytes.WithLabelValues("memory_cache"),
		diskCacheReadBytes: readBytes.WithLabelValues("disk_cache"),
		storeReadBytes:     readBytes.WithLabelValues("store"),
		peerReadBytes:      readBytes.WithLabelValues("peer"),
		servedBytes:        newCounter("served_bytes_total", "Bytes of blocks sent to readers on other peers."),
		neighborBytes:      newCounter("neighbor_bytes_total", "Bytes of blocks received from other readers."),
		duplicateBytes:     newCounter("duplicate_bytes_total", "Bytes of blocks received after another peer had sent them."),
		hedgedFetches:      newCounter("hedged_fetches_total", "Requests for blocks that were repeated elsewhere because the answer was late."),
		corruptFetches:     newCounter("corrupt_fetches_total", "Blocks received that did not match their hashes."),
		searches:           newCounter("searches_total", "Multicasts for blocks that their published holders lacked."),
		declinedHotBlocks:  newCounter("declined_hot_blocks_total", "Requests for a hot block that its reader was told to get from other readers."),
		neighborHits:       newCounter("neighbor_hits_total", "Blocks received from other readers."),
		neighborMisses:     newCounter("neighbor_misses_total", "Blocks that another reader was asked for, and did not have."),
	}
}

func (m *metrics) recordHit(target fetchTarget, f *fetch, byteCount int) {
	if target.mode == replicationpb.ModeNeighbor {
		m.neighborHits.Inc()
		m.neighborBytes.Add(float64(byteCount))
	}
	if f.isFinished.Load() {
		m.duplicateBytes.Add(float64(byteCount))
	}
}
