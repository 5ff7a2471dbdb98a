package overlay

import (
	"slices"
	"time"
)

// attestationAge is how recently an entry must have answered for this node to contradict another's suspicion of it.
const attestationAge = 5 * time.Second

// tableSummary is what a probe says of its sender's table.
type tableSummary struct {
	owner      ID
	slotCounts []byte // usable entries, at index radix*level + digit; missing slots are empty
	suspects   []ID
}

func (s *tableSummary) getCount(index int) int {
	if index >= len(s.slotCounts) {
		return 0
	}
	return int(s.slotCounts[index])
}

func (t *table) countSlotEntries() []byte {
	t.mu.RLock()
	defer t.mu.RUnlock()
	counts := make([]byte, radix*len(t.rows))
	for entry := range t.iterateEntriesLocked() {
		if entry.state != suspect {
			counts[getSlotIndex(t.self.ID, entry.ID)]++
		}
	}
	return counts
}

// getSlotIndex returns the index of the slot of nodeID in the table of owner, which must differ from it.
func getSlotIndex(owner, nodeID ID) int {
	level := countSharedDigits(owner, nodeID)
	return radix*level + nodeID.getDigit(level)
}

// compareWithSummary queues a probe of each entry that sender suspects and that has not answered lately, and of
// sender if it has an entry for a slot that is empty here.
func (t *table) compareWithSummary(sender *member, summary *tableSummary) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, nodeID := range summary.suspects {
		if entry := t.findEntryLocked(nodeID); entry != nil && entry.state != suspect && time.Since(entry.lastHeard) > attestationAge {
			t.queueProbeLocked(entry.member)
		}
	}
	for level := range min(countSharedDigits(t.self.ID, sender.ID)+1, len(t.rows)) {
		for digit, entries := range &t.rows[level] {
			if len(entries) == 0 && digit != t.self.ID.getDigit(level) && summary.getCount(radix*level+digit) > 0 {
				t.queueProbeLocked(sender)
				return
			}
		}
	}
}

// findSuggestions returns nodes that would improve the summarized table: those of each slot for which this node
// knows more nodes than the owner does, and a closer substitute for this node. Between complete tables that is
// usually nothing. Unverified entries are passed on only for an empty slot, so that dead nodes do not circulate.
func (t *table) findSuggestions(summary *tableSummary) []*member {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var known []*member
	for entry := range t.iterateEntriesLocked() {
		if entry.ID == summary.owner || entry.state == suspect {
			continue
		}
		if entry.state == alive || summary.getCount(getSlotIndex(summary.owner, entry.ID)) == 0 {
			known = append(known, entry.member)
		}
	}
	known = slices.DeleteFunc(t.appendBackpointersLocked(known, suggestedBackpointerAge), func(candidate *member) bool {
		if !slices.Contains(summary.suspects, candidate.ID) {
			return candidate.ID == summary.owner
		}
		entry := t.findEntryLocked(candidate.ID)
		return entry == nil || time.Since(entry.lastHeard) > attestationAge
	})
	known = append(known, t.self)

	// In order of distance from the owner, the members of each of its slots are adjacent, and the best come first.
	slices.SortFunc(known, func(a, b *member) int { return compareDistance(summary.owner, a.ID, b.ID) })
	var suggestions []*member
	for len(known) > 0 {
		slotIndex, count := getSlotIndex(summary.owner, known[0].ID), 1
		for count < len(known) && getSlotIndex(summary.owner, known[count].ID) == slotIndex {
			count++
		}
		if best := known[:min(count, slotSize)]; len(best) > summary.getCount(slotIndex) {
			suggestions = append(suggestions, best...)
		} else if slotIndex == getSlotIndex(summary.owner, t.self.ID) && best[0] != t.self {
			suggestions = append(suggestions, best[0])
		}
		known = known[count:]
	}
	return suggestions
}
