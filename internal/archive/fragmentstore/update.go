package fragmentstore

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/atomicfile"
)

// Addition adds fragments to their set, if it has ExpectedDigest. The caller thereby proves that it knows the set's
// content, so the store needs no lookup to avoid duplicates.
type Addition struct {
	Set            Set
	ExpectedDigest uint64
	Fragments      []fragment.Fragment
}

// Add applies the additions whose digests match, and returns the resulting digest for each addition. Their sets must
// be distinct. The fragments become durable within syncDelay.
func (s *Store) Add(additions []Addition) (digests []uint64, err error) {
	err = s.runLocked(exclusive, func() error {
		var accepted []fragment.Fragment
		for _, addition := range additions {
			if s.GetDigests(addition.Set.Bucket)[addition.Set] == addition.ExpectedDigest {
				accepted = append(accepted, addition.Fragments...)
			}
		}
		err := s.appendFragments(accepted)
		for _, addition := range additions {
			digests = append(digests, s.GetDigests(addition.Set.Bucket)[addition.Set])
		}
		return err
	})
	return digests, err
}

// appendFragments writes all of fragments or, after an error, none. The caller holds s.lock exclusively.
func (s *Store) appendFragments(fragments []fragment.Fragment) error {
	if len(fragments) == 0 {
		return nil
	}
	if err := s.prepareActiveSegment(); err != nil {
		return fmt.Errorf("create a segment in %s: %w", s.config.Directory, err)
	}
	s.changeSignal.Notify()
	if _, err := s.active.file.WriteAt(s.active.encodeFragments(fragments), s.active.end); err != nil {
		return fmt.Errorf("write segment %s: %w", s.active.getName(), err)
	}
	for _, f := range fragments {
		s.accountEntries(s.active, 1, s.active.addEntry(f.Header))
	}
	return nil
}

// getSegmentSizeLimit grows with the store, so that a large store has few files and a small one compacts in small steps.
func (s *Store) getSegmentSizeLimit() int64 {
	return min(max(s.GetDiskBytes()/8, 16<<20), 256<<20, max(s.config.Capacity/64, 4<<10))
}

func (s *Store) prepareActiveSegment() (err error) {
	if s.active != nil && (s.active.syncError != nil || s.needsEncryption(s.active) ||
		s.active.end >= s.getSegmentSizeLimit() || s.active.entryCount >= maxSegmentEntries) {
		s.sealSegment(s.active)
	}
	if s.active != nil {
		return nil
	}
	s.lastSegmentNumber++
	created := &segment{number: s.lastSegmentNumber, cipher: s.config.DiskKey.NewCipher()}
	if created.file, err = s.config.FS.Create(s.getPath(created, segmentSuffix), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	s.segments = append(s.segments, created)
	if err := atomicfile.SyncDirectory(s.config.FS, s.config.Directory); err != nil {
		s.removeSegment(created)
		return err
	}
	s.active = created
	return nil
}

// sealSegment ends the writes to a segment. After a failure its entries stay in memory.
func (s *Store) sealSegment(sealed *segment) {
	err := s.syncSegment(sealed)
	if sealed == s.active {
		s.active = nil
	}
	if err := errors.Join(err, sealed.seal()); err != nil {
		s.config.Logger.Warn("cannot seal a fragment segment", "segment", sealed.getName(), "error", err)
	}
}

// syncSegment makes the fragments of an unsealed segment durable. The caller holds s.lock exclusively.
func (s *Store) syncSegment(synced *segment) error {
	if synced.syncedCount == synced.entryCount {
		return nil
	}
	if synced.syncError == nil {
		synced.syncError = synced.file.SyncData()
	}
	if synced.syncError == nil {
		synced.syncedCount = synced.entryCount
		return nil
	}
	// The kernel may have discarded any write since the last sync, and reports that only once.
	for _, discarded := range synced.entries[synced.syncedCount:] {
		s.markDeleted([]location{{synced, discarded}}) // so that no earlier listing takes it for live
	}
	synced.entries, synced.entryCount = synced.entries[:synced.syncedCount], synced.syncedCount
	s.lossCount.Add(1)
	return synced.syncError
}

// Remove deletes the fragments that have one of headers, and returns their count. A power loss may restore them.
func (s *Store) Remove(headers []fragment.Header) (removedCount int, err error) {
	isRemoved, sets := make(map[fragment.Header]bool, len(headers)), map[Set]bool{}
	for _, h := range headers {
		isRemoved[h], sets[s.GetSet(h)] = true, true
	}
	err = s.runLocked(exclusive, func() error {
		var locations []location
		for set := range sets {
			locations = append(locations, slices.DeleteFunc(s.findSet(set), func(l location) bool { return !isRemoved[l.Header] })...)
		}
		removedCount = len(locations)
		return s.deleteLocations(locations)
	})
	return removedCount, err
}

// deleteLocations deletes those of locations that are live, even if it fails to record that on disk. The caller holds
// s.lock exclusively.
func (s *Store) deleteLocations(locations []location) (err error) {
	for changed := range s.markDeleted(locations) {
		err = errors.Join(err, atomicfile.WriteUnsynced(s.config.FS, s.getPath(changed, deletionSuffix), encodeDeletions(changed.deleted)))
	}
	s.changeSignal.Notify()
	return err
}

// markDeleted deletes locations in memory only, and returns their segments.
func (s *Store) markDeleted(locations []location) map[*segment]bool {
	changed := map[*segment]bool{}
	for _, l := range locations {
		if s.isLive(l) {
			l.segment.markDeleted(l.entry)
			s.accountEntries(l.segment, -1, l.entry)
			changed[l.segment] = true
		}
	}
	return changed
}

// Evict drops the oldest segments until it has released byteCount bytes or the store is empty.
func (s *Store) Evict(byteCount int64) error {
	return s.runLocked(exclusive, func() error {
		for byteCount > 0 && len(s.segments) > 0 {
			byteCount -= s.segments[0].getDiskBytes()
			s.dropSegment(s.segments[0])
		}
		return nil
	})
}

// dropSegment removes a segment with its live fragments. The caller holds s.lock exclusively.
func (s *Store) dropSegment(victim *segment) {
	entries, err := victim.listEntries()
	s.accountEntries(victim, -1, entries...)
	s.removeSegment(victim)
	if err != nil {
		s.rebuildSummaries()
	}
	s.lossCount.Add(1)
}

func (s *Store) removeSegment(victim *segment) {
	s.removedSegmentCount.Add(1)
	s.segments = slices.DeleteFunc(s.segments, func(other *segment) bool { return other == victim })
	if victim == s.active {
		s.active = nil
	}
	err := errors.Join(victim.file.Close(), s.config.FS.Remove(s.getPath(victim, segmentSuffix)), atomicfile.SyncDirectory(s.config.FS, s.config.Directory))
	victim.file = nil
	if removeErr := s.config.FS.Remove(s.getPath(victim, deletionSuffix)); !errors.Is(removeErr, fs.ErrNotExist) {
		err = errors.Join(err, removeErr)
	}
	if err != nil {
		s.config.Logger.Warn("cannot remove a fragment segment", "segment", victim.getName(), "error", err)
	}
}
