package election

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/ring/recovery"
)

var testLimits = Limits{SilentTicks: 3, MinorityTicks: 2, FirstDelay: time.Second, Stagger: time.Minute, MinBackoff: time.Hour, MaxBackoffDoubling: 2}

type fakeTimer struct{ delay time.Duration }

func (f *fakeTimer) Reset(delay time.Duration) bool {
	f.delay = delay
	return true
}

// newFollower returns member 3 of three, in term 5 of leaderID.
func newFollower(leaderID uint64) (*Machine, *fakeTimer, View) {
	timer := &fakeTimer{}
	return NewMachine(3, testLimits, timer), timer, View{Term: 5, LeaderID: leaderID, Voters: []uint64{1, 2, 3}, IsVerified: true}
}

func TestSilentLeaderIsForgotten(t *testing.T) {
	machine, timer, view := newFollower(1)
	for range 3 {
		machine.HandleLeaderMessage()
		require.Equal(t, NoAction, machine.HandleTick(view))
		require.Equal(t, NoAction, machine.HandleTick(view))
	}
	require.Equal(t, ForgetLeader, machine.HandleTick(view))
	require.Equal(t, time.Second+time.Minute, timer.delay, "member 2 campaigns first")
}

func TestLeaderWithoutAnActiveMajorityStepsDown(t *testing.T) {
	machine, _, view := newFollower(3)
	for _, view.ActiveVoterCount = range []int{2, 1, 2, 1} {
		require.Equal(t, TickLeader, machine.HandleTick(view))
	}
	require.Equal(t, StepDown, machine.HandleTick(view))
	require.Zero(t, machine.CountLeaderlessTicks())
	view.LeaderID = 0
	machine.HandleTick(view)
	require.Equal(t, 1, machine.CountLeaderlessTicks())
}

func TestOnlyTheLeadersDisconnectionStartsAnElection(t *testing.T) {
	machine, timer, view := newFollower(1)
	require.Equal(t, NoAction, machine.HandleDisconnection(2, view))
	require.Zero(t, timer.delay)
	require.Equal(t, ForgetLeader, machine.HandleDisconnection(1, view))
	require.Positive(t, timer.delay)
}

func TestBackoffDoublesUpToItsLimit(t *testing.T) {
	machine, timer, view := newFollower(0)
	for _, expected := range []time.Duration{time.Hour, 2 * time.Hour, 4 * time.Hour, 4 * time.Hour} {
		require.Equal(t, Campaign, machine.HandleTimeout(view))
		machine.HandleTick(view)
		require.GreaterOrEqual(t, timer.delay, expected)
		require.Less(t, timer.delay, 2*expected)
	}
}

func TestConditionsThatPreventACampaign(t *testing.T) {
	for name, change := range map[string]func(*View){
		"leader":     func(view *View) { view.LeaderID = 1 },
		"unverified": func(view *View) { view.IsVerified = false },
		"damaged":    func(view *View) { view.IsDamaged = true },
		"slow log":   func(view *View) { view.IsLogSlow = true },
		"learner":    func(view *View) { view.Voters = []uint64{1, 2} },
		"floor":      func(view *View) { view.Fence.Floor = recovery.Position{Term: 1, Index: 1} },
	} {
		machine, _, view := newFollower(0)
		change(&view)
		require.Equal(t, NoAction, machine.HandleTimeout(view), name)
	}
}

func TestVoteRequests(t *testing.T) {
	machine, timer, view := newFollower(0)
	view.Fence.Term = 6
	require.Equal(t, Verdict{MinimumTerm: 4, IsRefused: true}, machine.HandleVoteRequest(VoteRequest{IsPreVote: true, Term: 5}, view))
	require.Equal(t, Verdict{MinimumTerm: 6, IsAdmitted: true}, machine.HandleVoteRequest(VoteRequest{IsPreVote: true, Term: 7}, view))
	require.Equal(t, Verdict{}, machine.HandleVoteRequest(VoteRequest{Term: 6}, view))
	require.Zero(t, timer.delay)
	require.Equal(t, Verdict{IsAdmitted: true}, machine.HandleVoteRequest(VoteRequest{Term: 7}, view))
	require.GreaterOrEqual(t, timer.delay, time.Hour)
}
