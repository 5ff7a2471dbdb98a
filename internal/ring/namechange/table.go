// Package namechange lets the ring leader confirm that an earlier version of a busy directory has the current entries
// of some names. A peer then looks a name up in the version whose blocks it has, with one read and no fetch.
//
// The table has only facts that hold whether or not their transactions commit: a version differs from its parent in no
// permission, and in no name but the listed ones. So it is not replicated, and losing it costs only fetches.
// See journal/directory-owners.md.
package namechange

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// slotCount is such that, at 8,000 changed names a second, a version that is 1 s old fails one check in 130 by chance.
	slotCount = 1 << 20
	// A generation of versions ends after maxGenerationSize of them or after maxGenerationAge. The table has two.
	maxGenerationSize = 1 << 15
	maxGenerationAge  = 5 * time.Second
)

// position places a version in the order in which the table has learned of versions. A version's step exceeds its parent's.
type position struct {
	step uint32
	// firstStep is that of the oldest ancestor from which the table has recorded every change.
	firstStep uint32
}

// Table is safe for concurrent use, and the zero value is empty.
type Table struct {
	mutex    sync.RWMutex
	lastStep uint32
	// slots has, by the hashes of a directory and a name, the last step that may have changed that entry.
	slots          *[slotCount]uint32
	newer, older   map[id.Version]position
	generationTime time.Time // when newer was created
}

func getSlot(directory, nameHash []byte) uint32 {
	return (binary.BigEndian.Uint32(directory) ^ binary.BigEndian.Uint32(nameHash)) % slotCount
}

// Record takes the swaps of batch that list their names. It must precede the proposal of batch.
func (t *Table) Record(batch *ringpb.Batch) {
	for _, transaction := range batch.Transactions {
		changes := transaction.EntryChanges
		for swaps := transaction.Swaps; len(changes) > 0 && len(swaps) > 0; swaps = swaps[ringpb.SwapSize:] {
			if change := changes[0]; bytes.Equal(change.Directory, swaps[:ringpb.IdentitySize]) {
				// A peer of an earlier release lists only classes.
				if changes = changes[1:]; len(change.NameHashes) == len(change.Classes)/ringpb.NameClassSize*ringpb.NameHashSize {
					t.recordSwap(change, id.Version(swaps[ringpb.IdentitySize:]), id.Version(swaps[ringpb.IdentitySize+ringpb.VersionSize:]))
				}
			}
		}
	}
}

func (t *Table) recordSwap(change *ringpb.EntryChange, parent, child id.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.slots == nil || t.lastStep >= math.MaxUint32-1 {
		t.slots, t.lastStep, t.newer, t.older, t.generationTime = new([slotCount]uint32), 0, nil, nil, time.Time{}
	}
	if age := time.Since(t.generationTime); len(t.newer) >= maxGenerationSize || age > maxGenerationAge {
		if t.newer, t.older, t.generationTime = map[id.Version]position{}, t.newer, time.Now(); age > 2*maxGenerationAge {
			t.older = nil
		}
	}
	if _, isRepeated := t.findVersionLocked(child); isRepeated {
		return
	}
	base, isKnown := t.findVersionLocked(parent)
	if !isKnown {
		t.lastStep++
		base = position{step: t.lastStep, firstStep: t.lastStep}
		t.newer[parent] = base
	}
	t.lastStep++
	t.newer[child] = position{step: t.lastStep, firstStep: base.firstStep}
	for nameHash := range slices.Chunk(change.NameHashes, ringpb.NameHashSize) {
		t.slots[getSlot(change.Directory, nameHash)] = t.lastStep
	}
}

func (t *Table) findVersionLocked(version id.Version) (position, bool) {
	found, isKnown := t.newer[version]
	if !isKnown {
		found, isKnown = t.older[version]
	}
	return found, isKnown
}

// IsUnchanged reports true only if, for each of checks, current has the permissions of its version and the same entries of its
// names. These versions of directory are committed, and current is the newest.
func (t *Table) IsUnchanged(directory id.Identity, current id.Version, checks []*ringpb.NameCheck) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	last, isKnown := t.findVersionLocked(current)
	if !isKnown || len(checks) == 0 || time.Since(t.generationTime) > 2*maxGenerationAge {
		return false
	}
	for _, check := range checks {
		if len(check.Version) != ringpb.VersionSize || len(check.NameHashes)%ringpb.NameHashSize != 0 {
			return false
		}
		first, isKnown := t.findVersionLocked(id.Version(check.Version))
		if !isKnown || first.firstStep != last.firstStep {
			return false
		}
		for nameHash := range slices.Chunk(check.NameHashes, ringpb.NameHashSize) {
			if t.slots[getSlot(directory[:], nameHash)] > first.step {
				return false
			}
		}
	}
	return true
}
