package ring

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/slowness"
)

const (
	// Members are compared until comparisonPeriod after the leader last had minComparisonRate requests a second. Below that
	// rate, standbys and leases are worth more than the milliseconds that a slow member costs.
	minComparisonRate = 1_000
	comparisonPeriod  = 10 * time.Second

	// handoverTimeout is how long a leader holds back proposals for its successor.
	handoverTimeout = 300 * time.Millisecond
)

// comparison is a member's part in finding the slow ones. See package slowness.
type comparison struct {
	expiry  time.Time            // the member takes samples until then
	sample  *ringpb.MemberSample // its own latest, or nil
	backoff slowness.Backoff

	syncTime  time.Duration // the sum since the last sample
	syncCount int
}

// handover is a leader's attempt to make successorID the leader, once all entries are applied and on that member's disk.
type handover struct {
	successorID uint64
	deadline    time.Time
	isSent      bool
}

// getSlowMemberIDs returns the leader's last verdict. The caller must not change it.
func (r *replica) getSlowMemberIDs() []uint64 {
	if slowIDs := r.slowMemberIDs.Load(); slowIDs != nil {
		return *slowIDs
	}
	return nil
}

func (r *replica) setSlowMemberIDsLocked(slowIDs []uint64) {
	if slices.Equal(slowIDs, r.getSlowMemberIDs()) {
		return
	}
	r.slowMemberIDs.Store(&slowIDs)
	setFlag(r.metrics.isSlow, slices.Contains(slowIDs, r.memberID))
}

// compareMembers samples this member while the ring is loaded, and on a leader compares the samples of all.
func (r *replica) compareMembers() {
	for isActive := false; r.lifetime.Err() == nil; {
		startTime, requestCount := time.Now(), r.requestMeter.GetCount()
		pauseShare, isKnown := 0.0, false
		if isActive {
			pauseShare, isKnown = r.config.MeasurePauses(r.lifetime, slowness.Period)
			r.metrics.pauseSeconds.Add(pauseShare * time.Since(startTime).Seconds())
		} else {
			goroutine.Sleep(r.lifetime, slowness.Period)
		}
		r.mutex.Lock()
		c, now := &r.comparison, time.Now()
		if c.sample = nil; isKnown {
			c.sample = &ringpb.MemberSample{PauseShare: float32(pauseShare), SyncNanoseconds: int64(c.syncTime) / int64(max(c.syncCount, 1))}
		}
		if c.syncCount > 1 { // The mean of a period without a sync is that of the one before.
			c.syncTime, c.syncCount = c.syncTime/time.Duration(c.syncCount), 1
		}
		if r.leadership != nil {
			if float64(r.requestMeter.GetCount()-requestCount) >= minComparisonRate*now.Sub(startTime).Seconds() {
				c.expiry = now.Add(comparisonPeriod)
			}
			r.evaluateMembersLocked(now)
		}
		isActive = now.Before(c.expiry)
		r.unlockAndSend()
	}
}

func (r *replica) recordSampleLocked(memberID uint64, encoded *ringpb.MemberSample) {
	var sample *slowness.Sample
	if encoded != nil {
		sample = &slowness.Sample{PauseShare: float64(encoded.PauseShare), SyncTime: time.Duration(encoded.SyncNanoseconds)}
	}
	r.leadership.detector.HandleSample(memberID, sample, time.Now())
}

// receiveComparisonLocked takes a follower's sample, or the leader's verdict.
func (r *replica) receiveComparisonLocked(envelope *ringpb.RaftEnvelope) {
	if r.leadership != nil {
		r.recordSampleLocked(envelope.SenderId, envelope.Sample)
	} else if envelope.SenderId == r.status.leaderID {
		r.setSlowMemberIDsLocked(envelope.SlowMemberIds)
		r.comparison.expiry = time.Now().Add(time.Duration(envelope.ComparisonNanoseconds))
	}
}

// describeComparisonLocked is the inverse of receiveComparisonLocked.
func (r *replica) describeComparisonLocked(envelope *ringpb.RaftEnvelope) {
	if r.gate == nil {
		envelope.Sample = r.comparison.sample
	} else {
		envelope.SlowMemberIds, envelope.ComparisonNanoseconds = r.getSlowMemberIDs(), int64(max(time.Until(r.comparison.expiry), 0))
	}
}

func (r *replica) evaluateMembersLocked(now time.Time) {
	current, voters := r.leadership, r.store.GetMembership().ListVoters()
	if !now.Before(r.comparison.expiry) {
		current.detector = slowness.NewDetector(nil)
	}
	r.recordSampleLocked(r.memberID, r.comparison.sample)
	activeVoters := r.listActiveVotersLocked(voters)
	r.setSlowMemberIDsLocked(current.detector.Evaluate(voters, activeVoters, now))
	if current.handover != nil || !r.comparison.backoff.AllowsHandover(now) || r.hasPendingMembershipChangeLocked() {
		return
	}
	candidateIDs := slices.DeleteFunc(activeVoters, func(voterID uint64) bool {
		return r.gate.GetAcknowledgedIndex(voterID)+maxUnappliedProposals < r.status.last.Index
	})
	if successorID := current.detector.FindSuccessor(r.memberID, candidateIDs); successorID != 0 {
		r.config.Logger.Warn("ring leader hands over, because its machine is slow", "successor", r.store.GetMembership().FindByID(successorID).GetName(),
			"pause_share", r.comparison.sample.PauseShare, "sync_time", time.Duration(r.comparison.sample.SyncNanoseconds))
		r.metrics.handovers.Inc()
		current.handover = &handover{successorID: successorID, deadline: now.Add(handoverTimeout)}
	}
}

// advanceHandoverLocked reports whether proposals must wait for a handover. The Raft library's own transfer would refuse
// them, while clients still find this leader, and would leave the outcome of the last entries unknown.
func (r *replica) advanceHandoverLocked() (isPending bool) {
	pending, lastIndex := r.leadership.handover, r.status.last.Index
	if pending == nil {
		return false
	}
	if now := time.Now(); now.After(pending.deadline) {
		r.leadership.handover = nil
		r.comparison.backoff.RecordChange(now)
		return false
	}
	if !pending.isSent && r.applier.applied.Index == lastIndex && r.gate.GetAcknowledgedIndex(pending.successorID) >= lastIndex {
		pending.isSent = true
		r.requestCampaignLocked(pending.successorID)
	}
	return true
}

// requestCampaignLocked has a follower start an election that the other members do not refuse for having a leader.
func (r *replica) requestCampaignLocked(followerID uint64) {
	r.enqueueOutgoingLocked(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &r.memberID, To: &followerID, Term: new(r.status.term)})
}
