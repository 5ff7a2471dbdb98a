package rpc

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sentBytes, receivedBytes            prometheus.Counter
	refusedConnections, refusedRequests prometheus.Counter
	connections                         prometheus.Gauge
	dials                               *prometheus.CounterVec
	dialSeconds                         prometheus.Histogram
	callSeconds                         *prometheus.HistogramVec
	callObservers                       sync.Map // *Method to its prometheus.Observer in callSeconds
}

// latencyBuckets range from 1 ms to 4 s.
var latencyBuckets = prometheus.ExponentialBuckets(0.001, 4, 7)

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		sentBytes:          newCounter("pumalo_rpc_sent_bytes_total", "Bytes sent to other nodes, TLS records included."),
		receivedBytes:      newCounter("pumalo_rpc_received_bytes_total", "Bytes received from other nodes, TLS records included."),
		refusedConnections: newCounter("pumalo_rpc_refused_connections_total", "Connections that failed the handshake or exceeded the limit."),
		refusedRequests:    newCounter("pumalo_rpc_refused_requests_total", "Requests refused for their method, role or size, or by backpressure."),
		connections:        factory.NewGauge(prometheus.GaugeOpts{Name: "pumalo_rpc_connections", Help: "Open connections in both directions."}),
		dials: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "pumalo_rpc_dials_total", Help: "Dials, by the method of the request that needed the connection.",
		}, []string{"method"}),
		dialSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "pumalo_rpc_dial_seconds", Help: "Duration of successful dials, handshakes included.", Buckets: latencyBuckets,
		}),
		callSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "pumalo_rpc_call_seconds", Help: "Duration of calls to other nodes, any wait for a dial included.", Buckets: latencyBuckets,
		}, []string{"method"}),
	}
}

func (m *metrics) observeCall(method *Method, startTime time.Time) {
	observer, isKnown := m.callObservers.Load(method)
	if !isKnown {
		observer, _ = m.callObservers.LoadOrStore(method, m.callSeconds.WithLabelValues(method.Name))
	}
	observer.(prometheus.Observer).Observe(time.Since(startTime).Seconds())
}
