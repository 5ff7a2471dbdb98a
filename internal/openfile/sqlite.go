package openfile

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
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
	sqliteHeaderPrefixSize  = sqliteReadVersionOffset + 1
)

func isSQLiteHeader(header []byte) bool {
	return len(header) >= sqliteHeaderPrefixSize && bytes.HasPrefix(header, []byte(sqliteMagic))
}

func isWALHeader(header []byte) bool {
	return isSQLiteHeader(header) && header[sqliteReadVersionOffset] == sqliteWALVersion
}

func (f *File) isWALDatabase(ctx context.Context) (bool, error) {
	parts, err := f.read(ctx, make([]byte, sqliteHeaderPrefixSize), 0, sqliteHeaderPrefixSize, nil)
	return isWALHeader(slices.Concat(parts...)), err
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

// A failed save takes back writes that SQLite has seen succeed, but only from one of the database, its log and its index. So
// no connection may then write to any of them, and no new one may begin, until all have closed. The next one rebuilds
// the index from what was saved, as after a power loss.

var errWALSaveFailed = errkind.Unavailable.Errorf("a save of the SQLite database, its log or its index has failed; close every connection to it")

// belongsToDatabase reports whether the handle is of the database that connection locks, or of its log or index.
func (h *Handle) belongsToDatabase(connection *Handle) bool {
	name, database := h.getName(), connection.getName()
	return h.file.group == connection.file.group ||
		(name.Directory == database.Directory && (name.Name == database.Name+"-wal" || name.Name == database.Name+"-shm"))
}

// failWALConnections follows the failure of the changes, and marks every connection to their database, if they have one.
func (c *changeSet) failWALConnections() {
	t := c.handle.file.table
	var connections []*Handle
	t.mu.Lock()
	for _, lock := range appendMissing(c.author.listLocksLocked(), c.guards...) {
		if lock.isWALConnection {
			connections = append(connections, lock.handle)
		}
	}
	t.mu.Unlock()
	if index := slices.IndexFunc(connections, c.handle.belongsToDatabase); index >= 0 {
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, lock := range connections[index].file.group.locks {
			lock.hasFailedWALSave.Store(lock.isWALConnection)
		}
	}
}

// checkWALConnections fails if guards has a marked connection to the handle's database.
func (h *Handle) checkWALConnections(guards []*heldLock) error {
	for _, lock := range guards {
		if !lock.hasFailedWALSave.Load() {
			continue
		}
		h.file.table.mu.Lock()
		connection := lock.handle
		h.file.table.mu.Unlock()
		if h.belongsToDatabase(connection) {
			return errWALSaveFailed
		}
	}
	return nil
}

// checkNewWALConnection fails with errkind.WouldBlock, which is SQLITE_BUSY, while the database has a marked connection.
func (f *File) checkNewWALConnection() error {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	for _, lock := range f.group.locks {
		if lock.hasFailedWALSave.Load() {
			return errkind.WouldBlock
		}
	}
	return nil
}

// A transaction with a rollback journal is committed once that journal is emptied, or its header zeroed. SQLite may sync
// neither, and keep its lock for long. The connection's death would then undo the transaction.
const sqliteJournalHeaderSize = 28

// isVoidJournalHeader reports whether a write could be the one with which SQLite ends a transaction.
func isVoidJournalHeader(data []byte, offset int64) bool {
	return offset == 0 && bytes.Equal(data, make([]byte, sqliteJournalHeaderSize))
}

// saveSQLiteCommit follows a change by which writer may have voided a journal. If so, it publishes the database and then the
// journal. The caller holds no mutex.
func (h *Handle) saveSQLiteCommit(ctx context.Context, writer *process) error {
	t, name := h.file.table, h.getName()
	var locks []*heldLock
	var connections []*Handle
	t.mu.Lock()
	for _, lock := range writer.locks {
		if !lock.owner.isFlock && lock.exclusive.contains(sqlitePendingByte, sqlitePendingByte+1) {
			locks, connections = append(locks, lock), append(connections, lock.handle)
		}
	}
	t.mu.Unlock()
	index := slices.IndexFunc(connections, func(connection *Handle) bool {
		database := connection.getName()
		return name.Directory == database.Directory && name.Name == database.Name+"-journal"
	})
	if index < 0 {
		return nil
	}
	if err := connections[index].saveUnlessReleased(ctx, writer); err != nil {
		return err
	}
	t.mu.Lock()
	locks[index].hasSQLiteJournal = false
	t.mu.Unlock()
	return h.saveUnlessReleased(ctx, writer)
}

func (h *Handle) saveUnlessReleased(ctx context.Context, writer *process) error {
	h.file.group.editMu.Lock()
	defer h.file.group.editMu.Unlock()
	if !h.file.hasHandle(func(other *Handle) bool { return other == h }) {
		return nil
	}
	return cmp.Or(h.file.saveOwnWrites(ctx, writer.id), h.failure)
}

// isSQLiteSideFile reports the journal, log or index of a database. The locks of that database order the connections, which
// overwrite and remove each other's without reading every byte.
func isSQLiteSideFile(name Name) bool {
	return strings.HasSuffix(name.Name, "-journal") || strings.HasSuffix(name.Name, "-wal") || strings.HasSuffix(name.Name, "-shm")
}

// isOfSQLiteLocked reports a lock on a database, or on the index of its log.
func (l *heldLock) isOfSQLiteLocked() bool {
	return (len(l.locked) > 0 && l.locked[0].start >= sqlitePendingByte && l.locked[0].start < sqlitePendingByte+sqliteLockByteCount) ||
		strings.HasSuffix(l.handle.openPath, "-shm")
}

// hasRecordLock reports whether locks has one of fcntl, as an SQLite connection does during a transaction.
func hasRecordLock(locks []*heldLock) bool {
	return slices.ContainsFunc(locks, func(lock *heldLock) bool { return !lock.owner.isFlock })
}

// isUsedBySQLite reports that the caller removes a side file during a transaction or as it closes its connection.
func (c entryChange) isUsedBySQLite(name Name) bool {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	return isSQLiteSideFile(name) && hasRecordLock(c.locks)
}
