package lease

import (
	"iter"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// TableMetrics are shared by a member's tables.
type TableMetrics struct {
	revocations, expiries prometheus.Counter
}

// NewTableMetrics registers the metrics with registerer, which may be nil.
func NewTableMetrics(registerer prometheus.Registerer) *TableMetrics {
	factory := promauto.With(registerer)
	return &TableMetrics{
		revocations: factory.NewCounter(prometheus.CounterOpts{Name: "pumalo_ring_lease_revocations_total", Help: "Leased pointers that a change revoked."}),
		expiries: factory.NewCounter(prometheus.CounterOpts{
			Name: "pumalo_ring_lease_expiries_total", Help: "Revocations that a change waited for until the lease expired.",
		}),
	}
}

// changeState is that of an identity from the revocation of its leases until every change to it is applied or refused.
type changeState struct {
	batchCount int
	// revocations are those that the first batch issued. Later batches wait for them too.
	revocations []revocation
}

// revocation is complete once its holder has acknowledged count revocations, or at expiry. A later renewal does not
// move expiry, because it delivers the revocation.
type revocation struct {
	holder *session
	count  uint64
	expiry time.Time
}

// ListChangedKeys yields the identities and names whose leases batch revokes.
func ListChangedKeys(batch *ringpb.Batch) iter.Seq[id.Identity] {
	return func(yield func(id.Identity) bool) {
		for _, transaction := range batch.Transactions {
			for swap := range slices.Chunk(transaction.Swaps, ringpb.SwapSize) {
				if !yield(id.Identity(swap)) {
					return
				}
			}
			for directory := range slices.Chunk(transaction.UnlinkedDirectories, ringpb.IdentitySize) {
				if !yield(getNameKey(id.Identity(directory))) {
					return
				}
			}
		}
	}
}

// BeginChange returns once no peer uses a pointer that batch swaps, and keeps those pointers from being leased. The
// sender of batch keeps its leases, because its Cache tracks its own commits. Even after an error, the caller must
// call EndChange once batch is applied or certainly never will be.
//
// It waits for at most MaxWait, and cannot be canceled, because the next batch relies on these revocations.
func (t *Table) BeginChange(batch *ringpb.Batch) error {
	revocationLists, hasSwaps := t.revoke(batch)
	if hasSwaps {
		<-t.reclaimed
	}
	for _, revocations := range revocationLists {
		if err := t.waitForRevocations(revocations); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(batch.Transactions, func(transaction *ringpb.Transaction) bool { return len(transaction.UnlinkedDirectories) > 0 }) {
		_ = t.wait(nil, t.holdExpiry) // It fails only once the table is closed.
	}
	return t.checkOpen()
}

// EndChange lets the pointers that batch swaps be leased again.
func (t *Table) EndChange(batch *ringpb.Batch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for identity := range ListChangedKeys(batch) {
		if state := t.changing[identity]; state.batchCount > 1 {
			state.batchCount--
			t.changing[identity] = state
		} else {
			delete(t.changing, identity)
		}
	}
}

// revoke returns the incomplete revocations of each identity that batch changes. Other batches share the lists.
func (t *Table) revoke(batch *ringpb.Batch) (revocationLists [][]revocation, hasSwaps bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for identity := range ListChangedKeys(batch) {
		state := t.changing[identity]
		state.revocations = skipCompleteLocked(state.revocations)
		previousCount := len(state.revocations)
		t.removeHoldersLocked(identity, func(holder *session) bool {
			if holder.token == batch.LeaseToken {
				return false
			}
			holder.pointerCount--
			holder.unacknowledged = append(holder.unacknowledged, identity[:]...)
			if holder.expiry.After(now) {
				state.revocations = append(state.revocations, revocation{holder, holder.countRevocations(), holder.expiry})
				t.startSendingLocked(holder)
			}
			return true
		})
		if addedCount := len(state.revocations) - previousCount; addedCount > 0 {
			t.revocationRounds[identity]++
			t.config.Metrics.revocations.Add(float64(addedCount))
		}
		state.batchCount++
		t.changing[identity] = state
		if hasSwaps = true; len(state.revocations) > 0 {
			revocationLists = append(revocationLists, state.revocations)
		}
	}
	return revocationLists, hasSwaps
}

// skipCompleteLocked returns revocations from the first incomplete one on.
func skipCompleteLocked(revocations []revocation) []revocation {
	for index, pending := range revocations {
		if pending.holder.acknowledgedCount < pending.count && time.Until(pending.expiry) > 0 {
			return revocations[index:]
		}
	}
	return nil
}

func (t *Table) waitForRevocations(revocations []revocation) error {
	for {
		t.mutex.Lock()
		if revocations = skipCompleteLocked(revocations); revocations == nil {
			t.mutex.Unlock()
			return nil
		}
		acknowledged, expiry := revocations[0].holder.acknowledged, revocations[0].expiry
		t.mutex.Unlock()
		if err := t.wait(acknowledged, expiry); err != nil {
			return err
		}
		if time.Until(expiry) <= 0 {
			t.config.Metrics.expiries.Inc()
		}
	}
}

// wait returns when event is closed, or at deadline.
func (t *Table) wait(event <-chan struct{}, deadline time.Time) error {
	if time.Until(deadline) <= 0 {
		return nil
	}
	select {
	case <-event:
	case <-time.After(time.Until(deadline)):
	case <-t.lifetime.Done():
	}
	return t.checkOpen()
}

func (t *Table) checkOpen() error {
	if t.lifetime.Err() != nil {
		return errkind.Unavailable.Errorf("term %d ended while a change waited for read leases", t.config.Term)
	}
	return nil
}

// startSendingLocked sends the holder's revocations, in one call at a time. After a failure the lease expires, or its
// renewal delivers them.
func (t *Table) startSendingLocked(holder *session) {
	if holder.isSending {
		return
	}
	holder.isSending = true
	go func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for len(holder.unacknowledged) > 0 && time.Until(holder.expiry) > 0 {
			request, count := t.encodeRevocationsLocked(holder), holder.countRevocations()
			t.mutex.Unlock()
			err := t.sendRevocations(holder.address, request)
			t.mutex.Lock()
			if err != nil {
				break
			}
			holder.acknowledge(count)
		}
		holder.isSending = false
	}()
}

func (t *Table) encodeRevocationsLocked(holder *session) *ringpb.Revocations {
	return &ringpb.Revocations{
		Token: holder.token, Term: t.config.Term, SessionNumber: holder.number, PrecedingCount: holder.acknowledgedCount, Identities: holder.unacknowledged,
	}
}

func (s *session) countRevocations() uint64 {
	return s.acknowledgedCount + uint64(len(s.unacknowledged)/ringpb.IdentitySize)
}

func (s *session) acknowledge(count uint64) {
	if count <= s.acknowledgedCount || count > s.countRevocations() {
		return
	}
	s.unacknowledged = s.unacknowledged[int(count-s.acknowledgedCount)*ringpb.IdentitySize:]
	s.acknowledgedCount = count
	close(s.acknowledged)
	s.acknowledged = make(chan struct{})
}
