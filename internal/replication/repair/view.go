package repair

import (
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
)

// memberView is one holder's state of a bucket.
type memberView struct {
	*peers.Peer
	state        bucket.State
	digest       uint64
	memberSince  int64
	isContinuous bool
	lastMembers  []overlay.ID // of another peer, only if it is unverified
}

// bucketView is what one survey has learned of a bucket that this peer holds.
type bucketView struct {
	bucket      bucket.Number
	self        memberView
	byteCount   int64
	members     []memberView // the reachable members, possibly with this peer, from the oldest to the newest
	unreachable []*peers.Peer
	nonMembers  []*peers.Peer

	isRepairDeferred bool // set by the plan
}

func (v *bucketView) selectMembers(isSelected func(memberView) bool) []*peers.Peer {
	var selected []*peers.Peer
	for _, member := range v.members {
		if isSelected(member) {
			selected = append(selected, member.Peer)
		}
	}
	return selected
}

func (v *bucketView) listMembers() []*peers.Peer {
	return v.selectMembers(func(memberView) bool { return true })
}

func (v *bucketView) listCompleteMembers() []*peers.Peer {
	return v.selectMembers(func(member memberView) bool { return member.state.IsComplete() })
}
