package nodes

import (
	"slices"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/spinmutex"
)

// Table has every inode that the kernel knows. Its lock also guards the parts of an inode's State that say so, and the
// methods whose names end in Locked need it.
type Table[State any] struct {
	spinmutex.Mutex
	journal   *journal.Journal // nil without a keeper
	lastID    uint64
	byID      shardedMap[Inode[State]] // changes under the lock
	pastFiles map[pastFileKey]*Inode[State]
	// arePathsOutdated is the isOutdated of the newest cachedPath.
	arePathsOutdated *atomic.Bool
}

// Initialize gives root the node ID fuse.FUSE_ROOT_ID.
func (t *Table[State]) Initialize(root *Inode[State]) {
	t.pastFiles = make(map[pastFileKey]*Inode[State])
	t.AddLocked(root).lookupCount = 1
}

// Get returns the inode with nodeID, or nil. Every request calls it, so it does not need the table's lock.
func (t *Table[State]) Get(nodeID uint64) *Inode[State] { return t.byID.get(nodeID) }

// List returns the inodes that isListed accepts.
func (t *Table[State]) List(isListed func(*Inode[State]) bool) (listed []*Inode[State]) {
	t.Lock()
	defer t.Unlock()
	for known := range t.byID.iterateValues() {
		if isListed(known) {
			listed = append(listed, known)
		}
	}
	return listed
}

// AddLocked returns added, which gets the next node ID unless it has one.
func (t *Table[State]) AddLocked(added *Inode[State]) *Inode[State] {
	if added.ID == 0 {
		t.lastID++
		added.ID = t.lastID
	}
	added.journal = t.journal
	t.byID.set(added.ID, added)
	return added
}

// AttachLocked counts one reply that gives child to the kernel under entry.
func (t *Table[State]) AttachLocked(entry Entry[State], child *Inode[State]) {
	child.setLookupCount(child.lookupCount + 1)
	if known := entry.GetInodesLocked(); child.GetEntryLocked() != entry || known[len(known)-1] != child {
		entry.UnlinkLocked(child)
		entry.LinkLocked(child)
	}
}

// AttachSynthetic returns the node ID of the synthetic directory or link that entry names.
func (t *Table[State]) AttachSynthetic(entry Entry[State], kind Kind, view PastView) uint64 {
	t.Lock()
	defer t.Unlock()
	var attached *Inode[State]
	for _, known := range entry.GetInodesLocked() {
		if known.Kind == kind && known.View == view {
			attached = known
		}
	}
	if attached == nil {
		attached = t.AddLocked(&Inode[State]{Kind: kind, View: view})
	}
	t.AttachLocked(entry, attached)
	return attached.ID
}

// Retain counts a lookup of child that ForgetLocked must undo, and reports false if the kernel has forgotten child.
func (t *Table[State]) Retain(child *Inode[State]) (isKnown bool) {
	t.Lock()
	defer t.Unlock()
	if isKnown = t.Get(child.ID) == child; isKnown {
		child.setLookupCount(child.lookupCount + 1)
	}
	return isKnown
}

// ForgetLocked subtracts lookupCount from the lookups of forgotten, and removes it with the last. It ignores nil and the root.
func (t *Table[State]) ForgetLocked(forgotten *Inode[State], lookupCount uint64) (isRemoved bool) {
	if forgotten == nil || forgotten.IsRoot() {
		return false
	}
	if forgotten.lookupCount -= lookupCount; forgotten.lookupCount > 0 {
		forgotten.setLookupCount(forgotten.lookupCount)
		return false
	}
	t.journal.Delete(&forgotten.record)
	forgotten.journal = nil
	t.byID.remove(forgotten.ID)
	for len(forgotten.entries) > 0 {
		forgotten.entries[0].UnlinkLocked(forgotten)
	}
	t.RemovePastFileLocked(forgotten)
	return true
}

// FindChild returns the inode that entry named when it was last looked up, or nil.
func (t *Table[State]) FindChild(entry Entry[State]) *Inode[State] {
	t.Lock()
	defer t.Unlock()
	if known := entry.GetInodesLocked(); len(known) > 0 {
		return known[len(known)-1]
	}
	return nil
}

// GetEntry returns the entry by which child was found last. Its parent is nil for the root.
func (t *Table[State]) GetEntry(child *Inode[State]) Entry[State] {
	t.Lock()
	defer t.Unlock()
	return child.GetEntryLocked()
}

// ListEntries returns every entry under which the kernel may have child.
func (t *Table[State]) ListEntries(child *Inode[State]) []Entry[State] {
	t.Lock()
	defer t.Unlock()
	return slices.Clone(child.entries)
}
