package state

import (
	"bytes"
	"iter"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const tombstoneSize = len(pointer.Tombstone{})

func isTombstoneKey(key []byte) bool { return bytes.HasPrefix(key, []byte(pointer.TombstoneKeyPrefix)) }

// decodeTombstones yields nothing for a record of another kind.
func decodeTombstones(key, value []byte) iter.Seq[pointer.Tombstone] {
	return func(yield func(pointer.Tombstone) bool) {
		for offset := 1; offset+tombstoneSize <= len(value) && isTombstoneKey(key); offset += tombstoneSize {
			if !yield(pointer.Tombstone(value[offset:])) {
				return
			}
		}
	}
}

func (s *Store) isPurgedLocked(identity id.Identity) bool {
	return s.records.tombstones[pointer.Tombstone(identity)]
}

func (s *Store) isPurged(identity id.Identity) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.isPurgedLocked(identity)
}

// checkTombstonesLocked refuses a purged source, and a write of tombstones that could not be undone or that would hide a
// current version from garbage collection.
func (s *Store) checkTombstonesLocked(transaction *ringpb.Transaction) *ringpb.Refusal {
	for source := range slices.Chunk(transaction.SourceIdentities, ringpb.IdentitySize) {
		if s.isPurgedLocked(id.Identity(source)) {
			return newRefusal(errkind.Expired, "the content comes from a file that has been purged")
		}
	}
	for _, write := range transaction.RecordWrites {
		if !isTombstoneKey(write.Key) {
			continue
		}
		if write.ExpectedRevision != 0 || write.TimeToLiveNanoseconds != 0 || len(transaction.Swaps) > 0 ||
			len(write.Value)%tombstoneSize != 1 || write.Value[0] != pointer.TombstoneFormatVersion {
			return newRefusal(errkind.Invalid, "record %q must be new, permanent and well-formed, and its transaction must have no swap", write.Key)
		}
		for tombstone := range decodeTombstones(write.Key, write.Value) {
			if identity := id.Identity(tombstone); identity == id.RootIdentity || !s.pointers.get(identity).Version.IsZero() {
				return newRefusal(errkind.Invalid, "identity %s has a current version, and cannot be purged", identity)
			}
		}
	}
	return nil
}

// removePurgedVersions returns a copy of the packed versions without the purged ones.
func (t *recordTable) removePurgedVersions(versions []byte) (remaining []byte) {
	for version := range slices.Chunk(versions, ringpb.VersionSize) {
		if !t.tombstones[pointer.GetVersionTombstone(id.Version(version))] {
			remaining = append(remaining, version...)
		}
	}
	return remaining
}

// unpinPurgedVersionsLocked leaves the revisions of the records unchanged.
func (s *Store) unpinPurgedVersionsLocked() {
	s.records.byKey.Clone().Ascend(func(record *ringpb.Record) bool {
		if remaining := s.records.removePurgedVersions(record.PinnedVersions); len(remaining) < len(record.PinnedVersions) {
			s.records.put(&ringpb.Record{
				Key: record.Key, Value: record.Value, Revision: record.Revision, UnixNano: record.UnixNano,
				ExpiryElapsedNanoseconds: record.ExpiryElapsedNanoseconds, PinnedIndex: record.PinnedIndex, PinnedVersions: remaining, PinsScopes: record.PinsScopes,
			})
			s.pending.recordKeys[string(record.Key)] = struct{}{}
		}
		return true
	})
}
