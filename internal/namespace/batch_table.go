package namespace

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	maxBatchSize   = 512
	maxQueueLength = 16384
	// contentionPeriod is how long after the last sign of contention operations go to the directory's owner.
	contentionPeriod = 2 * time.Second
)

// batchTable queues operations by directory. One transaction commits all that are queued for a directory, so changes to
// different names do not conflict. A directory's next batch is stored while the previous one commits.
type batchTable struct {
	mu sync.Mutex
	// queues has an entry for each directory that has a running batch.
	queues         map[id.Identity]*directoryQueue
	contendedUntil map[id.Identity]time.Time
	// lastContentionEnd is the latest of contendedUntil, or nil. Every lookup reads it, without mu.
	lastContentionEnd atomic.Pointer[time.Time]
}

type directoryQueue struct {
	waiting []*pendingOperation
	// storing is the batch whose blocks are not durable yet, and committing the one before it. Either may be nil.
	storing, committing *directoryBatch
	// advanceTime is when the queue was created, or a batch has last finished.
	advanceTime time.Time
}

// directoryBatch is the operations of one transaction.
type directoryBatch struct {
	directory  id.Identity
	operations []*pendingOperation
	// arrivalTime is that of its first operation.
	arrivalTime time.Time
	// predecessor, if not nil, was committing when this batch began.
	predecessor *directoryBatch
	// next is the directory's version in the first attempt that was sent to the ring.
	next id.Version
	// hasCommittedNext is final once done is closed.
	hasCommittedNext bool
	done             chan struct{}
}

func (t *batchTable) initialize() {
	t.queues = make(map[id.Identity]*directoryQueue)
	t.contendedUntil = make(map[id.Identity]time.Time)
}

func (t *batchTable) isContended(directory id.Identity) bool {
	return t.getContentionTimeLeft(directory) > 0
}

func (t *batchTable) getContentionTimeLeft(directory id.Identity) time.Duration {
	if end := t.lastContentionEnd.Load(); end == nil || time.Until(*end) <= 0 {
		return 0
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if until, isMarked := t.contendedUntil[directory]; isMarked {
		return time.Until(until)
	}
	return 0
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
	t.lastContentionEnd.Store(new(now.Add(contentionPeriod)))
}

// add queues pending. If no batch of directory is being stored, it returns one of pending alone for the caller to run.
func (t *batchTable) add(directory id.Identity, pending *pendingOperation) (*directoryBatch, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	queue := t.queues[directory]
	if queue == nil {
		queue = &directoryQueue{advanceTime: time.Now()}
		t.queues[directory] = queue
	}
	if len(queue.waiting) >= maxQueueLength {
		return nil, errkind.Overloaded.Errorf("%d operations are queued for the directory", len(queue.waiting))
	}
	if queue.waiting = append(queue.waiting, pending); queue.storing != nil {
		return nil, nil
	}
	return queue.takeBatch(directory), nil
}

// endStoring records that b is about to commit next, which is zero if it leaves the directory as it is, or nil if b
// commits nothing. Even a batch of refusals precedes the next, because after a conflict it may change the directory. It returns the
// following batch for the caller to run, if operations are waiting. Only the first call for b has an effect.
func (t *batchTable) endStoring(b *directoryBatch, next *id.Version) *directoryBatch {
	t.mu.Lock()
	defer t.mu.Unlock()
	queue := t.queues[b.directory]
	if queue == nil || queue.storing != b {
		return nil
	}
	if queue.storing = nil; next != nil {
		b.next, queue.committing = *next, b
	}
	return queue.takeBatch(b.directory)
}

// isAdvancing reports whether directory has batches, which have not stalled.
func (t *batchTable) isAdvancing(directory id.Identity) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	queue := t.queues[directory]
	return queue != nil && time.Since(queue.advanceTime) < maxBatchStall
}

// getOldestAge returns how long the oldest operation in a running batch of directory has waited, or zero.
func (t *batchTable) getOldestAge(directory id.Identity) (age time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if queue := t.queues[directory]; queue != nil {
		for _, running := range []*directoryBatch{queue.storing, queue.committing} {
			if running != nil {
				age = max(age, time.Since(running.arrivalTime))
			}
		}
	}
	return age
}

// finish ends b, after endStoring.
func (t *batchTable) finish(b *directoryBatch) {
	t.mu.Lock()
	defer t.mu.Unlock()
	close(b.done)
	queue := t.queues[b.directory]
	if queue == nil {
		return
	}
	if queue.advanceTime = time.Now(); queue.committing == b {
		queue.committing = nil
	}
	if queue.storing == nil && queue.committing == nil {
		delete(t.queues, b.directory)
	}
}

// takeBatch returns nil if no operation is waiting.
func (q *directoryQueue) takeBatch(directory id.Identity) *directoryBatch {
	if len(q.waiting) == 0 {
		return nil
	}
	size := countDistinctRequests(q.waiting[:min(len(q.waiting), maxBatchSize)])
	operations, deferred := splitBatch(q.waiting[:size])
	q.waiting = append(deferred, q.waiting[size:]...)
	q.storing = &directoryBatch{directory: directory, operations: operations, arrivalTime: operations[0].arrivalTime, predecessor: q.committing, done: make(chan struct{})}
	return q.storing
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
	queue := t.queues[directory]
	if queue == nil {
		return false
	}
	position := slices.Index(queue.waiting, pending)
	if position >= 0 {
		queue.waiting = slices.Delete(queue.waiting, position, position+1)
	}
	return position >= 0
}
