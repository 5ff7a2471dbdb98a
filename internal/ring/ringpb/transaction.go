package ringpb

import (
	"cmp"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	maxRecordKeySize = 8 << 10
	maxRecordSize    = 8 << 20

	// maxTransactionBytes leaves space for the other fields of a batch.
	maxTransactionBytes = MaxBulkBatchSize - 1<<20
)

// EncodeTransaction returns the wire form of transaction, which shares no memory with it.
func EncodeTransaction(transaction *pointer.Transaction) *Transaction {
	encoded := &Transaction{
		Swaps:               make([]byte, 0, len(transaction.Swaps)*SwapSize),
		Conditions:          make([]byte, 0, len(transaction.Conditions)*ConditionSize),
		UnlinkedDirectories: AppendIdentities(nil, transaction.UnlinkedDirectories),
		Directories:         AppendIdentities(nil, transaction.Directories),
		SourceIdentities:    AppendIdentities(nil, transaction.SourceIdentities),
		Epoch:               uint32(transaction.Epoch),
		SourceIndex:         uint64(transaction.SourceIndex),
	}
	for _, swap := range transaction.Swaps {
		encoded.Swaps = append(append(append(encoded.Swaps, swap.Identity[:]...), swap.Expected[:]...), swap.New[:]...)
	}
	for _, change := range transaction.EntryChanges {
		encoded.EntryChanges = append(encoded.EntryChanges, &EntryChange{Directory: change.Directory[:], Classes: PackNameClasses(change.Classes), NameHashes: PackNameHashes(change.NameHashes)})
	}
	for _, condition := range transaction.Conditions {
		encoded.Conditions = append(append(encoded.Conditions, condition.Identity[:]...), condition.Expected[:]...)
	}
	for _, write := range transaction.RecordWrites {
		var versions []byte
		for _, version := range write.PinnedVersions {
			versions = append(versions, version[:]...)
		}
		encoded.RecordWrites = append(encoded.RecordWrites, &RecordWrite{
			Action: uint32(write.Action), Key: []byte(write.Key), ExpectedRevision: uint64(write.ExpectedRevision),
			Value: slices.Clone(write.Value), TimeToLiveNanoseconds: int64(write.TimeToLive),
			PinnedIndex: uint64(write.PinnedIndex), PinnedVersions: versions,
		})
	}
	for _, operation := range transaction.Operations {
		encoded.Operations = append(encoded.Operations,
			&Operation{Session: operation.ID.Session[:], Sequence: operation.ID.Sequence, Outcome: uint32(operation.Outcome)})
	}
	return encoded
}

// Validate checks the sizes and ranges of the transaction's fields.
func (x *Transaction) Validate() error {
	if err := cmp.Or(checkPackedSize(x.Swaps, SwapSize), checkPackedSize(x.Conditions, ConditionSize), checkPackedSize(x.UnlinkedDirectories, IdentitySize),
		checkPackedSize(x.SourceIdentities, IdentitySize), checkPackedSize(x.Directories, IdentitySize)); err != nil {
		return err
	}
	partCount := len(x.Swaps)/SwapSize + len(x.Conditions)/ConditionSize + len(x.RecordWrites)
	if partCount > pointer.MaxTransactionSize {
		return errkind.TooLarge.Errorf("transaction has %d swaps, conditions and record writes; the limit is %d", partCount, pointer.MaxTransactionSize)
	}
	if size := x.SizeVT(); size > maxTransactionBytes {
		return errkind.TooLarge.Errorf("transaction has %d bytes; the limit is %d", size, maxTransactionBytes)
	}
	for _, write := range x.RecordWrites {
		if err := write.validate(); err != nil {
			return err
		}
	}
	for _, operation := range x.Operations {
		if err := checkSession(operation.Session); err != nil {
			return err
		}
	}
	return checkDistinctSwaps(x.Swaps)
}

func checkDistinctSwaps(swaps []byte) error {
	if len(swaps) <= SwapSize {
		return nil
	}
	isSwapped := make(map[id.Identity]bool, len(swaps)/SwapSize)
	for swap := range slices.Chunk(swaps, SwapSize) {
		identity := id.Identity(swap)
		if isSwapped[identity] {
			return errkind.Invalid.Errorf("transaction swaps identity %s twice", identity)
		}
		isSwapped[identity] = true
	}
	return nil
}

func (x *RecordWrite) validate() error {
	switch {
	case len(x.Key) == 0 || len(x.Key) > maxRecordKeySize:
		return errkind.Invalid.Errorf("record key has %d bytes, expected 1 to %d", len(x.Key), maxRecordKeySize)
	case x.Action > uint32(pointer.CheckRecord):
		return errkind.Invalid.Errorf("record %q has unknown action %d", x.Key, x.Action)
	case x.TimeToLiveNanoseconds < 0:
		return errkind.Invalid.Errorf("record %q has a negative time to live", x.Key)
	case x.SizeVT() > maxRecordSize:
		return errkind.TooLarge.Errorf("record %q has %d bytes; the limit is %d", x.Key, x.SizeVT(), maxRecordSize)
	}
	return checkPackedSize(x.PinnedVersions, VersionSize)
}

func checkSession(session []byte) error {
	if len(session) != SessionSize {
		return errkind.Invalid.Errorf("session ID has %d bytes, expected %d", len(session), SessionSize)
	}
	return nil
}

// DecodeBatch decodes and validates a batch, whose fields alias data.
func DecodeBatch(data []byte) (*Batch, error) {
	batch := &Batch{}
	if err := batch.UnmarshalVTUnsafe(data); err != nil {
		return nil, errkind.Invalid.Errorf("decode batch: %w", err)
	}
	for _, transaction := range batch.Transactions {
		if err := transaction.Validate(); err != nil {
			return nil, err
		}
	}
	return batch, checkSession(batch.Session)
}

// IsReleased reports whether the client will never ask about sequence again. A nil window has released nothing.
func (x *Window) IsReleased(sequence uint64) bool {
	_, isOpen := slices.BinarySearch(x.GetOpen(), sequence)
	return sequence < x.GetNext() && !isOpen
}
