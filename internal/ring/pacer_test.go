package ring_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

func countSentMessages(endpoints []*simnet.Endpoint, method string) (count uint64) {
	for _, endpoint := range endpoints {
		count += endpoint.GetTrafficByMethod()[method].SentMessages
	}
	return count
}

func TestManyWritersShareRequestsWithinTheLeadersBudget(t *testing.T) {
	const writerCount, commitRate, warmUp, duration = 100, 30_000, 1500 * time.Millisecond, 500 * time.Millisecond
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		f.incrementCounter()
		var endpoints []*simnet.Endpoint
		var commits sync.WaitGroup
		var mutex sync.Mutex
		var latencies, ownerLatencies []time.Duration
		startTime := time.Now()
		for index := range writerCount {
			endpoint := f.Network.NewEndpoint(fmt.Sprint("writer", index), rpc.RolePeer)
			defer endpoint.Close()
			writer := f.NewClient(endpoint)
			endpoints = append(endpoints, endpoint)
			commit := func() {
				latency := measureDuration(func() {
					_, err := writer.Commit(f.t.Context(), newSwap(id.NewIdentity(), 0, 1))
					assert.NoError(f.t, err)
				})
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, latency)
			}
			if index == 0 { // It also owns a directory.
				commits.Go(func() {
					for time.Sleep(warmUp); time.Since(startTime) < warmUp+duration; time.Sleep(10 * time.Millisecond) {
						requestID, release := writer.NewRequestID()
						transaction := newSwap(id.NewIdentity(), 0, 1)
						transaction.Operations = []pointer.Operation{{ID: requestID}}
						transaction.EntryChanges = []pointer.EntryChange{{Directory: transaction.Swaps[0].Identity}}
						ownerLatencies = append(ownerLatencies, measureDuration(func() {
							_, err := writer.Commit(f.t.Context(), transaction)
							assert.NoError(f.t, err)
						}))
						release()
					}
				})
			}
			commits.Go(func() {
				for time.Since(startTime) < warmUp+duration {
					time.Sleep(time.Duration(rand.ExpFloat64() * float64(time.Second*writerCount/commitRate)))
					commits.Go(commit)
				}
			})
		}
		time.Sleep(warmUp)
		countRequests := func() uint64 {
			return countSentMessages(endpoints, "ring.Commit") + countSentMessages(endpoints, "ring.Relay")
		}
		previousCount := countRequests()
		time.Sleep(duration)
		requestRate := float64(countRequests()-previousCount) / duration.Seconds()
		commits.Wait()
		slices.Sort(latencies)
		f.t.Logf("%.0f requests a second, p50 %s, p99 %s", requestRate, latencies[len(latencies)/2], latencies[len(latencies)*99/100])
		require.InDelta(f.t, 14_000, requestRate, 4_000)
		require.Less(f.t, latencies[len(latencies)/2], 25*time.Millisecond)
		slices.Sort(ownerLatencies)
		f.t.Logf("the owner's p50 is %s", ownerLatencies[len(ownerLatencies)/2])
		require.Less(f.t, ownerLatencies[len(ownerLatencies)/2], 8*oneWayDelay, "a forwarded operation waits for no interval or relay")

		time.Sleep(2 * time.Second)
		f.incrementCounter()
		f.incrementCounter()
		require.Less(f.t, measureDuration(func() { f.incrementCounter() }), 10*oneWayDelay, "the interval ends with the load")
	})
}

func TestCommitsRenewLeasesThatAreInUse(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		commit := func() {
			_, err := h.reader.Commit(h.newContext(), newSwap(id.NewIdentity(), 0, 1))
			require.NoError(h.t, err)
			time.Sleep(lease.Duration / 6)
		}
		endpoints := []*simnet.Endpoint{h.endpoint}
		readCount := countSentMessages(endpoints, "ring.Read")
		for range 50 {
			commit()
			h.requireCurrent(true)
		}
		require.Equal(h.t, readCount, countSentMessages(endpoints, "ring.Read"))

		for range 20 {
			commit()
		}
		h.partition(holderAddress)
		require.Less(h.t, h.measureCommit(), lease.Duration/10, "a lease that is not in use expires")
	})
}

func TestNoProbesWhileTheLeaderAnswers(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		endpoint := h.Network.NewEndpoint("writer", rpc.RolePeer)
		defer endpoint.Close()
		writer, endpoints := h.NewClient(endpoint), []*simnet.Endpoint{endpoint}
		require.NoError(h.t, writer.CheckMajority(h.newContext()))
		time.Sleep(50 * time.Millisecond)
		h.partition(holderAddress)
		probeCount := countSentMessages(endpoints, "ring.Probe")
		var slowCommit sync.WaitGroup
		slowCommit.Go(func() {
			assert.Greater(h.t, measureDuration(func() {
				_, err := writer.Commit(h.newContext(), newSwap(h.identity, h.counter, h.counter+1))
				assert.NoError(h.t, err)
			}), 220*time.Millisecond)
		})
		for range 4 {
			time.Sleep(100 * time.Millisecond)
			_, err := writer.Commit(h.newContext(), newSwap(id.NewIdentity(), 0, 1))
			require.NoError(h.t, err)
		}
		slowCommit.Wait()
		require.Equal(h.t, probeCount, countSentMessages(endpoints, "ring.Probe"))
	})
}
