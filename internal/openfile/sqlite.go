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

// A transaction in WAL mode is committed once it is written to the log, by default without a sync, and SQLite recovers
// from a death at any point. So the writes of a killed connection are published, as those to any other log are.

// isWALFile reports whether the handle is of the log or the index of a database, or holds lock on one in WAL mode.
func (h *Handle) isWALFile(lock *heldLock) bool {
	name := h.getName().Name
	return (lock != nil && lock.isWALConnection) || (h.isReadWrite() && (strings.HasSuffix(name, "-wal") || strings.HasSuffix(name, "-shm")))
}

// saveWAL publishes the log of a connection whose close is about to admit other workstations. The caller holds no mutex.
func (h *Handle) saveWAL(ctx context.Context, lockOwnerID uint64) error {
	t := h.file.table
	t.mu.Lock()
	lock := h.file.group.locks[lockOwner{id: lockOwnerID}]
	isConnection := lock != nil && lock.isWALConnection
	t.mu.Unlock()
	if !isConnection {
		return nil
	}
	name := h.getName()
	log, err := t.loadName(ctx, Name{Directory: name.Directory, Name: name.Name + "-wal"})
	if err != nil || !log.node.Exists() {
		return err
	}
	return t.savePlacedFile(ctx, lock.locker, log.node.Identity, func() error { return nil })
}

// isLockedSQLiteJournal reports that changes are those of a transaction to its rollback journal. With
// journal_mode=persist it overwrites that of the previous transaction, of which it has read only the header.
func (h *Handle) isLockedSQLiteJournal(changes *changeSet) bool {
	return strings.HasSuffix(h.getName().Name, "-journal") &&
		slices.ContainsFunc(changes.guards, func(lock *heldLock) bool { return !lock.owner.isFlock })
}
