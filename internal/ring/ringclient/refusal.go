package ringclient

import (
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// decodeRefusal returns the error that pointer.Ring documents for a refused transaction.
func decodeRefusal(refusal *ringpb.Refusal) error {
	switch {
	case refusal.IsEpochExpired:
		return pointer.ErrEpochExpired
	case refusal.ErrorKind != 0:
		return errkind.Kind(refusal.ErrorKind).Errorf("%s", refusal.Message)
	case len(refusal.Settlements) > 0:
		return decodeDuplicates(refusal.Settlements)
	}
	identities, _ := ringpb.UnpackIdentities(refusal.ConflictIdentities) // malformed details leave the refusal valid
	pointers, _ := ringpb.UnpackPointers(refusal.ConflictPointers)
	conflict := &pointer.ConflictError{Pointers: make(map[id.Identity]pointer.Pointer, len(identities))}
	for i := range min(len(identities), len(pointers)) {
		conflict.Pointers[identities[i]] = pointers[i]
	}
	for _, key := range refusal.ConflictRecordKeys {
		conflict.RecordKeys = append(conflict.RecordKeys, string(key))
	}
	return conflict
}

func decodeDuplicates(settlements []*ringpb.Operation) error {
	duplicate := &pointer.DuplicateError{Settlements: make(map[pointer.RequestID]pointer.Settlement, len(settlements))}
	for _, settled := range settlements {
		requestID := pointer.RequestID{Sequence: settled.Sequence}
		copy(requestID.Session[:], settled.Session)
		duplicate.Settlements[requestID] = pointer.Settlement{
			Commit: newCommit(settled.CommitIndex, settled.CommitUnixNano), Outcome: errkind.Kind(settled.Outcome),
		}
	}
	return duplicate
}
