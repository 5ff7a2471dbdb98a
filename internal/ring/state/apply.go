package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// Apply applies the encoded ringpb.Entry at position, and returns one result for each of its batches. A result is nil
// if the batch was ignored, because its client has released it or it is older than a session lasts.
func (s *Store) Apply(position recovery.Position, data []byte) ([]*ringpb.BatchResult, error) {
	var entry ringpb.Entry
	err := entry.UnmarshalVTUnsafe(data)
	batches := make([]*ringpb.Batch, len(entry.Batches))
	for i := 0; i < len(batches) && err == nil; i++ {
		batches[i], err = ringpb.DecodeBatch(entry.Batches[i])
	}
	if err != nil {
		return nil, fmt.Errorf("decode log entry %d: %w", position.Index, err)
	}
	results := make([]*ringpb.BatchResult, len(batches))

	s.mutex.Lock()
	s.setAppliedLocked(position)
	if len(data) > 0 {
		s.advanceTimeLocked(&entry)
	}
	if entry.StartsFeed {
		s.startFeedLocked()
	}
	s.changeRosterLocked(entry.RosterChanges)
	s.metadata.InSyncSet = cmp.Or(entry.InSyncSet, s.metadata.InSyncSet)
	previousIndex := s.metadata.CommitIndex
	for i, batch := range batches {
		results[i] = s.applyBatchLocked(batch)
	}
	if s.metadata.CommitIndex != previousIndex {
		s.metadata.CommitUnixNano = s.metadata.UnixNano
		s.pending.times = append(s.pending.times, timeRow{s.metadata.UnixNano, s.metadata.CommitIndex})
	}
	isBacklogged := len(s.pending.history) >= maxPendingRows
	s.mutex.Unlock()

	if isBacklogged {
		err = s.WritePending()
	}
	return results, err
}

// ApplyMembership applies the entry at position, which installs membership.
func (s *Store) ApplyMembership(position recovery.Position, membership *ringpb.Membership) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.setAppliedLocked(position)
	s.metadata.Membership = membership
	s.membership.Store(membership)
}

func (s *Store) setAppliedLocked(position recovery.Position) {
	s.metadata.LogTerm, s.metadata.LogIndex = position.Term, position.Index
	s.pending.hasChanges = true
}

func (s *Store) advanceTimeLocked(entry *ringpb.Entry) {
	previousElapsed := s.metadata.ElapsedNanoseconds
	s.metadata.UnixNano = max(entry.UnixNano, s.metadata.UnixNano+1)
	s.metadata.ElapsedNanoseconds = max(entry.ElapsedNanoseconds, previousElapsed)
	s.expireRecordsLocked()
	s.expireSessionsLocked(previousElapsed)
	s.advanceHorizonLocked()
}

func newRefusal(kind errkind.Kind, format string, arguments ...any) *ringpb.Refusal {
	return &ringpb.Refusal{ErrorKind: uint32(kind), Message: fmt.Sprintf(format, arguments...)}
}

// checkTransactionLocked returns nil if transaction can commit.
func (s *Store) checkTransactionLocked(transaction *ringpb.Transaction) *ringpb.Refusal {
	if settlements := s.findSettlementsLocked(transaction.Operations); len(settlements) > 0 {
		return &ringpb.Refusal{Settlements: settlements}
	}
	if refusal := s.findConflictsLocked(transaction); refusal != nil {
		return refusal
	}
	if transaction.AdvancesEpoch && transaction.Epoch != s.metadata.Epoch {
		return newRefusal(errkind.Stale, "the ring is in epoch %d, expected %d", s.metadata.Epoch, transaction.Epoch)
	}
	if uint64(transaction.Epoch)+1 < uint64(s.metadata.Epoch) && referencesVersions(transaction) {
		return &ringpb.Refusal{IsEpochExpired: true}
	}
	if index := id.CommitIndex(transaction.SourceIndex); index != 0 {
		sources := transaction.SourceIdentities
		err := s.checkMembersRetainedLocked(index, len(sources)/ringpb.IdentitySize, func(position int) pointer.ScopeMember {
			return pointer.GetScopeMember(id.Identity(sources[position*ringpb.IdentitySize:]))
		})
		if err != nil {
			return newRefusal(errkind.Expired, "source of the transaction: %v", err)
		}
	}
	if refusal := s.checkTombstonesLocked(transaction); refusal != nil {
		return refusal
	}
	return s.checkRecordPutsLocked(transaction.RecordWrites)
}

func referencesVersions(transaction *ringpb.Transaction) bool {
	for swap := range slices.Chunk(transaction.Swaps, ringpb.SwapSize) {
		if !id.Version(swap[ringpb.ConditionSize:]).IsZero() {
			return true
		}
	}
	return slices.ContainsFunc(transaction.RecordWrites, func(write *ringpb.RecordWrite) bool {
		return pointer.RecordAction(write.Action) == pointer.PutRecord && len(write.PinnedVersions) > 0
	})
}

func (s *Store) findConflictsLocked(transaction *ringpb.Transaction) *ringpb.Refusal {
	var identities, pointers []byte
	checkExpectations := func(packed []byte, elementSize int) {
		for ; len(packed) > 0; packed = packed[elementSize:] {
			identity := id.Identity(packed)
			if current := s.pointers.get(identity); current.Version != id.Version(packed[ringpb.IdentitySize:]) {
				identities = append(identities, identity[:]...)
				pointers = ringpb.AppendPointer(pointers, hideExpiredDeletion(current, s.getHorizonLocked()))
			}
		}
	}
	checkExpectations(transaction.Swaps, ringpb.SwapSize)
	checkExpectations(transaction.Conditions, ringpb.ConditionSize)
	var recordKeys [][]byte
	for _, write := range transaction.RecordWrites {
		if write.ExpectedRevision != uint64(pointer.AnyRevision) && write.ExpectedRevision != s.records.get(write.Key).GetRevision() {
			recordKeys = append(recordKeys, slices.Clone(write.Key))
		}
	}
	if identities == nil && recordKeys == nil {
		return nil
	}
	return &ringpb.Refusal{ConflictIdentities: identities, ConflictPointers: pointers, ConflictRecordKeys: recordKeys}
}

func (s *Store) commitTransactionLocked(transaction *ringpb.Transaction) {
	s.metadata.CommitIndex++
	for swap := range slices.Chunk(transaction.Swaps, ringpb.SwapSize) {
		row := historyRow{identity: id.Identity(swap), Pointer: pointer.Pointer{
			Version: id.Version(swap[ringpb.ConditionSize:]), Index: id.CommitIndex(s.metadata.CommitIndex), UnixNano: s.metadata.UnixNano,
		}}
		s.pending.history = append(s.pending.history, linkedRow{row, s.pointers.put(row)})
	}
	s.appendFeedRowLocked(transaction)
	for _, write := range transaction.RecordWrites {
		s.writeRecordLocked(write)
	}
	for _, operation := range transaction.Operations {
		s.settleOperationLocked(operation)
	}
	if transaction.NewRetentionNanoseconds > 0 {
		s.metadata.RetentionNanoseconds = transaction.NewRetentionNanoseconds
	}
	if transaction.AdvancesEpoch {
		s.metadata.Epoch++
	}
}
