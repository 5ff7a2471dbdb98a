package blockstore

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	syncSeconds                                             prometheus.Histogram
	writtenBytes, compactedBytes, corruptBlocks, diskErrors prometheus.Counter
}

func newMetrics(s *Store) *metrics {
	const prefix = "pumalo_blockstore_"
	factory := promauto.With(s.config.Metrics)
	addGauge := func(name, help string, getValue func(Usage) int64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help},
			func() float64 { return float64(getValue(s.GetUsage())) })
	}
	addGauge("blocks", "Stored blocks.", func(usage Usage) int64 { return usage.BlockCount })
	addGauge("live_bytes", "Bytes of stored blocks.", func(usage Usage) int64 { return usage.LiveBytes })
	addGauge("disk_bytes", "Bytes of segment files.", func(usage Usage) int64 { return usage.DiskBytes })
	addGauge("free_bytes", "Bytes of data blocks that the store still accepts.", func(usage Usage) int64 { return usage.FreeBytes })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		syncSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "sync_seconds", Help: "Duration of a group commit's sync.",
			Buckets: prometheus.ExponentialBuckets(100e-6, 4, 9),
		}),
		writtenBytes:   newCounter("written_bytes_total", "Bytes appended to the log, compaction included."),
		compactedBytes: newCounter("compacted_bytes_total", "Bytes of segment files that compaction removed."),
		corruptBlocks:  newCounter("corrupt_blocks_total", "Quarantined blocks."),
		diskErrors:     newCounter("disk_errors_total", "Failed writes and syncs."),
	}
}
