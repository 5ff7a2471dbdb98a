package ring

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/election"
	"github.com/pumalo/pumalo/internal/ring/recovery"
)

const (
	tickInterval  = 50 * time.Millisecond // also the heartbeat interval
	electionTicks = 14

	// stalledWriteTicks is how long one log write may take before the leader hands over, if a majority is faster.
	stalledWriteTicks = 20
)

var electionLimits = election.Limits{
	SilentTicks: electionTicks, MinorityTicks: 4, FirstDelay: 2 * time.Millisecond, Stagger: 10 * time.Millisecond, MinBackoff: 50 * time.Millisecond, MaxBackoffDoubling: 4,
}

func (r *replica) startElectionLocked() {
	r.electionTimer = time.AfterFunc(time.Hour, func() {
		r.mutex.Lock()
		defer r.unlockAndSend()
		if r.lifetime.Err() == nil {
			r.runElectionActionLocked(r.election.HandleTimeout(r.getElectionViewLocked()))
		}
	})
	r.election = election.NewMachine(r.memberID, electionLimits, r.electionTimer)
	r.election.ScheduleFirstCampaign(r.getElectionViewLocked())
}

func (r *replica) getElectionViewLocked() election.View {
	voters := r.store.GetMembership().ListVoters()
	activeVoters := r.listActiveVotersLocked(voters)
	return election.View{
		Term: r.status.term, LeaderID: r.status.leaderID, Last: r.status.last, Voters: voters, ActiveVoterCount: len(activeVoters),
		Fence: r.fence, IsVerified: r.isVerified, IsDamaged: r.isDamaged, IsLogSlow: r.appender.writingTicks > 0,
	}
}

func (r *replica) runElectionActionLocked(action election.Action) {
	switch action {
	case election.TickLeader:
		r.tickLeaderLocked()
	case election.StepDown:
		for range 2 { // the first check marks every follower as inactive
			_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
		}
	case election.ForgetLeader:
		_ = r.node.ForgetLeader() // never fails
	case election.Campaign:
		_ = r.node.Campaign() // never fails
	}
}

func (r *replica) runTicks() {
	for goroutine.Sleep(r.lifetime, tickInterval) {
		r.mutex.Lock()
		if r.appender.isWriting {
			r.appender.writingTicks++
		}
		r.runElectionActionLocked(r.election.HandleTick(r.getElectionViewLocked()))
		r.unlockAndSend()
	}
}

func (r *replica) tickLeaderLocked() {
	r.node.Tick()
	r.messenger.replicatedIndex = r.status.commit
	r.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
		r.messenger.replicatedIndex = min(r.messenger.replicatedIndex, progress.Match)
	})
	if r.appender.writingTicks >= stalledWriteTicks {
		r.abandonSlowLogLocked()
	}
	r.planInSyncSetLocked()
	r.sendKeepAlivesLocked()
	if r.leadership != nil {
		r.leadership.idleTicks++
		r.promoteLearnerLocked()
	}
}

// abandonSlowLogLocked has a follower take over, if a majority has synced the whole log and this leader has not. The Raft
// library's own transfer would wait for acknowledgements that the gate holds until this leader has synced.
func (r *replica) abandonSlowLogLocked() {
	membership := r.store.GetMembership()
	complete := slices.DeleteFunc(membership.ListVoters(), func(voterID uint64) bool { return r.gate.GetAcknowledgedIndex(voterID) < r.status.last.Index })
	if len(complete) >= membership.GetMajority() && !slices.Contains(complete, r.memberID) {
		r.requestCampaignLocked(complete[rand.N(len(complete))])
	}
}

// prepareVoteLocked reports whether the Raft library may consider a request for a vote or pre-vote.
func (r *replica) prepareVoteLocked(message *raftpb.Message) bool {
	view, status := r.getElectionViewLocked(), r.node.BasicStatus()
	view.Term, view.LeaderID = status.GetTerm(), status.Lead // r.status lacks the earlier messages of this envelope
	verdict := r.election.HandleVoteRequest(election.VoteRequest{
		IsPreVote: message.GetType() == raftpb.MsgPreVote, Term: message.GetTerm(), Last: recovery.Position{Term: message.GetLogTerm(), Index: message.GetIndex()},
	}, view)
	r.raiseTermLocked(verdict.MinimumTerm)
	if verdict.IsRefused {
		r.enqueueOutgoingLocked(&raftpb.Message{Type: raftpb.MsgPreVoteResp.Enum(), From: &r.memberID, To: message.From, Term: &view.Term, Reject: new(true)})
	}
	return verdict.IsAdmitted
}

func (r *replica) noteLeaderContactLocked(message *raftpb.Message) {
	if message.GetTerm() >= r.status.term {
		r.election.HandleLeaderMessage()
	}
}

// watchConnectionLocked reports the end of remote's connection to the election.
func (r *replica) watchConnectionLocked(remote *remoteMember, disconnected <-chan struct{}) {
	remote.disconnected = disconnected
	r.countConnectedVotersLocked()
	go func() {
		if r.waitUntilClosed(r.lifetime, disconnected) != nil {
			return
		}
		r.mutex.Lock()
		defer r.unlockAndSend()
		if remote.disconnected != disconnected {
			return
		}
		remote.disconnected = nil
		r.countConnectedVotersLocked()
		if r.gate != nil {
			r.gate.HandleDisconnection(remote.memberID)
		}
		r.runElectionActionLocked(r.election.HandleDisconnection(remote.memberID, r.getElectionViewLocked()))
	}()
}

func (r *replica) countConnectedVotersLocked() {
	membership, connectedCount := r.store.GetMembership(), 0
	for _, voterID := range membership.ListVoters() {
		if voterID == r.memberID || r.getRemoteLocked(voterID).disconnected != nil {
			connectedCount++
		}
	}
	r.messenger.hasLostMajority = connectedCount < membership.GetMajority()
}

// detectLostEntriesLocked starts a new term if a follower lacks entries that it acknowledged in this one, because the
// Raft library never sends those again within a term.
func (r *replica) detectLostEntriesLocked(refusal *raftpb.Message) {
	hasLostEntries := false
	r.node.WithProgress(func(memberID uint64, _ raft.ProgressType, progress tracker.Progress) {
		hasLostEntries = hasLostEntries || memberID == refusal.GetFrom() && refusal.GetRejectHint() < progress.Match
	})
	if hasLostEntries && r.status.leaderID == r.memberID && !r.transferLeadershipLocked(refusal.GetFrom()) {
		r.raiseTermLocked(r.status.term + 1)
	}
}

// transferLeadershipLocked hands over to the voter with the longest log, other than excludedID. It reports false if no
// such voter has every committed entry.
func (r *replica) transferLeadershipLocked(excludedID uint64) bool {
	successorID, successorMatch := raft.None, r.status.commit
	r.node.WithProgress(func(memberID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if memberID != r.memberID && memberID != excludedID && !progress.IsLearner && progress.Match >= successorMatch {
			successorID, successorMatch = memberID, progress.Match
		}
	})
	if successorID != raft.None {
		r.node.TransferLeader(successorID)
	}
	return successorID != raft.None
}
