package overlay

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A suspect is dead after this many failed probes, and this long without a sign of life from any source.
	deadFailureCount = 3
	deadTimeout      = 15 * time.Second

	maxProbeQueueLength = 256
)

func (t *table) queueProbe(target *member) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.queueProbeLocked(target)
}

func (t *table) queueProbeLocked(target *member) {
	isQueued := slices.ContainsFunc(t.probeQueue, func(queued *member) bool { return queued.session == target.session })
	if !isQueued && len(t.probeQueue) < maxProbeQueueLength {
		t.probeQueue = append(t.probeQueue, target)
		t.probeSignal.Notify()
	}
}

func (t *table) queueProbeByAddress(address string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for entry := range t.iterateEntriesLocked() {
		if entry.Address == address && entry.state != suspect {
			t.queueProbeLocked(entry.member)
		}
	}
	for _, source := range t.backpointers {
		if source.Address == address {
			t.queueProbeLocked(source.member)
		}
	}
}

// queueRowProbesLocked queues the primaries whose own tables have the slot of nodeID.
func (t *table) queueRowProbesLocked(nodeID ID) {
	for _, primary := range t.listPrimariesLocked(countSharedDigits(t.self.ID, nodeID)) {
		t.queueProbeLocked(primary)
	}
}

// takeQueuedProbes removes up to limit targets from the queue.
func (t *table) takeQueuedProbes(limit int) []*member {
	t.mu.Lock()
	defer t.mu.Unlock()
	targets := slices.Clone(t.probeQueue[:min(limit, len(t.probeQueue))])
	if t.probeQueue = slices.Delete(t.probeQueue, 0, len(targets)); len(t.probeQueue) > 0 {
		t.probeSignal.Notify()
	}
	return targets
}

// queueRoutineProbes queues every suspect, the entry that is most overdue, and with includeDead one dead node.
// A primary is due four times as often as a backup, and twice as often again if its failure would move a root.
func (t *table) queueRoutineProbes(includeDead bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var mostOverdue *neighbor
	var highestPriority time.Duration
	now := time.Now()
	for _, entries := range t.iterateSlotsLocked(0) {
		for index, entry := range entries {
			priority := now.Sub(entry.lastProbed)
			switch {
			case entry.state == suspect:
				t.queueProbeLocked(entry.member)
				continue
			case len(entries) == 1:
				priority *= 8
			case index == 0:
				priority *= 4
			}
			if priority >= highestPriority {
				mostOverdue, highestPriority = entry, priority
			}
		}
	}
	if mostOverdue != nil {
		mostOverdue.lastProbed = now
		t.queueProbeLocked(mostOverdue.member)
	}
	if includeDead && len(t.dead) > 0 {
		// The square favors recent deaths, which are the most likely to be a partition.
		fraction := rand.Float64()
		t.queueProbeLocked(t.dead[len(t.dead)-1-int(fraction*fraction*float64(len(t.dead)))])
	}
}

func (t *table) getProbeTimeout(target *member) time.Duration {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if entry := t.findSessionLocked(target); entry != nil {
		return entry.getProbeTimeout()
	}
	return initialProbeTimeout
}

// isHeardWithin reports whether target is an entry that answered this node within maxAge.
func (t *table) isHeardWithin(target *member, maxAge time.Duration) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	entry := t.findSessionLocked(target)
	return entry != nil && entry.state == alive && time.Since(entry.lastHeard) <= maxAge
}

// recordAnswer records that responder answered a probe, and reports whether it had been declared dead.
func (t *table) recordAnswer(responder *member, roundTrip time.Duration) (wasDead bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if responder.ID == t.self.ID {
		return false
	}
	if wasDead = t.removeDeadLocked(responder.ID); wasDead && len(t.dead) > 0 {
		t.queueProbeLocked(t.dead[len(t.dead)-1]) // a partition that has healed hid other nodes too
	}
	if t.findSessionLocked(responder) == nil {
		t.insertLocked(responder, unverified)
	}
	t.probeQueue = slices.DeleteFunc(t.probeQueue, func(queued *member) bool {
		entry := t.findSessionLocked(queued)
		return queued.session == responder.session && entry != nil && entry.state == unverified
	})
	entry := t.findSessionLocked(responder)
	if entry == nil {
		return wasDead
	}
	isFirstSample := entry.smoothedRoundTrip == 0
	t.editSlotLocked(responder.ID, func(entries slot) slot {
		entry.state, entry.failureCount, entry.lastHeard, entry.lastProbed = alive, 0, time.Now(), time.Now()
		entry.recordRoundTrip(roundTrip)
		return entries
	})
	if isFirstSample && entry.getLatencyClass() > t.getSlotLocked(responder.ID)[0].getLatencyClass() {
		t.queueProbeLocked(responder) // the first sample includes the TLS handshake
	}
	return wasDead
}

// recordFailure records that target did not answer a probe. isReplaced means that another node has its address.
func (t *table) recordFailure(target *member, isReplaced bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeBackpointerLocked(target)
	entry := t.findSessionLocked(target)
	if entry != nil {
		if entry.state != suspect {
			entry.lastAttested = time.Now()
			t.queueProbeLocked(target) // a false suspicion ends quickly
		}
		isSlotEmptied := t.editSlotLocked(target.ID, func(entries slot) slot {
			entry.state = suspect
			entry.failureCount++
			return entries
		})
		if isSlotEmptied {
			// The other nodes with this slot either know a replacement or have yet to notice the failure.
			t.queueRowProbesLocked(target.ID)
		}
		if isReplaced || entry.failureCount >= deadFailureCount && time.Since(entry.lastAttested) >= deadTimeout {
			t.declareDeadLocked(target)
		}
	}
	if isReplaced {
		t.removeDeadLocked(target.ID)
	}
}

func (t *table) queueRowProbes(nodeID ID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.queueRowProbesLocked(nodeID)
}
