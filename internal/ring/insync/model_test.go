package insync

// The model has three members, and one pointer that every write changes. Only one member, the standby, is ever listed:
// the rules for one member never involve another's leases, and a member that is not listed delays no commit.
//
// A request takes effect at any time after it could have been sent, or never. A lease is a flag that can expire at any
// time, at its witness and its holder together, because the witness keeps it longer. A leader may rely on any exclusion
// that a witness would acknowledge now. Followers' logs are durable, and a leader's only up to its synced index;
// internal/ring/recovery checks the rules for disks that lose more.

const (
	modelMemberCount = 3
	maxModelEntries  = 4
	maxModelSets     = 2

	// selfWitness is the witness inside the standby's own process. The others are peers.
	selfWitness       = 4
	modelWitnessCount = selfWitness + 1
)

type rule uint8

// The rules of the protocol. A model can omit one.
const (
	noRule rule = iota
	commitWaitsForListedMembers
	newLeaderWaitsToo
	exclusionNeedsQuorum
	leaseNeedsMajority
	exclusionWaitsForLease
	witnessRefusesExcludedMember
	restartedWitnessGrantsNothing
	restartedWitnessAssumesLease
	standbyNeedsOwnWitness
	restartedMemberIsUnlisted
	confirmationNamesIncarnation
	confirmedEntriesAreUndecided
	peerLeaseEndsFirst
	confirmationWaitsForPeerLeases
	standbyNeedsEverySet
	commitNeedsEverySet
	leaderIsNoStandby
	confirmationFollowsLeaderSync
	decisionWaitsForListedMembers
	decisionWaitsForLeaderDeadline
	overdueEntriesAreUndecided
	ruleCount
)

type entryKind uint8

const (
	emptyEntry entryKind = iota
	writeEntry
	setEntry // installs the second set
)

type modelEntry struct {
	term uint8
	kind entryKind
}

type modelLog struct {
	entries [maxModelEntries]modelEntry
	length  uint8
}

func (l modelLog) getTerm(index uint8) uint8 {
	if index == 0 {
		return 0
	}
	return l.entries[index-1].term
}

func (l modelLog) getPrefix(length uint8) (prefix modelLog) {
	prefix.length = uint8(copy(prefix.entries[:], l.entries[:min(length, l.length)]))
	return prefix
}

func (l modelLog) hasPrefix(prefix modelLog) bool { return l.getPrefix(prefix.length) == prefix }

func (l modelLog) isBehind(other modelLog) bool {
	term, otherTerm := l.getTerm(l.length), other.getTerm(other.length)
	return term < otherTerm || term == otherTerm && l.length < other.length
}

// findLast returns the index of the last entry of kind up to end, or zero.
func (l modelLog) findLast(kind entryKind, end uint8) uint8 {
	for end > 0 && l.entries[end-1].kind != kind {
		end--
	}
	return end
}

type modelMember struct {
	term, commit, confirmed uint8
	isSettled               bool  // the leader's deadline for the confirmed entry has passed
	confirmedTerm           uint8 // zero once the confirmed entry is replaced
	log                     modelLog

	// The state of a leader.
	isLeader bool
	synced   uint8
	overdue  uint8 // the last index whose deadline has passed
	match    [modelMemberCount]uint8
	// The standby's last confirmation.
	standbyIndex, standbyIncarnation uint8
}

type modelWitness struct {
	excludedCount uint8 // of sets, from the first
	leases        [maxModelSets]bool
	// isRestarted is whether the witness has restarted since each set named it.
	isRestarted [maxModelSets]bool
}

// modelState consists of single bytes, so it has no padding.
type modelState struct {
	members   [modelMemberCount]modelMember
	witnesses [modelWitnessCount]modelWitness

	incarnation        uint8               // of the standby
	listedIncarnations [maxModelSets]uint8 // of the standby, by each set
	setCount           uint8

	hasPeerLease       bool
	leasedWrite        uint8 // the index of the write that the peer has leased
	leasingIncarnation uint8

	revealed     modelLog // the longest log that any member has committed
	hasLostEntry bool     // a revealed entry was replaced

	highestTerm, writeCount, memberRestartCount, witnessRestartCount uint8
}

// model has the bounds of a search, and the rule that it omits.
type model struct {
	standby                                                   int
	witnessSets                                               [][]int
	maxTerm, maxWrites, maxMemberRestarts, maxWitnessRestarts uint8
	// lacksOwnWitness shrinks the search: the standby neither needs its own lease nor can be excluded through it.
	lacksOwnWitness bool
	omittedRule     rule
}

func (m *model) has(checked rule) bool { return checked != m.omittedRule }

func (m *model) newInitialState() modelState {
	state := modelState{setCount: 1, highestTerm: 1}
	for i := range state.members {
		state.members[i].term = 1
	}
	state.members[0].isLeader = true
	return state
}

// listSets returns the numbers of a member's applied set and of the later ones in its log.
func listSets(member *modelMember) []int {
	switch index := member.log.findLast(setEntry, member.log.length); {
	case index == 0:
		return []int{0}
	case index <= member.commit:
		return []int{1}
	}
	return []int{0, 1}
}

func (m *model) countWitnesses(set int, isCounted func(witness int) bool) (count int) {
	for _, witness := range m.witnessSets[set] {
		if isCounted(witness) {
			count++
		}
	}
	return count
}

func (m *model) isExcluded(s *modelState, set int) bool {
	acknowledges := func(witness int) bool {
		w := &s.witnesses[witness]
		ignoresLease := !m.has(exclusionWaitsForLease) || w.isRestarted[set] && !m.has(restartedWitnessAssumesLease)
		return int(w.excludedCount) > set && (!w.leases[set] || ignoresLease)
	}
	quorum := GetExclusionQuorum(len(m.witnessSets[set]))
	if !m.has(exclusionNeedsQuorum) {
		quorum--
	}
	return acknowledges(selfWitness) || m.countWitnesses(set, acknowledges) >= quorum
}

// mayCommit is the in-sync rule. confirmed is the index that the standby has confirmed in the given incarnation.
func (m *model) mayCommit(s *modelState, committer *modelMember, index, confirmed, incarnation uint8) bool {
	sets := listSets(committer)
	if !m.has(commitNeedsEverySet) {
		sets = sets[len(sets)-1:]
	}
	for _, set := range sets {
		isListed := incarnation == s.listedIncarnations[set] || !m.has(confirmationNamesIncarnation)
		if (confirmed < index || !isListed) && !m.isExcluded(s, set) {
			return false
		}
	}
	return true
}

// findAnswer returns the index of the write with which the standby answers a read.
func (m *model) findAnswer(s *modelState) (write uint8, canAnswer bool) {
	standby := &s.members[m.standby]
	sets := listSets(standby)
	if !m.has(standbyNeedsEverySet) {
		sets = sets[:1]
	}
	for _, set := range sets {
		quorum := GetLeaseQuorum(len(m.witnessSets[set]))
		if !m.has(leaseNeedsMajority) {
			quorum--
		}
		if s.listedIncarnations[set] != s.incarnation && m.has(restartedMemberIsUnlisted) ||
			!s.witnesses[selfWitness].leases[set] && m.has(standbyNeedsOwnWitness) && !m.lacksOwnWitness ||
			m.countWitnesses(set, func(witness int) bool { return s.witnesses[witness].leases[set] }) < quorum {
			return 0, false
		}
	}
	isUndecided := standby.log.findLast(writeEntry, standby.confirmed) > standby.commit && m.has(confirmedEntriesAreUndecided)
	return standby.log.findLast(writeEntry, standby.commit), !isUndecided && (!standby.isLeader || !m.has(leaderIsNoStandby))
}

// hasStaleLeader reports whether a leader that a majority still follows would answer with another write than newest.
func (m *model) hasStaleLeader(s *modelState, newest uint8) bool {
	for _, leader := range s.members {
		followerCount := 0
		for _, member := range s.members {
			if member.term <= leader.term {
				followerCount++
			}
		}
		isServing := leader.isLeader && followerCount > modelMemberCount/2 && max(leader.log.getTerm(leader.commit), 1) == leader.term
		isUndecided := leader.overdue > leader.commit && leader.log.findLast(writeEntry, leader.log.length) > leader.commit && m.has(overdueEntriesAreUndecided)
		if isServing && !isUndecided && leader.log.findLast(writeEntry, leader.commit) != newest {
			return true
		}
	}
	return false
}

// findViolation returns the empty string if every answer that is possible in s is the newest revealed write.
func (m *model) findViolation(s *modelState) string {
	newest := s.revealed.findLast(writeEntry, s.revealed.length)
	switch write, canAnswer := m.findAnswer(s); {
	case s.hasLostEntry:
		return "a new leader answers without a revealed entry"
	case canAnswer && write != newest:
		return "the standby's answer is stale"
	case m.hasStaleLeader(s, newest):
		return "a leader's answer is stale"
	case s.hasPeerLease && s.leasedWrite != newest:
		return "a peer's leased pointer is stale"
	}
	return ""
}

// step names a transition for a counterexample.
type step struct {
	action          string
	subject, object int
}

// applyStep runs change on a copy of the current state.
type applyStep func(name step, change func(*modelState))

func (m *model) visitSuccessors(s *modelState, apply applyStep) {
	for i := range s.members {
		if s.members[i].isLeader {
			m.visitLeaderSteps(s, i, apply)
		} else {
			m.visitFollowerSteps(s, i, apply)
		}
		if s.memberRestartCount < m.maxMemberRestarts {
			apply(step{"restart member", i, 0}, func(s *modelState) { m.restartMember(s, i) })
		}
	}
	for set := range int(s.setCount) {
		for _, witness := range m.witnessSets[set] {
			m.visitWitnessSteps(s, witness, set, apply)
		}
		if !m.lacksOwnWitness {
			m.visitWitnessSteps(s, selfWitness, set, apply)
		}
	}
	if write, canAnswer := m.findAnswer(s); canAnswer {
		apply(step{"lease to a peer", m.standby, 0}, func(s *modelState) { s.hasPeerLease, s.leasedWrite, s.leasingIncarnation = true, write, s.incarnation })
	}
	apply(step{"expire the peer's lease", 0, 0}, func(s *modelState) { s.hasPeerLease, s.leasedWrite, s.leasingIncarnation = false, 0, 0 })
}

func (m *modelMember) becomeFollower(term uint8) {
	*m = modelMember{term: term, commit: m.commit, confirmed: m.confirmed, confirmedTerm: m.confirmedTerm, isSettled: m.isSettled, log: m.log}
}

func (m *modelMember) appendEntry(kind entryKind) {
	m.log.entries[m.log.length] = modelEntry{m.term, kind}
	m.log.length++
}

func (s *modelState) commitEntries(member *modelMember, index uint8) {
	member.commit = max(member.commit, index)
	if committed := member.log.getPrefix(index); committed.hasPrefix(s.revealed) {
		s.revealed = committed
	} else if !s.revealed.hasPrefix(committed) {
		s.hasLostEntry = true
	}
}

func (m *model) mayConfirm(s *modelState, member int) bool {
	return member != m.standby || !s.hasPeerLease || s.incarnation != s.leasingIncarnation || !m.has(confirmationWaitsForPeerLeases)
}

func (m *model) visitLeaderSteps(s *modelState, i int, apply applyStep) {
	leader := &s.members[i]
	if leader.log.length < maxModelEntries && s.writeCount < m.maxWrites {
		apply(step{"append a write", i, 0}, func(s *modelState) { s.writeCount++; s.members[i].appendEntry(writeEntry) })
	}
	if leader.log.length < maxModelEntries && int(s.setCount) < len(m.witnessSets) {
		apply(step{"append a set", i, 0}, func(s *modelState) {
			s.setCount, s.listedIncarnations[1] = 2, s.incarnation
			s.members[i].appendEntry(setEntry)
		})
	}
	apply(step{"sync", i, 0}, func(s *modelState) { s.members[i].synced = leader.log.length })
	apply(step{"step down", i, 0}, func(s *modelState) { s.members[i].becomeFollower(leader.term) })
	for j := range s.members {
		if j != i && s.members[j].term <= leader.term {
			m.visitReplicationSteps(s, i, j, apply)
		}
	}
	if i == m.standby && m.mayConfirm(s, i) {
		apply(step{"confirm", i, i}, func(s *modelState) {
			s.members[i].standbyIndex, s.members[i].standbyIncarnation = leader.log.length, s.incarnation
		})
	}
	for index := leader.commit + 1; index <= leader.log.length; index++ {
		copyCount := 0
		for j, match := range leader.match {
			if match >= index || j == i && leader.synced >= index {
				copyCount++
			}
		}
		isUnchecked := !m.has(commitWaitsForListedMembers) || leader.term > 1 && !m.has(newLeaderWaitsToo)
		if copyCount > modelMemberCount/2 && leader.log.getTerm(index) == leader.term &&
			(isUnchecked || m.mayCommit(s, leader, index, leader.standbyIndex, leader.standbyIncarnation)) {
			apply(step{"commit", i, int(index)}, func(s *modelState) { s.commitEntries(&s.members[i], index) })
		}
	}
}

func (m *model) visitReplicationSteps(s *modelState, i, j int, apply applyStep) {
	leader, follower := &s.members[i], &s.members[j]
	sharedLength := min(leader.log.length, follower.log.length)
	for !leader.log.hasPrefix(follower.log.getPrefix(sharedLength)) {
		sharedLength--
	}
	if sharedLength < leader.log.length {
		apply(step{"replicate", i, j}, func(s *modelState) {
			s.members[j].becomeFollower(leader.term)
			if s.members[j].log = leader.log.getPrefix(sharedLength + 1); sharedLength < follower.confirmed {
				s.members[j].confirmed, s.members[j].confirmedTerm = sharedLength, 0
			}
			s.members[i].match[j] = sharedLength + 1
		})
	}
	if follower.term != leader.term || follower.log.getTerm(follower.log.length) != leader.term {
		return
	}
	apply(step{"send the commit index", i, j}, func(s *modelState) { s.commitEntries(&s.members[j], min(leader.commit, sharedLength)) })
	index := sharedLength
	if m.has(confirmationFollowsLeaderSync) {
		index = min(index, leader.synced)
	}
	if leader.log.getTerm(index) == leader.term && m.mayConfirm(s, j) {
		apply(step{"confirm", j, i}, func(s *modelState) {
			if s.members[j].confirmed, s.members[j].confirmedTerm, s.members[j].isSettled = index, leader.term, false; j == m.standby {
				s.members[i].standbyIndex, s.members[i].standbyIncarnation = index, s.incarnation
			}
		})
	}
}

func (m *model) visitFollowerSteps(s *modelState, i int, apply applyStep) {
	member := &s.members[i]
	for j, voter := range s.members {
		if j != i && s.highestTerm < m.maxTerm && member.log.length < maxModelEntries && !member.log.isBehind(voter.log) {
			apply(step{"elect", i, j}, func(s *modelState) {
				s.highestTerm++
				s.members[i].becomeFollower(s.highestTerm)
				s.members[j].becomeFollower(s.highestTerm)
				s.members[i].isLeader, s.members[i].synced = true, member.log.length
				s.members[i].appendEntry(emptyEntry)
				s.hasLostEntry = s.hasLostEntry || !member.log.hasPrefix(s.revealed)
			})
		}
	}
	// With the leader that synced it, a confirmed entry is on a majority of the three disks.
	if index, standby := member.confirmed, &s.members[m.standby]; index > member.commit && member.confirmedTerm > 0 {
		standbyIndex := uint8(0)
		if standby.confirmedTerm == member.confirmedTerm {
			standbyIndex = standby.confirmed
		}
		apply(step{"pass the leader's deadline", i, int(index)}, func(s *modelState) {
			s.members[i].isSettled = true
			for j := range s.members {
				if leader := &s.members[j]; leader.isLeader && leader.term == member.confirmedTerm {
					leader.overdue = max(leader.overdue, index)
				}
			}
		})
		isSettled := member.isSettled || !m.has(decisionWaitsForLeaderDeadline)
		if isSettled && (!m.has(decisionWaitsForListedMembers) || m.mayCommit(s, member, index, standbyIndex, s.incarnation)) {
			apply(step{"commit without a leader", i, int(index)}, func(s *modelState) { s.commitEntries(&s.members[i], index) })
		}
	}
}

func (m *model) restartMember(s *modelState, i int) {
	member := &s.members[i]
	if member.isLeader {
		member.log = member.log.getPrefix(member.synced)
	}
	*member = modelMember{term: member.term, log: member.log}
	if s.memberRestartCount++; i == m.standby {
		s.incarnation++
		s.witnesses[selfWitness].excludedCount = 0
	}
}

func (m *model) visitWitnessSteps(s *modelState, witness, set int, apply applyStep) {
	w := &s.witnesses[witness]
	if (int(w.excludedCount) <= set || !m.has(witnessRefusesExcludedMember)) && (!w.isRestarted[set] || !m.has(restartedWitnessGrantsNothing)) {
		apply(step{"grant a lease", witness, set}, func(s *modelState) { s.witnesses[witness].leases[set] = true })
	}
	if !s.hasPeerLease || !m.has(peerLeaseEndsFirst) {
		apply(step{"expire a lease", witness, set}, func(s *modelState) { s.witnesses[witness].leases[set] = false })
	}
	apply(step{"record an exclusion", witness, set}, func(s *modelState) { s.witnesses[witness].excludedCount = max(w.excludedCount, uint8(set+1)) })
	if witness != selfWitness && s.witnessRestartCount < m.maxWitnessRestarts {
		apply(step{"restart witness", witness, 0}, func(s *modelState) {
			s.witnessRestartCount++
			s.witnesses[witness].excludedCount, s.witnesses[witness].isRestarted = 0, [maxModelSets]bool{true, s.setCount > 1}
		})
	}
}
