package ring

import (
	"context"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/slowness"
)

// leadership is the state of one term as the leader. It begins once every entry of earlier terms is applied.
type leadership struct {
	term   uint64
	clock  commitClock
	leases *lease.Table

	queue        []*proposal // admitted, and not proposed yet
	queuedBytes  int
	proposed     map[uint64]*proposedEntry // by log index
	proposalTime time.Time                 // of the last entry
	commitTime   time.Duration             // from the proposal of the last applied entry
	idleTicks    int                       // since the last entry

	detector *slowness.Detector
	handover *handover // nil unless one is in progress

	witnesses []*ringpb.Participant // for the next in-sync set
	nextSet   *ringpb.InSyncSet     // for the next entry, if one is due

	activeConfirmation, nextConfirmation *confirmation
	confirmationCount                    uint64 // identifies activeConfirmation to the Raft library
}

// confirmation is one round of heartbeats that proves the leadership to every request that arrived before it began.
type confirmation struct {
	done        chan struct{}
	isConfirmed bool
}

func (r *replica) newNotLeaderError() error {
	return errkind.Unavailable.Errorf("ring member %s is not the leader", r.config.Name)
}

func (r *replica) updateLeadershipLocked() {
	isLeader := r.status.leaderID == r.memberID
	if ended := r.leadership; ended != nil && (!isLeader || ended.term != r.status.term) {
		r.leadership = nil
		r.leases.Swap(nil).Close()
		failProposals(ended.queue, r.newNotLeaderError())
		for _, entry := range ended.proposed {
			failProposals(entry.proposals, errkind.OutcomeUnknown.Errorf("ring member %s lost the leadership during the commit", r.config.Name))
		}
		for _, pending := range []*confirmation{ended.activeConfirmation, ended.nextConfirmation} {
			if pending != nil {
				close(pending.done)
			}
		}
	}
	if r.leadership == nil && isLeader && r.applier.applied.Term == r.status.term {
		r.leadership = &leadership{
			term: r.status.term, clock: newCommitClock(r.store.GetSummary()), proposed: map[uint64]*proposedEntry{}, idleTicks: ticksPerIdleEntry,
			witnesses: r.tail.GetNewestSet().GetWitnesses(), detector: slowness.NewDetector(r.getSlowMemberIDs()),
			leases: lease.NewTable(r.lifetime, lease.TableConfig{
				Term: r.status.term, Roster: r.store.GetLeaseRoster(), ReplicateRoster: r.replicateRoster, Transport: r.config.Transport, Metrics: r.metrics.leases,
			}),
		}
		r.leases.Store(r.leadership.leases)
	}
}

// confirmLeadership answers once a majority has acknowledged this leader after the request arrived. Clients use it
// when they cannot check the term with the followers themselves.
func (r *replica) confirmLeadership(ctx context.Context, _ *ringpb.Empty) (*ringpb.Header, error) {
	r.mutex.Lock()
	current := r.leadership
	if current == nil {
		r.mutex.Unlock()
		return nil, r.newNotLeaderError()
	}
	if current.nextConfirmation == nil {
		current.nextConfirmation = &confirmation{done: make(chan struct{})}
	}
	round := current.nextConfirmation
	r.startConfirmationLocked()
	r.unlockAndSend()

	if r.waitUntilClosed(ctx, round.done) != nil || !round.isConfirmed {
		return nil, r.newNotLeaderError()
	}
	return &ringpb.Header{Term: current.term}, nil
}

func (r *replica) startConfirmationLocked() {
	if current := r.leadership; current.activeConfirmation == nil && current.nextConfirmation != nil {
		current.activeConfirmation, current.nextConfirmation = current.nextConfirmation, nil
		current.confirmationCount++
		r.sendConfirmationLocked()
	}
}

// sendConfirmationLocked may be repeated for one confirmation.
func (r *replica) sendConfirmationLocked() {
	if current := r.leadership; current != nil && current.activeConfirmation != nil {
		r.node.ReadIndex(binary.BigEndian.AppendUint64(nil, current.confirmationCount))
	}
}

func (r *replica) finishConfirmationLocked(readState raft.ReadState) {
	current := r.leadership
	if current == nil || current.activeConfirmation == nil || current.term != r.status.term || r.status.leaderID != r.memberID ||
		binary.BigEndian.Uint64(readState.RequestCtx) != current.confirmationCount {
		return
	}
	current.activeConfirmation.isConfirmed = true
	close(current.activeConfirmation.done)
	current.activeConfirmation = nil
	r.startConfirmationLocked()
}
