package overlay

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	hopCounts      prometheus.Histogram
	hedgedLocates  prometheus.Counter
	failedProbes   prometheus.Counter
	movedPointers  prometheus.Counter
	positionErrors prometheus.Counter
}

func newMetrics(n *Node) *metrics {
	factory := promauto.With(n.config.Metrics)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "pumalo_overlay_" + name, Help: help})
	}
	addGauge := func(name, help string, getValue func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "pumalo_overlay_" + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("neighbors", "Routing table entries and backpointers that are not suspected.", func() int { return len(n.GetNeighbors()) })
	addGauge("suspects", "Routing table entries whose last probe failed.", func() int { return len(n.table.listSuspects()) })
	addGauge("pointers", "Location pointers stored on this node.", n.pointers.getCount)
	return &metrics{
		hopCounts: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "pumalo_overlay_route_hops", Help: "Hops from this node to the root of a key.", Buckets: prometheus.LinearBuckets(0, 1, 8),
		}),
		hedgedLocates:  newCounter("hedged_locates_total", "Lookups that tried another root because the first was slow."),
		failedProbes:   newCounter("failed_probes_total", "Probes without an answer from the expected node."),
		movedPointers:  newCounter("moved_pointers_total", "Location pointers that were sent again because a next hop changed."),
		positionErrors: newCounter("position_errors_total", "Checks that found this node missing from its surrogate's table."),
	}
}
