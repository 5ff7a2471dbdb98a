package recovery

import (
	"fmt"
	"math/bits"
	"testing"

	"github.com/stretchr/testify/require"
)

// The model in model_test.go has fixed voters, and its argument needs a sufficient round to meet every majority that includes the
// polling member. This one checks that across a membership change which that member has forgotten. Member 0 polls, and nobody
// that it reaches has applied the change, or it would poll the new voters instead.

// memberSet has bit i set if it contains member i.
type memberSet uint8

const maxMembershipSet = memberSet(1<<7 - 1)

func (s memberSet) isMajorityOf(voters memberSet) bool {
	return s&^voters == 0 && 2*bits.OnesCount8(uint8(s)) > bits.OnesCount8(uint8(voters))
}

// listMajorities returns every majority of voters.
func listMajorities(voters memberSet) (majorities []memberSet) {
	for set := range maxMembershipSet + 1 {
		if set.isMajorityOf(voters) {
			majorities = append(majorities, set)
		}
	}
	return majorities
}

// newMembershipRound has a verified report from each of reporters. Those in holders have the change in their log.
func newMembershipRound(voters, reporters, holders memberSet) (round Round) {
	round.Own.IsDamaged = true
	for member := range uint64(bits.Len8(uint8(voters))) {
		if voters&(1<<member) != 0 {
			round.Voters = append(round.Voters, member)
		}
		if reporters&(1<<member) != 0 {
			round.Others = append(round.Others, Report{MemberID: member, IsVerified: true, HasPendingMembershipChange: holders&(1<<member) != 0})
		}
	}
	return round
}

// findMissedMajority returns the empty string if each sufficient round meets every majority with member 0, before and after the
// committed addition or removal of any one voter. It also returns the number of sufficient rounds.
func findMissedMajority(voters memberSet, isSufficient func(Round) bool) (counterexample string, roundCount int) {
	oldMajorities := listMajorities(voters)
	for changed := range bits.Len8(uint8(maxMembershipSet)) {
		nextVoters := voters ^ 1<<changed
		majorities := append(listMajorities(nextVoters), oldMajorities...)
		for _, holders := range oldMajorities {
			for reporters := range voters + 1 {
				if reporters&^(voters&^1) != 0 || !isSufficient(newMembershipRound(voters, reporters, holders)) {
					continue
				}
				roundCount++
				for _, majority := range majorities {
					if majority&1 != 0 && majority&reporters == 0 {
						return fmt.Sprintf("voters %b become %b with the acknowledgements of %b; reporters %b miss the majority %b",
							voters, nextVoters, holders, reporters, majority), roundCount
					}
				}
			}
		}
	}
	return "", roundCount
}

func TestSufficientRoundMeetsEveryMajorityAcrossAMembershipChange(t *testing.T) {
	for lastMember := 2; lastMember < bits.Len8(uint8(maxMembershipSet)); lastMember++ {
		withPoller := memberSet(1<<(lastMember+1) - 1)
		for _, voters := range []memberSet{withPoller, withPoller &^ 1} {
			counterexample, roundCount := findMissedMajority(voters, Round.isSufficient)
			require.Empty(t, counterexample)
			require.Positive(t, roundCount, "voters %b", voters)
		}
	}
}

func TestIgnoringAPendingMembershipChangeMissesAMajority(t *testing.T) {
	counterexample, _ := findMissedMajority(0b1111, func(round Round) bool {
		for index := range round.Others {
			round.Others[index].HasPendingMembershipChange = false
		}
		return round.isSufficient()
	})
	require.NotEmpty(t, counterexample)
}
