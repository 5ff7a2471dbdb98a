package mount

import (
	"bytes"
	"slices"

	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/namespace"
)

// The connections to an SQLite database in WAL mode hold only shared locks on it, and coordinate through a mapped
// file. Two page caches would give them two logs, and a checkpoint of either would discard the other's transactions.
// So such a database is locked through one kernel inode at a time, and is busy everywhere else.

const (
	sqliteMagic = "SQLite format 3\x00"
	// sqlitePendingByte is the offset that a connection locks first.
	sqlitePendingByte       = 1 << 30
	sqliteReadVersionOffset = 19
	sqliteWALVersion        = 2
)

// acquireDatabaseLock is acquireLock for the first lock of what may be an SQLite connection.
func (r *request) acquireDatabaseLock(handle *fileHandle, lock filelock.Lock) (err error) {
	if lock.ExcludesOtherCaches, err = r.isWALDatabase(handle.file); err != nil {
		return err
	}
	if err := r.acquireLock(handle, lock); err != nil || lock.ExcludesOtherCaches {
		return err
	}
	// The lock has moved the file to its current version, whose mode may differ.
	if lock.ExcludesOtherCaches, err = r.isWALDatabase(handle.file); !lock.ExcludesOtherCaches {
		return err
	}
	return r.acquireLock(handle, lock)
}

func (r *request) isWALDatabase(file *namespace.File) (bool, error) {
	const length = sqliteReadVersionOffset + 1
	parts, err := file.Read(r, make([]byte, length), 0, length)
	header := slices.Concat(parts...)
	return len(header) == length && bytes.HasPrefix(header, []byte(sqliteMagic)) && header[sqliteReadVersionOffset] == sqliteWALVersion, err
}
