// Package recovery holds the rules by which a restarted ring member, whose disk may have lost votes and log entries,
// takes part in Raft again. The rules do no I/O, so the model check in this package runs the same code as a member.
// journal/ring-restart.md has the argument and the counterexamples to simpler rules.
//
// They rely on one invariant: if any member has term t, a majority has reached term t-1. Elections keep it through
// GetTermBeforePreVote, and polls keep it by raising terms one at a time.
package recovery

import "slices"

// Position identifies the last entry of a log.
type Position struct {
	Term, Index uint64
}

// IsBefore reports whether a log that ends at p is less current than one that ends at other.
func (p Position) IsBefore(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// SelectLater returns the more current of two positions.
func SelectLater(first, second Position) Position {
	if first.IsBefore(second) {
		return second
	}
	return first
}

// Fence is an upper bound of what a member may have promised and forgotten. The member moves to Term before it
// handles any Raft message.
type Fence struct {
	Term  uint64   // it may have voted in any term up to this one
	Floor Position // it may have acknowledged entries up to here
}

// AllowsVote reports whether the member may vote in term for a candidate, itself included, whose log ends at last.
func (f Fence) AllowsVote(term uint64, last Position) bool {
	return term > f.Term && !last.IsBefore(f.Floor)
}

// Merge returns the fence that forbids what either f or other forbids.
func (f Fence) Merge(other Fence) Fence {
	return Fence{Term: max(f.Term, other.Term), Floor: SelectLater(f.Floor, other.Floor)}
}

// GetTermBeforePreVote returns the term that a member must durably have before it grants a pre-vote for term.
func GetTermBeforePreVote(term uint64) uint64 { return term - 1 }

// Report is one member's answer to a poll.
type Report struct {
	MemberID   uint64
	Term       uint64
	LogEnd     Position
	Last       Position // the later of LogEnd and its fence's floor
	IsLeader   bool
	IsVerified bool // Term and Last cover everything that the member ever promised
	IsDamaged  bool // its disk is known to have lost data

	// HasPendingMembershipChange means that its log adds or removes one voter, which may be committed.
	HasPendingMembershipChange bool
}

// Round is the result of asking every voter once, after the polling member restarted.
type Round struct {
	Voters []uint64
	Own    Report
	Others []Report // from distinct other voters

	// AcceptsUnverified counts members that have also restarted and show no damage. That is right unless two disks
	// were rolled back unnoticed at once, so a member sets it only after it has waited for the absent voters.
	AcceptsUnverified bool
}

// countOthers returns the number of other voters, and how many of them intersect every majority that includes the
// polling member. A learner counts itself as a voter, because it may have forgotten its promotion.
func (r Round) countOthers() (otherCount, requiredCount int) {
	otherCount = len(r.Voters)
	if slices.Contains(r.Voters, r.Own.MemberID) {
		otherCount--
	}
	majority := (otherCount+1)/2 + 1
	if r.Own.HasPendingMembershipChange || slices.ContainsFunc(r.Others, func(report Report) bool { return report.HasPendingMembershipChange }) {
		majority = otherCount/2 + 1 // the known voters in a majority, after one voter is added or removed
	}
	return otherCount, otherCount - (majority - 1) + 1
}

// isSufficient reports whether, for every majority, some report covers what that majority knew.
func (r Round) isSufficient() bool {
	otherCount, requiredCount := r.countOthers()
	isComplete := len(r.Others) == otherCount
	witnessCount := 0
	for _, report := range r.Others {
		if report.IsVerified || !report.IsDamaged && (isComplete || r.AcceptsUnverified && !r.Own.IsDamaged) {
			witnessCount++
		}
	}
	if isComplete && !r.Own.IsDamaged {
		witnessCount++
	}
	return witnessCount >= requiredCount
}

// HasEnoughReports reports whether a Poll can finish with the voters that answered, once it accepts unverified ones.
func (r Round) HasEnoughReports() bool {
	r.AcceptsUnverified = true
	return r.isSufficient()
}

// findUndisputedLeader returns a leader's report if no other voter can have begun a later term.
func (r Round) findUndisputedLeader() (leader Report, isFound bool) {
	otherCount, _ := r.countOthers()
	highestTerm := r.Own.Term
	for _, report := range r.Others {
		if !report.IsVerified {
			return Report{}, false
		}
		highestTerm = max(highestTerm, report.Term)
		if report.IsLeader && report.Term > leader.Term {
			leader = report
		}
	}
	return leader, leader.IsLeader && leader.Term == highestTerm && len(r.Others) == otherCount
}

// FindLowerFloor returns a floor that some log reaches, for a verified member that finds no leader. Its floor may come
// from uncommitted entries that have since been lost, and would then forbid every vote. The round must have been
// requested with a minimum term above that floor's, so that none of those entries can still commit.
func (r Round) FindLowerFloor() (floor Position, isFound bool) {
	r.Others, r.AcceptsUnverified = slices.Clone(r.Others), false
	for i, report := range r.Others {
		r.Others[i].IsVerified = report.IsVerified && !report.IsDamaged && report.LogEnd == report.Last
	}
	for _, report := range append(r.Others, r.Own) {
		if !report.IsDamaged {
			floor = SelectLater(floor, report.LogEnd)
		}
	}
	return floor, r.isSufficient() && floor.IsBefore(r.Own.Last)
}

// Poll is the progress of one restarted member toward its fence. The zero value is the start.
type Poll struct {
	// MinimumTerm is the term to which members, the polling one included, move before they report in the next round.
	MinimumTerm uint64
	// FenceTerm is one above the highest term of the first sufficient round; zero before that round.
	FenceTerm uint64
}

// Advance takes a round that was requested with p.MinimumTerm, and returns the member's fence once it is known.
// A round with too few reports leaves p unchanged.
func (p *Poll) Advance(round Round) (fence Fence, isDone bool) {
	if leader, isFound := round.findUndisputedLeader(); isFound && p.FenceTerm == 0 {
		return Fence{Term: leader.Term, Floor: leader.Last}, true
	}
	if !round.isSufficient() {
		return Fence{}, false
	}
	lowestTerm, highestTerm, floor := round.Own.Term, round.Own.Term, round.Own.Last
	for _, report := range round.Others {
		lowestTerm, highestTerm = min(lowestTerm, report.Term), max(highestTerm, report.Term)
		floor = SelectLater(floor, report.Last)
	}
	if p.FenceTerm == 0 {
		p.FenceTerm = highestTerm + 1
	}
	if lowestTerm >= p.FenceTerm {
		return Fence{Term: p.FenceTerm, Floor: floor}, true
	}
	p.MinimumTerm = p.FenceTerm - 1
	if lowestTerm == p.FenceTerm-1 {
		p.MinimumTerm = p.FenceTerm
	}
	return Fence{}, false
}
