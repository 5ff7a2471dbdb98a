package recovery

import "time"

// Limits are the timeouts of a Verifier.
type Limits struct {
	// The timeout of a round is a quarter of the time since the start, within these bounds.
	MinRoundTimeout, MaxRoundTimeout time.Duration
	// RetryDelay follows a round that had too few reports.
	RetryDelay time.Duration
	// AbsentVoterTimeout is how long a member waits for every voter before it relies on members that have restarted too.
	AbsentVoterTimeout time.Duration
}

// Verifier schedules the rounds of a restarted member's Poll. Its driver passes it the time and runs the rounds.
type Verifier struct {
	limits    Limits
	startTime time.Time
	poll      Poll
}

// NewVerifier returns the verifier of a member that started at now.
func NewVerifier(limits Limits, now time.Time) *Verifier {
	return &Verifier{limits: limits, startTime: now}
}

// PlanRound returns the parameters of the next round.
func (v *Verifier) PlanRound(now time.Time) (minimumTerm uint64, timeout time.Duration) {
	return v.poll.MinimumTerm, min(max(v.limits.MinRoundTimeout, now.Sub(v.startTime)/4), v.limits.MaxRoundTimeout)
}

// HandleMembershipChange discards the rounds so far, which asked other voters.
func (v *Verifier) HandleMembershipChange() { v.poll = Poll{} }

// Outcome is the result of one round.
type Outcome struct {
	IsDone bool
	Fence  Fence // if IsDone
	// RetryDelay precedes the next round. It is zero unless the round had too few reports.
	RetryDelay time.Duration
}

// HandleRound takes the round that PlanRound described last.
func (v *Verifier) HandleRound(round Round, now time.Time) (outcome Outcome) {
	round.AcceptsUnverified = now.Sub(v.startTime) >= v.limits.AbsentVoterTimeout
	previous := v.poll
	if outcome.Fence, outcome.IsDone = v.poll.Advance(round); !outcome.IsDone && v.poll == previous {
		outcome.RetryDelay = v.limits.RetryDelay
	}
	return outcome
}
