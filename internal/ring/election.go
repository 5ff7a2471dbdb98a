package ring

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/recovery"
)

// Timeouts are counted in ticks, so that a member which was paused does not blame the others.
const (
	tickInterval  = 50 * time.Millisecond // also the heartbeat interval
	electionTicks = 14

	// stalledWriteTicks is how long one log write may take before the leader hands over, if a majority is faster.
	stalledWriteTicks = 20

	// Members without a leader campaign one after another, campaignStagger apart, so that they do not split the vote.
	campaignStagger    = 10 * time.Millisecond
	firstCampaignDelay = 2 * time.Millisecond
	minCampaignBackoff = 50 * time.Millisecond
	maxBackoffDoubling = 4
)

// election replaces the Raft library's election timer: only a leader's library is ticked.
type election struct {
	timer           *time.Timer // of the next campaign
	isScheduled     bool
	attemptCount    int
	silentTicks     int
	hasLostMajority bool // the connections of so many voters have closed that the rest are no majority
}

func (r *replica) startElectionTimerLocked() {
	r.election.timer = time.AfterFunc(time.Hour, r.campaign)
	r.scheduleFirstCampaignLocked()
}

func (r *replica) runTicks() {
	for goroutine.Sleep(r.lifetime, tickInterval) {
		r.mutex.Lock()
		if r.appender.isWriting {
			r.appender.writingTicks++
		}
		if r.status.leaderID == r.memberID {
			r.tickLeaderLocked()
		} else if r.election.silentTicks++; r.election.silentTicks >= electionTicks || r.status.leaderID == raft.None {
			r.forgetLeaderLocked()
		}
		r.unlockAndSend()
	}
}

func (r *replica) tickLeaderLocked() {
	r.election.silentTicks = 0
	r.node.Tick()
	r.messenger.replicatedIndex = r.status.commit
	r.node.WithProgress(func(_ uint64, _ raft.ProgressType, progress tracker.Progress) {
		r.messenger.replicatedIndex = min(r.messenger.replicatedIndex, progress.Match)
	})
	if syncedIndex, _ := r.log.Entries.LastIndex(); r.appender.writingTicks >= stalledWriteTicks && r.status.commit > syncedIndex {
		r.transferLeadershipLocked(raft.None)
	}
	if r.leadership != nil {
		r.leadership.idleTicks++
		r.promoteLearnerLocked()
	}
}

// forgetLeaderLocked lets this member grant pre-votes, and campaign in its turn. If the leader is alive, the other
// members refuse their pre-votes, and its next heartbeat ends the campaign.
func (r *replica) forgetLeaderLocked() {
	_ = r.node.ForgetLeader() // never fails
	if !r.election.isScheduled || r.status.leaderID != raft.None {
		r.scheduleFirstCampaignLocked()
	}
}

func (r *replica) scheduleFirstCampaignLocked() {
	candidates := slices.DeleteFunc(r.store.GetMembership().ListVoters(), func(voterID uint64) bool { return voterID == r.status.leaderID })
	r.election.attemptCount = 0
	r.scheduleCampaignLocked(firstCampaignDelay + time.Duration(max(0, slices.Index(candidates, r.memberID)))*campaignStagger)
}

// postponeCampaignLocked leaves time for an election that has just begun.
func (r *replica) postponeCampaignLocked() {
	backoff := minCampaignBackoff << min(r.election.attemptCount, maxBackoffDoubling)
	r.scheduleCampaignLocked(backoff + rand.N(backoff))
}

func (r *replica) scheduleCampaignLocked(delay time.Duration) {
	r.election.isScheduled = true
	r.election.timer.Reset(delay)
}

func (r *replica) campaign() {
	r.mutex.Lock()
	defer r.unlockAndSend()
	r.election.isScheduled = false
	if r.status.leaderID != raft.None || r.lifetime.Err() != nil || !r.mayCampaignLocked() {
		return
	}
	if r.appender.writingTicks == 0 { // otherwise a slow disk may still be storing the previous attempt
		_ = r.node.Campaign() // never fails
	}
	r.postponeCampaignLocked()
	r.election.attemptCount++
}

func (r *replica) mayCampaignLocked() bool {
	return r.isVerified && !r.isDamaged && r.fence.AllowsVote(r.status.term+1, r.status.last) &&
		slices.Contains(r.store.GetMembership().ListVoters(), r.memberID)
}

// prepareVoteLocked reports whether the Raft library may consider a request for a vote or pre-vote.
func (r *replica) prepareVoteLocked(request *raftpb.Message) bool {
	candidateLast := recovery.Position{Term: request.GetLogTerm(), Index: request.GetIndex()}
	status := r.node.BasicStatus()
	if request.GetType() == raftpb.MsgPreVote && status.Lead == raft.None {
		r.raiseTermLocked(recovery.GetTermBeforePreVote(request.GetTerm()))
	}
	if request.GetType() == raftpb.MsgPreVote && request.GetTerm() <= status.GetTerm() {
		// The library would grant a pre-vote for its own term, in which a fence may forbid the vote. A refusal tells the
		// candidate that term.
		r.enqueueOutgoingLocked(&raftpb.Message{
			Type: raftpb.MsgPreVoteResp.Enum(), From: &r.memberID, To: request.From, Term: new(status.GetTerm()), Reject: new(true),
		})
		return false
	}
	if r.isDamaged || !r.fence.AllowsVote(request.GetTerm(), candidateLast) {
		return false
	}
	if status.Lead == raft.None && request.GetTerm() > status.GetTerm() && request.GetType() == raftpb.MsgVote {
		r.postponeCampaignLocked()
	}
	return true
}

func (r *replica) noteLeaderContactLocked(message *raftpb.Message) {
	if message.GetTerm() >= r.status.term {
		r.election.silentTicks = 0
	}
}

// watchConnectionLocked treats the end of remote's connection as a sign that its process died, which saves waiting for
// the election timeout.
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
		if remote.memberID == r.status.leaderID {
			r.forgetLeaderLocked()
		}
	}()
}

func (r *replica) countConnectedVotersLocked() {
	membership, connectedCount := r.store.GetMembership(), 0
	for _, voterID := range membership.ListVoters() {
		if voterID == r.memberID || r.getRemoteLocked(voterID).disconnected != nil {
			connectedCount++
		}
	}
	r.election.hasLostMajority = connectedCount < membership.GetMajority()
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
