package ring_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

// counterLoad is many clients. Each increments a counter of its own, and checks its reads of the others' counters.
type counterLoad struct {
	endpoints    []*simnet.Endpoint
	longestCall  atomic.Int64
	requestCount atomic.Int64
	// lastReadStart is when the last successful read began, in Unix nanoseconds.
	lastReadStart atomic.Int64
	stop          func()
}

func startCounterLoad(f *fixture, clientCount int, pause time.Duration) *counterLoad {
	f.incrementCounter()
	load := &counterLoad{}
	identities, acknowledged := make([]id.Identity, clientCount), make([]atomic.Uint64, clientCount)
	for index := range identities {
		identities[index] = id.NewIdentity()
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	var clients sync.WaitGroup
	load.stop = func() { cancel(); clients.Wait() }
	repeatCall := func(call func()) {
		for ; ctx.Err() == nil; time.Sleep(rand.N(2 * pause)) {
			load.longestCall.Store(max(int64(measureDuration(call)), load.longestCall.Load()))
			load.requestCount.Add(1)
		}
	}
	for index, identity := range identities {
		endpoint := f.Network.NewEndpoint(fmt.Sprint("peer", index), rpc.RolePeer)
		f.t.Cleanup(func() { _ = endpoint.Close() })
		client := f.NewClient(endpoint)
		load.endpoints = append(load.endpoints, endpoint)
		clients.Go(func() {
			repeatCall(func() {
				counter := acknowledged[index].Load()
				// A lost or repeated increment fails the next.
				if _, err := client.Commit(f.t.Context(), newSwap(identity, counter, counter+1)); assert.NoError(f.t, err) {
					acknowledged[index].Store(counter + 1)
				}
			})
		})
		clients.Go(func() {
			repeatCall(func() {
				otherIndex, startTime := rand.N(clientCount), time.Now()
				expected := acknowledged[otherIndex].Load()
				if pointers, _, err := client.Read(f.t.Context(), identities[otherIndex:otherIndex+1]); assert.NoError(f.t, err) {
					assert.GreaterOrEqual(f.t, binary.LittleEndian.Uint64(pointers[0].Version[:]), expected, "the read is stale")
					load.lastReadStart.Store(max(startTime.UnixNano(), load.lastReadStart.Load()))
				}
			})
		})
	}
	time.Sleep(300 * time.Millisecond)
	return load
}

func (l *counterLoad) countMessages(methods ...string) (count uint64) {
	for _, method := range methods {
		count += countSentMessages(l.endpoints, method)
	}
	return count
}

// measureRelayedShare returns the relayed requests over all of the clients' messages to the ring.
func (l *counterLoad) measureRelayedShare() float64 {
	countAll := func() uint64 {
		return l.countMessages("ring.Relay", "ring.Commit", "ring.Read", "ring.Probe", "ring.ConfirmLeadership")
	}
	relayedCount, totalCount := l.countMessages("ring.Relay"), countAll()
	time.Sleep(200 * time.Millisecond)
	return float64(l.countMessages("ring.Relay")-relayedCount) / float64(countAll()-totalCount)
}

var relayRingOptions = ringtest.Options{MemberCount: 5, WitnessCount: 3}

func TestRelaysSpareALoadedLeader(t *testing.T) {
	runWithRing(t, relayRingOptions, func(f *fixture) {
		leader := []*simnet.Endpoint{f.waitForLeader().Endpoint}
		load := startCounterLoad(f, 150, 30*time.Millisecond)
		defer load.stop()
		batchCount, requestCount := countSentMessages(leader, "ring.RelayBatch"), load.requestCount.Load()
		require.Greater(f.t, load.measureRelayedShare(), 0.9)
		batchCount, requestCount = countSentMessages(leader, "ring.RelayBatch")-batchCount, load.requestCount.Load()-requestCount
		require.Less(f.t, int64(batchCount), requestCount/3)
	})
}

func TestFewBusyClientsUseNoRelay(t *testing.T) {
	runWithRing(t, relayRingOptions, func(f *fixture) {
		load := startCounterLoad(f, 8, 500*time.Microsecond)
		defer load.stop()
		require.Greater(f.t, load.requestCount.Load(), int64(2_000), "the leader must be loaded")
		require.Zero(f.t, load.measureRelayedShare())
	})
}

func TestRelayedRequestsSurviveFaults(t *testing.T) {
	for name, c := range map[string]struct {
		injectFault func(f *fixture, leader *ringtest.Member, followers []*ringtest.Member)
		maxPause    time.Duration
	}{
		"killed relay": {func(_ *fixture, _ *ringtest.Member, followers []*ringtest.Member) { followers[0].Kill() }, time.Second},
		"silent relay": {func(_ *fixture, _ *ringtest.Member, followers []*ringtest.Member) {
			followers[0].Endpoint.SetIsolated(true)
		}, time.Second},
		"relay without results": {func(f *fixture, leader *ringtest.Member, followers []*ringtest.Member) {
			f.Network.SetReachable(leader.Name, followers[0].Name, false)
		}, 2 * time.Second},
		"killed leader": {func(_ *fixture, leader *ringtest.Member, _ []*ringtest.Member) { leader.Kill() }, 2 * time.Second},
		"leader with one relay": {func(f *fixture, leader *ringtest.Member, followers []*ringtest.Member) {
			f.partition(leader.Name, followers[0].Name)
		}, 5 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRing(t, relayRingOptions, func(f *fixture) {
				f.waitUntilHealthy(5)
				time.Sleep(5 * time.Second) // The leader names the witnesses.
				leader, followers := f.waitForLeader(), f.listFollowers()
				load := startCounterLoad(f, 100, 25*time.Millisecond)
				assert.Greater(f.t, load.measureRelayedShare(), 0.5)
				c.injectFault(f, leader, followers)
				time.Sleep(time.Second)
				load.stop()
				f.t.Logf("the longest call took %s", time.Duration(load.longestCall.Load()))
				require.Less(f.t, time.Duration(load.longestCall.Load()), c.maxPause, "on the fake clock")
			})
		})
	}
}

func TestRelayInAMinorityConfirmsNoRead(t *testing.T) {
	runWithRing(t, relayRingOptions, func(f *fixture) {
		followers := f.listFollowers()
		load := startCounterLoad(f, 100, 25*time.Millisecond)
		defer load.stop()
		assert.Greater(f.t, load.measureRelayedShare(), 0.5)
		majority := []string{followers[1].Name, followers[2].Name, followers[3].Name}
		f.partition(majority...)
		for _, endpoint := range load.endpoints {
			for _, name := range majority {
				f.Network.SetReachable(endpoint.Address(), name, false)
			}
		}
		partitionTime := time.Now()
		time.Sleep(150 * time.Millisecond)
		assert.LessOrEqual(f.t, load.lastReadStart.Load(), partitionTime.UnixNano())
		f.Network.Heal()
	})
}

func TestClientsStopTryingUnreachableRelays(t *testing.T) {
	runWithRing(t, relayRingOptions, func(f *fixture) {
		followers := f.listFollowers()
		load := startCounterLoad(f, 100, 25*time.Millisecond)
		defer load.stop()
		isolated := load.endpoints[:4]
		for _, endpoint := range isolated {
			for _, follower := range followers {
				f.Network.SetReachable(endpoint.Address(), follower.Name, false)
			}
		}
		time.Sleep(1500 * time.Millisecond)
		relayedCount, directCount := countSentMessages(isolated, "ring.Relay"), countSentMessages(isolated, "ring.Commit")
		time.Sleep(500 * time.Millisecond)
		relayedCount, directCount = countSentMessages(isolated, "ring.Relay")-relayedCount, countSentMessages(isolated, "ring.Commit")-directCount
		require.Less(f.t, 2*relayedCount, directCount)
	})
}
