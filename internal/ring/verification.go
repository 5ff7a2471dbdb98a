package ring

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/raftlog"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

var verificationLimits = recovery.Limits{
	MinRoundTimeout: 500 * time.Millisecond, MaxRoundTimeout: 8 * time.Second, RetryDelay: 50 * time.Millisecond, AbsentVoterTimeout: 3 * time.Second,
}

const membershipSearchInterval = 2 * time.Second

// answerPoll reports this member's durable term and log position to a restarted member.
func (r *replica) answerPoll(ctx context.Context, request *ringpb.PollRequest) (*ringpb.PollResponse, error) {
	if request.ClusterId != r.clusterID {
		return nil, errkind.Invalid.Errorf("the poll is for ring %x, expected %x", request.ClusterId, r.clusterID)
	}
	r.mutex.Lock()
	if request.MinimumTerm > r.status.term && (r.isVerified || !r.seal.isPending) { // A term is a promise too.
		r.raiseTermLocked(request.MinimumTerm)
		r.election.ScheduleFirstCampaign(r.getElectionViewLocked())
	}
	isVerified, leaderTerm, confirmed := r.isVerified, uint64(0), r.tail.GetConfirmed()
	if r.status.leaderID == r.memberID {
		leaderTerm = r.status.term
	}
	r.unlockAndSend()

	var stored raftlog.State
	var logEnd recovery.Position
	if err := r.runWithLog(ctx, func(log *raftlog.Log) { stored, logEnd = log.GetState(), log.GetLast() }); err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hasPendingMembershipChangeLocked() && r.applier.applied.Index < r.status.commit {
		return nil, errkind.Unavailable.Errorf("ring member %s may have several membership changes to apply", r.config.Name)
	}
	return &ringpb.PollResponse{
		MemberId: r.memberID, Term: stored.Term, LogTerm: logEnd.Term, LogIndex: logEnd.Index,
		FloorTerm: stored.Fence.Floor.Term, FloorIndex: stored.Fence.Floor.Index,
		IsLeader: leaderTerm == stored.Term, IsVerified: isVerified, IsDamaged: r.isDamaged,
		HasPendingMembershipChange: r.hasPendingMembershipChangeLocked(), Membership: r.store.GetMembership(),
		Incarnation: r.incarnation, ConfirmedTerm: confirmed.Term, ConfirmedIndex: confirmed.Index,
	}, nil
}

// verifyByPolling drives a recovery.Verifier until the replica is verified.
func (r *replica) verifyByPolling() {
	membership, verifier := r.store.GetMembership(), recovery.NewVerifier(verificationLimits, time.Now())
	searchTime := time.Now()
	for !r.role.Load().isVerified && r.lifetime.Err() == nil {
		r.mutex.Lock()
		isSealed := r.seal.isPending
		r.mutex.Unlock()
		minimumTerm, timeout := verifier.PlanRound(time.Now())
		round, newest := r.poller.runRound(r.lifetime, membership, minimumTerm, timeout)
		if newest == membership && !round.HasEnoughReports() && time.Since(searchTime) >= membershipSearchInterval {
			newest, searchTime = r.findNewerMembership(membership), time.Now()
		}
		if newest.Version > membership.Version {
			membership = newest
			verifier.HandleMembershipChange()
			continue
		}
		if membership.FindByID(r.memberID) == nil {
			r.handleRemoval(membership)
			return
		}
		if isSealed {
			r.waitForSeal(round)
		} else if outcome := verifier.HandleRound(round, time.Now()); outcome.IsDone {
			r.finishVerification(outcome.Fence)
		} else if outcome.RetryDelay > 0 {
			r.explainIncompletePoll(membership, round)
			goroutine.Sleep(r.lifetime, outcome.RetryDelay)
		}
	}
}

// findNewerMembership asks the configured members, and the senders of Raft messages, whose addresses known lacks. It returns
// known if none has a newer one.
func (r *replica) findNewerMembership(known *ringpb.Membership) *ringpb.Membership {
	addresses := r.config.listInitialAddresses()
	r.mutex.Lock()
	for _, remote := range r.messenger.remotes {
		if remote.disconnected != nil {
			addresses = append(addresses, remote.address)
		}
	}
	r.mutex.Unlock()
	addresses = slices.DeleteFunc(addresses, func(address string) bool { return slices.Contains(known.ListAddresses(), address) })
	for _, found := range probeAddresses(r.lifetime, r.config.Transport, addresses) {
		if found.Membership.ClusterId == r.clusterID && found.Membership.Version > known.Version {
			known = found.Membership
		}
	}
	return known
}

func (r *replica) finishVerification(fence recovery.Fence) {
	r.mutex.Lock()
	defer r.unlockAndSend()
	r.finishVerificationLocked(fence)
}

func (r *replica) finishVerificationLocked(fence recovery.Fence) {
	if r.lifetime.Err() != nil {
		return
	}
	r.raiseTermLocked(fence.Term)
	r.fence, r.isVerified, r.problem = r.fence.Merge(fence), true, ""
	r.appender.wakeup.Notify()
	r.election.ScheduleFirstCampaign(r.getElectionViewLocked())
}

// isWaitingForFloorLocked reports whether the replica has no leader and refuses its vote to logs like its own.
func (r *replica) isWaitingForFloorLocked() bool {
	return r.isVerified && r.status.leaderID == raft.None && r.status.last.IsBefore(r.fence.Floor)
}

// reviseFloor looks for a floor that some log reaches, whenever the replica waits for its floor.
func (r *replica) reviseFloor() {
	membership := r.store.GetMembership()
	for goroutine.Sleep(r.lifetime, maintenanceInterval) {
		r.mutex.Lock()
		isWaiting, floorTerm := r.isWaitingForFloorLocked(), r.fence.Floor.Term
		r.mutex.Unlock()
		if !isWaiting {
			continue
		}
		round, newest := r.poller.runRound(r.lifetime, membership, floorTerm+1, verificationLimits.MaxRoundTimeout)
		if floor, isFound := round.FindLowerFloor(); isFound && newest == membership {
			r.lowerFloor(floor)
		}
		membership = newest
	}
}

func (r *replica) lowerFloor(floor recovery.Position) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if floor.IsBefore(r.fence.Floor) && r.lifetime.Err() == nil {
		r.fence.Floor = floor
		r.appender.wakeup.Notify()
	}
}

// handleRemoval deals with a directory whose Raft ID is not in membership.
func (r *replica) handleRemoval(membership *ringpb.Membership) {
	if successor := membership.FindByName(r.config.Name); successor.GetAddress() == r.config.Transport.Address() {
		r.stop(errkind.Corrupt.Errorf("the directory belongs to Raft ID %d, but this member now has ID %d", r.memberID, successor.Id))
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.problem = removedProblem
}

func (r *replica) explainIncompletePoll(membership *ringpb.Membership, round recovery.Round) {
	var absentNames []string
	for _, voterID := range round.Voters {
		hasAnswered := slices.ContainsFunc(round.Others, func(report recovery.Report) bool { return report.MemberID == voterID })
		if voterID != r.memberID && !hasAnswered {
			absentNames = append(absentNames, membership.FindByID(voterID).Name)
		}
	}
	remedy := r.describeTrustRemedy()
	if round.Own.IsDamaged {
		remedy = "Its own log is lost; if a majority of the disks is lost, run `pumalo ring recover` on a member that has kept its log"
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.problem = fmt.Sprintf("cannot prove that its disk is current, and does not vote. Start the members that did not answer: %v. %s", absentNames, remedy)
}

func (r *replica) describeTrustRemedy() string {
	return fmt.Sprintf("If its disk was not restored from a copy, run `pumalo ring trust %s`", r.config.Name)
}

// trustDisk is the operator's statement that this member's disk has lost nothing.
func (r *replica) trustDisk(context.Context, *ringpb.Empty) (*ringpb.Empty, error) {
	if r.role.Load().isDamaged {
		return nil, errkind.NotPermitted.Errorf("ring member %s is known to have lost data", r.config.Name)
	}
	r.config.Logger.Warn("ring member trusts its disk at the operator's request")
	r.lowerFloor(recovery.Position{})
	r.finishVerification(recovery.Fence{})
	return &ringpb.Empty{}, nil
}
