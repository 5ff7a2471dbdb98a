// Package election decides when a ring member forgets its leader, campaigns, votes and steps down. It replaces the Raft
// library's election timer, so only a leader's library is ticked. A Machine does no I/O and reads no clock: its driver
// passes it ticks, events and the expiry of its Timer. See journal/ring-failover.md.
package election

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/ring/recovery"
)

// Limits are the timeouts of a Machine. Those in ticks keep a member that was paused from suspecting the others.
type Limits struct {
	// SilentTicks is how long a follower waits for a message from its leader.
	SilentTicks int
	// MinorityTicks is how long a leader continues while no majority is active.
	MinorityTicks int

	// Members without a leader campaign one after another, Stagger apart, so that they do not split the vote.
	FirstDelay, Stagger time.Duration

	// A failed campaign is repeated after MinBackoff, which doubles up to MaxBackoffDoubling times.
	MinBackoff         time.Duration
	MaxBackoffDoubling int
}

// Timer makes the driver call HandleTimeout after a delay. A *time.Timer is one.
type Timer interface {
	Reset(delay time.Duration) bool
}

// View is the member's state at the time of an input.
type View struct {
	Term, LeaderID uint64 // LeaderID is zero without a leader
	Last           recovery.Position
	Voters         []uint64
	// ActiveVoterCount counts this member, and the voters that are connected and have sent a message recently.
	ActiveVoterCount int

	Fence                 recovery.Fence
	IsVerified, IsDamaged bool
	IsLogSlow             bool // the current write of the log began before the last tick
}

// Action is what the driver does to the Raft library after an input.
type Action int

// The actions.
const (
	NoAction Action = iota
	TickLeader
	StepDown
	// ForgetLeader lets the member grant pre-votes. If the leader is alive, the other members refuse theirs, and its
	// next heartbeat ends the campaign.
	ForgetLeader
	Campaign
)

// Machine is the election state of one member. It is not safe for concurrent use.
type Machine struct {
	memberID uint64
	limits   Limits
	timer    Timer

	isScheduled                                 bool
	attemptCount                                int
	silentTicks, minorityTicks, leaderlessTicks int
}

// NewMachine returns a machine that has scheduled no campaign.
func NewMachine(memberID uint64, limits Limits, timer Timer) *Machine {
	return &Machine{memberID: memberID, limits: limits, timer: timer}
}

// HandleTick advances the machine by one tick.
func (m *Machine) HandleTick(view View) Action {
	if m.leaderlessTicks++; view.LeaderID != 0 {
		m.leaderlessTicks = 0
	}
	if m.minorityTicks++; view.LeaderID != m.memberID || view.ActiveVoterCount > len(view.Voters)/2 {
		m.minorityTicks = 0
	}
	if view.LeaderID == m.memberID {
		if m.silentTicks = 0; m.minorityTicks >= m.limits.MinorityTicks {
			return StepDown
		}
		return TickLeader
	}
	if m.silentTicks++; m.silentTicks >= m.limits.SilentTicks || view.LeaderID == 0 {
		return m.forgetLeader(view)
	}
	return NoAction
}

// CountLeaderlessTicks returns the number of consecutive ticks at which the member had no leader.
func (m *Machine) CountLeaderlessTicks() int { return m.leaderlessTicks }

// HandleLeaderMessage records a heartbeat or append of the current or a later term.
func (m *Machine) HandleLeaderMessage() { m.silentTicks = 0 }

// HandleDisconnection treats the end of a member's connection as the death of its process, which saves waiting for
// Limits.SilentTicks.
func (m *Machine) HandleDisconnection(memberID uint64, view View) Action {
	if memberID != view.LeaderID {
		return NoAction
	}
	return m.forgetLeader(view)
}

func (m *Machine) forgetLeader(view View) Action {
	if !m.isScheduled || view.LeaderID != 0 {
		m.ScheduleFirstCampaign(view)
	}
	return ForgetLeader
}

// ScheduleFirstCampaign resets the backoff, and sets the timer to this member's turn.
func (m *Machine) ScheduleFirstCampaign(view View) {
	candidates := slices.DeleteFunc(slices.Clone(view.Voters), func(voterID uint64) bool { return voterID == view.LeaderID })
	m.attemptCount = 0
	m.scheduleCampaign(m.limits.FirstDelay + time.Duration(max(0, slices.Index(candidates, m.memberID)))*m.limits.Stagger)
}

// postponeCampaign leaves time for an election that has just begun.
func (m *Machine) postponeCampaign() {
	backoff := m.limits.MinBackoff << min(m.attemptCount, m.limits.MaxBackoffDoubling)
	m.scheduleCampaign(backoff + rand.N(backoff))
}

func (m *Machine) scheduleCampaign(delay time.Duration) {
	m.isScheduled = true
	m.timer.Reset(delay)
}

// HandleTimeout takes the expiry of the timer.
func (m *Machine) HandleTimeout(view View) Action {
	m.isScheduled = false
	if view.LeaderID != 0 || !m.MayCampaign(view) {
		return NoAction
	}
	m.postponeCampaign()
	m.attemptCount++
	if view.IsLogSlow { // it may still be storing the previous attempt
		return NoAction
	}
	return Campaign
}

// MayCampaign reports whether the member may vote for itself in the next term.
func (m *Machine) MayCampaign(view View) bool {
	return view.IsVerified && !view.IsDamaged && view.Fence.AllowsVote(view.Term+1, view.Last) && slices.Contains(view.Voters, m.memberID)
}

// VoteRequest is a candidate's request for a vote or pre-vote in Term.
type VoteRequest struct {
	IsPreVote bool
	Term      uint64
	Last      recovery.Position
}

// Verdict is what the driver does with a VoteRequest, after it has moved the member to MinimumTerm.
type Verdict struct {
	MinimumTerm uint64
	IsRefused   bool // it sends a refusal, which tells the candidate the member's term
	IsAdmitted  bool // it passes the request to the Raft library
}

// HandleVoteRequest applies the rules that the Raft library lacks.
func (m *Machine) HandleVoteRequest(request VoteRequest, view View) (verdict Verdict) {
	if request.IsPreVote && view.LeaderID == 0 {
		verdict.MinimumTerm = recovery.GetTermBeforePreVote(request.Term)
	}
	// The library would grant a pre-vote for its own term, in which a fence may forbid the vote.
	verdict.IsRefused = request.IsPreVote && request.Term <= view.Term
	verdict.IsAdmitted = !verdict.IsRefused && !view.IsDamaged && view.Fence.AllowsVote(request.Term, request.Last)
	if verdict.IsAdmitted && !request.IsPreVote && view.LeaderID == 0 && request.Term > view.Term {
		m.postponeCampaign()
	}
	return verdict
}
