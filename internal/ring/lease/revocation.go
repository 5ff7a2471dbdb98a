package lease

import (
	"bytes"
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
	revocations, expiries, lateAnswers prometheus.Counter
}

// NewTableMetrics registers the metrics with registerer, which may be nil.
func NewTableMetrics(registerer prometheus.Registerer) *TableMetrics {
	factory := promauto.With(registerer)
	return &TableMetrics{
		revocations: factory.NewCounter(prometheus.CounterOpts{Name: "pumalo_ring_lease_revocations_total", Help: "Leased pointers that a change revoked."}),
		expiries: factory.NewCounter(prometheus.CounterOpts{
			Name: "pumalo_ring_lease_expiries_total", Help: "Revocations that a change waited for until the lease expired.",
		}),
		lateAnswers: factory.NewCounter(prometheus.CounterOpts{
			Name: "pumalo_ring_lease_late_answers_total", Help: "Calls that revoked leases and were answered late or not at all.",
		}),
	}
}

// changeState is that of an identity from the revocation of its leases until every change to it is applied or refused.
type changeState struct {
	batchCount int
	// entryChanges are those of the batchCount changes that list their classes.
	entryChanges []*ringpb.EntryChange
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

// ChangedKey is an identity or a name whose leases a transaction revokes.
type ChangedKey struct {
	Key              id.Identity
	transactionIndex int
	entryChange      *ringpb.EntryChange // nil if every part changes
}

// ListChangedKeys yields the keys of all transactions of batch.
func ListChangedKeys(batch *ringpb.Batch) iter.Seq[ChangedKey] {
	return func(yield func(ChangedKey) bool) {
		for index, transaction := range batch.Transactions {
			entryChanges := transaction.EntryChanges
			for swap := range slices.Chunk(transaction.Swaps, ringpb.SwapSize) {
				changed := ChangedKey{Key: id.Identity(swap), transactionIndex: index}
				if len(entryChanges) > 0 && bytes.Equal(entryChanges[0].Directory, swap[:ringpb.IdentitySize]) {
					changed.entryChange, entryChanges = entryChanges[0], entryChanges[1:]
				}
				if !yield(changed) {
					return
				}
			}
			for directory := range slices.Chunk(transaction.UnlinkedDirectories, ringpb.IdentitySize) {
				if !yield(ChangedKey{Key: getNameKey(id.Identity(directory)), transactionIndex: index}) {
					return
				}
			}
		}
	}
}

// splitDelay is how long the transactions of a batch wait for each other's revocations. A split costs a round trip.
const splitDelay = 10 * time.Millisecond

// SplitError refuses a batch whose transactions wait for different holders, so that its sender separates them.
type SplitError struct {
	// BlockingSessions has, for each transaction, the number of a session that it waits for, or zero.
	BlockingSessions []uint32
}

func (e *SplitError) Error() string {
	return "the batch's transactions wait for different lease holders"
}

// blockedKey has the incomplete revocations of a key that one transaction changes. Other batches share the list.
type blockedKey struct {
	transactionIndex int
	revocations      []revocation
}

// BeginChange returns once no peer uses a pointer that batch swaps, and keeps those pointers from being leased. The
// sender of batch keeps its leases, because its Cache tracks its own commits. Unless it fails, the caller must
// call EndChange once batch is applied or certainly never will be.
//
// It waits for at most MaxWait, and cannot be canceled, because the next batch relies on these revocations.
func (t *Table) BeginChange(batch *ringpb.Batch) error {
	blockedKeys, hasSwaps := t.revoke(batch)
	if hasSwaps {
		<-t.reclaimed
	}
	for batch.IsSplittable && len(blockedKeys) > 0 {
		if t.waitForRevocations(blockedKeys, time.Now().Add(splitDelay)) {
			break
		}
		if sessions := t.listBlockingSessions(blockedKeys, len(batch.Transactions)); slices.Min(sessions) != slices.Max(sessions) {
			go func() {
				t.waitForRevocations(blockedKeys, time.Now().Add(MaxWait))
				t.EndChange(batch)
			}()
			return &SplitError{BlockingSessions: sessions}
		}
	}
	if len(blockedKeys) > 0 {
		t.waitForRevocations(blockedKeys, time.Now().Add(MaxWait))
	}
	if slices.ContainsFunc(batch.Transactions, func(transaction *ringpb.Transaction) bool { return len(transaction.UnlinkedDirectories) > 0 }) {
		_ = t.wait(nil, t.holdExpiry) // It fails only once the table is closed.
	}
	return t.checkOpen()
}

func (t *Table) listBlockingSessions(blockedKeys []blockedKey, transactionCount int) []uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	sessions := make([]uint32, transactionCount)
	for _, blocked := range blockedKeys {
		if incomplete := skipCompleteLocked(blocked.revocations); incomplete != nil {
			sessions[blocked.transactionIndex] = max(sessions[blocked.transactionIndex], incomplete[0].holder.number)
		}
	}
	return sessions
}

// EndChange lets the pointers that batch swaps be leased again.
func (t *Table) EndChange(batch *ringpb.Batch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for changed := range ListChangedKeys(batch) {
		if state := t.changing[changed.Key]; state.batchCount > 1 {
			state.batchCount--
			state.entryChanges = slices.DeleteFunc(state.entryChanges, func(other *ringpb.EntryChange) bool { return other == changed.entryChange })
			t.changing[changed.Key] = state
		} else {
			delete(t.changing, changed.Key)
		}
	}
}

// revoke returns the keys that batch changes and whose revocations are incomplete.
func (t *Table) revoke(batch *ringpb.Batch) (blockedKeys []blockedKey, hasSwaps bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := time.Now()
	for changed := range ListChangedKeys(batch) {
		identity, index := changed.Key, changed.transactionIndex
		state := t.changing[identity]
		state.revocations = skipCompleteLocked(state.revocations)
		previousCount := len(state.revocations)
		revokeKey := func(holder *session, key id.Identity) {
			holder.unacknowledged = append(holder.unacknowledged, key[:]...)
			holder.lateness.recordRevocation(key, len(batch.Transactions[index].UnlinkedDirectories) > 0, now)
			if holder.expiry.After(now) {
				state.revocations = append(state.revocations, revocation{holder, holder.countRevocations(), holder.expiry})
				t.startSendingLocked(holder)
			}
		}
		t.removeHoldersLocked(identity, func(holder *session) bool {
			if holder.token == batch.LeaseToken {
				return false
			}
			holder.pointerCount--
			revokeKey(holder, identity)
			return true
		})
		hasRevokedPointer := len(state.revocations) > previousCount
		if hasRevokedPointer {
			t.revocationRounds[identity]++
		}
		t.revokePartsLocked(identity, changed.entryChange, batch.LeaseToken, revokeKey)
		if addedCount := len(state.revocations) - previousCount; addedCount > 0 {
			t.config.Metrics.revocations.Add(float64(addedCount))
		}
		if state.batchCount++; changed.entryChange != nil {
			state.entryChanges = append(state.entryChanges, changed.entryChange)
			t.recordEntryChangeLocked(identity, changed.entryChange, len(batch.Transactions[index].Operations), hasRevokedPointer, now)
		}
		t.changing[identity] = state
		if hasSwaps = true; len(state.revocations) > 0 {
			blockedKeys = append(blockedKeys, blockedKey{index, state.revocations})
		}
	}
	return blockedKeys, hasSwaps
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

// waitForRevocations reports false if one is still incomplete at deadline. Each is complete MaxWait after it was issued.
// It also returns, with true, once the table is closed.
func (t *Table) waitForRevocations(blockedKeys []blockedKey, deadline time.Time) bool {
	for index := 0; index < len(blockedKeys); {
		blocked := &blockedKeys[index]
		t.mutex.Lock()
		if blocked.revocations = skipCompleteLocked(blocked.revocations); blocked.revocations == nil {
			t.mutex.Unlock()
			index++
			continue
		}
		acknowledged, expiry := blocked.revocations[0].holder.acknowledged, blocked.revocations[0].expiry
		t.mutex.Unlock()
		if time.Until(deadline) <= 0 {
			return false
		}
		if t.wait(acknowledged, slices.MinFunc([]time.Time{expiry, deadline}, time.Time.Compare)) != nil {
			break
		}
		if time.Until(expiry) <= 0 {
			t.config.Metrics.expiries.Inc()
		}
	}
	return true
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
			startTime := time.Now()
			err := t.sendRevocations(holder.address, request)
			t.mutex.Lock()
			if holder.lateness.recordAnswer(request.Identities, startTime, err) {
				t.config.Metrics.lateAnswers.Inc()
			}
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
