package history

import (
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

// MoveBackupSnapshot retains the tree as of index, which a ring backup holds, instead of that of the previous backup.
func MoveBackupSnapshot(ctx context.Context, ring pointer.Ring, index id.CommitIndex) error {
	records, err := ring.ReadRecords(ctx, []string{pointer.BackupSnapshotKey})
	if err != nil {
		return err
	}
	if existing, _ := decodeSnapshot(records[0]); records[0].Revision != 0 && string(records[0].Value) != pointer.BackupSnapshotValue {
		return errkind.Exists.Errorf("snapshot %q belongs to %q: create it under another name, and delete it", existing.Name, existing.Author)
	}
	_, err = ring.Commit(ctx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{
		{Key: pointer.BackupSnapshotKey, Value: []byte(pointer.BackupSnapshotValue), PinnedIndex: index, ExpectedRevision: pointer.AnyRevision}}})
	return err
}
