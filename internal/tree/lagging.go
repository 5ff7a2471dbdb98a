package tree

import (
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

// The members that survive the loss of a majority often lack its last commits. Their tree is still readable, except for
// what this peer has seen of those commits. See journal/fault-tests.md.

const maxListings = 1 << 13

// RecordSeen records that this peer has seen the change of identity at index.
func (t *Tree) RecordSeen(identity id.Identity, index id.CommitIndex) {
	t.SeenIndexes.raiseIndex(identity, index)
}

// CheckNotSeenAfter fails with errkind.Unavailable if this peer may have seen a change of identity after index.
func (t *Tree) CheckNotSeenAfter(identity id.Identity, index id.CommitIndex) error {
	if seen := t.SeenIndexes.getIndex(identity); seen > index {
		return errkind.Unavailable.Errorf("this peer may have seen it change at @%d, and the reachable ring members were at @%d", seen, index)
	}
	return nil
}

// AtLagging is At, except that loading an identity requires CheckNotSeenAfter.
func (t *Tree) AtLagging(index id.CommitIndex) *Snapshot {
	return &Snapshot{tree: t, index: index, mode: modeFixed, isLagging: true, isPast: true}
}

// OpenResolved returns the tree for the result of resolving a WHEN. It uses AtLagging after a pointer.LaggingError.
func (t *Tree) OpenResolved(index id.CommitIndex, err error) (*Snapshot, error) {
	if lagging, isLagging := errors.AsType[*pointer.LaggingError](err); isLagging {
		return t.AtLagging(lagging.Index), nil
	}
	return t.At(index), err
}

// IsLagging reports whether the snapshot is from AtLagging.
func (s *Snapshot) IsLagging() bool { return s.isLagging }

// recordListing is the keys that a ring majority listed under one prefix, at index or earlier.
type recordListing struct {
	index id.CommitIndex
	keys  map[string]bool
}

// RememberListing records that records, which this peer has just read, are all those below prefix. For a single key that
// does not exist, prefix is that key and a zero byte.
func (t *Tree) RememberListing(prefix string, records []pointer.Record) {
	listing := recordListing{index: t.Ring.GetObservedIndex(), keys: make(map[string]bool, len(records))}
	for _, record := range records {
		listing.keys[record.Key] = true
	}
	t.listings.Set(prefix, listing)
}

// HasSeenDeleted reports whether a listing that is newer than record, which a lagging member has returned, lacks it.
func (t *Tree) HasSeenDeleted(record pointer.Record) bool {
	for terminated := record.Key + "\x00"; terminated != ""; terminated = terminated[:len(terminated)-1] {
		if listing, isKnown := t.listings.GetIfPresent(terminated); isKnown && listing.index >= record.Revision && !listing.keys[record.Key] {
			return true
		}
	}
	return false
}
