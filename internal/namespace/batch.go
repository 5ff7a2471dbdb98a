package namespace

import (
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
	maxBatchSize   = 512
	maxQueueLength = 16384
	// contendedAttemptCount is how many conflicts in a row mark a directory as contended. One is only an outdated hint.
	contendedAttemptCount = 2
	// contentionPeriod is how long after the last sign of contention operations go to the directory's batcher.
	contentionPeriod = 2 * time.Second
)

// errContended hands an operation back to its caller, to be sent to the directory's batcher.
var errContended = errors.New("the directory is contended")

// batchTable queues operations by directory. One transaction at a time commits all that are queued for a directory,
// so changes to different names do not conflict.
type batchTable struct {
	mu sync.Mutex
	// queues has an entry, which may be empty, for each directory whose batch is running.
	queues         map[id.Identity][]*pendingOperation
	contendedUntil map[id.Identity]time.Time
}

type pendingOperation struct {
	operation   *namespacepb.Operation
	upload      storage.Upload    // nil if the blocks are durable already, with the stamp operation.Epoch
	lockSession *filelock.Session // nil if the operation depends on no lock
	mayForward  bool
	// isFromMount is Credentials.IsMount. Like requestsDelegation, it is not forwarded.
	isFromMount, requestsDelegation bool

	result operationResult
	done   chan struct{}
}

type operationResult struct {
	Outcome
	err error
	// isSettled is set if the ring confirmed the result, whether success or refusal.
	isSettled bool
}

func (t *batchTable) initialize() {
	t.queues = make(map[id.Identity][]*pendingOperation)
	t.contendedUntil = make(map[id.Identity]time.Time)
}

func (t *batchTable) isContended(directory id.Identity) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	until, isMarked := t.contendedUntil[directory]
	return isMarked && time.Now().Before(until)
}

func (t *batchTable) markContended(directory id.Identity) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	if _, isMarked := t.contendedUntil[directory]; !isMarked {
		for other, until := range t.contendedUntil {
			if now.After(until) {
				delete(t.contendedUntil, other)
			}
		}
	}
	t.contendedUntil[directory] = now.Add(contentionPeriod)
}

// takeBatch returns the next batch of directory, or nil after which no batch is running for it.
func (t *batchTable) takeBatch(directory id.Identity) []*pendingOperation {
	t.mu.Lock()
	defer t.mu.Unlock()
	queue := t.queues[directory]
	if len(queue) == 0 {
		delete(t.queues, directory)
		return nil
	}
	size := countDistinctRequests(queue[:min(len(queue), maxBatchSize)])
	batch, deferred := splitBatch(queue[:size])
	t.queues[directory] = append(deferred, queue[size:]...)
	return batch
}

// splitBatch defers each operation that could remove or replace what an earlier one puts under a name. In one
// transaction, that earlier save would be acknowledged without a version ID or a commit index at which it existed.
func splitBatch(candidates []*pendingOperation) (batch, deferred []*pendingOperation) {
	isWritten := make(map[string]bool, len(candidates))
	for _, pending := range candidates {
		operation := pending.operation
		if operation.Kind != namespacepb.Operation_KIND_CREATE && (isWritten[string(operation.Name)] || isWritten[string(operation.SourceName)]) {
			deferred = append(deferred, pending)
		} else {
			batch, isWritten[string(operation.Name)] = append(batch, pending), true
		}
	}
	return batch, deferred
}

// countDistinctRequests returns the number of operations before the first that repeats a request ID. The ring detects
// a repetition only between transactions.
func countDistinctRequests(queue []*pendingOperation) int {
	isSeen := map[pointer.RequestID]bool{}
	for index, pending := range queue {
		if requestID, hasID := getRequestID(pending.operation); hasID {
			if isSeen[requestID] {
				return index
			}
			isSeen[requestID] = true
		}
	}
	return len(queue)
}

// withdraw removes an operation that is still queued, and reports whether it was.
func (t *batchTable) withdraw(directory id.Identity, pending *pendingOperation) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	position := slices.Index(t.queues[directory], pending)
	if position >= 0 {
		t.queues[directory] = slices.Delete(t.queues[directory], position, position+1)
	}
	return position >= 0
}

// submit commits an operation on this peer, after the recalls that it needs.
func (n *Namespace) submit(ctx context.Context, pending pendingOperation) operationResult {
	for {
		result := n.enqueue(ctx, new(pending))
		var isRecalled bool
		if isRecalled, result.err = n.recallIfDelegated(ctx, result.err); !isRecalled {
			return result
		}
	}
}

// enqueue makes pending part of a batch, and returns its result. A lone operation runs on the caller's goroutine.
func (n *Namespace) enqueue(ctx context.Context, pending *pendingOperation) operationResult {
	directory := id.Identity(pending.operation.Directory)
	pending.done = make(chan struct{})
	table := &n.batches
	table.mu.Lock()
	queue, isRunning := table.queues[directory]
	if len(queue) >= maxQueueLength {
		table.mu.Unlock()
		return operationResult{err: errkind.Overloaded.Errorf("%d operations are queued for the directory", len(queue))}
	}
	if isRunning {
		queue = append(queue, pending)
	}
	table.queues[directory] = queue
	table.mu.Unlock()

	if !isRunning {
		n.runBatch(ctx, directory, []*pendingOperation{pending})
		if batch := table.takeBatch(directory); batch != nil {
			n.background.Go(func() { n.drainQueue(directory, batch) })
		}
		return pending.result
	}
	select {
	case <-pending.done:
		return pending.result
	case <-ctx.Done():
		if table.withdraw(directory, pending) {
			return operationResult{err: ctx.Err()}
		}
		return operationResult{err: errkind.OutcomeUnknown.Errorf("the operation's batch did not finish: %w", ctx.Err())}
	}
}

func (n *Namespace) drainQueue(directory id.Identity, batch []*pendingOperation) {
	for ; batch != nil; batch = n.batches.takeBatch(directory) {
		ctx, cancel := context.WithTimeout(n.lifetime, DefaultTimeout)
		n.runBatch(ctx, directory, batch)
		cancel()
	}
}

// runBatch finishes every operation of batch.
func (n *Namespace) runBatch(ctx context.Context, directory id.Identity, batch []*pendingOperation) {
	if len(batch) > 1 {
		batch = finishFailedUploads(ctx, batch)
	}
	for attempt := 0; ; attempt++ {
		if attempt >= contendedAttemptCount {
			n.batches.markContended(directory)
		}
		batch = finishWhere(batch, func(pending *pendingOperation) error {
			if pending.mayForward && attempt >= contendedAttemptCount {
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
		change, _, err := n.Tree.TryUpdate(ctx, func(change *tree.Change) error {
			n.applyBatch(ctx, change, batch)
			return nil
		})
		if duplicate, isDuplicate := errors.AsType[*pointer.DuplicateError](err); isDuplicate {
			batch = n.finishDuplicates(ctx, batch, duplicate)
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
				n.runBatch(ctx, directory, []*pendingOperation{pending})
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
		// A batch that stored all its roots again after each conflict would lose to every single direct writer.
		if !slices.ContainsFunc(batch, (*pendingOperation).preventsMerge) {
			change.AllowMerges()
		}
		preloadTargets(ctx, change, batch)
	}
	for _, pending := range batch {
		if pending.result = (operationResult{err: filelock.ErrSessionLost}); !pending.lockSession.IsLost() {
			pending.result.Outcome, pending.result.err = n.applyOperation(ctx, change, pending)
		}
		if requestID, hasID := getRequestID(pending.operation); hasID && !pending.needsRecall() {
			operation := pointer.Operation{ID: requestID, Outcome: errkind.Of(pending.result.err)}
			change.Transaction.Operations = append(change.Transaction.Operations, operation)
		}
		if pending.result.err != nil {
			continue
		}
		change.RequireUpload(pending.upload)
		pending.lockSession.Require(change)
		if pending.hasForeignBlocks() {
			change.Transaction.Epoch = min(change.Transaction.Epoch, id.Epoch(pending.operation.Epoch))
		}
	}
}

// preloadTargets loads the nodes that a batch names in one request. Each operation meets any error again by itself.
func preloadTargets(ctx context.Context, change *tree.Change, batch []*pendingOperation) {
	directory, err := change.Load(ctx, id.Identity(batch[0].operation.Directory))
	if err != nil {
		return
	}
	var identities []id.Identity
	for _, pending := range batch {
		for _, name := range [][]byte{pending.operation.Name, pending.operation.SourceName} {
			if entry, err := change.LookupEntry(ctx, directory, string(name)); err == nil && !entry.Identity.IsZero() {
				identities = append(identities, entry.Identity)
			}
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
	result.isSettled = !p.needsRecall()
	if committed := change.GetResult(result.Node.Identity); committed.Exists() {
		result.Node = committed
	}
	if committed := change.GetResult(result.Target.Identity); !committed.Identity.IsZero() {
		result.Target = committed
	}
	p.finish(result)
}
