package ring_test

import (
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
)

// The durations in this file are on the fake clock, so they do not depend on the machine.

func TestKilledLeaderIsReplacedWithoutAnElectionTimeout(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		for range 10 {
			f.incrementCounter()
			leader := f.waitForLeader()
			leader.Kill()
			require.Less(f.t, measureDuration(func() { f.incrementCounter() }), 100*time.Millisecond)
			leader.Start()
			f.waitUntilHealthy(5)
		}
	})
}

func TestDeposedLeaderAnswersNoRead(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		f.incrementCounter()
		leader, majorityClient := f.waitForLeader(), f.NewClient(nil)
		f.partition(leader.Name, f.listFollowers()[0].Name, clientAddress)
		var isCommitted atomic.Bool
		var readers sync.WaitGroup
		for i := range 200 {
			readers.Go(func() {
				time.Sleep(time.Duration(i) * 10 * time.Millisecond)
				_, _, err := f.client.Read(f.t.Context(), []id.Identity{f.identity})
				assert.ErrorIs(f.t, err, errkind.Unavailable, "committed elsewhere: %t", isCommitted.Load())
			})
		}
		require.Less(f.t, measureDuration(func() {
			_, err := majorityClient.Commit(f.newContext(), newSwap(f.identity, 1, 2))
			isCommitted.Store(assert.NoError(f.t, err))
		}), time.Second)
		readers.Wait()

		f.Network.Heal()
		f.waitUntilHealthy(5)
		require.Equal(f.t, newVersion(2), f.readPointer(f.identity).Version)
	})
}

func TestClientThatReachesOnlyTheLeaderCanRead(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		f.incrementCounter()
		for _, follower := range f.listFollowers() {
			f.Network.SetReachable(clientAddress, follower.Name, false)
		}
		require.Less(f.t, measureDuration(func() { require.Equal(f.t, newVersion(1), f.readPointer(f.identity).Version) }), 10*time.Millisecond)
	})
}

func TestRetryAfterALostResponseGetsTheFirstResult(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		f.incrementCounter()
		leader := f.waitForLeader()
		f.Network.SetReachable(leader.Name, clientAddress, false)
		var killer sync.WaitGroup
		killer.Go(func() {
			time.Sleep(time.Second)
			leader.Kill()
		})
		unconditional := newRecordWrite(pointer.RecordWrite{Key: "key", ExpectedRevision: pointer.AnyRevision})
		require.EqualValues(f.t, 2, f.mustCommit(unconditional).Index)
		require.EqualValues(f.t, 3, f.incrementCounter().Index)
		killer.Wait()
	})
}

func TestOutcomeIsUnknownOnlyForSentTransactions(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		f.incrementCounter()
		f.Network.SetReachable(f.waitForLeader().Name, clientAddress, false)
		ctx, cancel := context.WithTimeout(f.t.Context(), time.Second)
		defer cancel()
		errs := make([]error, 20)
		var callers sync.WaitGroup
		for i := range errs {
			callers.Go(func() {
				time.Sleep(time.Duration(i) * time.Millisecond)
				timeout := time.Second - time.Duration(2*i)*time.Millisecond
				if i == len(errs)-1 {
					timeout = time.Microsecond // It ends while it is queued.
				}
				ctx, cancel := context.WithTimeout(ctx, timeout)
				defer cancel()
				_, errs[i] = f.client.Commit(ctx, newSwap(id.Identity{byte(i)}, 0, 1))
			})
		}
		callers.Wait()
		f.Network.Heal()
		f.waitUntilHealthy(5)
		for i, err := range errs {
			expected := errkind.OutcomeUnknown
			if f.readPointer(id.Identity{byte(i)}).Version.IsZero() {
				expected = errkind.Unavailable
			}
			require.ErrorIs(f.t, err, expected)
		}
		require.ErrorIs(f.t, errs[0], errkind.OutcomeUnknown)
		require.ErrorIs(f.t, errs[19], errkind.Unavailable)
	})
}

func TestWithoutAMajority(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		first, last := f.incrementCounter(), f.incrementCounter()
		for _, member := range f.listFollowers()[:3] {
			member.Kill()
		}
		time.Sleep(time.Millisecond)
		require.ErrorIs(f.t, f.tryCommit(newSwap(f.identity, 2, 3)), errkind.Unavailable)
		require.Zero(f.t, measureDuration(func() {
			_, _, err := f.client.Read(f.newContext(), nil)
			require.ErrorContains(f.t, err, "the ring has no majority: 2 of its 5 members answer")
		}))

		f.client = f.NewClient(nil)
		require.Less(f.t, measureDuration(func() {
			lastKnown, err := f.client.GetLastKnown(f.newContext())
			require.NoError(f.t, err)
			require.Equal(f.t, last, lastKnown)
			index, err := f.client.ResolveTime(f.newContext(), first.Time)
			require.NoError(f.t, err)
			f.requireCounterAt(index, 1)
			require.Len(f.t, f.scanRetained(last.Index), 2)
		}), 100*time.Millisecond)
	})
}

func TestLastKnownIsNeverOlderThanObserved(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		f.incrementCounter()
		lagging := f.listFollowers()[0]
		f.partition(lagging.Name)
		f.incrementCounter()
		f.Network.Heal()
		f.partition(lagging.Name, clientAddress)
		_, err := f.client.GetLastKnown(f.newContext())
		require.ErrorIs(f.t, err, errkind.Unavailable)
	})
}

func newRestartedClient(f *fixture, earlierIndex id.CommitIndex, onMissing func(id.CommitIndex)) *ringclient.Client {
	endpoint := f.Network.NewEndpoint("restarted", rpc.RolePeer)
	client := ringclient.New(ringclient.Config{Transport: endpoint, Addresses: f.GetAddresses(), EarlierIndex: earlierIndex, OnEarlierIndexMissing: onMissing})
	f.t.Cleanup(func() { client.Close(); _ = endpoint.Close() })
	return client
}

func TestLastKnownIsNeverOlderThanEarlierIndex(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		f.incrementCounter()
		lagging := f.listFollowers()[0]
		f.partition(lagging.Name)
		f.incrementCounter()
		client := newRestartedClient(f, f.client.GetObservedIndex(), nil)
		f.Network.Heal()
		f.partition(lagging.Name, "restarted")
		_, err := client.GetLastKnown(f.newContext())
		require.ErrorAs(f.t, err, new(*pointer.LaggingError))
	})
}

func TestEarlierIndexOfAnotherRingIsDiscarded(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		f.incrementCounter()
		var reportedIndexes []id.CommitIndex
		client := newRestartedClient(f, 1<<40, func(newest id.CommitIndex) { reportedIndexes = append(reportedIndexes, newest) })
		for range 2 {
			_, index, err := client.Read(f.newContext(), nil)
			require.NoError(f.t, err)
			require.Equal(f.t, []id.CommitIndex{index}, reportedIndexes)
		}
		lastKnown, err := client.GetLastKnown(f.newContext())
		require.NoError(f.t, err)
		require.Equal(f.t, reportedIndexes[0], lastKnown.Index)
	})
}

// newLogFaultOptions calls inject before each write to a member's log.
func newLogFaultOptions(memberCount int, inject func(*ringtest.Member) error) ringtest.Options {
	return ringtest.Options{MemberCount: memberCount, WrapFS: func(member *ringtest.Member, disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWriteAt && disk.PathDir(operation.Path) == ringtest.DataDirectory+"/log" {
				return inject(member)
			}
			return nil
		}))
	}}
}

func TestLeaderWithAFaultyDiskIsReplaced(t *testing.T) {
	for name, fault := range map[string]func() error{
		"full": func() error { return syscall.ENOSPC },
		"slow": func() error { time.Sleep(10 * time.Second); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			var faulty atomic.Pointer[ringtest.Member]
			runWithRing(t, newLogFaultOptions(3, func(member *ringtest.Member) error {
				if faulty.Load() == member {
					return fault()
				}
				return nil
			}), func(f *fixture) {
				f.incrementCounter()
				faulty.Store(f.waitForLeader())
				require.Less(f.t, measureDuration(func() {
					for range 100 {
						f.incrementCounter()
					}
				}), 2*time.Second)
				faulty.Store(nil)
				f.waitUntilHealthy(3)
			})
		})
	}
}

func TestOverloadCausesNoErrorAndNoElection(t *testing.T) {
	runWithRing(t, newLogFaultOptions(3, func(*ringtest.Member) error { time.Sleep(100 * time.Millisecond); return nil }), func(f *fixture) {
		term := f.waitUntilHealthy(3).Members[0].Term
		transaction := newRecordWrite(pointer.RecordWrite{Key: "key", ExpectedRevision: pointer.AnyRevision, Value: make([]byte, 4<<20)})
		var callers sync.WaitGroup
		for range 22 { // more bytes than the leader queues
			client := f.NewClient(nil)
			callers.Go(func() {
				_, err := client.Commit(f.t.Context(), transaction)
				assert.NoError(f.t, err)
			})
		}
		callers.Wait()
		status := f.waitUntilHealthy(3)
		require.EqualValues(f.t, 22, status.CommitIndex)
		require.Equal(f.t, term, status.Members[0].Term)
	})
}
