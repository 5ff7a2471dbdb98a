package ring

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/insync"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/witness"
)

const (
	// standbyDelayTicks is how long a member has no leader before it asks the witnesses for leases. A new leader would
	// have to wait for those, so an ordinary election ends earlier.
	standbyDelayTicks = 4

	decisionPollTimeout      = 250 * time.Millisecond
	decisionExclusionTimeout = 3 * witness.MaxWait
)

var errNotListed = errors.New("is not in the in-sync set, because it has restarted or fallen behind")

// standby is a member's insync.Standby, with what its status and headers report.
type standby struct {
	*insync.Standby
	problem                error // of the last attempt to renew the leases
	isActive, hasUndecided bool
}

func (r *replica) isLeaderlessLocked() bool {
	return r.status.leaderID == raft.None && r.election.CountLeaderlessTicks() >= standbyDelayTicks
}

func (r *replica) isStandbyLocked() bool { return r.isLeaderlessLocked() && r.standby.MayAnswer() }

// renewStandbyLeases holds the witnesses' leases whenever the member has no leader.
func (r *replica) renewStandbyLeases() {
	for goroutine.Sleep(r.lifetime, tickInterval) {
		r.mutex.Lock()
		sets, isLeaderless, isListed := r.tail.ListSets(), r.isLeaderlessLocked(), r.standby.IsListed()
		r.mutex.Unlock()
		var problem error
		switch {
		case !isLeaderless:
		case len(sets) == 0 || len(sets[len(sets)-1].Witnesses) == 0:
			problem = errors.New("has no witnesses")
		case !isListed:
			problem = errNotListed
		default:
			for i := 0; i < len(sets) && problem == nil; i++ {
				expiry := r.config.LeaseClock() + witness.LeaseDuration
				if problem = r.server.witness.AcquireLease(r.lifetime, r.clusterID, sets[i], r.memberID); problem == nil {
					r.mutex.Lock()
					r.standby.RecordLease(sets[i], expiry)
					r.mutex.Unlock()
				}
			}
		}
		r.publishStandby(problem)
	}
}

func (r *replica) publishStandby(problem error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s, isActive := &r.standby, r.isStandbyLocked()
	if isActive != s.isActive {
		r.config.Logger.Info("ring member changed whether it answers current reads without a leader", "is_standby", isActive)
	}
	s.isActive, s.problem = isActive, problem
	s.hasUndecided = isActive && r.tail.GetUndecided(r.status.commit).HasTransactions
	r.publishRoleLocked()
}

// readStandby serves ringpb.MethodReadStandby. A peer starts a new lease session when the entry in its grants changes.
func (r *replica) readStandby(_ context.Context, query *ringpb.Query, answer *ringpb.Answer) error {
	identities, err := ringpb.UnpackIdentities(query.Identities)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	if !r.isStandbyLocked() {
		r.mutex.Unlock()
		return errkind.Unavailable.Errorf("ring member %s is not a standby", r.config.Name)
	}
	undecided, isRenewed := r.tail.GetUndecided(r.status.commit), query.Lease != nil && r.standby.GrantPeerLease()
	r.mutex.Unlock()

	err = r.readPointers(identities, undecided, answer)
	if query.Lease != nil {
		answer.Lease = &ringpb.LeaseGrant{
			Revocations: &ringpb.Revocations{Token: query.Lease.Token, Term: undecided.End.Term}, StandbyLogIndex: undecided.End.Index,
			RefusedIndexes: answer.UndecidedIndexes, IsRenewed: isRenewed,
		}
	}
	return err
}

// decideEntries commits a standby's undecided entries whenever the members that answer prove them committed.
func (r *replica) decideEntries() {
	for goroutine.Sleep(r.lifetime, tickInterval) {
		r.mutex.Lock()
		confirmed, leaderID, sets, commitIndex := r.tail.GetConfirmed(), r.standby.GetLeaderID(), r.tail.ListSets(), r.status.commit
		// Which members are a majority is unknown during a membership change.
		isNeeded := r.standby.hasUndecided && r.isStandbyLocked() && confirmed.Index > commitIndex && !r.hasPendingMembershipChangeLocked()
		membership := r.store.GetMembership()
		r.mutex.Unlock()
		if !isNeeded {
			continue
		}
		var confirmations []insync.Confirmation
		for _, response := range r.poller.collectResponses(r.lifetime, membership, 0, decisionPollTimeout) {
			confirmations = append(confirmations, insync.Confirmation{
				MemberID: response.MemberId, Incarnation: response.Incarnation, Position: recovery.Position{Term: response.ConfirmedTerm, Index: response.ConfirmedIndex},
			})
		}
		index, exclusions := insync.PlanDecision(confirmed, leaderID, confirmations, membership.ListVoters(), sets)
		if index > commitIndex && r.excludeMembers(exclusions) {
			r.commitWithoutLeader(recovery.Position{Term: confirmed.Term, Index: index}, leaderID)
		}
	}
}

func (r *replica) excludeMembers(exclusions []insync.Exclusion) (isComplete bool) {
	ctx, cancel := context.WithTimeout(r.lifetime, decisionExclusionTimeout)
	defer cancel()
	var calls errgroup.Group
	for _, exclusion := range exclusions {
		calls.Go(func() error {
			if r.server.witness.ExcludeMember(ctx, r.clusterID, exclusion, r.server.selector) {
				return nil
			}
			return ctx.Err()
		})
	}
	return calls.Wait() == nil
}

func (r *replica) commitWithoutLeader(position recovery.Position, leaderID uint64) {
	r.mutex.Lock()
	defer r.unlockAndSend()
	if r.status.leaderID != raft.None || r.tail.GetConfirmed().Term != position.Term || r.lifetime.Err() != nil {
		return
	}
	r.config.Logger.Info("ring member commits entries that are on a majority of the disks", "log_index", position.Index)
	// The Raft library takes a commit index only from a leader.
	_ = r.node.Step(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: &leaderID, To: &r.memberID, Term: new(r.status.term), Commit: &position.Index})
	_ = r.node.ForgetLeader()
}

func (r *replica) describeStandbyLocked(status *ringpb.MemberStatus) {
	status.IsInSync = r.standby.IsListed()
	if r.standby.problem != nil && !r.standby.isActive {
		status.StandbyProblem = r.standby.problem.Error()
	}
	for _, listed := range r.tail.GetNewestSet().GetWitnesses() {
		status.Witnesses = append(status.Witnesses, &ringpb.WitnessStatus{Name: listed.Name, Address: listed.Address, IsReachable: r.server.selector.IsReachable(listed)})
	}
}
