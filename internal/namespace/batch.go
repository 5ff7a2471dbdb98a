package namespace

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	// contendedAttemptCount is how many conflicts in a row mark a directory as contended. One is only an outdated hint.
	contendedAttemptCount = 2
)

// errContended hands an operation back to its caller, to be sent to the directory's owner.
var errContended = errors.New("the directory is contended")

type pendingOperation struct {
	operation   *namespacepb.Operation
	upload      storage.Upload    // nil if the blocks are durable already, with the stamp operation.Epoch
	lockSession *filelock.Session // nil if the operation depends on no lock
	mayForward  bool
	// yieldsToOwner hands the operation back to its caller once the leader names another peer as the directory's owner.
	yieldsToOwner bool

	arrivalTime time.Time
	deadline    time.Time // of its caller, or zero
	result      operationResult
	done        chan struct{}
	// abandoned is closed if the caller has returned before the result, and may release its locks.
	abandoned chan struct{}
}

// batchGuard is the check of a lock session in a batch. It fails once a locked operation of the batch is abandoned.
type batchGuard struct {
	*filelock.Session
	batch []*pendingOperation
}

func (g batchGuard) GetCheck() (pointer.RecordWrite, error) {
	check, err := g.Session.GetCheck()
	if err == nil && slices.ContainsFunc(g.batch, (*pendingOperation).isAbandonedUnderLock) {
		err = tree.ErrRetry
	}
	return check, err
}

func (p *pendingOperation) isAbandonedUnderLock() bool {
	return p.lockSession != nil && p.isAbandoned()
}

func (p *pendingOperation) isAbandoned() bool {
	select {
	case <-p.abandoned:
		return true
	default:
		return false
	}
}

type operationResult struct {
	Outcome
	err error
	// isSettled is set if the ring confirmed the result, whether success or refusal.
	isSettled bool
	// entryVersion, if not zero, is the version of the directory that was committed with Node, and has it under the operation's name.
	entryVersion id.Version
	// settledIndex, if not zero, is where another attempt has committed the operation. Outcome is then still to be read.
	settledIndex id.CommitIndex
	// batchSize is the number of operations that were committed together.
	batchSize int
}

// submit commits an operation on this peer, after the recalls that it needs.
func (n *Namespace) submit(ctx context.Context, pending pendingOperation) operationResult {
	for {
		result := n.enqueue(ctx, new(pending))
		if result.settledIndex != 0 { // A new owner gets a whole batch again, and the directory must not wait for these reads.
			if result.Outcome, result.err = n.recoverOutcome(ctx, pending.operation, result.settledIndex); result.err != nil {
				result.err = errkind.OutcomeUnknown.Errorf("the operation committed at index %d, but its result cannot be read: %w", result.settledIndex, result.err)
			}
			return result
		}
		var isRecalled bool
		if isRecalled, result.err = n.recallIfDelegated(ctx, result.err); !isRecalled {
			return result
		}
	}
}

// enqueue makes pending part of a batch, and returns its result. A lone operation runs on the caller's goroutine.
func (n *Namespace) enqueue(ctx context.Context, pending *pendingOperation) operationResult {
	directory, table := id.Identity(pending.operation.Directory), &n.batches
	pending.done, pending.abandoned = make(chan struct{}), make(chan struct{})
	pending.arrivalTime = time.Now()
	pending.deadline, _ = ctx.Deadline()
	first, err := table.add(directory, pending)
	if err != nil {
		return operationResult{err: err}
	}
	if first != nil {
		n.runBatch(ctx, first)
		return pending.result
	}
	select {
	case <-pending.done:
		return pending.result
	case <-ctx.Done():
		if table.withdraw(directory, pending) {
			return operationResult{err: ctx.Err()}
		}
		close(pending.abandoned)
		pending.lockSession.RecordUnknownOutcome()
		return operationResult{err: errkind.OutcomeUnknown.Errorf("the operation's batch did not finish: %w", ctx.Err())}
	}
}

// startNextBatch lets the operations that have queued behind b be stored. next is as in batchTable.endStoring.
func (n *Namespace) startNextBatch(b *directoryBatch, next *id.Version) {
	if successor := n.batches.endStoring(b, next); successor != nil {
		n.background.Go(func() {
			deadline := time.Now().Add(DefaultTimeout)
			for _, pending := range successor.operations {
				if pending.deadline.After(deadline) {
					deadline = pending.deadline
				}
			}
			ctx, cancel := context.WithDeadline(n.lifetime, deadline)
			defer cancel()
			n.runBatch(ctx, successor)
		})
	}
}

// waitForPredecessor returns once the batch before b has finished.
func (b *directoryBatch) waitForPredecessor(ctx context.Context) error {
	if b.predecessor == nil {
		return nil
	}
	select {
	case <-b.predecessor.done:
		b.predecessor = nil
		return nil
	case <-ctx.Done():
		return errkind.NewContextError(ctx, "wait for the directory's previous transaction")
	}
}

// attemptBatch makes one attempt to commit operations. It builds on the version that the predecessor of b is committing.
func (n *Namespace) attemptBatch(ctx context.Context, b *directoryBatch, operations []*pendingOperation) (*tree.Change, error) {
	predecessor, timer := b.predecessor, n.batchMetrics.startAttempt()
	startSuccessor := func() {}
	change, _, err := n.Tree.TryUpdate(ctx, func(change *tree.Change) error {
		change.Merger = n.owned.getMerger(b.directory)
		change.IsContended = change.Merger != nil
		// Operations gather meanwhile. Those of an owner do so during the predecessor's commit.
		change.WaitsForBlocks = !change.IsContended && (predecessor != nil || len(operations) > 1)
		if predecessor != nil && !predecessor.next.IsZero() {
			change.AssumeVersion(b.directory, predecessor.next)
		}
		change.BeforeCommit = func() error {
			timer.startPhase(phasePredecessor)
			if err := b.waitForPredecessor(ctx); err != nil {
				return err
			}
			timer.startPhase(phaseCommit)
			if predecessor != nil && !predecessor.hasCommittedNext && !predecessor.next.IsZero() {
				return tree.ErrRetry
			}
			next := change.GetResult(b.directory).Pointer.Version
			startSuccessor() // A merge after a conflict commits again.
			startSuccessor = sync.OnceFunc(func() { n.startNextBatch(b, &next) })
			if delay := n.successorDelay.adapt(change, predecessor != nil); delay > 0 {
				time.AfterFunc(delay, startSuccessor)
			} else {
				startSuccessor()
			}
			return nil
		}
		n.applyBatch(ctx, change, operations)
		timer.startPhase(phaseStore)
		return nil
	})
	startSuccessor()
	timer.endAttempt(len(operations), err)
	b.hasCommittedNext = err == nil && change.GetResult(b.directory).Pointer.Version == b.next
	if err != nil {
		err = cmp.Or(b.waitForPredecessor(ctx), err)
	}
	return change, err
}

// runBatch finishes every operation of b.
func (n *Namespace) runBatch(ctx context.Context, b *directoryBatch) {
	n.commitOperations(ctx, b, b.operations)
	n.startNextBatch(b, nil)
	n.batches.finish(b)
}

// commitOperations finishes batch, which is all or part of b.
func (n *Namespace) commitOperations(ctx context.Context, b *directoryBatch, batch []*pendingOperation) {
	if len(batch) > 1 {
		batch = finishFailedUploads(ctx, batch)
	}
	ctx, retries := pointer.WithRetries(ctx)
	defer retries.End()
	for attempt := 0; ; attempt++ {
		if attempt >= contendedAttemptCount {
			n.batches.markContended(b.directory)
		}
		batch = finishWhere(batch, func(pending *pendingOperation) error {
			if pending.isAbandonedUnderLock() || pending.hasForeignBlocks() && pending.isAbandoned() { // Its origin has gone to another owner.
				return errkind.Canceled
			}
			if pending.mayForward && attempt >= contendedAttemptCount || pending.yieldsToOwner && n.hasOtherOwner(b.directory) {
				return errContended
			}
			if pending.hasForeignBlocks() && id.Epoch(pending.operation.Epoch)+1 < n.Tree.Ring.GetEpoch() {
				return pointer.ErrEpochExpired
			}
			return nil
		})
		if len(batch) == 0 {
			return
		}
		wasSpeculative := b.predecessor != nil
		change, err := n.attemptBatch(ctx, b, batch)
		if wasSpeculative && errors.Is(err, tree.ErrRetry) {
			attempt-- // The conflict may be the predecessor's.
			continue
		}
		if duplicate, isDuplicate := errors.AsType[*pointer.DuplicateError](err); isDuplicate {
			batch = finishDuplicates(batch, duplicate)
			continue
		}
		if errors.Is(err, filelock.ErrSessionLost) {
			continue // The next attempt refuses the operations of that session, and commits the others.
		}
		if errkind.Of(err) == errkind.Canceled { // a caller that times out closes its upload
			previousCount := len(batch)
			if batch = finishFailedUploads(ctx, batch); len(batch) < previousCount {
				continue
			}
		}
		if errkind.Of(err) == errkind.Expired && len(batch) > 1 { // The source of one operation has expired or been purged.
			for _, pending := range batch {
				n.commitOperations(ctx, b, []*pendingOperation{pending})
			}
			return
		}
		if errors.Is(err, tree.ErrRetry) {
			if err = tree.WaitBeforeRetry(ctx, attempt); err == nil {
				continue
			}
		}
		for _, pending := range batch {
			if err != nil {
				pending.finish(operationResult{err: err})
			} else {
				pending.finishCommitted(change)
			}
		}
		return
	}
}

func (n *Namespace) applyBatch(ctx context.Context, change *tree.Change, batch []*pendingOperation) {
	if len(batch) > 1 {
		// A batch that stored all its roots again after each conflict would lose to every single direct writer. An owner
		// has none, and a new one would compare its outdated version with the current one leaf by leaf.
		if !change.IsContended && !slices.ContainsFunc(batch, (*pendingOperation).preventsMerge) {
			change.AllowMerges()
		}
		n.preloadTargets(ctx, change, batch)
	}
	for _, pending := range batch {
		if pending.result = (operationResult{err: filelock.ErrSessionLost}); !pending.lockSession.IsLost() {
			pending.result.Outcome, pending.result.err = n.applyOperation(ctx, change, pending.operation)
		}
		if requestID, hasID := getRequestID(pending.operation); hasID && !pending.needsRecall() {
			operation := pointer.Operation{ID: requestID, Outcome: errkind.Of(pending.result.err)}
			change.Transaction.Operations = append(change.Transaction.Operations, operation)
		}
		if pending.result.err != nil {
			continue
		}
		change.RequireUpload(pending.upload)
		if pending.lockSession != nil {
			change.RequireGuard(batchGuard{pending.lockSession, batch})
		}
		if pending.hasForeignBlocks() {
			change.Transaction.Epoch = min(change.Transaction.Epoch, id.Epoch(pending.operation.Epoch))
			useStoredRoots(change, pending.operation)
		}
	}
}

// preloadTargets loads the nodes that a batch names in one request. Each operation meets any error again by itself.
func (n *Namespace) preloadTargets(ctx context.Context, change *tree.Change, batch []*pendingOperation) {
	directory, err := change.Load(ctx, id.Identity(batch[0].operation.Directory))
	if err != nil {
		return
	}
	names := make([]string, 0, 2*len(batch))
	for _, pending := range batch {
		if names = append(names, string(pending.operation.Name)); len(pending.operation.SourceName) > 0 {
			names = append(names, string(pending.operation.SourceName))
		}
	}
	if !directory.IsDirectory() || n.Tree.Versions.PreloadEntries(ctx, directory.Root.Content, names) != nil {
		return
	}
	var identities []id.Identity
	for _, name := range names {
		if entry, err := change.LookupEntry(ctx, directory, name); err == nil && !entry.Identity.IsZero() {
			identities = append(identities, entry.Identity)
		}
	}
	_ = change.Preload(ctx, identities)
}

// finishFailedUploads fails the operations whose uploads have failed, and returns the others.
func finishFailedUploads(ctx context.Context, batch []*pendingOperation) []*pendingOperation {
	return finishWhere(batch, func(pending *pendingOperation) error {
		if pending.upload == nil {
			return nil
		}
		return pending.upload.Wait(ctx)
	})
}

// finishWhere fails the operations for which check returns an error, and returns the others.
func finishWhere(batch []*pendingOperation, check func(*pendingOperation) error) []*pendingOperation {
	return slices.DeleteFunc(batch, func(pending *pendingOperation) bool {
		err := check(pending)
		if err != nil {
			pending.finish(operationResult{err: err})
		}
		return err != nil
	})
}

// preventsMerge reports whether a conflict must end the attempt. Only a create depends on nothing but its name and the
// directory's attributes.
func (p *pendingOperation) preventsMerge() bool {
	return p.mayForward || p.operation.Kind != namespacepb.Operation_KIND_CREATE
}

func (p *pendingOperation) needsRecall() bool {
	_, isDelegated := errors.AsType[*delegatedError](p.result.err)
	return isDelegated
}

func (p *pendingOperation) hasForeignBlocks() bool {
	return p.upload == nil && len(p.operation.RequestSession) > 0
}

func (p *pendingOperation) finish(result operationResult) {
	p.result = result
	close(p.done)
}

// finishCommitted replaces the drafts in the result by the committed nodes.
func (p *pendingOperation) finishCommitted(change *tree.Change) {
	result := p.result
	result.isSettled, result.batchSize = !p.needsRecall(), len(change.Transaction.Operations)
	if committed := change.GetResult(result.Node.Identity); committed.Exists() {
		result.Node = committed
		if directory := id.Identity(p.operation.Directory); change.GetDraftedEntry(directory, string(p.operation.Name)).Identity == committed.Identity {
			result.entryVersion = change.GetResult(directory).Pointer.Version
		}
	}
	if committed := change.GetResult(result.Target.Identity); !committed.Identity.IsZero() {
		result.Target = committed
	}
	p.finish(result)
}
