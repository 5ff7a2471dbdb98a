package state

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// A scope record retains its index for some identities. Reads, pruning and ScanRetained all use the same records, so an identity
// is either readable there with all of its blocks, or expired. Two rules keep that true:
//
//   - No write retains an identity at an index at which it has expired.
//   - A scope record outlives its deletion or expiry while the garbage collector's hold exists, or a pin that depends on it.

// maxScopeBytes leaves most of maxRecordTableSize to locks and other records.
const maxScopeBytes = 256 << 20

func isScopeKey(key []byte) bool { return bytes.HasPrefix(key, []byte(pointer.ScopeKeyPrefix)) }

// scopeList has scope records in ascending order of their PinnedIndex. It is never changed in place.
type scopeList []*ringpb.Record

func (l scopeList) findPosition(index id.CommitIndex) int {
	position, _ := slices.BinarySearchFunc(l, uint64(index), func(record *ringpb.Record, index uint64) int { return cmp.Compare(record.PinnedIndex, index) })
	return position
}

// selectRange returns the scopes from index first until just before end.
func (l scopeList) selectRange(first, end id.CommitIndex) scopeList {
	l = l[l.findPosition(first):]
	return l[:l.findPosition(end)]
}

func (l scopeList) contains(member pointer.ScopeMember) bool {
	return slices.ContainsFunc(l, func(record *ringpb.Record) bool { return pointer.Scope(record.Value).Contains(member) })
}

// addPin indexes the PinnedIndex of record.
func (t *recordTable) addPin(record *ringpb.Record) {
	switch {
	case record.PinnedIndex == 0:
	case isScopeKey(record.Key):
		position := t.scopes.findPosition(id.CommitIndex(record.PinnedIndex))
		t.scopes, t.scopeBytes = slices.Concat(t.scopes[:position], scopeList{record}, t.scopes[position:]), t.scopeBytes+len(record.Value)
	default:
		t.getPinCounts(record)[record.PinnedIndex]++
	}
}

// removePin is the inverse of addPin.
func (t *recordTable) removePin(record *ringpb.Record) {
	switch counts := t.getPinCounts(record); {
	case record.PinnedIndex == 0:
	case isScopeKey(record.Key):
		position := slices.Index(t.scopes, record)
		t.scopes, t.scopeBytes = slices.Concat(t.scopes[:position], t.scopes[position+1:]), t.scopeBytes-len(record.Value)
	case counts[record.PinnedIndex] > 1:
		counts[record.PinnedIndex]--
	default:
		delete(counts, record.PinnedIndex)
	}
}

func (t *recordTable) getPinCounts(record *ringpb.Record) map[uint64]int {
	if record.PinsScopes {
		return t.scopePinCounts
	}
	return t.pinCounts
}

// checkMembersRetainedLocked is checkRetainedLocked, except that scopes suffice if they have all of count members, and count is not zero.
func (s *Store) checkMembersRetainedLocked(index id.CommitIndex, count int, getMember func(position int) pointer.ScopeMember) error {
	err := s.checkRetainedLocked(index)
	scopes := s.records.scopes.selectRange(index, index+1)
	if err == nil || len(scopes) == 0 {
		return err
	}
	isRetained := count > 0
	for position := 0; isRetained && position < count; position++ {
		isRetained = scopes.contains(getMember(position))
	}
	if isRetained {
		return nil
	}
	return errkind.Expired.Errorf("%w; a snapshot retains only one path at commit index %d, which `pumalo snapshot list` shows", err, index)
}

// pinsScopesLocked reports whether write is the pin of a mount, task or transfer at an index that only scopes retain.
func (s *Store) pinsScopesLocked(write *ringpb.RecordWrite) bool {
	index := id.CommitIndex(write.PinnedIndex)
	return index != 0 && bytes.HasPrefix(write.Key, []byte(pointer.PinKeyPrefix)) && len(s.records.scopes.selectRange(index, index+1)) > 0 &&
		s.checkRetainedLocked(index) != nil
}

// checkPinLocked takes a write that puts a record.
func (s *Store) checkPinLocked(write *ringpb.RecordWrite) *ringpb.Refusal {
	index, scope := id.CommitIndex(write.PinnedIndex), pointer.Scope(write.Value)
	var err error
	switch {
	case !isScopeKey(write.Key):
		if index != 0 && !s.pinsScopesLocked(write) {
			err = s.checkMembersRetainedLocked(index, 0, nil)
		}
	case index == 0 || write.ExpectedRevision != 0 || len(write.PinnedVersions) > 0 || !scope.IsValid():
		return newRefusal(errkind.Invalid, "record %q must be new, pin only an index, and have a well-formed scope", write.Key)
	case s.records.scopeBytes+len(scope) > maxScopeBytes:
		return newRefusal(errkind.NoSpace, "the snapshots of paths take %d bytes in the ring, and the limit is %d; delete some, or snapshot the whole tree",
			s.records.scopeBytes, maxScopeBytes)
	default:
		err = s.checkMembersRetainedLocked(index, scope.GetMemberCount(), scope.GetMember)
	}
	if err != nil {
		return newRefusal(errkind.Expired, "pin of record %q: %v", write.Key, err)
	}
	return nil
}

// isRemovalDeferredLocked reports whether record, which may be nil, is a scope that is still needed.
func (s *Store) isRemovalDeferredLocked(record *ringpb.Record) bool {
	return isScopeKey(record.GetKey()) && (s.records.get([]byte(pointer.RetentionHoldKey)) != nil || s.records.scopePinCounts[record.PinnedIndex] > 0)
}

// deleteRecordLocked leaves a scope to expireRecordsLocked. Another write of the transaction may have been admitted because of it.
func (s *Store) deleteRecordLocked(key []byte) {
	record := s.records.get(key)
	if !isScopeKey(record.GetKey()) {
		s.records.remove(key)
		return
	}
	expired := proto.CloneOf(record)
	expired.ExpiryElapsedNanoseconds = 1
	s.records.put(expired)
}
