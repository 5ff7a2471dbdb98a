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
	var servedBytes [3]atomic.Int64
	var options Options
	for index := range servedBytes {
		servedBytes[index].Store(1000)
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprintf(response, "# TYPE pumalo_replication_served_bytes_total counter\npumalo_replication_served_bytes_total %d\n", servedBytes[index].Load())
		}))
		t.Cleanup(server.Close)
		options.MetricsAddresses = append(options.MetricsAddresses, server.Listener.Addr().String())
	}
	run, err := StartRun(options, []FileSystem{Mount(t.TempDir())})
	require.NoError(t, err)
	require.NoError(t, run.MeasureCounters(t.Context(), func() {
		servedBytes[0].Add(30)
		servedBytes[1].Add(10)
		servedBytes[2].Store(5) // A restart.
	}))
	report, err := run.BuildReport(t.Context(), "")
	require.NoError(t, err)
	require.Equal(t, map[string]float64{"bytes_served": 40, "bytes_served_max_over_mean": 1.5}, report.Values)
}
