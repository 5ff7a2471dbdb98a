package pointer

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// A change is starving once it has had minStarvingConflicts, the first of them minStarvingAge ago.
const (
	minStarvingConflicts = 2
	minStarvingAge       = 100 * time.Millisecond
)

// Retries follows the attempts of one change. The writer with the longest time from its read to its commit loses every
// race. So when a starving change conflicts again, the ring leader reserves what it conflicted on for its next attempt.
// Retries is safe for concurrent use, and a nil one never starves.
type Retries struct {
	mutex                               sync.Mutex
	ticket                              uint64
	conflictCount                       int
	firstConflictTime, lastConflictTime time.Time
	release                             func() // of the reservation, if there is one
}

// Priority is the claim of a starving change.
type Priority struct {
	Ticket     uint64        // the same for each attempt
	Age        time.Duration // since its first conflict
	RetryDelay time.Duration // from its last conflict to this attempt
}

type retriesKey struct{}

// WithRetries returns the context for the attempts of one change. The caller calls End after the last.
func WithRetries(ctx context.Context) (context.Context, *Retries) {
	retries := &Retries{}
	return context.WithValue(ctx, retriesKey{}, retries), retries
}

// GetRetries returns nil unless ctx is from WithRetries.
func GetRetries(ctx context.Context) *Retries {
	retries, _ := ctx.Value(retriesKey{}).(*Retries)
	return retries
}

// GetPriority returns the priority of an attempt that is sent now.
func (r *Retries) GetPriority() (priority Priority, isStarving bool) {
	if r == nil {
		return Priority{}, false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.conflictCount < minStarvingConflicts || time.Since(r.firstConflictTime) < minStarvingAge {
		return Priority{}, false
	}
	return Priority{Ticket: r.ticket, Age: time.Since(r.firstConflictTime), RetryDelay: time.Since(r.lastConflictTime)}, true
}

// RecordAttempt takes the result of an attempt. release is nil unless the leader holds a reservation for the next.
func (r *Retries) RecordAttempt(isConflict bool, release func()) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.release = release; !isConflict {
		return
	}
	if r.conflictCount, r.lastConflictTime = r.conflictCount+1, time.Now(); r.conflictCount == 1 {
		r.ticket, r.firstConflictTime = rand.Uint64(), r.lastConflictTime
	}
}

// HasReservation reports whether other writers wait for the next attempt.
func (r *Retries) HasReservation() bool {
	if r == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.release != nil
}

// End gives up the reservation, if there is one.
func (r *Retries) End() {
	r.mutex.Lock()
	release := r.release
	r.release = nil
	r.mutex.Unlock()
	if release != nil {
		release()
	}
}
