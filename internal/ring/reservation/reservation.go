// Package reservation lets the ring leader end the starvation of a change. When a batch with a ringpb.Priority conflicts, the
// contested pointers and records are reserved for its next attempt, and younger batches that write them wait. A
// reservation affects only the order of proposals, so it is not replicated, and losing it is harmless.
package reservation

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// A reservation waits for the next attempt for minDuration and twice the last retry delay, up to maxDuration.
const (
	minDuration = 500 * time.Millisecond
	maxDuration = 5 * time.Second
)

// key is a packed identity or a record's key.
type key struct {
	name     string
	isRecord bool
}

type reservation struct {
	startTime time.Time // of its change's first conflict; the oldest goes first
	keys      map[key]bool
	expiry    *time.Timer // stopped during an attempt
	ended     chan struct{}
}

// Table has the reservations of one member. It is safe for concurrent use, and the zero value is empty.
type Table struct {
	mutex    sync.Mutex
	byTicket map[uint64]*reservation
}

func listWrittenKeys(batch *ringpb.Batch) iter.Seq[key] {
	return func(yield func(key) bool) {
		for _, transaction := range batch.Transactions {
			for swap := range slices.Chunk(transaction.Swaps, ringpb.SwapSize) {
				if !yield(key{name: string(swap[:ringpb.IdentitySize])}) {
					return
				}
			}
			for _, write := range transaction.RecordWrites {
				if pointer.RecordAction(write.Action) != pointer.CheckRecord && !yield(key{string(write.Key), true}) {
					return
				}
			}
		}
	}
}

// BeginAttempt returns once no older change has reserved anything that batch writes. Even after an error, the caller
// must call EndAttempt.
func (t *Table) BeginAttempt(ctx context.Context, batch *ringpb.Batch) error {
	startTime := time.Now().Add(-time.Duration(batch.Priority.GetAgeNanoseconds()))
	for {
		blocker := t.findBlocker(batch, startTime)
		if blocker == nil {
			return nil
		}
		select {
		case <-blocker.ended:
		case <-ctx.Done():
			return errkind.Unavailable.Errorf("wait for an older change of the same files: %w", ctx.Err())
		}
	}
}

// findBlocker returns the youngest reservation that batch must wait for, which usually ends last.
func (t *Table) findBlocker(batch *ringpb.Batch, startTime time.Time) (blocker *reservation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.byTicket) == 0 {
		return nil
	}
	if own := t.byTicket[batch.Priority.GetTicket()]; own != nil {
		own.expiry.Stop()
		startTime = own.startTime
	}
	keys := slices.Collect(listWrittenKeys(batch))
	for _, other := range t.byTicket {
		if other.startTime.Before(startTime) && (blocker == nil || other.startTime.After(blocker.startTime)) &&
			slices.ContainsFunc(keys, func(written key) bool { return other.keys[written] }) {
			blocker = other
		}
	}
	return blocker
}

// EndAttempt takes the result of batch, which is nil after an error. It reports whether its next attempt has a reservation.
func (t *Table) EndAttempt(batch *ringpb.Batch, result *ringpb.BatchResult) (isReserved bool) {
	priority := batch.Priority
	if priority == nil {
		return false
	}
	var refusal *ringpb.Refusal
	if refusals := result.GetRefusals(); len(refusals) > 0 {
		refusal = refusals[0]
	}
	if len(refusal.GetConflictIdentities())+len(refusal.GetConflictRecordKeys()) == 0 {
		t.End(priority.Ticket)
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	duration, own := min(minDuration+2*time.Duration(priority.RetryDelayNanoseconds), maxDuration), t.byTicket[priority.Ticket]
	if own == nil {
		own = &reservation{
			startTime: time.Now().Add(-time.Duration(priority.AgeNanoseconds)), keys: map[key]bool{}, ended: make(chan struct{}),
			expiry: time.AfterFunc(duration, func() { t.End(priority.Ticket) }),
		}
		if t.byTicket == nil {
			t.byTicket = map[uint64]*reservation{}
		}
		t.byTicket[priority.Ticket] = own
	}
	own.expiry.Reset(duration)
	for identity := range slices.Chunk(refusal.ConflictIdentities, ringpb.IdentitySize) {
		own.keys[key{name: string(identity)}] = true
	}
	for _, recordKey := range refusal.ConflictRecordKeys {
		own.keys[key{string(recordKey), true}] = true
	}
	return true
}

// End removes the reservation of ticket, if there is one.
func (t *Table) End(ticket uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if ended := t.byTicket[ticket]; ended != nil {
		delete(t.byTicket, ticket)
		ended.expiry.Stop()
		close(ended.ended)
	}
}
