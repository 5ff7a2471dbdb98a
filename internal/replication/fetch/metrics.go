package fetch

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	memoryReadBytes, diskCacheReadBytes, storeReadBytes, peerReadBytes prometheus.Counter

	servedBytes, declinedHotBlocks                               prometheus.Counter
	hedgedFetches, corruptFetches, searches                      prometheus.Counter
	neighborBytes, duplicateBytes                                prometheus.Counter
	swarmMessages, lateTransfers, offerWaitSeconds, crowdSeconds prometheus.Counter
	awaitedSlices, awaitedSliceSeconds, earlyDials               prometheus.Counter
	neighborHits, neighborMisses                                 prometheus.Counter
}

func newMetrics(factory promauto.Factory) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	readBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "read_bytes_total", Help: "Bytes of blocks that this peer read, by where it found them.",
	}, []string{"source"})
	return &metrics{
		memoryReadBytes:     readBytes.WithLabelValues("memory_cache"),
		diskCacheReadBytes:  readBytes.WithLabelValues("disk_cache"),
		storeReadBytes:      readBytes.WithLabelValues("store"),
		peerReadBytes:       readBytes.WithLabelValues("peer"),
		servedBytes:         newCounter("served_bytes_total", "Bytes of blocks sent to readers on other peers."),
		neighborBytes:       newCounter("neighbor_bytes_total", "Bytes of blocks received from other readers."),
		duplicateBytes:      newCounter("duplicate_bytes_total", "Bytes of blocks received after another peer had sent them."),
		swarmMessages:       newCounter("swarm_messages_total", "Messages with wants and offers that went without a request for blocks."),
		lateTransfers:       newCounter("late_transfers_total", "Scheduled transfers that took so long that other sources could be asked."),
		offerWaitSeconds:    newCounter("offer_wait_seconds_total", "Time in which a program waited for a block that was not yet requested."),
		crowdSeconds:        newCounter("crowd_seconds_total", "Time in which this peer left most blocks to other readers, because their holders were in demand."),
		awaitedSlices:       newCounter("awaited_slice_requests_total", "Requests for slices that a program waited for."),
		awaitedSliceSeconds: newCounter("awaited_slice_seconds_total", "Time that those requests took."),
		earlyDials:          newCounter("early_dials_total", "Connections to holders that were opened before a read of slices needed them."),
		hedgedFetches:       newCounter("hedged_fetches_total", "Requests for blocks that were repeated elsewhere because the answer was late."),
		corruptFetches:      newCounter("corrupt_fetches_total", "Blocks received that did not match their hashes."),
		searches:            newCounter("searches_total", "Multicasts for blocks that their published holders lacked."),
		declinedHotBlocks:   newCounter("declined_hot_blocks_total", "Requests for a hot block that its reader was told to get from other readers."),
		neighborHits:        newCounter("neighbor_hits_total", "Blocks received from other readers."),
		neighborMisses:      newCounter("neighbor_misses_total", "Blocks that another reader was asked for, and did not have."),
	}
}
