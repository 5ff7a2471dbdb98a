package ring_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

func TestClientKeepsFewBatchesInFlightAtASlowRing(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		endpoint := f.Network.NewEndpoint("peer", rpc.RolePeer)
		f.t.Cleanup(func() { _ = endpoint.Close() })
		client := f.NewClient(endpoint)
		require.NoError(f.t, client.CheckMajority(f.newContext()))
		const latency, latencyCount = 160 * time.Millisecond, 10
		endpoint.SetDelay(latency / 2)
		var commits sync.WaitGroup
		for startTime := time.Now(); time.Since(startTime) < latencyCount*latency; time.Sleep(time.Millisecond) {
			commits.Go(func() {
				_, err := client.Commit(f.t.Context(), newSwap(id.NewIdentity(), 0, 1))
				assert.NoError(f.t, err)
			})
		}
		commits.Wait()
		require.Less(f.t, countSentMessages([]*simnet.Endpoint{endpoint}, "ring.Commit"), uint64(7*latencyCount))
	})
}

// The delay is between the relays and the leader, and longer than a client waits for a silent relay.
func TestClientsStayWithTheRelaysOfASlowLeader(t *testing.T) {
	runWithRing(t, relayRingOptions, func(f *fixture) {
		f.waitUntilAllInSync()
		leader := f.waitForLeader()
		load := startCounterLoad(f, 150, 25*time.Millisecond)
		defer load.stop()
		require.Greater(f.t, load.measureRelayedShare(), 0.5)
		directCount := load.countMessages("ring.Commit", "ring.Read")
		leader.Endpoint.SetDelay(200 * time.Millisecond)
		time.Sleep(700 * time.Millisecond)
		require.Less(f.t, load.countMessages("ring.Commit", "ring.Read")-directCount, uint64(30))
	})
}
