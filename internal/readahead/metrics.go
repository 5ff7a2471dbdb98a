package readahead

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	predictedBytes, usedBytes, missedLookups, missedReads prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Name: "pumalo_readahead_" + name, Help: help})
	}
	return &metrics{
		predictedBytes: newCounter("predicted_bytes_total", "Bytes of data blocks that were proposed ahead of a task, and were not on this peer."),
		usedBytes:      newCounter("used_bytes_total", "Predicted bytes that their task has then read."),
		missedLookups:  newCounter("missed_lookups_total", "Lookups that waited for a pointer or a root block."),
		missedReads:    newCounter("missed_reads_total", "Reads of data blocks that were not predicted, cached ones included."),
	}
}
