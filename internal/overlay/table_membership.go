package overlay

import (
	"cmp"
	"slices"
	"time"
)

// editSlotLocked applies edit to the slot of nodeID, restores the slot's order, and signals a new primary. It
// reports whether the slot gained its first usable entry or lost its last.
func (t *table) editSlotLocked(nodeID ID, edit func(slot) slot) (isOccupancyChanged bool) {
	level := countSharedDigits(t.self.ID, nodeID)
	for len(t.rows) <= level {
		t.rows = append(t.rows, [radix]slot{})
	}
	entries := &t.rows[level][nodeID.getDigit(level)]
	before := entries.findUsable(nil)
	*entries = edit(*entries)
	slices.SortFunc(*entries, func(a, b *neighbor) int {
		return cmp.Or(cmp.Compare(a.state, b.state), cmp.Compare(a.getLatencyClass(), b.getLatencyClass()), compareDistance(t.self.ID, a.ID, b.ID))
	})
	after := entries.findUsable(nil)
	if before != after {
		t.routeSignal.Notify()
	}
	return (before == nil) != (after == nil)
}

func removeEntry(entries slot, nodeID ID) slot {
	return slices.DeleteFunc(entries, func(entry *neighbor) bool { return entry.ID == nodeID })
}

// insertLocked gives candidate an entry if its slot has room, a suspect or a more distant last backup. It replaces
// an entry of the same node. It reports whether the slot had no usable entry and has one now.
func (t *table) insertLocked(candidate *member, state liveness) (isSlotFilled bool) {
	return t.editSlotLocked(candidate.ID, func(entries slot) slot {
		entries = removeEntry(entries, candidate.ID)
		if len(entries) == slotSize {
			last := entries[slotSize-1]
			if state == suspect || last.state != suspect && compareDistance(t.self.ID, candidate.ID, last.ID) > 0 {
				return entries
			}
			if last.state == suspect {
				t.addDeadLocked(last.member)
			}
			entries = entries[:slotSize-1]
		}
		if state != suspect && (len(entries) == 0 || entries[0].state == suspect || compareDistance(t.self.ID, candidate.ID, entries[0].ID) < 0) {
			t.queueProbeLocked(candidate) // it may become the primary
		}
		now := time.Now()
		return append(entries, &neighbor{member: candidate, state: state, lastProbed: now, lastAttested: now})
	})
}

// addCandidateLocked considers a node that has not answered this one. isFirsthand means that the node described
// itself, so that its session replaces any other.
func (t *table) addCandidateLocked(candidate *member, isFirsthand bool) (isSlotFilled bool) {
	if candidate.ID == t.self.ID {
		return false
	}
	entry := t.findEntryLocked(candidate.ID)
	switch {
	case entry != nil && entry.session == candidate.session:
		// A message from a suspect does not show that it can be reached: the partition may be one-way.
		entry.lastAttested = time.Now()
		if isFirsthand && entry.state == suspect {
			t.queueProbeLocked(candidate)
		}
		return false
	case entry != nil && entry.state != suspect && !isFirsthand:
		t.queueProbeLocked(entry.member) // one of the two sessions has ended
		return false
	case slices.ContainsFunc(t.dead, func(former *member) bool { return former.session == candidate.session }):
		if isFirsthand {
			t.queueProbeLocked(candidate)
		}
		t.insertLocked(candidate, suspect)
		return false
	}
	return t.insertLocked(candidate, unverified)
}

// addSuggestions considers nodes that another node described, and reports whether one filled an empty slot. With
// shouldSpread, the nodes that may have the same empty slot are then probed, from which they learn of it.
func (t *table) addSuggestions(suggestions []*member, shouldSpread bool) (isSlotFilled bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, suggestion := range suggestions {
		if t.addCandidateLocked(suggestion, false) {
			isSlotFilled = true
			if shouldSpread {
				t.queueRowProbesLocked(suggestion.ID)
			}
		}
	}
	return isSlotFilled
}

// addSender records a node that contacted this one, as a backpointer and if possible as an entry. It reports whether
// this run of the node was an entry already. shouldSpread is as in addSuggestions.
func (t *table) addSender(sender *member, shouldSpread bool) (wasKnown bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if sender.ID == t.self.ID {
		return true
	}
	wasKnown = t.findSessionLocked(sender) != nil
	t.backpointers[sender.ID] = backpointer{sender, time.Now()}
	if len(t.backpointers) > maxBackpointerCount {
		oldest := t.backpointers[sender.ID]
		for _, other := range t.backpointers {
			if other.lastHeard.Before(oldest.lastHeard) {
				oldest = other
			}
		}
		delete(t.backpointers, oldest.ID)
	}
	if t.addCandidateLocked(sender, true) && shouldSpread {
		t.queueRowProbesLocked(sender.ID)
	}
	return wasKnown
}

// removeMember forgets a node that has left.
func (t *table) removeMember(target *member) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.removeBackpointerLocked(target)
	if t.findSessionLocked(target) != nil {
		t.declareDeadLocked(target)
	}
}

func (t *table) removeBackpointerLocked(target *member) {
	if existing, isPresent := t.backpointers[target.ID]; isPresent && existing.session == target.session {
		delete(t.backpointers, target.ID)
	}
}

func (t *table) declareDeadLocked(target *member) {
	t.editSlotLocked(target.ID, func(entries slot) slot { return removeEntry(entries, target.ID) })
	t.addDeadLocked(target)
}

func (t *table) addDeadLocked(target *member) {
	t.removeDeadLocked(target.ID)
	t.dead = append(t.dead[max(0, len(t.dead)+1-maxDeadCount):], target)
}

func (t *table) removeDeadLocked(nodeID ID) (wasDead bool) {
	previousCount := len(t.dead)
	t.dead = slices.DeleteFunc(t.dead, func(former *member) bool { return former.ID == nodeID })
	return len(t.dead) < previousCount
}
