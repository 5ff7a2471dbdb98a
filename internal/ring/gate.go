package ring

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/insync"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

var inSyncLimits = insync.Limits{StallTimeout: 100 * time.Millisecond, RejoinDelay: 200 * time.Millisecond, SlowLag: 20 * time.Millisecond, MaxSlowCount: 20}

// commitGate is the insync.Gate of a leader's term.
type commitGate struct {
	*insync.Gate
	ownIndex uint64 // what the leader has confirmed to itself

	lifetime    context.Context // of the exclusions
	endLifetime context.CancelFunc
}

// updateGateLocked opens or ends the gate, and releases what it can. It reports whether it stepped the Raft library.
func (r *replica) updateGateLocked() (hasStepped bool) {
	isLeader := r.status.leaderID == r.memberID
	if r.gate != nil && (!isLeader || r.gate.Term != r.status.term) {
		r.gate.endLifetime()
		r.gate = nil
	}
	if !isLeader {
		return false
	}
	if r.gate == nil {
		r.openGateLocked()
	}
	gate := r.gate
	r.recordReplicationTimesLocked()
	if synced := r.appender.synced; synced.Term == gate.Term && synced.Index > gate.ownIndex && !r.standby.HasPeerLeases() {
		gate.ownIndex = synced.Index
		r.recordConfirmationLocked(r.memberID, r.getIncarnationLocked(), synced.Index)
	}
	for _, exclusion := range gate.StartExclusions(r.tail.ListSets()) {
		go r.excludeMember(gate, exclusion)
	}
	return gate.ReleaseAcknowledgements(r.status.commit, func(memberID, index uint64) {
		_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &memberID, To: &r.memberID, Term: &gate.Term, Index: &index}) // fails only for a removed member
	})
}

// findUndecidedAsLeader precedes a current read in term. It returns nil, without a lock, unless a commit is overdue.
func (r *replica) findUndecidedAsLeader(term uint64) (*insync.Undecided, error) {
	gate := r.role.Load().gate
	if gate == nil || gate.Term != term {
		return nil, r.newNotLeaderError()
	}
	if !gate.IsOverdue() {
		return nil, nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case r.gate != gate:
		return nil, r.newNotLeaderError()
	case r.applier.applied.Index < r.status.commit: // Listing the keys of a backlog would lengthen it.
		return nil, errkind.Overloaded.Errorf("the ring leader has not applied entry %d yet", r.status.commit)
	}
	return r.tail.GetUndecided(r.status.last.Index), nil
}

func (r *replica) openGateLocked() {
	r.gate = &commitGate{Gate: insync.NewGate(r.status.term, r.tail, inSyncLimits, r.config.LeaseClock)}
	r.gate.lifetime, r.gate.endLifetime = context.WithCancel(r.lifetime)
	// Excluding a dead predecessor now overlaps the sync of this term's first entry.
	if previous := r.messenger.remotes[r.messenger.lastLeaderID]; previous != nil &&
		(previous.disconnected == nil || time.Since(previous.clockSample.arrivalTime) >= inSyncLimits.StallTimeout) {
		r.gate.HandleDisconnection(previous.memberID)
	}
}

func (r *replica) recordConfirmationLocked(memberID, incarnation, index uint64) {
	r.gate.HandleConfirmation(memberID, incarnation, index, r.store.GetMembership().ListVoters(), time.Now())
}

// stepLocked passes a member's message to the Raft library, after lowering an acknowledgement to the commit limit.
func (r *replica) stepLocked(message *raftpb.Message) {
	if gate := r.gate; gate != nil && message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetTerm() == gate.Term {
		message.Index = new(gate.HandleAcknowledgement(message.GetFrom(), message.GetIndex(), r.status.commit))
	}
	_ = r.node.Step(message) // fails only for a response from a removed member
}

func (r *replica) excludeMember(gate *commitGate, exclusion insync.Exclusion) {
	r.config.Logger.Info("ring leader drops a member from the in-sync set", "member", exclusion.Member.Name)
	ctx, cancel := context.WithCancel(gate.lifetime)
	defer cancel()
	go func() { // The member's own confirmations can let a later set commit meanwhile.
		for goroutine.Sleep(ctx, maintenanceInterval) {
			r.mutex.Lock()
			if !slices.Contains(r.tail.ListSets(), exclusion.Set) {
				cancel()
			}
			r.mutex.Unlock()
		}
	}()
	if r.server.witness.ExcludeMember(ctx, r.clusterID, exclusion, r.server.selector) {
		r.metrics.exclusions.Inc()
		r.mutex.Lock()
		defer r.unlockAndSend()
		if slices.Contains(r.tail.ListSets(), exclusion.Set) {
			gate.FinishExclusion(exclusion)
		}
	}
}

// confirmStopped is the operator's statement that a member is not running, which replaces its exclusion by witnesses.
func (r *replica) confirmStopped(_ context.Context, stopped *ringpb.Member) (*ringpb.Empty, error) {
	r.mutex.Lock()
	defer r.unlockAndSend()
	if r.gate == nil {
		return nil, r.newNotLeaderError()
	}
	isKnown := r.store.GetMembership().FindByName(stopped.Name) != nil
	for _, set := range r.tail.ListSets() {
		for _, member := range set.Members {
			if member.Name != stopped.Name {
				continue
			}
			if r.isActiveLocked(member.MemberId) {
				return nil, errkind.NotPermitted.Errorf("ring member %s is running", member.Name)
			}
			r.config.Logger.Warn("ring leader excludes a member at the operator's request", "member", member.Name)
			r.gate.FinishExclusion(insync.Exclusion{Set: set, Member: member})
			isKnown = true
		}
	}
	if !isKnown {
		return nil, errkind.NotFound.Errorf("the ring has no member named %q", stopped.Name)
	}
	return &ringpb.Empty{}, nil
}

// describeBlockedGateLocked returns the empty string unless commits wait for an absent member and absent witnesses.
func (r *replica) describeBlockedGateLocked() string {
	if r.gate == nil {
		return ""
	}
	limit, limiting := r.gate.GetCommitLimit(r.tail.ListSets())
	if limit >= r.status.last.Index || r.isActiveLocked(limiting.Member.MemberId) {
		return ""
	}
	return fmt.Sprintf("cannot commit until %[1]s or %[2]d of the %[3]d witnesses answer. If %[1]s is not running, run `pumalo ring confirm-stopped %[1]s`",
		limiting.Member.Name, insync.GetExclusionQuorum(len(limiting.Set.Witnesses)), len(limiting.Set.Witnesses))
}
