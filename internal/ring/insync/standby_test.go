package insync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// newSet lists each member in the incarnation that equals its ID.
func newSet(index uint64, memberIDs ...uint64) *ringpb.InSyncSet {
	set := &ringpb.InSyncSet{LogTerm: 1, LogIndex: index}
	for _, memberID := range memberIDs {
		set.Members = append(set.Members, &ringpb.Participant{MemberId: memberID, Incarnation: memberID})
	}
	return set
}

func newEntry(term, index uint64, payload *ringpb.Entry) []*raftpb.Entry {
	data, _ := payload.MarshalVT()
	return []*raftpb.Entry{{Term: &term, Index: &index, Data: data}}
}

func newWrite(identity id.Identity) *ringpb.Entry {
	transaction := ringpb.EncodeTransaction(&pointer.Transaction{Swaps: []pointer.Swap{{Identity: identity}}})
	batch, _ := (&ringpb.Batch{Session: make([]byte, ringpb.SessionSize), Transactions: []*ringpb.Transaction{transaction}}).MarshalVT()
	return &ringpb.Entry{Batches: [][]byte{batch}}
}

func newPosition(term, index uint64) recovery.Position {
	return recovery.Position{Term: term, Index: index}
}

func TestStandbyNeedsEverySetAndConfirmsNothingUnderAPeersLease(t *testing.T) {
	now, first, second := time.Hour, newSet(1, 2), newSet(2, 2)
	tail := NewTail(newPosition(1, 1), first)
	standby := NewStandby(2, 2, tail, func() time.Duration { return now })
	standby.RecordLease(first, now+time.Second)
	require.True(t, standby.MayAnswer())
	require.False(t, NewStandby(2, 7, tail, standby.clock).IsListed())

	tail.Append(newEntry(1, 2, &ringpb.Entry{InSyncSet: second}))
	require.False(t, standby.MayAnswer())
	standby.RecordLease(second, now+lease.MaxWait)
	require.True(t, standby.MayAnswer())
	require.False(t, standby.GrantPeerLease(), "it would outlast the witnesses' leases")
	standby.RecordLease(second, now+time.Second)
	require.True(t, standby.GrantPeerLease())
	require.False(t, standby.Confirm(1, newPosition(1, 2)))

	now += lease.MaxWait
	require.True(t, standby.Confirm(1, newPosition(1, 2)))
	require.False(t, standby.MayAnswer(), "the leader may still answer without that entry")
	now += lease.MaxWait
	require.True(t, standby.MayAnswer())
	now += time.Second
	require.False(t, standby.MayAnswer())
}

func TestOnlyConfirmedEntriesAreUndecided(t *testing.T) {
	tail := NewTail(newPosition(1, 1), newSet(1, 2))
	for index := range uint64(3) {
		tail.Append(newEntry(1, index+2, newWrite(id.Identity{byte(index + 2)})))
	}
	tail.Append(newEntry(1, 5, &ringpb.Entry{InSyncSet: newSet(5)}))
	tail.confirm(newPosition(1, 3))
	require.Equal(t, map[id.Identity]bool{{2}: true, {3}: true}, tail.GetUndecided(1).Keys)

	tail.Append(newEntry(2, 3, &ringpb.Entry{}))
	require.Equal(t, map[id.Identity]bool{{2}: true}, tail.GetUndecided(1).Keys)
	require.Zero(t, tail.GetConfirmed())
	require.Len(t, tail.ListSets(), 1)
	tail.RemoveApplied(newPosition(1, 2))
	require.False(t, tail.GetUndecided(2).HasTransactions)
}

func TestGateHoldsAcknowledgementsForListedMembers(t *testing.T) {
	now, set, voters := time.Hour, newSet(1, 2, 3), []uint64{1, 2, 3}
	gate := NewGate(1, NewTail(newPosition(1, 1), set), Limits{}, func() time.Duration { return now })
	gate.HandleSync(5)
	gate.HandleConfirmation(2, 2, 5, voters, time.Time{})
	gate.HandleConfirmation(3, 9, 5, voters, time.Time{}) // another incarnation
	require.EqualValues(t, 1, gate.HandleAcknowledgement(2, 5, 1))
	require.False(t, gate.IsOverdue())
	now += lease.Duration
	require.True(t, gate.IsOverdue())

	gate.FinishExclusion(Exclusion{set, set.Members[1]})
	released := map[uint64]uint64{}
	gate.ReleaseAcknowledgements(1, func(memberID, index uint64) { released[memberID] = index })
	require.Equal(t, map[uint64]uint64{2: 5}, released)
	gate.HandleApply(5)
	require.False(t, gate.IsOverdue())
}

func TestDecisionNeedsAMajorityOfTheDisks(t *testing.T) {
	const leaderID = 1
	voters, sets, own := []uint64{1, 2, 3, 4, 5}, []*ringpb.InSyncSet{newSet(1, 1, 2, 3, 4)}, Confirmation{2, 2, newPosition(3, 9)}
	for name, testCase := range map[string]struct {
		others                 []Confirmation
		expectedIndex          uint64
		expectedExclusionCount int
	}{
		"alone":                    {nil, 0, 3},
		"another has more":         {[]Confirmation{{3, 3, newPosition(3, 12)}}, 9, 2},
		"another has less":         {[]Confirmation{{3, 3, newPosition(3, 7)}}, 7, 2},
		"another term":             {[]Confirmation{{3, 3, newPosition(4, 12)}}, 0, 3},
		"an unlisted member":       {[]Confirmation{{5, 5, newPosition(3, 9)}}, 9, 3},
		"a listed member has less": {[]Confirmation{{3, 3, newPosition(3, 9)}, {4, 4, newPosition(3, 8)}}, 8, 1},
	} {
		index, exclusions := PlanDecision(own.Position, leaderID, append(testCase.others, own), voters, sets)
		require.Equal(t, testCase.expectedIndex, index, name)
		require.Len(t, exclusions, testCase.expectedExclusionCount, name)
	}
}
