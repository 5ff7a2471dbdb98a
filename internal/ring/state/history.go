package state

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// scanPageRows is the number of history rows that one page of ScanRetained covers.
const scanPageRows = 32768

// openIterator returns an iterator over a snapshot of the database that has every commit up to index.
func (s *Store) openIterator(index id.CommitIndex, start, end []byte) (*pebble.Iterator, error) {
	if s.writtenIndex.Load() < uint64(index) {
		if err := s.WritePending(); err != nil {
			return nil, err
		}
	}
	return s.database.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
}

// scanHistory passes the rows from key start until key end to visit, until that returns false. replacingIndex is the
// index of the identity's previous row in the scan, or notReplaced.
func (s *Store) scanHistory(index id.CommitIndex, start, end []byte, visit func(row historyRow, replacingIndex id.CommitIndex) bool) error {
	iterator, err := s.openIterator(index, start, end)
	if err != nil {
		return err
	}
	previous := historyRow{Pointer: pointer.Pointer{Index: notReplaced}}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		row, err := decodeHistoryRow(iterator.Key(), iterator.Value())
		if row.identity != previous.identity {
			previous.Index = notReplaced
		}
		if err != nil || !visit(row, previous.Index) {
			return errors.Join(err, iterator.Close())
		}
		previous = row
	}
	return iterator.Close()
}

// ReadAt returns the pointers of identities as of index, in packed form.
func (s *Store) ReadAt(index id.CommitIndex, identities []id.Identity) ([]byte, error) {
	pointers := make([]pointer.Pointer, len(identities))
	s.mutex.RLock()
	for i, identity := range identities {
		pointers[i] = s.pointers.get(identity)
	}
	s.mutex.RUnlock()
	if slices.ContainsFunc(pointers, func(current pointer.Pointer) bool { return current.Index > index }) {
		if err := s.replaceLaterPointers(index, identities, pointers); err != nil {
			return nil, err
		}
	}

	// An index that is retained after the reads was not pruned during them.
	s.mutex.RLock()
	horizon, err := s.getHorizonLocked(), s.checkRetainedLocked(index)
	s.mutex.RUnlock()
	packed := make([]byte, 0, len(pointers)*ringpb.PointerSize)
	for _, value := range pointers {
		packed = ringpb.AppendPointer(packed, hideExpiredDeletion(value, horizon))
	}
	return packed, err
}

func (s *Store) replaceLaterPointers(index id.CommitIndex, identities []id.Identity, pointers []pointer.Pointer) error {
	iterator, err := s.openIterator(index, []byte{prefixHistory}, []byte{prefixHistory + 1})
	if err != nil {
		return err
	}
	for i := 0; i < len(identities) && err == nil; i++ {
		if pointers[i].Index <= index {
			continue
		}
		pointers[i] = pointer.Pointer{}
		if !iterator.SeekGE(appendHistoryKey(nil, identities[i], index)) {
			err = iterator.Error() // the next seek would clear it
			continue
		}
		var row historyRow
		if row, err = decodeHistoryRow(iterator.Key(), iterator.Value()); row.identity == identities[i] {
			pointers[i] = row.Pointer
		}
	}
	return errors.Join(err, iterator.Close())
}

// ReadHistory returns up to limit retained pointers of identity from index backward, in packed form.
func (s *Store) ReadHistory(identity id.Identity, index id.CommitIndex, limit int) ([]byte, error) {
	s.mutex.RLock()
	retained, newestIndex := s.getRetainedLocked(), s.pointers.get(identity).Index
	s.mutex.RUnlock()
	iterator, err := s.openIterator(newestIndex, appendHistoryKey(nil, identity, notReplaced), appendHistoryKey(nil, identity, 0))
	if err != nil {
		return nil, err
	}
	// The scan starts one row early, to learn when the first requested row was replaced.
	start := appendHistoryKey(nil, identity, index)
	if iterator.SeekLT(start) {
		start = slices.Clone(iterator.Key())
	}
	if err := iterator.Close(); err != nil {
		return nil, err
	}
	var packed []byte
	err = s.scanHistory(newestIndex, start, appendHistoryKey(nil, identity, 0), func(row historyRow, replacingIndex id.CommitIndex) bool {
		isExpiredDeletion := hideExpiredDeletion(row.Pointer, id.CommitIndex(retained.Horizon)).Index == 0
		if row.Index <= index && isVisible(retained, row.Index, replacingIndex) && !isExpiredDeletion {
			packed = ringpb.AppendPointer(packed, row.Pointer)
		}
		return len(packed) < limit*ringpb.PointerSize && isVisible(retained, 0, row.Index)
	})
	return packed, err
}

// ResolveTime returns the last index committed at or before unixNano, which must precede the last applied entry.
func (s *Store) ResolveTime(unixNano int64) (id.CommitIndex, error) {
	iterator, err := s.openIterator(s.GetSummary().CommitIndex, []byte{prefixTime}, encodeTimeKey(max(unixNano, 0)+1))
	if err != nil {
		return 0, err
	}
	s.mutex.RLock()
	horizon, retention := s.metadata.Samples[0], time.Duration(s.metadata.RetentionNanoseconds)
	s.mutex.RUnlock()
	index := horizon.CommitIndex
	if iterator.Last() && len(iterator.Value()) == 8 {
		index = max(index, binary.BigEndian.Uint64(iterator.Value()))
	}
	formatTime := func(unixNano int64) string { return time.Unix(0, unixNano).UTC().Format(time.RFC3339) }
	switch err := iterator.Close(); {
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

// ScanRetained returns one page of the versions that garbage collection must keep, in packed form. See
// pointer.Ring.ScanRetained. A cursor is the key of the last row of the previous page.
func (s *Store) ScanRetained(partition, partitionCount uint32, cursor []byte) (versions, nextCursor []byte, err error) {
	if partition >= partitionCount {
		return nil, nil, errkind.Invalid.Errorf("partition %d is not below the partition count %d", partition, partitionCount)
	}
	start, end := getPartitionStart(partition, partitionCount), getPartitionStart(partition+1, partitionCount)
	switch {
	case len(cursor) == 0:
		versions = s.listPinnedVersions(partition, partitionCount)
	case len(cursor) != historyKeySize || bytes.Compare(cursor, start) < 0 || bytes.Compare(cursor, end) >= 0:
		return nil, nil, errkind.Invalid.Errorf("cursor %x is not in partition %d of %d", cursor, partition, partitionCount)
	default:
		start = cursor
	}
	s.mutex.RLock()
	stored, newestIndex := s.getStoredLocked(), id.CommitIndex(s.metadata.CommitIndex)
	s.mutex.RUnlock()
	rowCount := 0
	err = s.scanHistory(newestIndex, start, end, func(row historyRow, replacingIndex id.CommitIndex) bool {
		isRepeated := rowCount == 0 && bytes.Equal(cursor, appendHistoryKey(nil, row.identity, row.Index))
		if !isRepeated && !row.Version.IsZero() && isVisible(stored, row.Index, replacingIndex) {
			versions = append(versions, row.Version[:]...)
		}
		if rowCount++; rowCount == scanPageRows {
			nextCursor = appendHistoryKey(nil, row.identity, row.Index)
		}
		return nextCursor == nil
	})
	return versions, nextCursor, err
}

func (s *Store) listPinnedVersions(partition, partitionCount uint32) []byte {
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
