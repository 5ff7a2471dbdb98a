package ring

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/witness"
)

const witnessProbeInterval = time.Second

// getIncarnationLocked returns zero, which keeps this member out of every in-sync set, while an earlier release could still
// run in its place and ignore those sets.
func (r *replica) getIncarnationLocked() uint64 {
	if r.tail.GetNewestSet() == nil && !r.config.AllowsInSyncSets() {
		return 0
	}
	return r.incarnation
}

// maintainWitnesses probes the witnesses, and on a leader selects their successors.
func (r *replica) maintainWitnesses() {
	selector := r.server.selector
	for selector.Changed.WaitWithTimeout(r.lifetime, witnessProbeInterval) && goroutine.Sleep(r.lifetime, tickInterval) {
		r.mutex.Lock()
		current, witnesses := r.leadership, r.tail.GetNewestSet().GetWitnesses()
		if current != nil && r.tail.GetNewestSet() == nil {
			witnesses = current.witnesses
		}
		r.mutex.Unlock()
		selector.ProbePeers(r.lifetime, witnesses)
		if current != nil {
			witnesses = selector.SelectWitnesses(r.lifetime, witnesses)
			r.mutex.Lock()
			current.witnesses = witnesses
			r.mutex.Unlock()
		}
	}
}

// withdrawWitness answers once a stopping peer is no witness, or only as the last always-on one.
func (r *replica) withdrawWitness(ctx context.Context, stopping *ringpb.Participant) (*ringpb.Empty, error) {
	listsPeer := func(witnesses []*ringpb.Participant) bool {
		return slices.ContainsFunc(witnesses, func(listed *ringpb.Participant) bool {
			return listed.Name == stopping.Name && (!listed.IsAlwaysOn || witness.CountAlwaysOn(witnesses) > 1)
		})
	}
	for {
		r.mutex.Lock()
		isLeader := r.leadership != nil && r.lifetime.Err() == nil
		isListed := isLeader && listsPeer(r.leadership.witnesses) || r.tail.GetNewestSet().GetLogIndex() >= r.status.commit ||
			slices.ContainsFunc(r.tail.ListSets(), func(set *ringpb.InSyncSet) bool { return listsPeer(set.Witnesses) })
		r.mutex.Unlock()
		if !isLeader {
			return nil, r.newNotLeaderError()
		} else if !isListed {
			return &ringpb.Empty{}, nil
		}
		if r.server.selector.Changed.Notify(); !goroutine.Sleep(ctx, tickInterval) {
			return nil, ctx.Err()
		}
	}
}

// planInSyncSetLocked drops the members that lag, and has the leader's next entry carry a new set if one is due.
func (r *replica) planInSyncSetLocked() {
	tracker, sets, membership, now := r.gate.Tracker, r.tail.ListSets(), r.store.GetMembership(), time.Now()
	r.recordConfirmationLocked(r.memberID, r.getIncarnationLocked(), r.gate.ownIndex)
	tracker.SetAvoided(slices.DeleteFunc(slices.Clone(r.getSlowMemberIDs()), func(memberID uint64) bool { return memberID == r.memberID }))
	tracker.HandleTick(sets, membership.ListVoters(), now)
	current, previous := r.leadership, r.tail.GetNewestSet()
	if current == nil || previous.GetLogIndex() > r.applier.applied.Index {
		return
	}
	if previous.GetLogIndex() == r.status.last.Index {
		// Members store their commit index with the next entry. Until then a restart would need the previous witnesses.
		current.idleTicks = ticksPerIdleEntry
	}
	next := &ringpb.InSyncSet{}
	if len(current.witnesses) > 0 && len(membership.Members) > 1 {
		next.Members = tracker.SelectMembers(previous, membership, now)
		next.Witnesses = current.witnesses
	}
	isEqual := func(first, second *ringpb.Participant) bool { return proto.Equal(first, second) }
	isDue := !slices.EqualFunc(next.Members, previous.GetMembers(), isEqual) || !slices.EqualFunc(next.Witnesses, previous.GetWitnesses(), isEqual)
	if previous == nil {
		isDue = isDue && !slices.ContainsFunc(membership.Members, func(member *ringpb.Member) bool { return !tracker.HasHeardFrom(member.Id) })
	} else if previous.LogTerm != current.term {
		isDue = true // an earlier leader, or a standby, may have excluded members from the previous set
	}
	if current.nextSet = nil; isDue {
		current.nextSet = next
	}
}

// announceSyncLocked has a leader tell its followers at once that it has synced more of its log.
func (r *replica) announceSyncLocked() {
	if r.gate == nil || !r.tail.HasWitnesses() {
		return
	}
	r.gate.HandleSync(r.appender.synced.Index)
	// Those that are not listed are told too, because their lag decides when they are.
	for _, member := range r.store.GetMembership().Members {
		if member.Id != r.memberID {
			r.scheduleEnvelopeLocked(r.getRemoteLocked(member.Id))
		}
	}
}

// confirmEntriesLocked has a follower confirm the entries that it has received and that its leader has synced.
func (r *replica) confirmEntriesLocked() {
	leader := r.messenger.remotes[r.status.leaderID]
	// Only a log that ends in the leader's term is certainly a prefix of the leader's.
	if leader == nil || leader.synced.Term != r.status.term || r.status.last.Term != r.status.term {
		return
	}
	position := recovery.Position{Term: r.status.term, Index: min(leader.synced.Index, r.status.last.Index)}
	if r.standby.Confirm(leader.memberID, position) && r.tail.HasWitnesses() {
		r.scheduleEnvelopeLocked(leader)
	}
}
