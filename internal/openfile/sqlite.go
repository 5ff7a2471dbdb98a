package openfile

import (
	"bytes"
	"context"
	"slices"
	"strings"
)

// The connections to an SQLite database in WAL mode hold only shared locks on it, and coordinate through a mapped file.
// Two page caches would give them two logs, and a checkpoint of either would discard the other's transactions. So such a
// database is locked through one File at a time, and is busy everywhere else.
const (
	sqliteMagic = "SQLite format 3\x00"
	// sqlitePendingByte is the offset that a connection locks first.
	sqlitePendingByte       = 1 << 30
	sqliteReadVersionOffset = 19
	sqliteWALVersion        = 2
)

func (f *File) isWALDatabase(ctx context.Context) (bool, error) {
	const length = sqliteReadVersionOffset + 1
	parts, err := f.read(ctx, make([]byte, length), 0, length)
	header := slices.Concat(parts...)
	return len(header) == length && bytes.HasPrefix(header, []byte(sqliteMagic)) && header[sqliteReadVersionOffset] == sqliteWALVersion, err
}

// isLockedSQLiteJournal reports that changes are those of a transaction to its rollback journal. With
// journal_mode=persist it overwrites that of the previous transaction, of which it has read only the header.
func (h *Handle) isLockedSQLiteJournal(changes *changeSet) bool {
	return strings.HasSuffix(h.getName().Name, "-journal") &&
		slices.ContainsFunc(changes.guards, func(lock *heldLock) bool { return !lock.owner.isFlock })
}
