package insync

import (
	"slices"

	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// Confirmation is the last entry that one run of a member has confirmed.
type Confirmation struct {
	MemberID, Incarnation uint64
	Position              recovery.Position
}

// Exclusion names a listed member of one set.
type Exclusion struct {
	Set    *ringpb.InSyncSet
	Member *ringpb.Participant
}

// getMajorityIndex returns the highest index that most of voters have reached.
func getMajorityIndex(voters []uint64, getIndex func(memberID uint64) uint64) uint64 {
	indexes := make([]uint64, 0, 16)
	for _, voterID := range voters {
		indexes = append(indexes, getIndex(voterID))
	}
	slices.Sort(indexes)
	return indexes[(len(indexes)-1)/2]
}

// PlanDecision returns the index up to which a member without a leader may commit, once exclusions are complete. It has
// confirmed the entry at own to leaderID. confirmations are those of durable entries, and include its own.
//
// That leader had synced each confirmed entry. With it, the rest of the members that survive the loss of a bare majority
// are again a majority, so the one that has confirmed least can commit all that it has confirmed.
func PlanDecision(own recovery.Position, leaderID uint64, confirmations []Confirmation, voters []uint64, sets []*ringpb.InSyncSet) (index uint64, exclusions []Exclusion) {
	byMemberID := map[uint64]Confirmation{}
	for _, confirmation := range confirmations {
		if confirmation.Position.Term == own.Term {
			byMemberID[confirmation.MemberID] = confirmation
		}
	}
	index = min(own.Index, getMajorityIndex(voters, func(memberID uint64) uint64 {
		if memberID == leaderID {
			return own.Index
		}
		return byMemberID[memberID].Position.Index
	}))
	for _, set := range sets {
		for _, member := range set.Members {
			if confirmation := byMemberID[member.MemberId]; confirmation.Incarnation == member.Incarnation {
				index = min(index, confirmation.Position.Index)
			} else {
				exclusions = append(exclusions, Exclusion{set, member})
			}
		}
	}
	return index, exclusions
}
