package ring

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/insync"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

var inSyncLimits = insync.Limits{StallTimeout: 100 * time.Millisecond, RejoinDelay: 200 * time.Millisecond, SlowLag: 20 * time.Millisecond, MaxSlowCount: 20}

// commitGate keeps the Raft library of a leader from committing an entry before the in-sync members have confirmed it.
// It does so by delaying acknowledgements, as a network could, so that no other code can reveal such an entry.
type commitGate struct {
	term             uint64
	tracker          *insync.Tracker
	acknowledgements map[uint64]acknowledgement // by Raft ID
	ownIndex         uint64                     // what the leader has confirmed to itself

	// A standby can reveal an entry lease.MaxWait after it has confirmed it, whether or not this leader has applied it. So
	// an entry is undecided for this leader too, from lease.Duration after its sync until it is applied.
	deadlines    []syncDeadline // of the synced entries that are not applied, ascending
	readDeadline atomic.Int64   // the first of deadlines, or zero

	lifetime    context.Context
	endLifetime context.CancelFunc
}

// syncDeadline is the time on Config.LeaseClock at which the entries up to index become undecided.
type syncDeadline struct {
	index uint64
	time  time.Duration
}

// acknowledgement is how much of the log a member has synced, and how much of that the Raft library was told.
type acknowledgement struct{ index, releasedIndex uint64 }

// updateGateLocked opens or ends the gate, and releases what it can. It reports whether it stepped the Raft library.
func (r *replica) updateGateLocked() (hasStepped bool) {
	isLeader := r.status.leaderID == r.memberID
	if r.gate != nil && (!isLeader || r.gate.term != r.status.term) {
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
	gate.publishReadDeadline(r.applier.applied.Index)
	if synced := r.appender.synced; synced.Term == gate.term && synced.Index > gate.ownIndex && !r.hasPeerLeasesLocked() {
		gate.ownIndex = synced.Index
		r.recordConfirmationLocked(r.memberID, r.getIncarnationLocked(), synced.Index)
	}
	for _, exclusion := range gate.tracker.StartExclusions(r.tail.ListSets()) {
		go r.excludeMember(gate, exclusion)
	}
	limit := r.getCommitLimitLocked()
	for memberID, held := range gate.acknowledgements {
		if index := min(held.index, limit); index > held.releasedIndex {
			gate.acknowledgements[memberID], hasStepped = acknowledgement{held.index, index}, true
			_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(memberID), To: &r.memberID, Term: &gate.term, Index: new(index)}) // fails only for a removed member
		}
	}
	return hasStepped
}

func (g *commitGate) publishReadDeadline(appliedIndex uint64) {
	g.deadlines = slices.DeleteFunc(g.deadlines, func(deadline syncDeadline) bool { return deadline.index <= appliedIndex })
	if len(g.deadlines) == 0 {
		g.readDeadline.Store(0)
	} else {
		g.readDeadline.Store(int64(g.deadlines[0].time))
	}
}

// findUndecidedAsLeader precedes a current read in term. It returns nil, without a lock, unless a commit is overdue.
func (r *replica) findUndecidedAsLeader(term uint64) (*insync.Undecided, error) {
	gate := r.role.Load().gate
	if gate == nil || gate.term != term {
		return nil, r.newNotLeaderError()
	}
	if deadline := time.Duration(gate.readDeadline.Load()); deadline == 0 || r.config.LeaseClock() < deadline {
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
	r.gate = &commitGate{term: r.status.term, tracker: insync.NewTracker(inSyncLimits), acknowledgements: map[uint64]acknowledgement{}}
	r.gate.lifetime, r.gate.endLifetime = context.WithCancel(r.lifetime)
	// Excluding a dead predecessor now overlaps the sync of this term's first entry.
	if previous := r.messenger.remotes[r.messenger.lastLeaderID]; previous != nil &&
		(previous.disconnected == nil || time.Since(previous.clockSample.arrivalTime) >= inSyncLimits.StallTimeout) {
		r.gate.tracker.HandleDisconnection(previous.memberID)
	}
}

func (r *replica) getCommitLimitLocked() uint64 {
	limit, _ := r.gate.tracker.GetCommitLimit(r.tail.ListSets())
	return max(limit, r.status.commit)
}

func (r *replica) recordConfirmationLocked(memberID, incarnation, index uint64) {
	r.gate.tracker.HandleConfirmation(memberID, incarnation, index, r.store.GetMembership().ListVoters(), time.Now())
}

// stepLocked passes a member's message to the Raft library, after lowering an acknowledgement to the commit limit.
func (r *replica) stepLocked(message *raftpb.Message) {
	if gate := r.gate; gate != nil && message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetTerm() == gate.term {
		held, index := gate.acknowledgements[message.GetFrom()], min(message.GetIndex(), r.getCommitLimitLocked())
		gate.acknowledgements[message.GetFrom()] = acknowledgement{max(held.index, message.GetIndex()), max(held.releasedIndex, index)}
		message.Index = &index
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
	if r.server.witness.ExcludeMember(ctx, r.clusterID, exclusion) {
		r.metrics.exclusions.Inc()
		r.mutex.Lock()
		defer r.unlockAndSend()
		if slices.Contains(r.tail.ListSets(), exclusion.Set) {
			gate.tracker.FinishExclusion(exclusion)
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
			r.gate.tracker.FinishExclusion(insync.Exclusion{Set: set, Member: member})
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
	limit, limiting := r.gate.tracker.GetCommitLimit(r.tail.ListSets())
	if limit >= r.status.last.Index || r.isActiveLocked(limiting.Member.MemberId) {
		return ""
	}
	return fmt.Sprintf("cannot commit until %[1]s or %[2]d of the %[3]d witnesses answer. If %[1]s is not running, run `pumalo ring confirm-stopped %[1]s`",
		limiting.Member.Name, insync.GetExclusionQuorum(len(limiting.Set.Witnesses)), len(limiting.Set.Witnesses))
}
