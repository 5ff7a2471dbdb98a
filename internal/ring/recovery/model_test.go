package recovery

import (
	"bytes"
	"math/bits"
	"slices"
	"unsafe"
)

// The model is Raft with one entry for each elected leader. Any request that was ever sent can arrive at any later time,
// any number of times. A restarted member keeps its disk or forgets everything, and the reports of a poll are taken one
// by one, interleaved with all other steps.

const (
	maxModelMembers   = 5
	maxModelCampaigns = 4
)

// modelLog has bit t set if it contains the entry of term t.
type modelLog uint8

func (l modelLog) getLastTerm() uint8 { return uint8(max(0, bits.Len8(uint8(l))-1)) }

func newPosition(lastTerm uint8) Position { return Position{Term: uint64(lastTerm)} }

type modelReport struct {
	isPresent, isLeader, isVerified, isDamaged bool
	term, lastTerm, logEndTerm                 uint8
}

type modelMember struct {
	term                    uint8
	log                     modelLog
	hasVoted                bool
	campaign                uint8 // its own in the current term, plus one
	isUnverified, isDamaged bool
	fenceTerm, floorTerm    uint8
	pollMinimum, pollFence  uint8

	// What the member has told others, which no restart changes.
	highestTerm             uint8
	votes, acknowledgements uint8 // a bit for each campaign
}

type modelCampaign struct {
	term      uint8
	log       modelLog // without the campaign's own entry
	isElected bool
}

// modelState consists of single bytes, so it has no padding.
type modelState struct {
	members                                [maxModelMembers]modelMember
	reports                                [maxModelMembers][maxModelMembers]modelReport // by polling and reporting member
	campaigns                              [maxModelCampaigns]modelCampaign
	campaignCount, restartCount, lossCount uint8
}

// model has the bounds of the search and the rules under test.
type model struct {
	memberCount                                   int
	maxTerm, maxCampaigns, maxRestarts, maxLosses uint8

	isLossDetected bool // a member knows that it forgot, as with an empty disk
	lowersFloors   bool
	skipsPreVote   bool
	advance        func(*Poll, Round) (Fence, bool)
}

// newInitialState has member 0 as the leader of term 1, with an entry that only it has.
func (m *model) newInitialState() modelState {
	state := modelState{campaignCount: 1, campaigns: [maxModelCampaigns]modelCampaign{{term: 1, isElected: true}}}
	for i := range m.memberCount {
		state.members[i] = modelMember{term: 1, hasVoted: true, highestTerm: 1}
	}
	state.members[0].campaign, state.members[0].log, state.members[0].acknowledgements = 1, 1<<1, 1
	return state
}

func (m *modelMember) raiseTerm(term uint8) {
	if term > m.term {
		m.term, m.highestTerm, m.hasVoted, m.campaign = term, max(term, m.highestTerm), false, 0
	}
}

func (m *modelMember) getPollTerm() uint8 {
	if m.isUnverified {
		return m.pollMinimum
	}
	return m.floorTerm + 1
}

func (m *modelMember) mayVote(term uint8, log modelLog) bool {
	fence := Fence{Term: uint64(m.fenceTerm), Floor: newPosition(m.floorTerm)}
	return !m.isDamaged && fence.AllowsVote(uint64(term), newPosition(log.getLastTerm())) &&
		(term > m.term || term == m.term && !m.hasVoted) && log.getLastTerm() >= m.log.getLastTerm()
}

func (m *model) hasMajority(state *modelState, isCounted func(*modelMember) bool) bool {
	count := 0
	for i := range m.memberCount {
		if isCounted(&state.members[i]) {
			count++
		}
	}
	return count > m.memberCount/2
}

// visitSuccessors passes each state that one step of member i leads to.
func (m *model) visitSuccessors(state *modelState, i int, visit func(step string, next modelState)) {
	if state.restartCount < m.maxRestarts {
		visit("restarts", restartMember(*state, i))
	}
	if state.lossCount < m.maxLosses {
		visit("loses its disk", m.loseDisk(*state, i))
	}
	member := &state.members[i]
	if member.isUnverified || m.lowersFloors && member.log.getLastTerm() < member.floorTerm {
		for j := range m.memberCount {
			if j != i && !state.reports[i][j].isPresent {
				next := *state
				next.reports[i][j] = takeReport(&next, j, member.getPollTerm())
				visit("polls "+string(rune('0'+j)), next)
			}
		}
		visit("ends a round", m.finishRound(*state, i))
	}
	if member.isUnverified {
		return
	}
	hasPreVotes := m.skipsPreVote || m.hasMajority(state, func(other *modelMember) bool {
		return uint64(other.highestTerm) >= GetTermBeforePreVote(uint64(member.term+1))
	})
	if hasPreVotes && member.term < m.maxTerm && state.campaignCount <= m.maxCampaigns && member.mayVote(member.term+1, member.log) {
		visit("campaigns", m.beginCampaign(*state, i))
	}
	for j := range m.memberCount {
		if state.members[j].term > member.term && state.campaignCount <= m.maxCampaigns {
			next := *state
			next.members[i].raiseTerm(state.members[j].term)
			visit("learns a term", next)
		}
	}
	for c, campaign := range state.campaigns[:state.campaignCount] {
		if campaign.isElected && campaign.term >= member.term {
			visit("appends from campaign "+string(rune('0'+c)), appendEntry(*state, i, c))
		} else if !campaign.isElected && member.mayVote(campaign.term, campaign.log) {
			visit("votes in campaign "+string(rune('0'+c)), m.grantVote(*state, i, c))
		}
	}
}

func restartMember(state modelState, i int) modelState {
	member := &state.members[i]
	member.isUnverified, member.campaign, member.pollMinimum, member.pollFence = true, 0, 0, 0
	clear(state.reports[i][:])
	state.restartCount++
	return state
}

func (m *model) loseDisk(state modelState, i int) modelState {
	old := state.members[i]
	state.members[i] = modelMember{
		term: 1, isUnverified: true, isDamaged: m.isLossDetected, highestTerm: old.highestTerm, votes: old.votes, acknowledgements: old.acknowledgements,
	}
	clear(state.reports[i][:])
	state.lossCount++
	return state
}

func (m *model) beginCampaign(state modelState, i int) modelState {
	member, c := &state.members[i], state.campaignCount
	member.raiseTerm(member.term + 1)
	if m.skipsPreVote {
		member.raiseTerm(member.term + 1) // after a campaign whose requests were all lost
	}
	state.campaigns[c], member.campaign = modelCampaign{term: member.term, log: member.log}, c+1
	state.campaignCount++
	return m.grantVote(state, i, int(c))
}

func (m *model) grantVote(state modelState, i, c int) modelState {
	member := &state.members[i]
	member.raiseTerm(state.campaigns[c].term)
	member.hasVoted = true
	member.votes |= 1 << c
	isRunning := slices.ContainsFunc(state.members[:], func(candidate modelMember) bool { return int(candidate.campaign) == c+1 })
	state.campaigns[c].isElected = isRunning && m.hasMajority(&state, func(voter *modelMember) bool { return voter.votes&(1<<c) != 0 })
	if state.campaigns[c].isElected || !isRunning {
		for j := range state.members {
			state.members[j].votes &^= 1 << c // they no longer matter, and would only multiply the states
		}
	}
	return state
}

func appendEntry(state modelState, i, c int) modelState {
	member, campaign := &state.members[i], state.campaigns[c]
	member.raiseTerm(campaign.term)
	member.log = campaign.log | 1<<campaign.term
	member.acknowledgements |= 1 << c
	member.isDamaged = member.isDamaged && campaign.term < member.floorTerm
	clear(state.reports[i][:]) // the log has reached its floor
	return state
}

func takeReport(state *modelState, i int, minimumTerm uint8) modelReport {
	member := &state.members[i]
	member.raiseTerm(minimumTerm)
	report := modelReport{
		isPresent: true, isVerified: !member.isUnverified, isDamaged: member.isDamaged,
		term: member.term, lastTerm: max(member.log.getLastTerm(), member.floorTerm), logEndTerm: member.log.getLastTerm(),
	}
	if member.campaign != 0 && state.campaigns[member.campaign-1].isElected {
		report.isLeader, report.lastTerm = true, member.term // a leader syncs its log before it reports
	}
	return report
}

func (m *model) finishRound(state modelState, i int) modelState {
	member := &state.members[i]
	state.reports[i][i] = takeReport(&state, i, member.getPollTerm())
	var round Round
	for j, taken := range state.reports[i][:m.memberCount] {
		round.Voters = append(round.Voters, uint64(j))
		report := Report{
			MemberID: uint64(j), Term: uint64(taken.term), Last: newPosition(taken.lastTerm), LogEnd: newPosition(taken.logEndTerm),
			IsLeader: taken.isLeader, IsVerified: taken.isVerified, IsDamaged: taken.isDamaged,
		}
		if j == i {
			round.Own = report
		} else if taken.isPresent {
			round.Others = append(round.Others, report)
		}
	}
	clear(state.reports[i][:])
	if !member.isUnverified {
		if floor, isFound := round.FindLowerFloor(); isFound {
			member.floorTerm, member.isDamaged = uint8(floor.Term), member.isDamaged && member.log.getLastTerm() < uint8(floor.Term)
		}
		return state
	}
	poll := Poll{MinimumTerm: uint64(member.pollMinimum), FenceTerm: uint64(member.pollFence)}
	if fence, isDone := m.advance(&poll, round); isDone {
		member.raiseTerm(uint8(fence.Term))
		member.fenceTerm, member.floorTerm = max(member.fenceTerm, uint8(fence.Term)), max(member.floorTerm, uint8(fence.Floor.Term))
		member.isUnverified, member.isDamaged, poll = false, member.isDamaged && member.log.getLastTerm() < member.floorTerm, Poll{}
	}
	member.pollMinimum, member.pollFence = uint8(poll.MinimumTerm), uint8(poll.FenceTerm)
	return state
}

// findViolation returns the empty string if state is safe.
func (m *model) findViolation(state *modelState) string {
	for c, campaign := range state.campaigns[:state.campaignCount] {
		if !campaign.isElected {
			continue
		}
		isCommitted := m.hasMajority(state, func(member *modelMember) bool { return member.acknowledgements&(1<<c) != 0 })
		for d, other := range state.campaigns[:state.campaignCount] {
			if other.isElected && d != c && other.term == campaign.term {
				return "one term has two leaders"
			}
			if other.isElected && isCommitted && other.term > campaign.term && other.log&(1<<campaign.term) == 0 {
				return "a leader lacks a committed entry"
			}
		}
		if m.hasMajority(state, func(member *modelMember) bool { return !member.isUnverified && member.term < campaign.term }) {
			return "a majority would confirm a read from a deposed leader"
		}
	}
	return ""
}

func viewBytes[Value any](value *Value) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// sortMembers renumbers the members, so that most states which differ only in the numbering become equal.
func (m *model) sortMembers(state *modelState) modelState {
	order := []int{0, 1, 2, 3, 4}[:m.memberCount]
	slices.SortFunc(order, func(i, j int) int {
		result := bytes.Compare(viewBytes(&state.members[i]), viewBytes(&state.members[j]))
		for k := 0; k < m.memberCount && result == 0; k++ {
			result = bytes.Compare(viewBytes(&state.reports[k][i]), viewBytes(&state.reports[k][j]))
		}
		return result
	})
	sorted := *state
	for i, source := range order {
		sorted.members[i] = state.members[source]
		for j, reporter := range order {
			sorted.reports[i][j] = state.reports[source][reporter]
		}
	}
	return sorted
}
