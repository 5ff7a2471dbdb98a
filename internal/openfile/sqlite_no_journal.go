package openfile

import (
	"bytes"
	"context"
	"encoding/binary"
	"path"
	"slices"
)

// With journal_mode MEMORY or OFF, synchronous=OFF and locking_mode=EXCLUSIVE, a commit is only writes to the database. So the
// writes of a killed connection are published, as on a local disk, if a commit among them has ended and they may end with one.
// A commit writes its pages in ascending order. The first one under a lock begins with the header, unless its
// transaction has outgrown the cache. Everything in this file needs fileGroup.editMu.

const (
	// sqliteLockByteCount is the length of an exclusive lock, from sqlitePendingByte on.
	sqliteLockByteCount   = 512
	sqlitePageSizeOffset  = 16
	sqlitePageCountOffset = 28
)

// sqliteWrites describes the writes of a change set that a connection has made without a journal file.
type sqliteWrites struct {
	// beginsWithHeader tells a commit from a rollback, which follows other writes and has any order.
	hasWrite, beginsWithHeader bool
	// hasFinishedCommit reports that the offset has decreased since the write of the header.
	hasFinishedCommit bool
	lastOffset        int64
}

func (l *heldLock) isExclusiveSQLiteLockLocked() bool {
	return !l.owner.isFlock && slices.Equal(l.exclusive, rangeSet{{sqlitePendingByte, sqlitePendingByte + sqliteLockByteCount}})
}

// recordSQLiteWrite follows a write at offset through the handle, under guards.
func (h *Handle) recordSQLiteWrite(changes *changeSet, guards []*heldLock, offset int64) {
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	for _, lock := range guards {
		switch database, writes := lock.handle, &changes.sqlite; {
		case lock.owner.isFlock || len(lock.exclusive) == 0:
		case h.directory == database.directory && path.Base(h.openPath) == path.Base(database.openPath)+"-journal":
			lock.hasSQLiteJournal = true
		case database.file == h.file && lock.isExclusiveSQLiteLockLocked() && !lock.hasSQLiteJournal:
			writes.hasFinishedCommit = writes.hasFinishedCommit || (writes.beginsWithHeader && offset <= writes.lastOffset)
			writes.beginsWithHeader = writes.beginsWithHeader || (!writes.hasWrite && offset == 0)
			writes.hasWrite, writes.lastOffset = true, offset
		}
	}
}

// mayEndWithSQLiteCommit reports whether the changes are those of a connection without a journal file that has finished a
// commit with no sync and no unlock. Until then, it may be an ordinary connection within its commit.
func (c *changeSet) mayEndWithSQLiteCommit(ctx context.Context) bool {
	f := c.handle.file
	f.table.mu.Lock()
	hasNoJournal := slices.ContainsFunc(c.guards, func(lock *heldLock) bool {
		return lock.handle.file == f && !lock.isEnded && lock.isExclusiveSQLiteLockLocked() && !lock.hasSQLiteJournal
	})
	f.table.mu.Unlock()
	return hasNoJournal && c.sqlite.hasFinishedCommit && c.matchesSQLitePageCount(ctx)
}

// matchesSQLitePageCount reports whether the file has every page that its header counts, and no write lies beyond those. An
// encrypted database has no readable header, and passes.
func (c *changeSet) matchesSQLitePageCount(ctx context.Context) bool {
	editor, header := c.handle.file.editor, make([]byte, sqlitePageCountOffset+4)
	if _, err := editor.ReadAt(ctx, header, 0); err != nil || !bytes.HasPrefix(header, []byte(sqliteMagic)) {
		return err == nil
	}
	pageSize := int64(header[sqlitePageSizeOffset])<<8 | int64(header[sqlitePageSizeOffset+1])<<16 // 65,536 is stored as 1.
	size := pageSize * int64(binary.BigEndian.Uint32(header[sqlitePageCountOffset:]))
	return size <= editor.Size() && len(c.written.intersect(rangeSet{{size, endOfFile}})) == 0
}
