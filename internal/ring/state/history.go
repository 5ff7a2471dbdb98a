package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// scanPageRows is the number of history rows that one page of ScanRetained covers.
const scanPageRows = 32768

// ReadAt returns the pointers of identities as of index, in packed form.
func (s *Store) ReadAt(index id.CommitIndex, identities []id.Identity) ([]byte, error) {
	pointers := make([]pointer.Pointer, len(identities))
	s.mutex.RLock()
	for i, identity := range identities {
		pointers[i] = s.pointers.get(identity)
	}
	s.mutex.RUnlock()
	if err := s.replaceLaterPointers(index, identities, pointers); err != nil {
		return nil, err
	}

	// An index that is retained after the reads was not pruned during them.
	s.mutex.RLock()
	horizon, err := s.getHorizonLocked(), cmp.Or(s.checkIndexNotSkippedLocked(index), s.checkMembersRetainedLocked(index, len(identities),
		func(position int) pointer.ScopeMember { return pointer.GetScopeMember(identities[position]) }))
	for i, identity := range identities {
		if pointers[i] = hideExpiredDeletion(pointers[i], horizon); s.isPurgedLocked(identity) {
			pointers[i] = pointer.Purged
		}
	}
	s.mutex.RUnlock()
	packed := make([]byte, 0, len(pointers)*ringpb.PointerSize)
	for _, value := range pointers {
		packed = ringpb.AppendPointer(packed, value)
	}
	return packed, err
}

// replaceLaterPointers replaces those of pointers, which are current, that are later than index.
func (s *Store) replaceLaterPointers(index id.CommitIndex, identities []id.Identity, pointers []pointer.Pointer) error {
	// A busy identity has a row in the generation of index. The others are followed back from their current pointers.
	for _, maxStartIndex := range []id.CommitIndex{index, notReplaced} {
		var newestIndex id.CommitIndex
		for _, current := range pointers {
			newestIndex = max(newestIndex, current.Index)
		}
		if newestIndex <= index {
			return nil
		}
		view, err := s.openView(min(newestIndex, maxStartIndex))
		if err != nil {
			return err
		}
		for i := 0; i < len(identities) && err == nil; i++ {
			if pointers[i].Index <= index {
				continue
			}
			var found pointer.Pointer
			err = view.followLinks(rowKey{identities[i], index}, min(pointers[i].Index, maxStartIndex), func(row historyRow, _ id.CommitIndex) bool {
				found = row.Pointer
				return false
			})
			if err == nil {
				pointers[i] = found
			} else if errors.Is(err, errNoRow) && maxStartIndex == index {
				err = nil
			}
		}
		if err := errors.Join(err, view.close()); err != nil {
			return err
		}
	}
	return nil
}

// ReadHistory returns up to limit retained pointers of identity from index backward, in packed form.
func (s *Store) ReadHistory(identity id.Identity, index id.CommitIndex, limit int) ([]byte, error) {
	if s.isPurged(identity) {
		return nil, nil
	}
	s.mutex.RLock()
	retained, newestIndex := retainedSet{s.getRetainedLocked(), s.records.scopes}, s.pointers.get(identity).Index
	s.mutex.RUnlock()
	view, err := s.openView(newestIndex)
	if err != nil {
		return nil, err
	}
	var packed []byte
	err = view.followLinks(rowKey{identity, index}, newestIndex, func(row historyRow, replacingIndex id.CommitIndex) bool {
		isExpiredDeletion := hideExpiredDeletion(row.Pointer, id.CommitIndex(retained.Horizon)).Index == 0
		if retained.isVisible(identity, row.Index, replacingIndex) && !isExpiredDeletion {
			packed = ringpb.AppendPointer(packed, row.Pointer)
		}
		return len(packed) < limit*ringpb.PointerSize && retained.isVisible(identity, 0, row.Index)
	})
	return packed, errors.Join(err, view.close())
}

// ResolveTime returns the last index committed at or before unixNano, which must precede the last applied entry.
func (s *Store) ResolveTime(unixNano int64) (id.CommitIndex, error) {
	view, err := s.openView(s.GetSummary().CommitIndex)
	if err != nil {
		return 0, err
	}
	iterator := view.iterator
	iterator.SetBounds([]byte{prefixTime}, encodeTimeKey(max(unixNano, 0)+1))
	s.mutex.RLock()
	horizon, retention := s.metadata.Samples[0], time.Duration(s.metadata.RetentionNanoseconds)
	s.mutex.RUnlock()
	index := horizon.CommitIndex
	if iterator.Last() && len(iterator.Value()) == 8 {
		index = max(index, binary.BigEndian.Uint64(iterator.Value()))
	}
	s.mutex.RLock()
	skippedErr := s.checkTimeNotSkippedLocked(unixNano, index)
	s.mutex.RUnlock()
	switch err := cmp.Or(view.close(), skippedErr); {
	case err != nil:
		return 0, err
	case index == 0:
		return 0, errkind.Expired.Errorf("%s is before the first commit", formatTime(unixNano))
	case unixNano < horizon.UnixNano:
		return 0, errkind.Expired.Errorf("%s is past the retention period of %s: history starts at %s",
			formatTime(unixNano), retention, formatTime(horizon.UnixNano))
	}
	return id.CommitIndex(index), nil
}

func formatTime(unixNano int64) string { return time.Unix(0, unixNano).UTC().Format(time.RFC3339) }

// ScanRetained returns one page of the versions in the retained history, in packed form. See
// pointer.Ring.ScanRetained. A cursor is the key that the last row of the previous page has in the base.
func (s *Store) ScanRetained(partition, partitionCount uint32, cursor []byte) (versions, restoredHistory, nextCursor []byte, err error) {
	nextCursor, err = s.scanRetainedRows(partition, partitionCount, cursor, func(row historyRow, isRestoredHistory bool) {
		if versions = append(versions, row.Version[:]...); isRestoredHistory {
			restoredHistory = append(restoredHistory, row.Version[:]...)
		}
	})
	return versions, restoredHistory, nextCursor, err
}

// ScanIdentities is ScanRetained for the identities of the versions, in one partition.
func (s *Store) ScanIdentities(cursor []byte) (identities, nextCursor []byte, err error) {
	nextCursor, err = s.scanRetainedRows(0, 1, cursor, func(row historyRow, _ bool) {
		if !bytes.HasSuffix(identities, row.identity[:]) {
			identities = append(identities, row.identity[:]...)
		}
	})
	return identities, nextCursor, err
}

func (s *Store) scanRetainedRows(partition, partitionCount uint32, cursor []byte, visit func(row historyRow, isRestoredHistory bool)) (nextCursor []byte, err error) {
	if partition >= partitionCount {
		return nil, errkind.Invalid.Errorf("partition %d is not below the partition count %d", partition, partitionCount)
	}
	scanned := getPartitionRange(partition, partitionCount)
	switch {
	case len(cursor) == 0:
	case len(cursor) != 1+rowKeySize || decodeRowKey(cursor).compare(scanned.start) < 0 || decodeRowKey(cursor).compare(scanned.end) >= 0:
		return nil, errkind.Invalid.Errorf("cursor %x is not in partition %d of %d", cursor, partition, partitionCount)
	default:
		scanned.start = decodeRowKey(cursor)
	}
	s.mutex.RLock()
	stored, newestIndex := s.getStoredLocked(), id.CommitIndex(s.metadata.CommitIndex)
	afterRestore := retainedSet{&ringpb.RetainedIndexes{Horizon: s.metadata.Membership.GetRestoredIndex(), Pinned: stored.Pinned}, stored.scopes}
	s.mutex.RUnlock()
	rowCount := 0
	err = s.scanHistory(newestIndex, scanned, func(row historyRow, replacingIndex id.CommitIndex) bool {
		isRepeated := row.getKey() == scanned.start
		if !isRepeated && !row.Version.IsZero() && stored.isVisible(row.identity, row.Index, replacingIndex) &&
			(replacingIndex == notReplaced || !s.isPurged(row.identity)) {
			visit(row, !afterRestore.isVisible(row.identity, row.Index, replacingIndex))
		}
		if rowCount++; rowCount == scanPageRows {
			nextCursor = baseGeneration.appendKey(nil, row.getKey())
		}
		return nextCursor == nil
	})
	return nextCursor, err
}

// ListPinnedVersions returns the versions of a partition that records pin, in packed form.
func (s *Store) ListPinnedVersions(partition, partitionCount uint32) []byte {
	s.mutex.Lock()
	records := s.records.byKey.Clone() // copy on write
	s.mutex.Unlock()
	var versions []byte
	records.Ascend(func(record *ringpb.Record) bool {
		for version := range slices.Chunk(record.PinnedVersions, ringpb.VersionSize) {
			if binary.BigEndian.Uint32(version)%partitionCount == partition {
				versions = append(versions, version...)
			}
		}
		return true
	})
	return versions
}
