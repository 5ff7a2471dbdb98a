package overlay

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/rpc/rpctest"
)

// startTraffic makes client call server every 10 ms until the test ends.
func startTraffic(t *testing.T, client, server *testNode) {
	rpc.Handle(server.endpoint, rpctest.BulkMethod, rpctest.Echo)
	go func() {
		for client.endpoint.Call(t.Context(), server.self.Address, rpctest.BulkMethod, &rpctest.Message{}, &rpctest.Message{}) == nil {
			time.Sleep(10 * time.Millisecond)
		}
	}()
}

func TestSlowCallProbesNoNodeThatSendsTraffic(t *testing.T) {
	runWithSeeds(t, 3, func(t *testing.T, c *testCluster) {
		nodes := c.addNodes(c.drawIDs(2))
		time.Sleep(time.Minute)
		nodes[1].HandleMulticast("slow", func(context.Context, []byte) []byte {
			time.Sleep(250 * time.Millisecond)
			return nil
		})
		startTraffic(t, nodes[0], nodes[1])
		countProbeMessages := func() uint64 { return nodes[0].endpoint.GetTrafficByMethod()[probeMethod.Name].SentMessages }
		initialCount := countProbeMessages()
		for range 40 {
			result, err := nodes[0].Multicast(t.Context(), "slow", nil)
			require.NoError(t, err)
			require.True(t, result.IsComplete)
		}
		probeCount := countProbeMessages() - initialCount
		t.Logf("%d probes and answers to probes", probeCount)
		require.Less(t, probeCount, uint64(25), "only routine probes, about one in 2 s from each side")
	})
}

func TestLateProbeKeepsTheRouteToANodeThatSendsTraffic(t *testing.T) {
	runWithSeeds(t, 3, func(t *testing.T, c *testCluster) {
		nodes := c.addNodes(c.drawIDs(2))
		time.Sleep(time.Minute)
		startTraffic(t, nodes[0], nodes[1])
		lateMethod := *probeMethod
		lateMethod.Inline = false
		rpc.Handle(nodes[1].endpoint, &lateMethod, delayHandler(nodes[1].handleProbe, 2*time.Second))
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			require.Empty(t, nodes[0].table.listSuspects())
		}
	})
}

func delayHandler[Request, Response any](handle func(context.Context, *rpc.Caller, Request) (Response, error), delay time.Duration,
) func(context.Context, *rpc.Caller, Request) (Response, error) {
	return func(ctx context.Context, caller *rpc.Caller, request Request) (Response, error) {
		time.Sleep(delay)
		return handle(ctx, caller, request)
	}
}

func TestEstimateNodeCount(t *testing.T) {
	for _, nodeCount := range []int{1, 10, 50, 500, 3000} {
		self := &member{Contact: Contact{ID: HashID([]byte("self"))}}
		known := newTable(self, goroutine.NewSignal(), goroutine.NewSignal())
		for index := 1; index < nodeCount; index++ {
			known.recordAnswer(&member{Contact: Contact{ID: HashID(fmt.Append(nil, index))}, session: uint64(index)}, time.Millisecond)
		}
		require.InEpsilon(t, nodeCount, known.estimateNodeCount(), 0.5)
	}
}
