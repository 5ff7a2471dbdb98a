package openfile

import (
	"cmp"
	"context"
	"path"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
)

// A lock ends, or becomes shared, only after the writes that it has guarded are saved. The next holder would otherwise read
// what they replace. Those are the holder's appends and its writes to the locked file. Its other writes all count if it has
// one thread or is exiting. Otherwise another task may be halfway through an unrelated file, and only those of a
// main thread that ends the lock itself count: it belongs to no pool. For the rest the lock is retained (retention.go).

// recordGuardedWriteLocked notes that writer is about to change f while it is subject to the lock. The end of a lock
// publishes no writes of its holders' children, and a shared lock guards only its own file.
func (l *heldLock) recordGuardedWriteLocked(f *File, writer *process) {
	if l.isOfDescription && slices.Contains(l.holders, writer) && !slices.Contains(l.writtenSinceClose, f) {
		l.writtenSinceClose = append(slices.DeleteFunc(l.writtenSinceClose, func(other *File) bool { return other.openState == nil }), f)
	}
	count := len(l.guardedFiles)
	if (count > 0 && l.guardedFiles[count-1] == f) || (len(l.exclusive) == 0 && l.identity != f.GetIdentity()) || !slices.Contains(l.holders, writer) {
		return
	}
	l.guardedFiles = append(slices.DeleteFunc(l.guardedFiles, func(other *File) bool { return other == f || other.openState == nil }), f)
}

// listGuardedFiles returns the Files that must be saved before the given bytes of held are released, and the holders.
func (t *Table) listGuardedFiles(held *heldLock, released byteRange) (files []*File, holderIDs []uint32) {
	t.mu.Lock()
	handle := held.handle
	isKept := len(held.exclusive.intersect(rangeSet{released})) == 0 && released != byteRange{0, endOfFile}
	isSkipped := isKept || held.isWALConnection || len(held.guardedFiles) == 0
	t.mu.Unlock()
	// The connections to a database in WAL mode share their pages, and its locks last for one transaction.
	if isSkipped || handle.isWALFile(nil) {
		return nil, nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, holder := range held.holders {
		holderIDs = append(holderIDs, holder.id)
	}
	return slices.Clone(held.guardedFiles), holderIDs
}

// visitGuardedFiles calls visit, with editMu locked, for each of files that is still open. The caller holds no mutex,
// because two files may guard each other.
func visitGuardedFiles(files []*File, visit func(*File) error) (err error) {
	for _, file := range files {
		file.group.editMu.Lock()
		if file.IsOpen() {
			err = cmp.Or(err, visit(file))
		}
		file.group.editMu.Unlock()
	}
	return err
}

// saveGuardedWrites precedes the release of the given bytes of held. It saves the files in the order of their last write.
func (t *Table) saveGuardedWrites(ctx context.Context, caller Caller, held *heldLock, released byteRange) error {
	t.writeBackMappings(held, held.locker.id)
	t.mu.Lock()
	held.writtenSinceClose, held.releaserID = nil, caller.ThreadID
	t.mu.Unlock()
	return cmp.Or(t.saveGuardedFiles(ctx, held, released), t.takeLostWritesError(held))
}

// saveGuardedFiles is saveGuardedWrites for a release, which arrives after its close has returned. It skips the files that
// were written since, because they may be unfinished.
func (t *Table) saveGuardedFiles(ctx context.Context, held *heldLock, released byteRange) error {
	files, holderIDs := t.listGuardedFiles(held, released)
	t.mu.Lock()
	releaserID := held.releaserID
	t.mu.Unlock()
	selection := t.selectGuardedWrites(held, holderIDs, releaserID, t.System.HasOneThread)
	defer t.retainLock(held, released, files, holderIDs)
	return visitGuardedFiles(files, func(f *File) error {
		t.mu.Lock()
		isWrittenLater := slices.Contains(held.writtenSinceClose, f)
		t.mu.Unlock()
		if isWrittenLater {
			return f.saveAppendsUnderLock(ctx, held, holderIDs)
		}
		return f.saveWritesUnderLock(ctx, held, holderIDs, selection)
	})
}

// guardedWrites are those that the end of a lock publishes in other files than the locked one.
type guardedWrites struct {
	// sequentialIDs are the processes that have one thread, all of whose writes count.
	sequentialIDs []uint32
	// mainThreadID is that of a process with several, whose own writes count, or zero.
	mainThreadID uint32
}

// mainThreadWrite states that the main thread of a process, which has the process's ID, has written under lock.
type mainThreadWrite struct {
	lock     *heldLock
	threadID uint32
}

// isDatabaseLock reports that held is SQLite's. Its locks guard only its journal, which saveSQLiteCommit publishes.
func (t *Table) isDatabaseLock(held *heldLock) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(held.locked) > 0 && held.locked[0].start >= sqlitePendingByte
}

func (t *Table) selectGuardedWrites(held *heldLock, processIDs []uint32, releaserID uint32, isSequential func(processID uint32) bool) (selection guardedWrites) {
	if t.isDatabaseLock(held) {
		return selection
	}
	for _, processID := range processIDs {
		if isSequential(processID) {
			selection.sequentialIDs = append(selection.sequentialIDs, processID)
		} else if processID == releaserID && !t.System.MultiplexesThreads(processID) {
			selection.mainThreadID = processID
		}
	}
	return selection
}

// saveAppendsUnderLock commits the appends if one of the given processes has made any.
func (f *File) saveAppendsUnderLock(ctx context.Context, held *heldLock, processIDs []uint32) error {
	pending := f.appends
	if pending == nil || !containsAny(pending.writerIDs, processIDs) {
		return nil
	}
	switch err := f.acknowledgeAppends(ctx); {
	case !slices.Contains(pending.guards, held):
		return nil // The lock does not fence them, and their own descriptors report a failure.
	case f.appends != nil:
		return f.failAppends(ctx, err, tree.Node{}) // A later attempt would commit inside the next holder's lock.
	default:
		return err
	}
}

func containsAny(values, candidates []uint32) bool {
	return slices.ContainsFunc(candidates, func(candidate uint32) bool { return slices.Contains(values, candidate) })
}

// saveWritesUnderLock publishes what the given processes have written to the File under the lock.
func (f *File) saveWritesUnderLock(ctx context.Context, held *heldLock, processIDs []uint32, selection guardedWrites) error {
	err := f.saveAppendsUnderLock(ctx, held, processIDs)
	if f.GetIdentity() != held.identity {
		processIDs = selection.sequentialIDs
	}
	mapped := f.claimMappedChanges(func(opener *process) bool { return slices.Contains(processIDs, opener.id) })
	for _, changes := range slices.Clone(f.changeSets) {
		isSelected := changes == mapped || containsAny(changes.writerIDs, processIDs) ||
			slices.Contains(changes.mainThreadWrites, mainThreadWrite{held, selection.mainThreadID})
		if isSelected && !changes.isAbandoned && slices.Contains(changes.guards, held) {
			isOptional := f.GetIdentity() != held.identity && changes.handle.isDiagnosticLog()
			if saveErr := f.saveUnlessAbandoned(ctx, changes); !isOptional || errkind.Of(saveErr) != errkind.Stale {
				err = cmp.Or(err, saveErr)
			}
		}
	}
	return err
}

// isDiagnosticLog recognizes the file that LevelDB and RocksDB rotate before they try their lock, so that it does not guard
// the file. Only the handle reports a refusal.
func (h *Handle) isDiagnosticLog() bool { return !h.intent.Reads && path.Base(h.openPath) == "LOG" }

// prepareLocksForClose precedes a close, which ends the closer's record locks. The description's own locks end only at its
// release, because this may be the close of a duplicate. The caller holds no mutex.
func (h *Handle) prepareLocksForClose(ctx context.Context, caller Caller, lockOwnerID uint64) error {
	t := h.file.table
	for _, held := range h.findAssignedLocks() {
		t.mu.Lock()
		isHolder := slices.ContainsFunc(held.holders, func(holder *process) bool { return holder.id == caller.ProcessID })
		t.mu.Unlock()
		if held.owner == (lockOwner{id: lockOwnerID}) {
			continue
		}
		if !isHolder {
			t.linkChildrenAtExit(caller)
			continue
		}
		t.writeBackMappings(held, caller.ProcessID)
		t.linkChildren(caller)
		t.mu.Lock()
		if held.writtenSinceClose, held.releaserID = nil, caller.ThreadID; !held.isOfDescription && !held.isEnded {
			held.isOfDescription, held.examined, t.inheritedLocks = true, map[*process]bool{}, append(t.inheritedLocks, held)
		}
		t.mu.Unlock()
	}
	if own := h.file.findLock(lockOwner{id: lockOwnerID}); own != nil {
		return cmp.Or(h.finishGuardedWrites(ctx, caller, own), t.takeLostWritesError(own))
	}
	return nil
}

// finishGuardedWrites saves what a closing process has written under held. A killed process's writes are withheld
// instead, before the next holder can see them and although their own descriptors may not be closed yet.
func (h *Handle) finishGuardedWrites(ctx context.Context, caller Caller, held *heldLock) error {
	t := h.file.table
	t.writeBackMappings(held, caller.ProcessID)
	files, _ := t.listGuardedFiles(held, byteRange{0, endOfFile})
	if len(files) == 0 {
		return nil
	}
	if !t.System.WasKilled(caller.ThreadID) {
		processIDs := []uint32{caller.ProcessID}
		selection := t.selectGuardedWrites(held, processIDs, caller.ThreadID, func(uint32) bool { return t.System.HasOneThread(caller.ThreadID) })
		defer t.retainLock(held, byteRange{0, endOfFile}, files, processIDs)
		return visitGuardedFiles(files, func(f *File) error { return f.saveWritesUnderLock(ctx, held, processIDs, selection) })
	}
	files = deleteValue(files, h.file)
	for _, f := range files {
		f.resolveMappedOrigin()
	}
	return visitGuardedFiles(files, func(f *File) error {
		f.abandonKilledMappings()
		for _, changes := range f.findWrittenChanges(caller.ProcessID) {
			if !changes.handle.isWALFile(nil) {
				changes.handle.recordWriterDeath(ctx, changes, caller.ProcessID, false, changes.hasMappedWrites) // Its own close decides on a mapping.
			}
		}
		return f.saveAppendsUnderLock(ctx, held, []uint32{caller.ProcessID})
	})
}

// NeedsClose reports whether a close by the process with lockOwnerID may save a write or end a lock.
func (h *Handle) NeedsClose(lockOwnerID uint64) bool {
	return h.isWritable() || h.file.findLock(lockOwner{id: lockOwnerID}) != nil || len(h.findAssignedLocks()) > 0
}

// Unlock saves the owner's writes, and then releases the range of lock.
func (h *Handle) Unlock(ctx context.Context, caller Caller, lock filelock.Lock) error {
	f, t := h.file, h.file.table
	held := f.findLock(getOwner(lock))
	if caller = h.resolveCaller(caller); held == nil || (IsSMBClient(caller.ProcessID) && t.System.WasKilled(caller.ThreadID)) {
		return nil // An smbd that has lost its connection closes the file next, which withholds its writes and ends the lock.
	}
	start, end := getRange(lock)
	guardedErr := t.saveGuardedWrites(ctx, caller, held, byteRange{start, end})
	f.group.editMu.Lock()
	defer f.group.editMu.Unlock()
	if held.isEnded {
		return guardedErr
	}
	err := f.saveOwnWrites(ctx, caller.ProcessID, h.changes)
	err = cmp.Or(h.failure, guardedErr, err, t.releaseLock(ctx, f.GetIdentity(), lock))
	t.mu.Lock()
	defer t.mu.Unlock()
	if held.isRecordCurrent = false; held.isLost() {
		return cmp.Or(err, filelock.ErrSessionLost) // The record stays, and fences its holders until they close the file.
	}
	if held.exclusive.remove(start, end); len(held.exclusive) == 0 {
		held.guardedFiles, held.hasSQLiteJournal = nil, false
	}
	if held.locked.remove(start, end); len(held.locked) == 0 {
		f.removeLockLocked(held)
	}
	return err
}

// releaseLock does not report an outage of the ring, after which the release is repeated in the background.
func (t *Table) releaseLock(ctx context.Context, identity id.Identity, lock filelock.Lock) error {
	err := t.Namespace.Locks.Unlock(ctx, identity, lock)
	if kind := errkind.Of(err); kind == errkind.Unavailable || kind == errkind.OutcomeUnknown {
		return nil
	}
	return err
}

// endLock releases every lock of an owner that has closed the file. The caller holds editMu.
func (f *File) endLock(ctx context.Context, held *heldLock) error {
	t := f.table
	err := t.releaseLock(ctx, held.identity, filelock.Lock{Owner: held.owner.id, IsFlock: held.owner.isFlock, End: endOfFile})
	t.mu.Lock()
	defer t.mu.Unlock()
	f.removeLockLocked(held)
	return err
}

func (f *File) removeLockLocked(held *heldLock) {
	held.wasLost, held.isEnded = held.isLost(), true
	delete(f.group.locks, held.owner)
	f.table.Journal.Delete(&held.record)
	f.table.inheritedLocks = deleteValue(f.table.inheritedLocks, held)
	for _, holder := range held.holders {
		holder.locks = deleteValue(holder.locks, held)
		holder.logLocksLocked(held.identity)
	}
}
