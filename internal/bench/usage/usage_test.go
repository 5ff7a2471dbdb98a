package usage

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadHasTheMachineAndThePeersCounters(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(response, `# HELP process_cpu_seconds_total CPU time.
process_cpu_seconds_total 1.5
pumalo_rpc_call_seconds_count{method="a b"} 7
pumalo_rpc_call_seconds_bucket{method="a b",le="1"} 7
pumalo_rpc_connections 3
`)
	}))
	t.Cleanup(server.Close)
	u, err := Read(t.Context(), net.IPv4(127, 0, 0, 1), server.Listener.Addr().String())
	require.NoError(t, err)
	require.Subset(t, u, Usage{PeerSeconds: 1.5, PeerCalls + `{method="a b"}`: 7})
	require.NotContains(t, u, "pumalo_rpc_connections")
	require.Contains(t, u, InterfaceSentBytes)
	require.InEpsilon(t, u[CoreSeconds], u[BusySeconds]+u[StolenSeconds]+u[IOWaitSeconds]+u[IdleSeconds], 1e-9)
}

func TestSubtractLeavesOutAPeerThatRestartedOrDidNotAnswer(t *testing.T) {
	after := Usage{BusySeconds: 5, PeerSeconds: 9, PeerSentBytes: 100, PeerReceivedBytes: 20, peerStartTime: 2}
	require.Equal(t, Usage{BusySeconds: 4, PeerSeconds: 0, PeerSentBytes: 60, PeerReceivedBytes: 20},
		after.Subtract(Usage{BusySeconds: 1, PeerSeconds: 9, PeerSentBytes: 40, peerStartTime: 2}))
	require.Equal(t, Usage{BusySeconds: 4}, after.Subtract(Usage{BusySeconds: 1, PeerSeconds: 3, PeerSentBytes: 40, peerStartTime: 1}))
	require.Equal(t, Usage{BusySeconds: 4}, after.Subtract(Usage{BusySeconds: 1}))
}
