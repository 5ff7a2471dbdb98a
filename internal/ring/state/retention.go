package state

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// samplesPerRetention sets the step of the horizon: history stays up to 1/64 longer than the retention period.
	samplesPerRetention = 64

	// notReplaced is the replacing index of an identity's newest row.
	notReplaced = id.CommitIndex(math.MaxUint64)
)

func (s *Store) getHorizonLocked() id.CommitIndex {
	return id.CommitIndex(s.metadata.Samples[0].CommitIndex)
}

// advanceHorizonLocked runs before the transactions of an entry.
func (s *Store) advanceHorizonLocked() {
	metadata := s.metadata
	elapsed, retention := metadata.ElapsedNanoseconds, metadata.RetentionNanoseconds
	if elapsed-metadata.Samples[len(metadata.Samples)-1].ElapsedNanoseconds > retention/samplesPerRetention {
		metadata.Samples = append(metadata.Samples,
			&ringpb.TimeSample{CommitIndex: metadata.CommitIndex, UnixNano: metadata.UnixNano - 1, ElapsedNanoseconds: elapsed})
	}
	for len(metadata.Samples) > 1 && elapsed-metadata.Samples[1].ElapsedNanoseconds >= retention {
		metadata.Samples = metadata.Samples[1:]
	}
}

func (s *Store) checkRetainedLocked(index id.CommitIndex) error {
	if uint64(index) > s.metadata.CommitIndex {
		return errkind.NotFound.Errorf("commit index %d is in the future: the newest is %d", index, s.metadata.CommitIndex)
	}
	if horizon := s.getHorizonLocked(); index < horizon && s.records.pinCounts[uint64(index)] == 0 {
		return errkind.Expired.Errorf("commit index %d is past the retention period of %s: the oldest retained index is %d",
			index, time.Duration(s.metadata.RetentionNanoseconds), horizon)
	}
	return nil
}

// getRetainedLocked returns the indexes whose whole tree clients can read. The set only shrinks, apart from new commits.
func (s *Store) getRetainedLocked() *ringpb.RetainedIndexes {
	return &ringpb.RetainedIndexes{Horizon: uint64(s.getHorizonLocked()), Pinned: slices.Sorted(maps.Keys(s.records.pinCounts))}
}

// getStoredLocked returns the indexes whose history stays on disk and is listed by ScanRetained. While the garbage
// collector's hold record exists, those are the ones that were retained at its creation. Otherwise a version could be
// copied to an identity that the scan has passed, and expire before the scan reaches it.
func (s *Store) getStoredLocked() retainedSet {
	if s.records.get([]byte(pointer.RetentionHoldKey)) != nil {
		return retainedSet{s.metadata.Hold, s.records.scopes} // No scope is removed during a hold.
	}
	return retainedSet{s.getRetainedLocked(), s.records.scopes}
}

// retainedSet has the indexes that are retained for all identities, and the scopes that are for some.
type retainedSet struct {
	*ringpb.RetainedIndexes
	scopes scopeList
}

// isVisible reports whether a pointer of identity that was current from index until just before replacingIndex is current at one
// of the indexes.
func (r retainedSet) isVisible(identity id.Identity, index, replacingIndex id.CommitIndex) bool {
	if uint64(replacingIndex) > r.Horizon {
		return true
	}
	i, _ := slices.BinarySearch(r.Pinned, uint64(index))
	return i < len(r.Pinned) && r.Pinned[i] < uint64(replacingIndex) ||
		r.scopes.selectRange(index, replacingIndex).contains(pointer.GetScopeMember(identity))
}
