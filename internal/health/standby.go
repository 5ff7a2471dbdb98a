package health

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Witness is a peer that lets a ring member answer current reads without a majority.
type Witness struct {
	Name        string `json:"name"`
	Address     string `json:"address"`
	IsReachable bool   `json:"is_reachable"` // it answers the ring, and has not restarted since it was selected
}

// MinorityReads says whether the current tree is readable without a majority: now, if the ring has no leader, and otherwise
// whichever bare majority fails.
type MinorityReads struct {
	IsAvailable bool   `json:"is_available"`
	Reason      string `json:"reason,omitempty"` // why not, or what limits them
}

// AssessMinorityReads derives Ring.MinorityReads from the members and witnesses.
func (r *Ring) AssessMinorityReads() MinorityReads {
	if r.Leader == "" {
		return r.assessStandbys()
	}
	voterCount, reachableCount := 0, r.CountReachableWitnesses()
	var outOfSync []string
	for _, member := range r.Members {
		if member.IsVoter {
			voterCount++
			if !member.IsInSync {
				outOfSync = append(outOfSync, member.Name)
			}
		}
	}
	switch survivorCount := (voterCount - 1) / 2; {
	case survivorCount == 0:
		return MinorityReads{Reason: "the ring has fewer than three members"}
	case len(r.Witnesses) == 0:
		return MinorityReads{Reason: "the ring has no witnesses, which need running peers and a completed upgrade (`pumalo ring nodes`)"}
	case reachableCount <= len(r.Witnesses)/2:
		return MinorityReads{Reason: fmt.Sprintf("only %d of the %d witnesses answer", reachableCount, len(r.Witnesses))}
	case len(outOfSync) >= survivorCount:
		return MinorityReads{Reason: "these members are not in sync: " + formatNames(outOfSync)}
	}
	return MinorityReads{IsAvailable: true}
}

func (r *Ring) assessStandbys() MinorityReads {
	if slices.ContainsFunc(r.Members, func(member RingMember) bool { return member.IsStandby && !member.HasUndecided }) {
		return MinorityReads{IsAvailable: true}
	}
	var reasons []string
	for _, member := range r.Members {
		if member.IsStandby {
			return MinorityReads{IsAvailable: true, Reason: "a change was in flight when the majority was lost, which blocks what it changes, `pumalo run` and `--at now`"}
		}
		if member.StandbyProblem != "" {
			reasons = append(reasons, member.Name+" "+member.StandbyProblem)
		}
	}
	return MinorityReads{Reason: cmp.Or(strings.Join(reasons, "; "), "no member that answers has asked the witnesses yet")}
}

// CountReachableWitnesses returns the number of witnesses that answer.
func (r *Ring) CountReachableWitnesses() int {
	return len(slices.DeleteFunc(slices.Clone(r.Witnesses), func(witness Witness) bool { return !witness.IsReachable }))
}

func (r *Ring) describeOutageEffect() string {
	switch reads := r.MinorityReads; {
	case !reads.IsAvailable:
		return fmt.Sprintf("Writes and reads of the current tree fail; reads by version ID and under .pumalo/at/ continue. No member can answer alone: %s.", reads.Reason)
	case reads.Reason != "":
		return fmt.Sprintf("Writes fail. Reads continue, but %s.", reads.Reason)
	}
	return "Writes fail, and reads continue."
}
