package ring_test

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

const holderAddress = "holder"

// holder is a second client, which holds a lease on the fixture's identity.
type holder struct {
	*fixture
	reader   *ringclient.Client
	endpoint *simnet.Endpoint
}

func runWithHolder(t *testing.T, test func(*holder)) {
	runWithRing(t, ringtest.Options{MemberCount: 5}, func(f *fixture) {
		h := &holder{fixture: f, endpoint: f.Network.NewEndpoint(holderAddress, rpc.RolePeer)}
		defer h.endpoint.Close()
		h.reader = f.NewClient(h.endpoint)
		f.incrementCounter()
		h.requireCurrent(false)
		h.joinRoster()
		h.requireCurrent(true)
		test(h)
	})
}

func (h *holder) read(identity id.Identity) (version id.Version, isLeased bool) {
	pointers, index, err := h.reader.ReadLeased(h.newContext(), []id.Identity{identity})
	require.NoError(h.t, err)
	return pointers[0].Version, index == 0
}

func (h *holder) joinRoster() {
	h.read(id.NewIdentity())
	time.Sleep(10 * oneWayDelay)
	h.read(id.NewIdentity())
}

func (h *holder) requireCurrent(isLeaseExpected bool) {
	h.t.Helper()
	version, isLeased := h.read(h.identity)
	require.Equal(h.t, newVersion(h.counter), version)
	require.Equal(h.t, isLeaseExpected, isLeased)
}

func (h *holder) requireNoAnswer() {
	h.t.Helper()
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Millisecond)
	defer cancel()
	_, _, err := h.reader.ReadLeased(ctx, []id.Identity{h.identity})
	require.Error(h.t, err)
}

func (h *holder) measureCommit() time.Duration {
	return measureDuration(func() { h.incrementCounter() })
}

func TestRevocationCostsOneRoundTrip(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		withHolder, withoutHolder := h.measureCommit(), h.measureCommit()
		require.Equal(h.t, 2*oneWayDelay, withHolder-withoutHolder)
		h.requireCurrent(false)
		h.requireCurrent(true)
	})
}

func TestLeaseInUseIsRenewed(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		for range 100 {
			time.Sleep(lease.Duration / 4)
			h.requireCurrent(true)
		}
	})
}

func TestIdleHolderCostsNothingAndRevalidatesInOneRead(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		unchanged := id.NewIdentity()
		h.read(unchanged)
		traffic := h.endpoint.GetTraffic()
		time.Sleep(time.Minute)
		h.incrementCounter()
		require.Equal(h.t, traffic, h.endpoint.GetTraffic())

		h.joinRoster()
		_, isLeased := h.read(unchanged)
		require.True(h.t, isLeased)
		h.requireCurrent(false)
	})
}

func TestUnreachableHolderDelaysOnlyItsPointers(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		h.partition(holderAddress)
		require.Less(h.t, measureDuration(func() { h.mustCommit(newSwap(id.NewIdentity(), 0, 1)) }), lease.Duration/10)

		// A change that is abandoned after its revocation must not let the next one pass.
		ctx, cancel := context.WithTimeout(h.t.Context(), 5*time.Millisecond)
		defer cancel()
		_, err := h.client.Commit(ctx, newSwap(h.identity, 99, 100))
		require.Error(h.t, err)
		time.Sleep(5 * time.Millisecond)

		require.LessOrEqual(h.t, h.measureCommit(), lease.MaxWait)
		h.requireNoAnswer()
	})
}

func TestNewLeaderWaitsForEarlierLeases(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		leader := h.waitForLeader()
		h.partition(holderAddress)
		leader.Kill()
		h.incrementCounter()
		h.requireNoAnswer()
	})
}

func TestNewLeaderReclaimsLeases(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		carried := id.NewIdentity()
		h.read(carried)
		h.waitForLeader().Kill()
		require.Less(h.t, h.measureCommit(), lease.Duration/10)
		version, _ := h.read(h.identity)
		require.Equal(h.t, newVersion(h.counter), version)
		time.Sleep(10 * time.Millisecond)
		_, isLeased := h.read(carried)
		require.True(h.t, isLeased)
	})
}

func TestHoldOutlastsAFailover(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		directory, leader := id.NewIdentity(), h.waitForLeader()
		h.reader.HoldName(directory)
		time.Sleep(10 * oneWayDelay)
		holdDuration := h.reader.HoldName(directory)
		require.Equal(h.t, lease.MaxHold, holdDuration)
		require.GreaterOrEqual(h.t, measureDuration(func() {
			leader.Kill()
			require.Less(h.t, h.measureCommit(), lease.Duration/10, "a swap does not wait for the hold")
			h.mustCommit(&pointer.Transaction{UnlinkedDirectories: []id.Identity{directory}})
		}), holdDuration)
	})
}

func TestPrefetchedNamesAreHeldWithoutARequestAndDelayNoMove(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		held, moved := id.NewIdentity(), id.NewIdentity()
		h.reader.PrefetchNames([]id.Identity{held, moved})
		time.Sleep(10 * oneWayDelay)
		require.Equal(h.t, lease.MaxHold, h.reader.HoldName(held))
		require.Less(h.t, measureDuration(func() { h.mustCommit(&pointer.Transaction{UnlinkedDirectories: []id.Identity{moved}}) }), lease.MaxHold/4)
		require.Zero(h.t, h.reader.HoldName(moved), "the move has revoked the lease")
	})
}

func TestWatcherIsInvalidatedBeforeAChangeIsAcknowledged(t *testing.T) {
	for name, change := range map[string]func(h *holder){
		"another peer's commit": func(h *holder) { h.incrementCounter() },
		"the holder's commit": func(h *holder) {
			h.counter++
			_, err := h.reader.Commit(h.newContext(), newSwap(h.identity, h.counter-1, h.counter))
			require.NoError(h.t, err)
		},
		"a commit after a failover": func(h *holder) {
			h.waitForLeader().Kill()
			h.incrementCounter()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithHolder(t, func(h *holder) {
				var isInvalidated atomic.Bool
				version, invalidate := newVersion(h.counter), func() { isInvalidated.Store(true) }
				require.Zero(h.t, h.reader.WatchPointer(h.identity, newVersion(h.counter+1), 1, invalidate))
				require.Positive(h.t, h.reader.WatchPointer(h.identity, version, 1, invalidate))
				change(h)
				require.True(h.t, isInvalidated.Load())
				require.Zero(h.t, h.reader.WatchPointer(h.identity, version, 1, invalidate))
			})
		})
	}
}

func TestWriterKeepsItsLease(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		h.counter++
		_, err := h.reader.Commit(h.newContext(), newSwap(h.identity, h.counter-1, h.counter))
		require.NoError(h.t, err)
		h.requireCurrent(true)
		h.incrementCounter()
		h.requireCurrent(false)
	})
}

func TestBusyPointerIsNotLeased(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		for range 100 {
			h.incrementCounter()
			h.requireCurrent(false)
		}
		require.LessOrEqual(h.t, h.endpoint.GetTrafficByMethod()["ring.Revoke"].SentMessages, uint64(16))
	})
}

func TestFullSessionIsReplaced(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		identities := make([]id.Identity, 4096)
		var first id.Identity
		for round := range 34 {
			for index := range identities {
				identities[index] = id.NewIdentity()
			}
			if round == 0 {
				first = identities[0]
			}
			_, _, err := h.reader.ReadLeased(h.newContext(), identities)
			require.NoError(h.t, err)
		}
		_, isLeased := h.read(first)
		require.False(h.t, isLeased)
		h.incrementCounter()
		h.requireCurrent(false)
	})
}

func TestLeasedReadsAreNeverStaleOnALossyNetwork(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		f.Network.SetConditions(simnet.Conditions{MaximumDelay: 20 * time.Millisecond, LossProbability: 0.002})
		identities := make([]id.Identity, 8)
		for index := range identities {
			identities[index] = id.NewIdentity()
		}
		// observed has the newest counter that any client has read or committed.
		var mutex sync.Mutex
		observed := make([]uint64, len(identities))
		observe := func(index int, counter uint64) uint64 {
			mutex.Lock()
			defer mutex.Unlock()
			observed[index] = max(observed[index], counter)
			return observed[index]
		}
		var leasedCount atomic.Int64
		runStep := func(client *ringclient.Client) {
			ctx, cancel := context.WithTimeout(f.t.Context(), rand.N(time.Second))
			defer cancel()
			index := rand.IntN(len(identities))
			minimum := observe(index, 0)
			pointers, commitIndex, err := client.ReadLeased(ctx, identities[index:index+1])
			if err != nil {
				return
			}
			counter := binary.LittleEndian.Uint64(pointers[0].Version[:])
			assert.GreaterOrEqual(f.t, counter, minimum)
			if observe(index, counter); commitIndex == 0 {
				leasedCount.Add(1)
			}
			if rand.IntN(30) == 0 {
				if _, err := client.Commit(ctx, newSwap(identities[index], counter, counter+1)); err == nil {
					observe(index, counter+1)
				}
			}
		}
		var callers sync.WaitGroup
		for range 3 {
			client := f.NewClient(nil)
			for range 4 {
				callers.Go(func() {
					for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline) && !f.t.Failed(); time.Sleep(rand.N(5 * time.Millisecond)) {
						runStep(client)
					}
				})
			}
		}
		callers.Wait()
		require.Greater(f.t, leasedCount.Load(), int64(1000))
	})
}

// commitBesideBlocked starts commits of the unreachable holder's pointers, each after interval, and returns the longest of
// the commits of other pointers that start between them.
func (h *holder) commitBesideBlocked(interval time.Duration) time.Duration {
	held := make([]id.Identity, 20)
	for index := range held {
		held[index] = id.NewIdentity()
		h.read(held[index])
	}
	h.partition(holderAddress)
	var commits sync.WaitGroup
	durations := make([]time.Duration, len(held))
	for index, identity := range held {
		commits.Go(func() {
			assert.NoError(h.t, h.tryCommit(newSwap(identity, 0, 1)))
			assert.Nil(h.t, h.readLeasedOnly(identity), "the commit returned before the lease had ended")
		})
		time.Sleep(interval)
		commits.Go(func() {
			durations[index] = measureDuration(func() { assert.NoError(h.t, h.tryCommit(newSwap(id.NewIdentity(), 0, 1))) })
		})
		time.Sleep(interval)
	}
	commits.Wait()
	return slices.Max(durations)
}

// readLeasedOnly returns nil unless a lease answers.
func (h *holder) readLeasedOnly(identity id.Identity) []pointer.Pointer {
	ctx, cancel := context.WithTimeout(h.t.Context(), time.Microsecond)
	defer cancel()
	pointers, _, _ := h.reader.ReadLeased(ctx, []id.Identity{identity})
	return pointers
}

func TestBlockedCommitsDelayNoOtherOfTheirPeer(t *testing.T) {
	for name, interval := range map[string]time.Duration{"in one batch": time.Microsecond, "in separate batches": 5 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runWithHolder(t, func(h *holder) { require.Less(h.t, h.commitBesideBlocked(interval), lease.Duration/10) })
		})
	}
}

func TestLateHolderGetsNoLeaseOnWhatChanges(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		leaderAddress := h.GetAddresses()[slices.Index(h.Members, h.waitForLeader())]
		for range 2 {
			h.joinRoster()
			h.read(h.identity)
			h.requireCurrent(true)
			h.Network.SetReachable(leaderAddress, holderAddress, false)
			require.Greater(h.t, h.measureCommit(), lease.Duration/2)
			time.Sleep(lease.MaxWait)
			h.Network.SetReachable(leaderAddress, holderAddress, true)
		}
		unchanged := id.NewIdentity()
		h.joinRoster()
		h.read(unchanged)
		_, isLeased := h.read(unchanged)
		require.True(h.t, isLeased)
		h.requireCurrent(false)
		h.requireCurrent(false)

		time.Sleep(time.Minute)
		h.joinRoster()
		h.requireCurrent(false)
		h.requireCurrent(true)
	})
}

func TestSlowCommitSendsFewProbes(t *testing.T) {
	runWithHolder(t, func(h *holder) {
		endpoint := h.Network.NewEndpoint("writer", rpc.RolePeer)
		defer endpoint.Close()
		writer := h.NewClient(endpoint)
		require.NoError(h.t, writer.CheckMajority(h.newContext()))
		time.Sleep(50 * time.Millisecond)
		h.requireCurrent(true)
		h.partition(holderAddress)
		previousCount := endpoint.GetTrafficByMethod()["ring.Probe"].SentMessages
		require.Greater(h.t, measureDuration(func() {
			_, err := writer.Commit(h.newContext(), newSwap(h.identity, h.counter, h.counter+1))
			require.NoError(h.t, err)
		}), 220*time.Millisecond)
		require.LessOrEqual(h.t, endpoint.GetTrafficByMethod()["ring.Probe"].SentMessages-previousCount, uint64(2*len(h.Members)))
	})
}
