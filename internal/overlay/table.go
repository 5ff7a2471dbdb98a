package overlay

import (
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	// slotSize is the primary entry of a slot and its two backups.
	slotSize = 3

	maxBackpointerCount = 512
	maxDeadCount        = 64

	// A backpointer is suggested to other nodes, listed as live, and told of a departure up to these ages.
	suggestedBackpointerAge = 30 * time.Second
	liveBackpointerAge      = 3 * time.Minute
	maxBackpointerAge       = 30 * time.Minute
)

// slot holds nodes that share a prefix, ordered by liveness, then latency class, then XOR distance from this node.
// Distance also decides which nodes keep an entry, which spreads the backpointers evenly over the nodes.
type slot []*neighbor

// findUsable returns the first entry that is neither suspect nor excluded, or nil.
func (s slot) findUsable(excluded []ID) *neighbor {
	for _, entry := range s {
		if entry.state != suspect && !slices.Contains(excluded, entry.ID) {
			return entry
		}
	}
	return nil
}

// backpointer is a node that probes this one, usually because this one is in its table.
type backpointer struct {
	*member
	lastHeard time.Time
}

// table is a node's knowledge of other nodes. It makes no calls.
type table struct {
	self        *member
	isLeaf      bool             // self is excluded from every route
	probeSignal goroutine.Signal // a probe was queued
	routeSignal goroutine.Signal // some key's next hop may have changed

	mu sync.RWMutex
	// rows[level][digit] has nodes that share level digits with self, followed by digit. Self is in no slot.
	rows         [][radix]slot
	backpointers map[ID]backpointer
	dead         []*member // former entries, oldest first; probed slowly, so that a partition heals
	probeQueue   []*member
}

func newTable(self *member, probeSignal, routeSignal goroutine.Signal) *table {
	return &table{self: self, probeSignal: probeSignal, routeSignal: routeSignal, backpointers: map[ID]backpointer{}}
}

// findNextHop returns the next node toward the root of key, as if the excluded nodes were absent. It returns self
// at the root, and nil if self is excluded and there is no other node.
func (t *table) findNextHop(key ID, excluded []ID) *member {
	t.mu.RLock()
	defer t.mu.RUnlock()
	isSelfExcluded := t.isLeaf || slices.Contains(excluded, t.self.ID)
	for level := range t.rows {
		for offset := range radix {
			digit := (key.getDigit(level) + offset) % radix
			if digit == t.self.ID.getDigit(level) && (!isSelfExcluded || t.hasUsableEntryLocked(level+1, excluded)) {
				break
			}
			if entry := t.rows[level][digit].findUsable(excluded); entry != nil {
				return entry.member
			}
		}
	}
	if isSelfExcluded {
		return nil
	}
	return t.self
}

// estimateNodeCount extrapolates from the first level at which a quarter of the slots have space, and so list most of its nodes.
func (t *table) estimateNodeCount() int {
	t.mu.RLock()
	defer t.mu.RUnlock()
	level, prefixCount := 0, 1
	for ; level < len(t.rows) && len(slices.DeleteFunc(slices.Clone(t.rows[level][:]), func(entries slot) bool { return len(entries) < slotSize })) > radix*3/4; level++ {
		prefixCount *= radix
	}
	count := 1
	for _, entries := range t.iterateSlotsLocked(level) {
		count += len(entries)
	}
	return count * prefixCount
}

func (t *table) hasUsableEntryLocked(firstLevel int, excluded []ID) bool {
	for _, entries := range t.iterateSlotsLocked(firstLevel) {
		if entries.findUsable(excluded) != nil {
			return true
		}
	}
	return false
}

// iterateSlotsLocked yields the level and entries of each slot that has any, from firstLevel on.
func (t *table) iterateSlotsLocked(firstLevel int) iter.Seq2[int, slot] {
	return func(yield func(int, slot) bool) {
		for level := firstLevel; level < len(t.rows); level++ {
			for _, entries := range &t.rows[level] {
				if len(entries) > 0 && !yield(level, entries) {
					return
				}
			}
		}
	}
}

func (t *table) iterateEntriesLocked() iter.Seq[*neighbor] {
	return func(yield func(*neighbor) bool) {
		for _, entries := range t.iterateSlotsLocked(0) {
			for _, entry := range entries {
				if !yield(entry) {
					return
				}
			}
		}
	}
}

// getSlotLocked returns the slot in which nodeID belongs.
func (t *table) getSlotLocked(nodeID ID) slot {
	level := countSharedDigits(t.self.ID, nodeID)
	if level >= len(t.rows) {
		return nil
	}
	return t.rows[level][nodeID.getDigit(level)]
}

func (t *table) findEntryLocked(nodeID ID) *neighbor {
	for _, entry := range t.getSlotLocked(nodeID) {
		if entry.ID == nodeID {
			return entry
		}
	}
	return nil
}

// findMember returns the entry for nodeID, even a suspect one, or nil.
func (t *table) findMember(nodeID ID) *member {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if entry := t.findEntryLocked(nodeID); entry != nil {
		return entry.member
	}
	return nil
}

// findSessionLocked returns the entry of this run of target, or nil.
func (t *table) findSessionLocked(target *member) *neighbor {
	if entry := t.findEntryLocked(target.ID); entry != nil && entry.session == target.session {
		return entry
	}
	return nil
}

// listNeighbors returns the usable entries, and the other backpointers up to maxAge.
func (t *table) listNeighbors(maxAge time.Duration) []*member {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var neighbors []*member
	for entry := range t.iterateEntriesLocked() {
		if entry.state != suspect {
			neighbors = append(neighbors, entry.member)
		}
	}
	return t.appendBackpointersLocked(neighbors, maxAge)
}

// appendBackpointersLocked appends the backpointers up to maxAge that are not entries.
func (t *table) appendBackpointersLocked(members []*member, maxAge time.Duration) []*member {
	now := time.Now()
	for nodeID, source := range t.backpointers {
		if now.Sub(source.lastHeard) <= maxAge && t.findEntryLocked(nodeID) == nil {
			members = append(members, source.member)
		}
	}
	return members
}

// listPrimaries returns the first usable entry of each slot from firstLevel on.
func (t *table) listPrimaries(firstLevel int) []*member {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.listPrimariesLocked(firstLevel)
}

func (t *table) listPrimariesLocked(firstLevel int) []*member {
	var primaries []*member
	for _, entries := range t.iterateSlotsLocked(firstLevel) {
		if entry := entries.findUsable(nil); entry != nil {
			primaries = append(primaries, entry.member)
		}
	}
	return primaries
}

func (t *table) listSuspects() []ID {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var suspects []ID
	for entry := range t.iterateEntriesLocked() {
		if entry.state == suspect {
			suspects = append(suspects, entry.ID)
		}
	}
	return suspects
}

// listSubtrees returns the entries of each slot from firstLevel on, suspects included.
func (t *table) listSubtrees(firstLevel int) []subtree {
	t.mu.RLock()
	defer t.mu.RUnlock()
	var subtrees []subtree
	for level, entries := range t.iterateSlotsLocked(firstLevel) {
		subtrees = append(subtrees, subtree{level + 1, mapSlice(entries, func(entry *neighbor) *member { return entry.member })})
	}
	return subtrees
}

// findUsableInSlot returns a usable entry from the slot of nodeID that is not excluded, or nil.
func (t *table) findUsableInSlot(nodeID ID, excluded []ID) *member {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if entry := t.getSlotLocked(nodeID).findUsable(excluded); entry != nil {
		return entry.member
	}
	return nil
}
