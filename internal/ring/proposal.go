package ring

import (
	"context"
	"errors"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// maxMessageSize limits the entries in one message. A larger entry is a message by itself.
	maxMessageSize = 1 << 20

	// With unpacedProposalCount uncommitted entries, or one while relays are in use, the next entry follows the last by
	// proposalInterval, because each costs four to six messages for each follower. Batches wait meanwhile, and so share an entry.
	unpacedProposalCount = 2
	proposalInterval     = 2 * time.Millisecond
	// While relays are in use it also waits for the last entry's time to commit over commitTimeDivisor, so that those messages do
	// not fill the link of a slow leader.
	commitTimeDivisor = 3
	// They also wait while this many entries are uncommitted or unapplied.
	maxUncommittedProposals = 8
	maxUnappliedProposals   = 16
	// An entry is filled up to half of maxUncommittedBytes, and all together up to that, unless one batch is larger.
	// More would wait in the network's queues instead of this one, and there delay
	// heartbeats and reads as well. See journal/ring-overload.md.
	maxUncommittedBytes = 512 << 10

	// maxQueuedBytes is the size of waiting batches at which more are refused with errkind.Overloaded.
	maxQueuedBytes = 64 << 20

	// ticksPerIdleEntry is the interval of the empty entries that advance commit time while nobody commits.
	ticksPerIdleEntry = int(500 * time.Millisecond / tickInterval)
)

// proposal is a client's batch, or a change of the lease roster, on its way through the log.
type proposal struct {
	encodedBatch  []byte
	rosterChanges []*ringpb.RosterChange
	done          chan struct{}
	result        *ringpb.BatchResult
	err           error
	entry         *proposedEntry // set with result
}

// proposedEntry is an entry of the leader's term that is not applied yet.
type proposedEntry struct {
	proposals []*proposal
	size      int
	times     entryTimes
}

func failProposals(proposals []*proposal, err error) {
	for _, failed := range proposals {
		failed.err = err
		close(failed.done)
	}
}

// commitBatch serves ringpb.MethodCommit. Every error except errkind.OutcomeUnknown means that this request had no
// effect.
func (r *replica) commitBatch(ctx context.Context, _ *rpc.Caller, encodedBatch []byte) (rpc.Message, error) {
	return r.commitWeightedBatch(ctx, encodedBatch, 1)
}

// commitWeightedBatch is commitBatch for a request that takes weight of the pacer's budget.
func (r *replica) commitWeightedBatch(ctx context.Context, encodedBatch []byte, weight float64) (rpc.Message, error) {
	batch, err := ringpb.DecodeBatch(encodedBatch)
	if err != nil {
		return nil, err
	}
	defer r.requestMeter.BeginRequest()()
	response := &ringpb.CommitResponse{RequestIntervalNanoseconds: int64(r.pacer.recordCommit(weight))}
	if batch.Lease != nil {
		encodedBatch = encodeWithoutLease(batch)
	}
	var leases *lease.Table
	if err = r.reservations.BeginAttempt(ctx, batch); err == nil {
		leases = r.leases.Load()
		response.Result, err = r.replicateBatch(ctx, leases, batch, encodedBatch)
	}
	response.IsReserved = r.reservations.EndAttempt(batch, response.Result)
	if split, isSplit := errors.AsType[*lease.SplitError](err); isSplit {
		response.BlockingSessions = split.BlockingSessions
	} else if err != nil {
		return nil, err
	} else if batch.Lease != nil {
		response.Lease = leases.Renew(batch.Lease)
	}
	response.Header, response.Owners = r.newHeader(), r.listChangedDirectoryOwners(batch)
	return response, nil
}

// encodeWithoutLease returns batch for the log. The lease's fields are a fifth of a batch with one save, and only the leader reads them.
func encodeWithoutLease(batch *ringpb.Batch) []byte {
	request, token := batch.Lease, batch.LeaseToken
	batch.Lease, batch.LeaseToken = nil, 0
	encoded, _ := batch.MarshalVT() // generated marshalers do not fail
	batch.Lease, batch.LeaseToken = request, token
	return encoded
}

func (r *replica) endReservation(_ context.Context, priority *ringpb.Priority) (*ringpb.Empty, error) {
	r.reservations.End(priority.Ticket)
	return &ringpb.Empty{}, nil
}

func (r *replica) replicateBatch(ctx context.Context, leases *lease.Table, batch *ringpb.Batch, encodedBatch []byte) (_ *ringpb.BatchResult, err error) {
	if leases == nil {
		return nil, r.newNotLeaderError()
	}
	pending := &proposal{encodedBatch: encodedBatch, done: make(chan struct{})}
	arrivalTime := time.Now()
	r.nameChanges.Record(batch)
	if err = leases.BeginChange(batch); err != nil {
		return nil, err
	}
	admissionTime := time.Now()
	if err = r.admitProposal(pending, leases); err != nil {
		leases.EndChange(batch)
		return nil, err
	}
	if err := r.waitUntilClosed(ctx, pending.done); err != nil {
		go func() {
			if r.waitUntilClosed(r.lifetime, pending.done) == nil {
				leases.EndChange(batch)
			}
		}()
		return nil, errkind.OutcomeUnknown.Errorf("wait for the commit: %w", err)
	}
	leases.EndChange(batch)
	if pending.err != nil {
		return nil, pending.err
	}
	r.metrics.commitPhases.observeBatch(arrivalTime, admissionTime, &pending.entry.times)
	if pending.result == nil {
		return nil, errkind.Unavailable.Errorf("the batch is too old for the ring to know whether it was applied")
	}
	return pending.result, nil
}

func (r *replica) replicateRoster(leases *lease.Table, changes []*ringpb.RosterChange) error {
	pending := &proposal{rosterChanges: changes, done: make(chan struct{})}
	if err := r.admitProposal(pending, leases); err != nil {
		return err
	}
	if err := r.waitUntilClosed(r.lifetime, pending.done); err != nil {
		return err
	}
	return pending.err
}

// admitProposal is the only way by which transactions enter the log. leases is the table in which their
// revocations ran, so that no entry belongs to another term than its revocations.
func (r *replica) admitProposal(pending *proposal, leases *lease.Table) error {
	r.mutex.Lock()
	defer r.unlockAndSend()
	current := r.leadership
	if current == nil || current.leases != leases || r.messenger.hasLostMajority {
		return r.newNotLeaderError()
	}
	if current.queuedBytes >= maxQueuedBytes {
		r.metrics.refusedBatches.Inc()
		return errkind.Overloaded.Errorf("%d bytes of transactions are waiting at the ring leader", current.queuedBytes)
	}
	current.queue = append(current.queue, pending)
	current.queuedBytes += len(pending.encodedBatch)
	return nil
}

// proposeLocked packs waiting batches into one entry if the pipeline has space, and reports whether it did.
func (r *replica) proposeLocked() bool {
	current, lastIndex := r.leadership, r.status.last.Index
	if current == nil || r.advanceHandoverLocked() || len(current.queue) == 0 && current.nextSet == nil && current.idleTicks < ticksPerIdleEntry ||
		lastIndex-r.status.commit >= maxUncommittedProposals || lastIndex-r.applier.applied.Index >= maxUnappliedProposals {
		return false
	}
	maxSize := maxUncommittedBytes
	for index := r.status.commit + 1; index <= lastIndex; index++ {
		if entry := current.proposed[index]; entry != nil {
			maxSize -= entry.size
		}
	}
	if maxSize <= 0 {
		return false
	}
	// No timer ends this wait: the next batch or acknowledgement does.
	if count, elapsed := lastIndex-r.status.commit, time.Since(current.proposalTime); count >= unpacedProposalCount && elapsed < proposalInterval ||
		count > 0 && elapsed < max(proposalInterval, current.commitTime/commitTimeDivisor) && r.relay.IsInUse() {
		return false
	}
	current.proposalTime = time.Now()
	entry := &ringpb.Entry{StartsFeed: r.config.AllowsFeed()}
	entry.UnixNano, entry.ElapsedNanoseconds = current.clock.advance(r.getMedianTimeLocked(), r.config.Now().UnixNano())
	if entry.InSyncSet, current.nextSet = current.nextSet, nil; entry.InSyncSet != nil {
		entry.InSyncSet.LogTerm, entry.InSyncSet.LogIndex = current.term, lastIndex+1
	}
	count, size := 0, 0
	for _, pending := range current.queue {
		if size > 0 && size+len(pending.encodedBatch) > min(maxSize, maxUncommittedBytes/2) {
			break
		}
		if pending.encodedBatch != nil {
			entry.Batches = append(entry.Batches, pending.encodedBatch)
		}
		entry.RosterChanges = append(entry.RosterChanges, pending.rosterChanges...)
		count, size = count+1, size+len(pending.encodedBatch)
	}
	packed := current.queue[:count:count]
	current.queue, current.queuedBytes, current.idleTicks = current.queue[count:], current.queuedBytes-size, 0

	data, _ := entry.MarshalVT() // generated marshalers do not fail
	if r.node.Propose(data) != nil {
		failProposals(packed, r.newNotLeaderError()) // the leadership is being transferred
	} else {
		current.proposed[lastIndex+1] = &proposedEntry{proposals: packed, size: size, times: entryTimes{proposal: current.proposalTime}}
	}
	return true
}

func (r *replica) finishProposalsLocked(applied recovery.Position, results []*ringpb.BatchResult) {
	if current := r.leadership; current != nil && current.term == applied.Term && current.proposed[applied.Index] != nil {
		entry := current.proposed[applied.Index]
		entry.times.apply = time.Now()
		current.commitTime = entry.times.apply.Sub(entry.times.proposal)
		for _, finished := range entry.proposals {
			if finished.encodedBatch != nil {
				finished.result, finished.entry, results = results[0], entry, results[1:]
			}
			close(finished.done)
		}
		delete(current.proposed, applied.Index)
	}
}

// requestTick makes a leader advance commit time now.
func (r *replica) requestTick() {
	r.mutex.Lock()
	defer r.unlockAndSend()
	if r.leadership != nil {
		r.leadership.idleTicks = ticksPerIdleEntry
	}
}
