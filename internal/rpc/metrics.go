package rpc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sentBytes, receivedBytes            prometheus.Counter
	refusedConnections, refusedRequests prometheus.Counter
	connections                         prometheus.Gauge
}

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
	}
}
