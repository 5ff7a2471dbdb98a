package ring_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
)

func newRecordWrite(writes ...pointer.RecordWrite) *pointer.Transaction {
	return &pointer.Transaction{RecordWrites: writes}
}

func TestTransactionAppliesWhollyOrNotAtAll(t *testing.T) {
	for _, memberCount := range []int{1, 2, 3, 7} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			runWithRing(t, ringtest.Options{MemberCount: memberCount}, func(f *fixture) {
				first, other := f.incrementCounter(), id.NewIdentity()
				current := pointer.Pointer{Version: newVersion(1), Index: 1, UnixNano: first.Time.UnixNano()}
				require.Equal(f.t, current, f.readPointer(f.identity))

				transaction := newSwap(other, 0, 7)
				transaction.Conditions = []pointer.Condition{{Identity: f.identity, Expected: newVersion(2)}}
				transaction.RecordWrites = []pointer.RecordWrite{{Key: "lock", ExpectedRevision: 5}}
				err := f.tryCommit(transaction)
				require.ErrorIs(f.t, err, errkind.Stale)
				require.Equal(f.t, &pointer.ConflictError{Pointers: map[id.Identity]pointer.Pointer{f.identity: current}, RecordKeys: []string{"lock"}}, err)
				require.Zero(f.t, f.readPointer(other))

				transaction.Conditions[0].Expected, transaction.RecordWrites[0].ExpectedRevision = newVersion(1), 0
				require.EqualValues(f.t, 2, f.mustCommit(transaction).Index)
				require.Equal(f.t, newVersion(7), f.readPointer(other).Version)
				require.Equal(f.t, current, f.readPointer(f.identity))
			})
		})
	}
}

func TestTransactionLimits(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		transaction := &pointer.Transaction{}
		var identities []id.Identity
		for i := range pointer.MaxTransactionSize + 1 {
			identities = append(identities, id.NewIdentity())
			transaction.Swaps = append(transaction.Swaps, pointer.Swap{Identity: identities[i], New: newVersion(uint64(i + 1))})
		}
		require.ErrorIs(f.t, f.tryCommit(transaction), errkind.TooLarge)
		require.ErrorIs(f.t, f.tryCommit(&pointer.Transaction{Swaps: slices.Repeat(transaction.Swaps[:1], 2)}), errkind.Invalid)
		require.ErrorIs(f.t, f.tryCommit(newRecordWrite(pointer.RecordWrite{})), errkind.Invalid)

		transaction.Swaps = transaction.Swaps[:pointer.MaxTransactionSize]
		f.mustCommit(transaction)
		pointers, _, err := f.client.Read(f.newContext(), identities[:pointer.MaxTransactionSize])
		require.NoError(f.t, err)
		require.True(f.t, slices.EqualFunc(pointers, transaction.Swaps, func(read pointer.Pointer, swap pointer.Swap) bool { return read.Version == swap.New }))
	})
}

func TestConcurrentCallsShareRequests(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		const callerCount = 1000
		endpoint := f.Network.NewEndpoint("peer", rpc.RolePeer)
		defer endpoint.Close()
		client := f.NewClient(endpoint)
		indexes := make([]id.CommitIndex, callerCount)
		var callers sync.WaitGroup
		for i := range uint64(callerCount) {
			callers.Go(func() {
				identity := id.NewIdentity()
				_, err := client.Commit(f.t.Context(), newSwap(identity, i%2, i+1))
				if i%2 == 1 {
					assert.ErrorIs(f.t, err, errkind.Stale)
					_, err = client.Commit(f.t.Context(), newSwap(identity, 0, i+1))
				}
				assert.NoError(f.t, err)
				if pointers, _, err := client.Read(f.t.Context(), []id.Identity{identity}); assert.NoError(f.t, err) {
					assert.Equal(f.t, newVersion(i+1), pointers[0].Version)
					indexes[i] = pointers[0].Index
				}
			})
		}
		callers.Wait()
		slices.Sort(indexes)
		require.EqualValues(f.t, callerCount, indexes[callerCount-1])
		require.Len(f.t, slices.Compact(indexes), callerCount)
		require.Less(f.t, endpoint.GetTrafficByMethod()[ringpb.MethodCommit.Name].SentMessages, uint64(20))
		require.Less(f.t, endpoint.GetTrafficByMethod()[ringpb.MethodRead.Name].SentMessages, uint64(20))
	})
}

func TestRoundTripCounts(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		f.incrementCounter()
		require.Equal(f.t, 4*oneWayDelay, measureDuration(func() { f.incrementCounter() }))
		require.Equal(f.t, 2*oneWayDelay, measureDuration(func() { f.readPointer(f.identity) }))
	})
}

func TestOperationIsSettledOnce(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		requestID, release := f.NewClient(nil).NewRequestID()
		transaction := newSwap(f.identity, 0, 1)
		transaction.Operations = []pointer.Operation{{ID: requestID, Outcome: errkind.Exists}}
		commit := f.mustCommit(transaction)
		getSettlement := func() pointer.Settlement {
			duplicate, isDuplicate := errors.AsType[*pointer.DuplicateError](f.tryCommit(transaction))
			require.True(f.t, isDuplicate)
			return duplicate.Settlements[requestID]
		}
		f.waitForLeader().Kill()
		require.Equal(f.t, pointer.Settlement{Commit: commit, Outcome: errkind.Exists}, getSettlement())
		release()
		time.Sleep(2 * time.Second)
		require.Equal(f.t, pointer.Settlement{Outcome: errkind.Canceled}, getSettlement())
	})
}

func TestRecords(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		commit := f.mustCommit(newRecordWrite(
			pointer.RecordWrite{Key: "a/\xff", Value: []byte("value"), PinnedVersions: []id.Version{newVersion(3)}},
			pointer.RecordWrite{Key: "a/lease", TimeToLive: 10 * time.Second},
			pointer.RecordWrite{Key: "b"},
		))
		expected := pointer.Record{Key: "a/\xff", Value: []byte("value"), Revision: commit.Index, Time: commit.Time, PinnedVersions: []id.Version{newVersion(3)}}
		records, err := f.client.ReadRecords(f.newContext(), []string{"a/\xff", "missing"})
		require.NoError(f.t, err)
		require.Equal(f.t, []pointer.Record{expected, {Key: "missing"}}, records)

		checkLease := newRecordWrite(pointer.RecordWrite{Action: pointer.CheckRecord, Key: "a/lease", ExpectedRevision: commit.Index})
		time.Sleep(9900 * time.Millisecond)
		f.mustCommit(checkLease)
		time.Sleep(100 * time.Millisecond)
		require.ErrorIs(f.t, f.tryCommit(checkLease), errkind.Stale)
		for _, lastKnown := range []bool{false, true} {
			records, err = f.client.ListRecords(f.newContext(), "a/", lastKnown)
			require.NoError(f.t, err)
			require.Equal(f.t, []pointer.Record{expected}, records)
		}

		f.mustCommit(newRecordWrite(pointer.RecordWrite{Action: pointer.DeleteRecord, Key: "b", ExpectedRevision: pointer.AnyRevision}))
		for i := range 5 {
			f.mustCommit(newRecordWrite(pointer.RecordWrite{Key: fmt.Sprint("b", i), Value: make([]byte, 3<<20)}))
		}
		records, err = f.client.ListRecords(f.newContext(), "b", false)
		require.NoError(f.t, err)
		require.Equal(f.t, 5, len(records), "a list of several pages")
	})
}

func TestEpochs(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		collector := f.NewClient(nil)
		_, err := collector.AdvanceEpoch(f.newContext(), 0)
		require.NoError(f.t, err)
		f.incrementCounter() // with the stamp of the previous epoch
		_, err = collector.AdvanceEpoch(f.newContext(), 0)
		require.ErrorIs(f.t, err, errkind.Stale)
		_, err = collector.AdvanceEpoch(f.newContext(), 1)
		require.NoError(f.t, err)

		require.ErrorIs(f.t, f.tryCommit(newSwap(f.identity, 1, 2)), pointer.ErrEpochExpired)
		require.EqualValues(f.t, 2, f.client.GetEpoch())
		require.ErrorIs(f.t, f.tryCommit(newRecordWrite(pointer.RecordWrite{Key: "pin", PinnedVersions: []id.Version{newVersion(1)}})), pointer.ErrEpochExpired)
		f.mustCommit(newSwap(f.identity, 1, 0)) // a deletion relies on no block
	})
}
