package ringclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/receipt/receiptpb"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

type pendingCommit struct {
	transaction *ringpb.Transaction
	startTime   time.Time
	done        chan struct{}
	commit      pointer.Commit
	err         error

	group            *pointer.Group   // may be nil
	priority         *ringpb.Priority // nil unless its change is starving
	reservingAddress string           // of the leader that holds a reservation for the next attempt

	// Guarded by commitQueue.mutex.
	mayBeApplied bool // a request with the transaction was sent and not refused
	isAbandoned  bool // its caller has returned
}

// Commit implements pointer.Ring.
func (c *Client) Commit(ctx context.Context, transaction *pointer.Transaction) (pointer.Commit, error) {
	c.leases.BeginCommit(ctx, transaction)
	retries, pending := pointer.GetRetries(ctx), newPendingCommit(ringpb.EncodeTransaction(transaction))
	pending.group = transaction.Group
	if priority, isStarving := retries.GetPriority(); isStarving {
		pending.priority = &ringpb.Priority{Ticket: priority.Ticket, AgeNanoseconds: int64(priority.Age), RetryDelayNanoseconds: int64(priority.RetryDelay)}
	}
	commit, err := c.commitPending(ctx, pending, transaction.UnsyncedBlocks)
	c.leases.EndCommit(transaction, commit, err)

	var release func()
	if pending.priority != nil && pending.reservingAddress != "" {
		release = func() {
			_ = c.config.Transport.Send(pending.reservingAddress, ringpb.MethodEndReservation, pending.priority)
		} // It also expires.
	}
	_, isConflict := errors.AsType[*pointer.ConflictError](err)
	retries.RecordAttempt(isConflict, release)
	return commit, err
}

func newPendingCommit(transaction *ringpb.Transaction) *pendingCommit {
	return &pendingCommit{transaction: transaction, startTime: time.Now(), done: make(chan struct{})}
}

// isDirectoryBatch reports whether the transaction has operations of a contended directory. Its owner has one such commit in
// flight, and collects the operations of all writers for the next.
func (p *pendingCommit) isDirectoryBatch() bool {
	return len(p.transaction.Operations) > 1 || len(p.transaction.Operations) == 1 && len(p.transaction.EntryChanges) > 0
}

// AdvanceEpoch implements pointer.Ring.
func (c *Client) AdvanceEpoch(ctx context.Context, expected id.Epoch) (pointer.Commit, error) {
	return c.commitPending(ctx, newPendingCommit(&ringpb.Transaction{AdvancesEpoch: true, Epoch: uint32(expected)}), nil)
}

func (c *Client) commitPending(ctx context.Context, pending *pendingCommit, blocks *pointer.UnsyncedBlocks) (pointer.Commit, error) {
	if err := pending.transaction.Validate(); err != nil {
		return pointer.Commit{}, err
	}
	// ringpb.MethodCommitAfterReceipts has no bulk form.
	if blocks != nil && (pending.transaction.SizeVT() > targetBatchSize || pending.priority != nil || !pending.isDirectoryBatch() && !c.commits.tryActivate()) {
		if err := blocks.Wait(ctx); err != nil {
			return pointer.Commit{}, err
		}
		blocks = nil
	}
	// Other batches may be waiting at the leader for one with a priority.
	if pending.priority != nil || pending.isDirectoryBatch() {
		c.sendBatch(ctx, []*pendingCommit{pending}, blocks)
		return pending.commit, pending.err
	}
	if blocks != nil || !c.commits.enqueueIfBusy(pending) {
		c.sendBatch(ctx, []*pendingCommit{pending}, blocks)
		c.commits.deactivate()
		return pending.commit, pending.err
	}
	select {
	case <-pending.done:
	case <-ctx.Done():
		if err := c.commits.abandon(pending, ctx.Err()); err != nil {
			return pointer.Commit{}, err
		}
	}
	return pending.commit, pending.err
}

func newOutcomeUnknownError(cause error) error {
	return errkind.OutcomeUnknown.Errorf("the transaction was sent to the ring and may or may not be applied: %w", cause)
}

// batchSender is the state of one batch across its attempts.
type batchSender struct {
	client  *Client
	commits []*pendingCommit
	request *ringpb.Batch // not nil from an attempt that may have been applied; its transactions are then repeated unchanged
	result  *ringpb.BatchResult
	// blockingSessions, if not nil, replaces result: it has the group of each transaction of a batch that is to be split.
	blockingSessions []uint32
	// required is set during an attempt whose blocks may not be synced yet.
	required *receiptpb.Receipt
}

// sendBatch commits a batch and sets the result of each of its transactions, or passes them on to smaller batches.
func (c *Client) sendBatch(ctx context.Context, commits []*pendingCommit, blocks *pointer.UnsyncedBlocks) {
	sender, sendTime := &batchSender{client: c, commits: commits}, time.Now()
	var isSettled bool
	var err error
	if blocks != nil {
		isSettled, err = sender.sendBeforeBlocksAreSynced(ctx, blocks)
	}
	if !isSettled {
		err = c.callLeader(ctx, sender.sendAttempt)
	}
	// A batch with an unknown outcome outlasts an outage, for as long as a caller waits for the answer.
	for !isSettled && isRetryable(err) && sender.request != nil && sender.hasCaller() && c.sleep(ctx, maxRetryDelay) {
		err = c.callLeader(ctx, sender.sendAttempt)
	}
	if sender.blockingSessions != nil {
		sender.withdrawRequest()
		c.commits.sendGroups(sender.commits, sender.blockingSessions)
		return
	}
	if err != nil && sender.request != nil {
		err = newOutcomeUnknownError(err)
	}
	callTime := time.Since(sendTime)
	c.commits.mutex.Lock()
	c.commits.recordLatencyLocked(callTime)
	c.commits.batchWindow.release(sender.request.GetSequence())
	c.commits.mutex.Unlock()

	index, refusals := sender.result.GetFirstIndex(), sender.result.GetRefusals()
	for i, pending := range sender.commits {
		c.pacingSeconds.Observe(sendTime.Sub(pending.startTime).Seconds())
		c.callSeconds.Observe(callTime.Seconds())
		switch {
		case err != nil:
			pending.err = err
		case len(refusals) > 0 && int(refusals[0].TransactionIndex) == i:
			pending.err, refusals = decodeRefusal(refusals[0]), refusals[1:]
		default:
			pending.commit = newCommit(index, sender.result.GetUnixNano())
			index++
		}
		close(pending.done)
	}
}

func (s *batchSender) hasCaller() bool {
	s.client.commits.mutex.Lock()
	defer s.client.commits.mutex.Unlock()
	return slices.ContainsFunc(s.commits, func(pending *pendingCommit) bool { return !pending.isAbandoned })
}

func (s *batchSender) sendAttempt(ctx context.Context, target *leader) error {
	isRepetition := s.request != nil
	if !isRepetition {
		s.buildRequest()
	}
	s.request.IsSplittable = !isRepetition && len(s.commits) > 1
	renewal := s.client.leases.BeginRenewal(s.request)
	method := ringpb.MethodCommit
	if s.request.SizeVT() > ringpb.MaxBatchSize {
		method = ringpb.MethodCommitBulk
	}
	var response ringpb.CommitResponse
	var err error
	route := s.client.relays.FindRoute(s.client.discovery.membership.Load(), target.memberID, method, s.request)
	switch {
	case s.required != nil:
		err = s.callAfterReceipts(ctx, target, &response)
	// Those two can wait for longer than a relay does, and many writers wait for a directory's batch.
	case route != nil && !isRepetition && s.request.Priority == nil && !slices.ContainsFunc(s.commits, (*pendingCommit).isDirectoryBatch):
		_, err = route.Call(ctx, &response)
	default:
		err = s.client.config.Transport.Call(ctx, target.address, method, s.request, &response)
	}
	if renewal != nil {
		s.client.leases.EndRead(renewal, &ringpb.Answer{Header: response.Header, Lease: response.Lease}, nil, nil)
	}
	switch errkind.Of(err) {
	case errkind.None:
		s.client.commits.requestInterval.Store(response.RequestIntervalNanoseconds)
		if s.result, s.blockingSessions = response.Result, response.BlockingSessions; response.IsReserved {
			s.commits[0].reservingAddress = target.address
		}
		s.client.observeHeader(response.Header)
		s.client.owners.recordOwners(response.Owners...)
	case errkind.Unavailable, errkind.Overloaded, errkind.Canceled, errkind.AccessDenied, errkind.TooLarge:
		if !isRepetition {
			s.withdrawRequest()
		}
	}
	return err
}

// buildRequest leaves out the transactions whose callers were told that they will never be applied.
func (s *batchSender) buildRequest() {
	q := &s.client.commits
	q.mutex.Lock()
	defer q.mutex.Unlock()
	s.commits = slices.DeleteFunc(s.commits, func(pending *pendingCommit) bool { return pending.isAbandoned })
	sequence := q.batchWindow.allocate()
	s.request = &ringpb.Batch{
		Session: q.session[:], Sequence: sequence, ElapsedNanoseconds: int64(s.client.elapsedNanoseconds.Load()),
		BatchWindow: q.batchWindow.encode(), OperationWindow: q.operationWindow.encode(),
		Transactions: make([]*ringpb.Transaction, len(s.commits)), LeaseToken: s.client.leases.GetToken(),
	}
	q.hasUnreportedRelease = false
	for i, pending := range s.commits {
		s.request.Transactions[i], s.request.Priority, pending.mayBeApplied = pending.transaction, pending.priority, true
	}
}

// withdrawRequest undoes buildRequest after an attempt that certainly had no effect.
func (s *batchSender) withdrawRequest() {
	q := &s.client.commits
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.batchWindow.release(s.request.Sequence)
	s.request = nil
	for _, pending := range s.commits {
		pending.mayBeApplied = false
	}
}
