package state

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/google/btree"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	maxRecordTableSize = 1 << 30
	recordPageSize     = 4 << 20
	treeDegree         = 16
)

// recordTable indexes immutable records.
type recordTable struct {
	byKey, byExpiry           *btree.BTreeG[*ringpb.Record]
	pinCounts, scopePinCounts map[uint64]int // by pinned commit index; the second for the records with PinsScopes
	scopes                    scopeList
	scopeBytes                int
	tombstones                map[pointer.Tombstone]bool
	size                      int // in encoded bytes
}

func newRecordTable() recordTable {
	return recordTable{
		byKey: btree.NewG(treeDegree, func(first, second *ringpb.Record) bool { return bytes.Compare(first.Key, second.Key) < 0 }),
		byExpiry: btree.NewG(treeDegree, func(first, second *ringpb.Record) bool {
			return cmp.Or(cmp.Compare(first.ExpiryElapsedNanoseconds, second.ExpiryElapsedNanoseconds), bytes.Compare(first.Key, second.Key)) < 0
		}),
		pinCounts: map[uint64]int{}, scopePinCounts: map[uint64]int{}, tombstones: map[pointer.Tombstone]bool{},
	}
}

// get returns nil if there is no record with key.
func (t *recordTable) get(key []byte) *ringpb.Record {
	record, _ := t.byKey.Get(&ringpb.Record{Key: key})
	return record
}

func (t *recordTable) put(record *ringpb.Record) {
	t.remove(record.Key)
	t.byKey.ReplaceOrInsert(record)
	t.size += record.SizeVT()
	if record.ExpiryElapsedNanoseconds != 0 {
		t.byExpiry.ReplaceOrInsert(record)
	}
	t.addPin(record)
	for tombstone := range decodeTombstones(record.Key, record.Value) {
		t.tombstones[tombstone] = true
	}
}

func (t *recordTable) remove(key []byte) {
	record, isFound := t.byKey.Delete(&ringpb.Record{Key: key})
	if !isFound {
		return
	}
	t.size -= record.SizeVT()
	t.byExpiry.Delete(record)
	t.removePin(record)
}

func (s *Store) checkRecordPutsLocked(writes []*ringpb.RecordWrite) *ringpb.Refusal {
	growth := 0
	for _, write := range writes {
		if pointer.RecordAction(write.Action) != pointer.PutRecord {
			continue
		}
		growth += write.SizeVT() - s.records.get(write.Key).SizeVT()
		if refusal := s.checkPinLocked(write); refusal != nil {
			return refusal
		}
	}
	if growth > 0 && s.records.size+growth > maxRecordTableSize {
		return newRefusal(errkind.NoSpace, "the ring's records take %d bytes; the limit is %d", s.records.size, maxRecordTableSize)
	}
	return nil
}

func (s *Store) writeRecordLocked(write *ringpb.RecordWrite) {
	switch pointer.RecordAction(write.Action) {
	case pointer.CheckRecord:
		return
	case pointer.DeleteRecord:
		s.deleteRecordLocked(write.Key)
	case pointer.PutRecord:
		record := &ringpb.Record{
			Key: slices.Clone(write.Key), Value: slices.Clone(write.Value), Revision: s.metadata.CommitIndex, UnixNano: s.metadata.UnixNano,
			PinnedIndex: write.PinnedIndex, PinnedVersions: s.records.removePurgedVersions(write.PinnedVersions), PinsScopes: s.pinsScopesLocked(write),
		}
		if elapsed := s.metadata.ElapsedNanoseconds; write.TimeToLiveNanoseconds > 0 {
			record.ExpiryElapsedNanoseconds = elapsed + min(write.TimeToLiveNanoseconds, math.MaxInt64-elapsed)
		}
		if string(write.Key) == pointer.RetentionHoldKey && s.records.get(write.Key) == nil {
			s.metadata.Hold = s.getRetainedLocked()
		}
		if s.records.put(record); isTombstoneKey(write.Key) {
			s.unpinPurgedVersionsLocked()
		}
	}
	s.pending.recordKeys[string(write.Key)] = struct{}{}
}

func (s *Store) expireRecordsLocked() {
	var expired []*ringpb.Record
	s.records.byExpiry.Ascend(func(record *ringpb.Record) bool {
		isDue := record.ExpiryElapsedNanoseconds <= s.metadata.ElapsedNanoseconds
		if isDue && !s.isRemovalDeferredLocked(record) {
			expired = append(expired, record)
		}
		return isDue
	})
	for _, record := range expired {
		s.records.remove(record.Key)
		s.pending.recordKeys[string(record.Key)] = struct{}{}
	}
}

// ReadRecords returns one record for each key, with revision zero if it is missing. The caller must not change them.
func (s *Store) ReadRecords(keys [][]byte) []*ringpb.Record {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	records := make([]*ringpb.Record, len(keys))
	for i, key := range keys {
		records[i] = cmp.Or(s.records.get(key), &ringpb.Record{Key: key})
	}
	return records
}

// ListRecords returns a page of the records whose keys start with prefix, from the key prefix+cursor on. nextCursor is
// nil after the last page. The caller must not change the records.
func (s *Store) ListRecords(prefix, cursor []byte) (records []*ringpb.Record, nextCursor []byte) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	size := 0
	s.records.byKey.AscendGreaterOrEqual(&ringpb.Record{Key: slices.Concat(prefix, cursor)}, func(record *ringpb.Record) bool {
		if !bytes.HasPrefix(record.Key, prefix) {
			return false
		}
		if size >= recordPageSize {
			nextCursor = record.Key[len(prefix):]
			return false
		}
		records, size = append(records, record), size+record.SizeVT()
		return true
	})
	return records, nextCursor
}
