package archive

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sentBytes, restoredBytes, reconstructedBytes, removedFragments, wrongFragments prometheus.Counter
}

func newMetrics(p *peer) *metrics {
	const prefix = "pumalo_archive_"
	factory := promauto.With(p.Metrics)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + "stored_bytes", Help: "Bytes of this peer's fragment files."},
		func() float64 { return float64(p.fragments.GetDiskBytes()) })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: prefix + "losses_total", Help: "Fragments and segments that this peer dropped as corrupt or for space."},
		func() float64 { return float64(p.fragments.GetLossCount()) })
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	return &metrics{
		sentBytes:          newCounter("sent_bytes_total", "Bytes of fragments that this peer encoded and sent, repair included."),
		restoredBytes:      newCounter("restored_bytes_total", "Bytes of whole copies that this peer restored from fragments."),
		reconstructedBytes: newCounter("reconstructed_bytes_total", "Bytes of blocks that this peer reconstructed, for readers or to restore them."),
		removedFragments:   newCounter("removed_fragments_total", "Fragments that were removed from this peer as garbage, as moved or as wrong."),
		wrongFragments:     newCounter("wrong_fragments_total", "Received fragments that failed their checksums or did not match their blocks."),
	}
}
