package ring_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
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

// The members take fewer messages than the clients would send for their calls.
func TestRingWithManyClientsKeepsUp(t *testing.T) {
	runWithModelRing(t, func(f *fixture) {
		limitMessageRates(f, 6_000)
		commitLatencies, readLatencies := offerCalls(f, 495, 10_000, 0.3, []float64{1, 1})
		require.Greater(f.t, len(commitLatencies[1]), 9_000)
		require.Greater(f.t, len(readLatencies[1]), 2_500)
		require.Less(f.t, slices.Max(commitLatencies[1]), 500*time.Millisecond, "on the fake clock")
	})
}

func TestGroupsOfOneOfManyClientsWaitForASlowRing(t *testing.T) {
	runWithRing(t, relayRingOptions, func(f *fixture) {
		load := startCounterLoad(f, 100, 25*time.Millisecond)
		defer load.stop()
		endpoint := f.Network.NewEndpoint("writer", rpc.RolePeer)
		f.t.Cleanup(func() { _ = endpoint.Close() })
		client := f.NewClient(endpoint)
		assert.NoError(f.t, client.CheckMajority(f.newContext()))
		const latency, latencyCount = 100 * time.Millisecond, 6
		endpoint.SetDelay(latency / 2)
		var commits sync.WaitGroup
		for startTime := time.Now(); time.Since(startTime) < latencyCount*latency; time.Sleep(latency / 10) {
			commits.Go(func() {
				transaction := newSwap(id.NewIdentity(), 0, 1)
				transaction.Group = &pointer.Group{}
				_, err := client.Commit(f.t.Context(), transaction)
				assert.NoError(f.t, err)
			})
			assert.Less(f.t, client.GetGroupInterval(), latency, "a group's wait does not end with the ring's delay")
		}
		commits.Wait()
		endpoints := []*simnet.Endpoint{endpoint}
		require.Less(f.t, countSentMessages(endpoints, "ring.Commit")+countSentMessages(endpoints, "ring.Relay"), uint64(3*latencyCount))
	})
}

func TestManyClientsFindANewLeaderWithFewProbes(t *testing.T) {
	runWithRing(t, relayRingOptions, func(f *fixture) {
		const clientCount = 100
		leader := f.waitForLeader()
		load := startCounterLoad(f, clientCount, 25*time.Millisecond)
		defer load.stop()
		probeCount := load.countMessages("ring.Probe")
		leader.Endpoint.SetIsolated(true)
		time.Sleep(time.Second)
		require.Less(f.t, load.countMessages("ring.Probe")-probeCount, uint64(40*clientCount))
		require.Less(f.t, time.Since(time.Unix(0, load.lastReadStart.Load())), 50*time.Millisecond, "the clients have found the new leader")
	})
}
