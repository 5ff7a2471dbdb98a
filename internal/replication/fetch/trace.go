package fetch

import (
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/rpc"
)

type tileTrace struct{ milliseconds, counts *prometheus.CounterVec }

func newTileTrace(factory promauto.Factory) tileTrace {
	return tileTrace{
		factory.NewCounterVec(prometheus.CounterOpts{Name: "trace_ms"}, []string{"below", "part"}),
		factory.NewCounterVec(prometheus.CounterOpts{Name: "trace_count"}, []string{"kind", "below"}),
	}
}

func getTraceClass(latency time.Duration) string {
	for _, bound := range []int{3, 4, 5, 6, 8, 12, 16, 24, 48, 100} {
		if latency < time.Duration(bound)*time.Millisecond {
			return fmt.Sprintf("%03d", bound)
		}
	}
	return "999"
}

func (t tileTrace) recordLatency(kind string, latency time.Duration) {
	t.counts.WithLabelValues(kind, getTraceClass(latency)).Inc()
	t.milliseconds.WithLabelValues(getTraceClass(latency), kind).Add(latency.Seconds() * 1e3)
}

func (t tileTrace) recordCall(latency time.Duration, trace *rpc.Trace) {
	t.recordLatency("call", latency)
	class := getTraceClass(latency)
	for part, d := range map[string]time.Duration{
		"1send": trace.ClientSend, "2swake": trace.ServerWake, "3shandle": trace.ServerHandle, "4net": trace.Network, "5cwake": trace.ClientWake,
		"6handoff": trace.ClientHandOff, "7cqueue": trace.ClientQueue, "8squeue": trace.ServerQueue,
	} {
		t.milliseconds.WithLabelValues(class, part).Add(max(d, 0).Seconds() * 1e3)
	}
}
