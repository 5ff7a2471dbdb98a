// Package slowness finds the ring members whose machines are measurably slower than another member's. A slow leader hands
// over, and a slow follower neither delays commits nor relays requests. That affects only time, never an answer.
//
// Members are compared by what a leader's load does not change: how long the process cannot run, and how long its log takes
// to sync the same entries. See journal/slow-members.md.
package slowness

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// Period is the time that one Sample covers, and the interval of Detector.Evaluate.
	Period = 250 * time.Millisecond

	// A member is slower than another with slownessFactor times its pauses or sync time, and at least these differences.
	slownessFactor      = 3
	minPauseShare       = 0.08
	minSyncDifference   = 4 * time.Millisecond
	smoothingWeight     = 0.25
	silenceTimeout      = 4 * Period
	slowPeriodCount     = 4  // by which the slower periods must outnumber the others to make a member slow
	handoverPeriodCount = 8  // and to make a leader hand over, which costs the peers their leases
	maxSlowPeriodCount  = 12 // and so the periods after which it is no longer slow

	// A leader stays for minTenure, which doubles with each other change of the leader within changeWindow.
	minTenure    = 2 * time.Second
	changeWindow = 5 * time.Minute
)

// Sample describes one member during one Period.
type Sample struct {
	PauseShare float64
	SyncTime   time.Duration // the mean
}

// isSlowerThan is false for two members of which each is the slower in one respect.
func (s Sample) isSlowerThan(other Sample) bool {
	return s.hasMorePauses(other) && !other.hasSlowerDisk(s) || s.hasSlowerDisk(other) && !other.hasMorePauses(s)
}

func (s Sample) hasMorePauses(other Sample) bool {
	return s.PauseShare >= max(slownessFactor*other.PauseShare, other.PauseShare+minPauseShare)
}

func (s Sample) hasSlowerDisk(other Sample) bool {
	return s.SyncTime >= max(slownessFactor*other.SyncTime, other.SyncTime+minSyncDifference)
}

// getCost orders members, with each measure in units of its least difference.
func (s Sample) getCost() float64 {
	return s.PauseShare/minPauseShare + float64(s.SyncTime)/float64(minSyncDifference)
}

// Detector is a leader's comparison of the members. It does no I/O, and is not safe for concurrent use.
type Detector struct {
	members map[uint64]*member // by Raft ID
}

type member struct {
	latest, smoothed Sample
	sampleTime       time.Time // zero without a sample
	slowCount        int
	isSlow           bool
}

// NewDetector returns a detector that starts with the verdicts of the previous leader.
func NewDetector(slowIDs []uint64) *Detector {
	d := &Detector{members: map[uint64]*member{}}
	for _, memberID := range slowIDs {
		d.members[memberID] = &member{slowCount: maxSlowPeriodCount, isSlow: true}
	}
	return d
}

// HandleSample takes a member's newest sample, which it may repeat. A nil sample keeps the member from being compared.
func (d *Detector) HandleSample(memberID uint64, sample *Sample, now time.Time) {
	if d.members[memberID] == nil {
		d.members[memberID] = &member{}
	}
	m := d.members[memberID]
	if sample == nil {
		m.sampleTime = time.Time{}
		return
	}
	if m.sampleTime.IsZero() {
		m.smoothed = *sample
	}
	m.latest, m.sampleTime = *sample, now
}

// Evaluate ends a period, and returns the slow ones of voters, the slowest first. Two of activeVoters are never among
// them, so that the in-sync set keeps a follower.
func (d *Detector) Evaluate(voters, activeVoters []uint64, now time.Time) (slowIDs []uint64) {
	maps.DeleteFunc(d.members, func(memberID uint64, _ *member) bool { return !slices.Contains(voters, memberID) })
	var measured []*member
	for _, m := range d.members {
		if m.sampleTime.IsZero() {
			continue
		}
		if now.Sub(m.sampleTime) > silenceTimeout {
			m.latest.PauseShare = 1
		}
		m.smoothed.PauseShare += smoothingWeight * (m.latest.PauseShare - m.smoothed.PauseShare)
		m.smoothed.SyncTime += time.Duration(smoothingWeight * float64(m.latest.SyncTime-m.smoothed.SyncTime))
		measured = append(measured, m)
	}
	for _, memberID := range voters {
		m := d.members[memberID]
		if m == nil {
			continue
		}
		// One long pause raises the smoothed sample for several periods, and one lucky period lowers the latest.
		if !m.sampleTime.IsZero() && slices.ContainsFunc(measured, func(other *member) bool {
			return m.smoothed.isSlowerThan(other.smoothed) && (m.isSlow || m.latest.isSlowerThan(other.smoothed))
		}) {
			m.slowCount = min(m.slowCount+1, maxSlowPeriodCount)
		} else {
			m.slowCount = max(m.slowCount-1, 0)
		}
		if m.isSlow = m.slowCount >= slowPeriodCount || m.isSlow && m.slowCount > 0; m.isSlow {
			slowIDs = append(slowIDs, memberID)
		}
	}
	slices.SortStableFunc(slowIDs, func(first, second uint64) int { return d.compareCosts(second, first) })
	remainingCount := len(activeVoters)
	return slices.DeleteFunc(slowIDs, func(memberID uint64) bool {
		if !slices.Contains(activeVoters, memberID) {
			return false
		}
		remainingCount--
		return remainingCount < 2
	})
}

func (d *Detector) compareCosts(firstID, secondID uint64) int {
	return cmp.Compare(d.members[firstID].smoothed.getCost(), d.members[secondID].smoothed.getCost())
}

// FindSuccessor returns the best of candidateIDs, or zero unless the leader is slow and slower than one of them.
func (d *Detector) FindSuccessor(leaderID uint64, candidateIDs []uint64) (successorID uint64) {
	leader := d.members[leaderID]
	if leader == nil || leader.slowCount < handoverPeriodCount || leader.sampleTime.IsZero() {
		return 0
	}
	for _, candidateID := range candidateIDs {
		m := d.members[candidateID]
		if m != nil && !m.sampleTime.IsZero() && m.slowCount == 0 && leader.smoothed.isSlowerThan(m.smoothed) && leader.latest.isSlowerThan(m.latest) &&
			(successorID == 0 || d.compareCosts(candidateID, successorID) < 0) {
			successorID = candidateID
		}
	}
	return successorID
}

// Backoff spaces the handovers. Every member has one, so a successor continues its predecessor's. The zero value is ready.
type Backoff struct {
	changeTimes []time.Time
}

// RecordChange records a new leader, or an attempt to hand over that has failed.
func (b *Backoff) RecordChange(now time.Time) {
	b.changeTimes = append(slices.DeleteFunc(b.changeTimes, func(earlier time.Time) bool { return now.Sub(earlier) > changeWindow }), now)
}

// AllowsHandover reports whether the last change is old enough.
func (b *Backoff) AllowsHandover(now time.Time) bool {
	count := len(b.changeTimes)
	return count == 0 || now.Sub(b.changeTimes[count-1]) >= min(minTenure<<min(count-1, 16), changeWindow)
}
