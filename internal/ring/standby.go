package ring

import (
	"context"
	"errors"
	"maps"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/insync"
	"github.com/pumalo/pumalo/internal/ring/lease"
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

// standby is the state with which a member answers current reads without a leader. Times are on Config.LeaseClock.
type standby struct {
	leaseExpiries   map[recovery.Position]time.Duration // by in-sync set
	peerLeaseExpiry time.Duration
	problem         error // of the last attempt to renew the leases

	confirmedLeaderID uint64        // the leader to which the member last confirmed an entry
	earliestStart     time.Duration // when that leader has applied the entry, or treats it as undecided

	// What headers report.
	isActive, hasUndecided bool
}

func (r *replica) hasPeerLeasesLocked() bool {
	return r.standby.peerLeaseExpiry != 0 && r.config.LeaseClock() < r.standby.peerLeaseExpiry
}

func (r *replica) isLeaderlessLocked() bool {
	return r.status.leaderID == raft.None && r.election.CountLeaderlessTicks() >= standbyDelayTicks
}

// getStandbyExpiryLocked returns the time until which no entry commits that this member has not confirmed, or zero.
func (r *replica) getStandbyExpiryLocked() time.Duration {
	if !r.isLeaderlessLocked() || !r.tail.IsListed(r.memberID, r.incarnation) || r.config.LeaseClock() < r.standby.earliestStart {
		return 0
	}
	expiry := time.Duration(math.MaxInt64)
	for _, set := range r.tail.ListSets() {
		expiry = min(expiry, r.standby.leaseExpiries[set.GetPosition()])
	}
	return expiry
}

// renewStandbyLeases holds the witnesses' leases whenever the member has no leader.
func (r *replica) renewStandbyLeases() {
	for goroutine.Sleep(r.lifetime, tickInterval) {
		r.mutex.Lock()
		sets, isLeaderless, isListed := r.tail.ListSets(), r.isLeaderlessLocked(), r.tail.IsListed(r.memberID, r.incarnation)
		r.mutex.Unlock()
		var problem error
		expiries := map[recovery.Position]time.Duration{}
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
					expiries[sets[i].GetPosition()] = expiry
				}
			}
		}
		r.updateStandby(expiries, problem)
	}
}

func (r *replica) updateStandby(expiries map[recovery.Position]time.Duration, problem error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s, now := &r.standby, r.config.LeaseClock()
	maps.DeleteFunc(s.leaseExpiries, func(_ recovery.Position, expiry time.Duration) bool { return expiry <= now })
	maps.Copy(s.leaseExpiries, expiries)
	isActive := now < r.getStandbyExpiryLocked()
	if isActive != s.isActive {
		r.config.Logger.Info("ring member changed whether it answers current reads without a leader", "is_standby", isActive)
	}
	s.isActive, s.problem = isActive, problem
	s.hasUndecided = isActive && r.tail.GetUndecided(r.status.commit).HasTransactions
	r.publishRoleLocked()
}

// readStandby serves ringpb.MethodReadStandby. It needs no revocations: the member confirms nothing while a peer's lease
// lasts, and a peer starts a new session when the entry in its grants changes.
func (r *replica) readStandby(_ context.Context, query *ringpb.Query, answer *ringpb.Answer) error {
	identities, err := ringpb.UnpackIdentities(query.Identities)
	if err != nil {
		return err
	}
	r.mutex.Lock()
	expiry, now := r.getStandbyExpiryLocked(), r.config.LeaseClock()
	if now >= expiry {
		r.mutex.Unlock()
		return errkind.Unavailable.Errorf("ring member %s is not a standby", r.config.Name)
	}
	undecided, isRenewed := r.tail.GetUndecided(r.status.commit), query.Lease != nil && now+lease.MaxWait <= expiry
	if isRenewed {
		r.standby.peerLeaseExpiry = now + lease.MaxWait
	}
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
		confirmed, leaderID, sets, commitIndex := r.tail.GetConfirmed(), r.standby.confirmedLeaderID, r.tail.ListSets(), r.status.commit
		// Which members are a majority is unknown during a membership change.
		isNeeded := r.standby.hasUndecided && r.getStandbyExpiryLocked() != 0 && confirmed.Index > commitIndex && !r.hasPendingMembershipChangeLocked()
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
			if r.server.witness.ExcludeMember(ctx, r.clusterID, exclusion) {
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
	status.IsInSync = r.tail.IsListed(r.memberID, r.incarnation)
	if r.standby.problem != nil && !r.standby.isActive {
		status.StandbyProblem = r.standby.problem.Error()
	}
	for _, listed := range r.tail.GetNewestSet().GetWitnesses() {
		status.Witnesses = append(status.Witnesses, &ringpb.WitnessStatus{Name: listed.Name, Address: listed.Address, IsReachable: r.server.selector.IsReachable(listed)})
	}
}
