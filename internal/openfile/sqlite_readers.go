package openfile

import (
	"context"
	"slices"
)

// A connection's lock moves its File to the current version, and cannot while a reader without locks needs the old pages
// (refresh.go). So such readers of an SQLite database are isolated in a File that no lookup returns, whichever opens first. A
// database in WAL mode needs none of that, because its connections exclude other workstations.

// isPlainReaderLocked reports a handle that is not SQLite's, which always sets O_NOFOLLOW.
func (h *Handle) isPlainReaderLocked() bool { return h.onlyReadsLocked() && !h.intent.RefusesSymlinks }

func (h *Handle) isConnectionLocked() bool {
	return h.intent.RefusesSymlinks && (h.isReadWrite() || h.usesLocks)
}

// separateDatabaseReaders reports that the open must be repeated, on another File. It reads the file only if the open would
// bring a plain reader and a possible connection of two processes together.
func (o *opening) separateDatabaseReaders(ctx context.Context) bool {
	f, t := o.file, o.file.table
	t.mu.Lock()
	isReader, node := o.isPlainReaderLocked(), o.current
	meetsOthers := o.retry == nil && node.Exists() &&
		f.hasHandleLocked(func(other *Handle) bool { return other.opener != o.opener && (!isReader || other.isConnectionLocked()) })
	if isReader {
		meetsOthers = meetsOthers && !f.hasUnsavedCommitsLocked()
	} else {
		meetsOthers = meetsOthers && o.intent.RefusesSymlinks && o.intent.Reads && !o.intent.Truncates && f.hasOnlyPlainReadersLocked()
	}
	t.mu.Unlock()
	if !meetsOthers {
		return false
	}
	parts, err := t.tree.Versions.ReadSlices(ctx, node.Root.Content, 0, sqliteHeaderPrefixSize)
	if header := slices.Concat(parts...); err != nil || !isSQLiteHeader(header) || isWALHeader(header) {
		return false // The opener's own read reports a failure.
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.recordRetryLocked(o.threadID, isReader); !isReader && f.hasOnlyPlainReadersLocked() {
		f.isIsolated = true
	}
	return true
}

func (f *File) hasOnlyPlainReadersLocked() bool {
	return f.openState != nil && !f.hasHandleLocked(func(handle *Handle) bool { return !handle.isPlainReaderLocked() })
}

// hasUnsavedCommitsLocked reports writes that a local reader must see. Those of a transaction with a journal file are unfinished.
func (f *File) hasUnsavedCommitsLocked() bool {
	for _, lock := range f.group.locks {
		if lock.hasSQLiteJournal {
			return false
		}
	}
	return f.state.HasUnsavedContent
}
