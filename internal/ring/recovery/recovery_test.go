package recovery

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

var isLongRun = flag.Bool("recovery.long", false, "also search the larger models, which takes minutes")

// searchStates visits every reachable state. After a violation it returns the steps that lead to it, and its description.
func (m *model) searchStates() (stateCount int, counterexample []string) {
	seed, visited := maphash.MakeSeed(), map[uint64]struct{}{}
	var explore func(state modelState)
	explore = func(state modelState) {
		if violation := m.findViolation(&state); violation != "" {
			counterexample = []string{violation}
		}
		for i := 0; i < m.memberCount && counterexample == nil; i++ {
			m.visitSuccessors(&state, i, func(step string, next modelState) {
				if counterexample != nil || next == state {
					return
				}
				fingerprint := maphash.Comparable(seed, m.sortMembers(&next))
				if _, isVisited := visited[fingerprint]; !isVisited {
					visited[fingerprint] = struct{}{}
					if explore(next); counterexample != nil {
						counterexample = append(counterexample, fmt.Sprintf("%d %s", i, step))
					}
				}
			})
		}
	}
	explore(m.newInitialState())
	slices.Reverse(counterexample)
	return len(visited), counterexample
}

func TestEveryReachableStateIsSafe(t *testing.T) {
	models := map[string]model{
		"three members, one rollback":             {memberCount: 3, maxTerm: 5, maxCampaigns: 3, maxLosses: 1},
		"three members, a rollback and a restart": {memberCount: 3, maxTerm: 4, maxCampaigns: 1, maxLosses: 1, maxRestarts: 1, lowersFloors: true},
		"three members, two empty disks":          {memberCount: 3, maxTerm: 4, maxCampaigns: 2, maxLosses: 2, isLossDetected: true},
		"four members, one rollback":              {memberCount: 4, maxTerm: 3, maxCampaigns: 2, maxLosses: 1},
		"five members, one rollback":              {memberCount: 5, maxTerm: 3, maxCampaigns: 1, maxLosses: 1, lowersFloors: true},
	}
	if *isLongRun {
		models["three members, power loss with one rollback"] = model{memberCount: 3, maxTerm: 5, maxCampaigns: 1, maxLosses: 1, maxRestarts: 2}
		models["five members, one rollback, two elections"] = model{memberCount: 5, maxTerm: 4, maxCampaigns: 2, maxLosses: 1}
	}
	for name, checked := range models {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checked.advance = func(poll *Poll, round Round) (Fence, bool) {
				round.AcceptsUnverified = true
				return poll.Advance(round)
			}
			stateCount, counterexample := checked.searchStates()
			require.Empty(t, counterexample)
			t.Logf("%d states", stateCount)
		})
	}
}

func TestWeakerRulesAreUnsafe(t *testing.T) {
	for name, weakened := range map[string]model{
		"the disk is trusted": {advance: func(*Poll, Round) (Fence, bool) { return Fence{}, true }},
		"the fence has no floor": {advance: func(poll *Poll, round Round) (Fence, bool) {
			fence, isDone := poll.Advance(round)
			return Fence{Term: fence.Term}, isDone
		}},
		"the polled members keep their terms": {advance: func(_ *Poll, round Round) (fence Fence, isDone bool) {
			for _, report := range round.Others {
				fence = fence.Merge(Fence{Term: report.Term + 1, Floor: report.Last})
			}
			return fence, round.isSufficient()
		}},
		"a leader with a majority of the others is enough": {advance: func(_ *Poll, round Round) (Fence, bool) {
			isSufficient := round.isSufficient()
			round.Voters = round.Voters[:0]
			for _, report := range round.Others {
				round.Voters = append(round.Voters, report.MemberID)
			}
			leader, isFound := round.findUndisputedLeader()
			return Fence{Term: leader.Term, Floor: leader.Last}, isFound && isSufficient
		}},
		"terms rise without pre-votes": {advance: (*Poll).Advance, skipsPreVote: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			weakened.memberCount, weakened.maxTerm, weakened.maxCampaigns, weakened.maxLosses = 5, 3, 1, 1
			_, counterexample := weakened.searchStates()
			require.NotEmpty(t, counterexample)
			t.Logf("%q", counterexample)
		})
	}
}

func TestPendingMembershipChangeNeedsOneMoreOfAnEvenNumberOfVoters(t *testing.T) {
	round := Round{Voters: []uint64{1, 2, 3, 4, 5, 6}, Own: Report{MemberID: 1}, Others: []Report{{MemberID: 2}, {MemberID: 3}, {MemberID: 4}}, AcceptsUnverified: true}
	require.True(t, round.isSufficient())
	round.Others[0].HasPendingMembershipChange = true
	require.False(t, round.isSufficient())
	round.Others = append(round.Others, Report{MemberID: 5})
	require.True(t, round.isSufficient())
}

// One of the three may be rolled back, and the absent member may be the only one that still has a commit.
func TestDamagedMemberDoesNotRelyOnUnverifiedOnes(t *testing.T) {
	round := Round{Voters: []uint64{1, 2, 3, 4, 5}, Own: Report{MemberID: 1}, Others: []Report{{MemberID: 2}, {MemberID: 3}, {MemberID: 4}}, AcceptsUnverified: true}
	require.True(t, round.isSufficient())
	round.Own.IsDamaged = true
	require.False(t, round.isSufficient())
}
