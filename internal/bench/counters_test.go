package bench

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReportHoldsTheIncreaseOfCounters(t *testing.T) {
	var sentBytes [3]atomic.Int64
	var options Options
	for index := range sentBytes {
		sentBytes[index].Store(1000)
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(response, "# TYPE pumalo_rpc_sent_bytes_total counter\npumalo_rpc_sent_bytes_total %d\n", sentBytes[index].Load())
		}))
		t.Cleanup(server.Close)
		options.MetricsAddresses = append(options.MetricsAddresses, server.Listener.Addr().String())
	}
	run, err := StartRun(options, []FileSystem{Mount(t.TempDir())})
	require.NoError(t, err)
	require.NoError(t, run.MeasureCounters(t.Context(), func() {
		sentBytes[0].Add(30)
		sentBytes[1].Add(10)
		sentBytes[2].Store(5) // A restart.
	}))
	report, err := run.BuildReport(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, map[string]float64{"peer_sent_bytes": 40, "peer_sent_bytes_max_over_mean": 1.5}, report.Values)
}
