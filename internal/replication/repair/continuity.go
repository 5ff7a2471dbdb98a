package repair

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// This file moves members between the states that holdings/continuity.go describes.

const (
	// A member that saw a partner at most maxSurveyGap ago, and can reach the ring now, has missed no saves that went
	// to that partner instead. Saves commit only on the ring's side of a partition.
	maxSurveyGap = time.Minute

	connectivityTimeout = 2 * time.Second
)

// updateContinuity runs after a survey of the bucket. isConnected reports whether this peer reaches the ring.
func (m *Maintainer) updateContinuity(view *bucketView, history *bucketHistory, isConnected func() bool) {
	now := time.Now()
	if !view.self.isContinuous {
		history.verifiedTime = now
		m.regainContinuity(view)
		return
	}
	if history.verifiedTime.IsZero() { // A first member has its partners from its assignment, before any survey.
		history.verifiedTime = time.Unix(view.self.memberSince, 0)
	}
	isMissing := func(nodeID overlay.ID) bool { return view.findMember(nodeID) == nil }
	// The wall clock also counts a suspend.
	isRecent := max(now.Sub(history.verifiedTime), now.Round(0).Sub(history.verifiedTime)) <= maxSurveyGap
	switch {
	case !slices.ContainsFunc(view.self.lastMembers, isMissing) || isRecent && (view.haveAllAnswered(view.self.lastMembers) || isConnected()):
		history.verifiedTime = now
		m.Holdings.RecordLastMembers(view.bucket)
	case !isRecent:
		m.Holdings.MarkUnverified(view.bucket)
	}
}

func (m *Maintainer) regainContinuity(view *bucketView) {
	hasCaughtUp := func(member memberView) bool { return member.digest == view.self.digest }
	lastSet := view.findLastMemberSet()
	if slices.ContainsFunc(view.members, func(member memberView) bool { return member.isContinuous && hasCaughtUp(member) }) ||
		len(lastSet) > 0 && len(sliceutil.Filter(lastSet, hasCaughtUp)) == len(lastSet) {
		m.Holdings.MarkContinuous(view.bucket)
		return
	}
	// A recruit of an unverified bucket waits for the same members.
	index := slices.IndexFunc(view.members, memberView.isUnverified)
	if index >= 0 && len(view.listContinuousMembers()) == 0 {
		m.Holdings.InheritLastMembers(view.bucket, view.members[index].lastMembers)
	}
}

func (m *Maintainer) checkConnectivity() bool {
	ctx, cancel := context.WithTimeout(m.Lifetime, connectivityTimeout)
	defer cancel()
	return m.CheckRing(ctx) == nil
}

func (member memberView) isUnverified() bool {
	return !member.isContinuous && len(member.lastMembers) > 0
}

func (v *bucketView) findMember(nodeID overlay.ID) *memberView {
	if index := slices.IndexFunc(v.members, func(member memberView) bool { return member.ID == nodeID }); index >= 0 {
		return &v.members[index]
	}
	return nil
}

func (v *bucketView) haveAllAnswered(nodeIDs []overlay.ID) bool {
	return !slices.ContainsFunc(nodeIDs, func(nodeID overlay.ID) bool {
		return v.findMember(nodeID) == nil && !slices.ContainsFunc(v.nonMembers, func(other *peers.Peer) bool { return other.ID == nodeID })
	})
}

// findLastMemberSet returns unverified members whose last members are all among them, or nil. None of them saw the
// bucket pass to any other peer, so together they have all of its blocks.
func (v *bucketView) findLastMemberSet() []memberView {
	set := sliceutil.Filter(v.members, memberView.isUnverified)
	for {
		closed := sliceutil.Filter(set, func(member memberView) bool {
			return !slices.ContainsFunc(member.lastMembers, func(nodeID overlay.ID) bool {
				return !slices.ContainsFunc(set, func(other memberView) bool { return other.ID == nodeID })
			})
		})
		if len(closed) == len(set) {
			return set
		}
		set = closed
	}
}

func (v *bucketView) listContinuousMembers() []*peers.Peer {
	return v.selectMembers(func(member memberView) bool { return member.isContinuous })
}

// isNeededForContinuity reports whether this peer must stay a member until one of successors has caught up from it.
// successors must not count on this peer in turn, or all could resign at once.
func (v *bucketView) isNeededForContinuity(successors []*peers.Peer) bool {
	isSelf := func(member memberView) bool { return member.Peer == v.self.Peer }
	return (v.self.isContinuous || slices.ContainsFunc(v.findLastMemberSet(), isSelf)) && !slices.ContainsFunc(v.members, func(member memberView) bool {
		return member.isContinuous && slices.Contains(successors, member.Peer)
	})
}
