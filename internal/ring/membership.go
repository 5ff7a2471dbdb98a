package ring

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/state"
)

const (
	// maxMemberCount leaves space for replacing members of a ring of seven.
	maxMemberCount = 9

	// maxPromotionLag is the number of committed entries that a learner may lack when it becomes a voter.
	maxPromotionLag = 64

	membershipPollInterval = 5 * time.Millisecond
)

// addMember admits a node as a learner; the leader promotes it once it has caught up. A member with the same name at
// another address is removed first.
func (r *replica) addMember(ctx context.Context, joiner *ringpb.Member) (*ringpb.Empty, error) {
	return r.changeMembership(ctx, func(membership *ringpb.Membership) (*raftpb.ConfChange, error) {
		existing := membership.FindByName(joiner.Name)
		occupantIndex := slices.IndexFunc(membership.Members, func(member *ringpb.Member) bool { return member.Address == joiner.Address })
		switch {
		case joiner.Name == "" || joiner.Address == "":
			return nil, errkind.Invalid.Errorf("ring member %q at %q needs a name and an address", joiner.Name, joiner.Address)
		case existing.GetAddress() == joiner.Address:
			return nil, nil
		case occupantIndex >= 0:
			return nil, errkind.Exists.Errorf("address %s belongs to ring member %s; remove that first", joiner.Address, membership.Members[occupantIndex].Name)
		case existing != nil && r.isActiveLocked(existing.Id):
			return nil, errkind.Exists.Errorf("ring member %s is running at %s", existing.Name, existing.Address)
		case existing != nil:
			return r.planRemovalLocked(membership, existing)
		case len(membership.Members) >= maxMemberCount:
			return nil, errkind.TooLarge.Errorf("the ring has %d members, which is the limit", len(membership.Members))
		}
		encodedMember, err := joiner.MarshalVT()
		return &raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: new(membership.NextMemberId), Context: encodedMember}, err
	})
}

// removeMember removes the member with the given Raft ID, if there is one.
func (r *replica) removeMember(ctx context.Context, target *ringpb.Member) (*ringpb.Empty, error) {
	return r.changeMembership(ctx, func(membership *ringpb.Membership) (*raftpb.ConfChange, error) {
		if member := membership.FindByID(target.Id); member != nil {
			return r.planRemovalLocked(membership, member)
		}
		return nil, nil
	})
}

func (r *replica) planRemovalLocked(membership *ringpb.Membership, member *ringpb.Member) (*raftpb.ConfChange, error) {
	remaining := slices.DeleteFunc(membership.ListVoters(), func(voterID uint64) bool { return voterID == member.Id })
	voterCount := len(remaining)
	activeCount := len(slices.DeleteFunc(remaining, func(voterID uint64) bool { return !r.isActiveLocked(voterID) }))
	if activeCount <= voterCount/2 {
		return nil, errkind.NotPermitted.Errorf("without %s, %d of %d voting members would be running, which is no majority", member.Name, activeCount, voterCount)
	}
	if member.Id == r.memberID {
		r.transferLeadershipLocked(raft.None)
		return nil, r.newNotLeaderError()
	}
	return &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(member.Id)}, nil
}

// isActiveLocked reports whether a member is connected and has sent a message within an election timeout.
func (r *replica) isActiveLocked(memberID uint64) bool {
	if memberID == r.memberID {
		return true
	}
	remote := r.getRemoteLocked(memberID)
	return remote.disconnected != nil && time.Since(remote.clockSample.arrivalTime) < electionTicks*tickInterval
}

func (r *replica) listActiveVotersLocked(voters []uint64) []uint64 {
	return slices.DeleteFunc(slices.Clone(voters), func(voterID uint64) bool { return !r.isActiveLocked(voterID) })
}

// changeMembership proposes what plan returns for the applied membership, one change at a time, until that is nil.
// plan runs with r.mutex held.
func (r *replica) changeMembership(ctx context.Context, plan func(*ringpb.Membership) (*raftpb.ConfChange, error)) (*ringpb.Empty, error) {
	proposeNext := func() (isDone bool, err error) {
		r.mutex.Lock()
		defer r.unlockAndSend()
		if r.leadership == nil || r.lifetime.Err() != nil {
			return false, r.newNotLeaderError()
		}
		if r.hasPendingMembershipChangeLocked() {
			return false, nil
		}
		change, err := plan(r.store.GetMembership())
		if change != nil && err == nil {
			_ = r.node.ProposeConfChange(change) // a dropped change is planned again
		}
		return change == nil, err
	}
	for {
		if isDone, err := proposeNext(); isDone || err != nil {
			return &ringpb.Empty{}, err
		}
		if !goroutine.Sleep(ctx, membershipPollInterval) {
			return nil, errkind.OutcomeUnknown.Errorf("wait for the membership change: %w", ctx.Err())
		}
	}
}

func (r *replica) hasPendingMembershipChangeLocked() bool {
	return min(r.status.membershipChangeIndex, r.status.last.Index) > r.applier.applied.Index
}

func (r *replica) promoteLearnerLocked() {
	learnerID := raft.None
	r.node.WithProgress(func(memberID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progress.IsLearner && progress.State == tracker.StateReplicate && progress.Match+maxPromotionLag >= r.status.commit && r.isActiveLocked(memberID) {
			learnerID = memberID
		}
	})
	if learnerID != raft.None && !r.hasPendingMembershipChangeLocked() {
		_ = r.node.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &learnerID}) // retried on the next tick
	}
}

func applyMembershipEntry(store *state.Store, entry *raftpb.Entry) (*raftpb.ConfChange, error) {
	change, added := &raftpb.ConfChange{}, &ringpb.Member{}
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		return nil, fmt.Errorf("decode the membership change in entry %d: %w", entry.GetIndex(), err)
	}
	if err := added.UnmarshalVT(change.Context); err != nil {
		return nil, fmt.Errorf("decode the member in entry %d: %w", entry.GetIndex(), err)
	}
	membership := proto.CloneOf(store.GetMembership())
	membership.Version++
	switch memberID := change.GetNodeId(); change.GetType() {
	case raftpb.ConfChangeAddLearnerNode:
		added.Id, added.IsLearner = memberID, true
		membership.Members, membership.NextMemberId = append(membership.Members, added), memberID+1
	case raftpb.ConfChangeAddNode:
		membership.FindByID(memberID).IsLearner = false
	case raftpb.ConfChangeRemoveNode:
		membership.Members = slices.DeleteFunc(membership.Members, func(member *ringpb.Member) bool { return member.Id == memberID })
	}
	store.ApplyMembership(getPosition(entry), membership)
	return change, nil
}

func (r *replica) applyMembershipChange(entry *raftpb.Entry) error {
	change, err := applyMembershipEntry(r.store, entry)
	if err != nil {
		return err
	}
	r.config.Logger.Info("ring membership changed", "change", change.GetType().String(), "member_id", change.GetNodeId(), "voter_count", len(r.store.GetMembership().ListVoters()))

	r.mutex.Lock()
	defer r.unlockAndSend()
	r.node.ApplyConfChange(change)
	r.sendConfirmationLocked() // The Raft library ends one only on a heartbeat response, and the last follower may have left.
	r.countConnectedVotersLocked()
	return nil
}

// checkOwnAddress fails if the membership lists this member at an address that no longer leads to it. Raft would still
// work, but no client could reach it as the leader.
func (r *replica) checkOwnAddress() error {
	self, address := r.store.GetMembership().FindByID(r.memberID), r.config.Transport.Address()
	if self == nil || self.Address == address {
		return nil
	}
	if header := probeAddress(r.server.lifetime, r.config.Transport, self.Address).GetHeader(); header.GetClusterId() == r.clusterID && header.MemberId == r.memberID {
		return nil
	}
	remedy := "move the data directory away so that it joins the other members at the new address"
	if len(r.store.GetMembership().Members) == 1 {
		remedy = "run `pumalo ring recover`, which loses nothing on the only member"
	}
	return errkind.Invalid.Errorf("the ring lists member %s at %s, but its address is %s: set that back, or %s", self.Name, self.Address, address, remedy)
}
