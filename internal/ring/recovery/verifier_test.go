package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestVerifierWaitsForAbsentVotersBeforeItReliesOnRestartedOnes(t *testing.T) {
	startTime := time.Unix(0, 0)
	verifier := NewVerifier(Limits{MinRoundTimeout: time.Second, MaxRoundTimeout: time.Minute, RetryDelay: time.Millisecond, AbsentVoterTimeout: time.Hour}, startTime)
	newRound := func(term uint64) Round {
		return Round{Voters: []uint64{1, 2, 3, 4, 5}, Own: Report{MemberID: 1, Term: term}, Others: []Report{{MemberID: 2, Term: term}, {MemberID: 3, Term: term}, {MemberID: 4, Term: term}}}
	}
	_, timeout := verifier.PlanRound(startTime)
	require.Equal(t, time.Second, timeout)
	require.Equal(t, Outcome{RetryDelay: time.Millisecond}, verifier.HandleRound(newRound(7), startTime.Add(time.Hour-1)))

	now := startTime.Add(time.Hour)
	require.Equal(t, Outcome{}, verifier.HandleRound(newRound(7), now))
	minimumTerm, timeout := verifier.PlanRound(now)
	require.EqualValues(t, 8, minimumTerm)
	require.Equal(t, time.Minute, timeout)
	require.Equal(t, Outcome{IsDone: true, Fence: Fence{Term: 8}}, verifier.HandleRound(newRound(8), now))

	verifier.HandleMembershipChange()
	minimumTerm, _ = verifier.PlanRound(now)
	require.Zero(t, minimumTerm)
}
