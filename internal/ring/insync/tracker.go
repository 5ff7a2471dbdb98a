package insync

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// Limits decide which members a Tracker lists. They affect only availability. A member's lag is the time by which its
// confirmation follows that of a majority.
type Limits struct {
	// A member is dropped once one lag reaches StallTimeout, and listed again after RejoinDelay without such a lag.
	StallTimeout, RejoinDelay time.Duration
	// It is also dropped once its lags over SlowLag outnumber the others by MaxSlowCount, until the others have caught up.
	SlowLag      time.Duration
	MaxSlowCount int
}

// Tracker is a leader's view of the confirmations and exclusions of its term. It is not safe for concurrent use.
type Tracker struct {
	limits  Limits
	members map[uint64]*progress // by Raft ID
	// exclusions has those that were started, and whether they are complete.
	exclusions map[exclusionKey]bool
	avoidedIDs []uint64
}

type exclusionKey struct{ setIndex, memberID uint64 }

func (e Exclusion) getKey() exclusionKey { return exclusionKey{e.Set.LogIndex, e.Member.MemberId} }

type progress struct {
	incarnation, confirmedIndex uint64
	isDisconnected              bool
	isDropped                   bool // until no set lists it

	// A majority has confirmed lagIndex since lagStart. It is zero unless the member lags.
	lagIndex  uint64
	lagStart  time.Time
	faultTime time.Time // when it was last found stalled, or was first heard
	slowCount int
	isSlow    bool
}

// NewTracker returns the tracker of a new leader.
func NewTracker(limits Limits) *Tracker {
	return &Tracker{limits: limits, members: map[uint64]*progress{}, exclusions: map[exclusionKey]bool{}}
}

func (t *Tracker) getProgress(memberID uint64) *progress {
	if t.members[memberID] == nil {
		t.members[memberID] = &progress{}
	}
	return t.members[memberID]
}

// HandleConfirmation takes a message of a member, the leader included. index is zero unless it confirms an entry of this
// term.
func (t *Tracker) HandleConfirmation(memberID, incarnation, index uint64, voters []uint64, now time.Time) {
	p := t.getProgress(memberID)
	if p.incarnation != incarnation || p.isDisconnected {
		p.incarnation, p.confirmedIndex, p.isDisconnected, p.faultTime = incarnation, 0, false, now
	}
	if index <= p.confirmedIndex {
		return
	}
	if p.confirmedIndex = index; index >= p.lagIndex {
		t.recordLag(p, p.getLag(now))
		p.lagIndex = 0
	}
	majorityIndex := getMajorityIndex(voters, func(voterID uint64) uint64 { return t.getProgress(voterID).confirmedIndex })
	for _, other := range t.members {
		if other.lagIndex == 0 && other.confirmedIndex < majorityIndex {
			other.lagIndex, other.lagStart = majorityIndex, now
		}
	}
}

func (p *progress) getLag(now time.Time) time.Duration {
	if p.lagIndex == 0 {
		return 0
	}
	return now.Sub(p.lagStart)
}

func (t *Tracker) recordLag(p *progress, lag time.Duration) {
	if lag > t.limits.SlowLag {
		p.slowCount = min(p.slowCount+1, t.limits.MaxSlowCount)
	} else {
		p.slowCount = max(p.slowCount-1, 0)
	}
	p.isSlow = p.slowCount == t.limits.MaxSlowCount || p.isSlow && p.slowCount > 0
}

// HandleDisconnection drops a member that has probably died, without waiting for Limits.StallTimeout.
func (t *Tracker) HandleDisconnection(memberID uint64) {
	p := t.getProgress(memberID)
	p.isDisconnected, p.isDropped = true, true
}

// SetAvoided replaces the members that are not to be listed, whatever their lag.
func (t *Tracker) SetAvoided(memberIDs []uint64) { t.avoidedIDs = memberIDs }

// HandleTick drops the members that lag, are avoided, have restarted or are no voters.
func (t *Tracker) HandleTick(sets []*ringpb.InSyncSet, voters []uint64, now time.Time) {
	for memberID, p := range t.members {
		isStalled := p.getLag(now) >= t.limits.StallTimeout || slices.Contains(t.avoidedIDs, memberID)
		if isStalled {
			p.faultTime = now
		}
		isListed := false
		for _, set := range sets {
			if listed := set.FindMember(memberID); listed != nil {
				hasRestarted := p.incarnation != 0 && p.incarnation != listed.Incarnation
				isListed, p.isDropped = true, p.isDropped || isStalled || p.isSlow || hasRestarted || !slices.Contains(voters, memberID)
			}
		}
		p.isDropped = p.isDropped && isListed
	}
	maps.DeleteFunc(t.exclusions, func(key exclusionKey, _ bool) bool { return key.setIndex < sets[0].LogIndex })
}

// StartExclusions returns the exclusions that the driver must now carry out.
func (t *Tracker) StartExclusions(sets []*ringpb.InSyncSet) (started []Exclusion) {
	for _, set := range sets {
		for _, member := range set.Members {
			exclusion := Exclusion{set, member}
			if !t.getProgress(member.MemberId).isDropped {
				continue
			}
			if _, isStarted := t.exclusions[exclusion.getKey()]; !isStarted {
				t.exclusions[exclusion.getKey()], started = false, append(started, exclusion)
			}
		}
	}
	return started
}

// FinishExclusion records that a member has no lease under a set, and will get none.
func (t *Tracker) FinishExclusion(exclusion Exclusion) {
	t.exclusions[exclusion.getKey()], t.getProgress(exclusion.Member.MemberId).isDropped = true, true
}

// GetCommitLimit returns the highest index that may commit, and a member that keeps it from being higher.
func (t *Tracker) GetCommitLimit(sets []*ringpb.InSyncSet) (limit uint64, limiting Exclusion) {
	limit = math.MaxUint64
	for _, set := range sets {
		for _, member := range set.Members {
			p, index := t.getProgress(member.MemberId), uint64(0)
			if p.incarnation == member.Incarnation {
				index = p.confirmedIndex
			}
			if exclusion := (Exclusion{set, member}); index < limit && !t.exclusions[exclusion.getKey()] {
				limit, limiting = index, exclusion
			}
		}
	}
	return limit, limiting
}

// HasHeardFrom reports whether a member has sent its incarnation in this term.
func (t *Tracker) HasHeardFrom(memberID uint64) bool { return t.getProgress(memberID).incarnation != 0 }

// SelectMembers returns the members for the set that follows previous, which may be nil.
func (t *Tracker) SelectMembers(previous *ringpb.InSyncSet, membership *ringpb.Membership, now time.Time) (selected []*ringpb.Participant) {
	for _, member := range membership.Members {
		p, listed := t.getProgress(member.Id), previous.FindMember(member.Id)
		isHealthy := p.incarnation != 0 && p.confirmedIndex > 0 && !p.isDisconnected && !p.isSlow && now.Sub(p.faultTime) >= t.limits.RejoinDelay
		switch {
		case p.isDropped || member.IsLearner:
		case listed != nil:
			selected = append(selected, listed)
		case isHealthy:
			selected = append(selected, &ringpb.Participant{Name: member.Name, Address: member.Address, MemberId: member.Id, Incarnation: p.incarnation})
		}
	}
	return selected
}
