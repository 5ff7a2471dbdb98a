package fetch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	memoryReadBytes, diskCacheReadBytes, storeReadBytes, peerReadBytes prometheus.Counter

	servedBytes, declinedHotBlocks          prometheus.Counter
	hedgedFetches, corruptFetches, searches prometheus.Counter
	upstreamHits, upstreamMisses            prometheus.Counter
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
		hedgedFetches:      newCounter("hedged_fetches_total", "Requests for blocks that were repeated elsewhere because the answer was late."),
		corruptFetches:     newCounter("corrupt_fetches_total", "Blocks received that did not match their hashes."),
		searches:           newCounter("searches_total", "Multicasts for blocks that their published holders lacked."),
		declinedHotBlocks:  newCounter("declined_hot_blocks_total", "Requests for a hot block whose reader was sent to a relay."),
		upstreamHits:       newCounter("upstream_hits_total", "Blocks that a recent reader sent before any holder was asked."),
		upstreamMisses:     newCounter("upstream_misses_total", "Blocks that a recent reader was asked for first, and did not send."),
	}
}
