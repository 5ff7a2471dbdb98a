package openfile

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// maxConcurrentLoads bounds the open Files whose root blocks Resume loads at once.
const maxConcurrentLoads = 256

var (
	errWritesLost  = errkind.Unavailable.Errorf("the peer's process has ended while the file had unsaved writes; open the file again")
	errAppendsLost = errkind.OutcomeUnknown.Errorf("the peer's process has ended while the log had unsaved appends, which may be missing")
)

// HasLostWrites reports whether err is that of a file whose unsaved writes a crash has lost, which no retry changes.
func HasLostWrites(err error) bool { return errors.Is(err, errWritesLost) }

// Inheritance is what the kernel knows of the Files of an earlier process.
type Inheritance struct {
	// GetLookupCount returns the number of references to a File, which is zero if the kernel has forgotten it.
	GetLookupCount func(fileID uint64) uint64
	// UnansweredRequestIDs have given the kernel no handle.
	UnansweredRequestIDs map[uint64]bool
	LostWrites           []*LostWrite
	// NewNameGetter returns the getName of a handle that was opened as name.
	NewNameGetter func(file *File, name Name) func() Name
}

// LostWrite is a change of content whose request cannot be repeated.
type LostWrite struct {
	HandleID       uint64
	ProcessID      uint32
	Offset, Length int64
	// MayBeSkipped marks a write that is neither mapped nor synchronous. Resume sets IsSkipped if it belongs to the gap of a log.
	MayBeSkipped, IsAppend, IsSkipped bool
}

// Resumed is the result of Resume, by ID.
type Resumed struct {
	Files   map[uint64]*File
	Handles map[uint64]*Handle
	// OutdatedFileIDs are the open Files whose pages the kernel must drop before it sends anything but reads and writes.
	OutdatedFileIDs []uint64
}

// resumption is one call of Resume.
type resumption struct {
	*Table
	Inheritance
	Resumed
}

// Resume restores the Files, handles and locks in the Journal. It precedes every other call. A File whose version cannot be
// loaded before ctx ends fails its handles.
func (t *Table) Resume(ctx context.Context, inheritance Inheritance) Resumed {
	r := &resumption{t, inheritance, Resumed{Files: map[uint64]*File{}, Handles: map[uint64]*Handle{}}}
	t.mu.Lock()
	r.restoreWritersLocked()
	r.restoreFilesLocked()
	r.restoreHandlesLocked()
	r.restoreLocksLocked()
	handovers := r.decodeHandoversLocked()
	for _, inherited := range t.Journal.TakeRecords(journal.KindOpenRetry) {
		retry, threadID := &openRetry{record: inherited.Record}, uint32(0)
		retry.codeRecord(&inherited.Codec, &threadID)
		t.retries[threadID] = retry
	}
	opened := r.closeUnusedFilesLocked()
	t.mu.Unlock()
	for _, handle := range r.Handles {
		handle.getName = r.NewNameGetter(handle.file, Name{handle.directory, path.Base(handle.openPath), handle.openPath})
	}
	for _, lost := range r.LostWrites {
		if handle := r.Handles[lost.HandleID]; handle != nil {
			delete(handovers, handle.file)
			handle.recordLostWrite(lost)
		}
	}
	var loads errgroup.Group
	loads.SetLimit(maxConcurrentLoads)
	for _, f := range opened {
		loads.Go(func() error { r.reopenFile(ctx, f, handovers[f]); return nil })
	}
	_ = loads.Wait() // No load returns an error.
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, f := range opened {
		if f.journalState.hasMoved {
			r.OutdatedFileIDs = append(r.OutdatedFileIDs, f.ID)
		}
		t.saveRecordsLocked(f.group)
	}
	return r.Resumed
}

func (r *resumption) restoreWritersLocked() {
	for _, inherited := range r.Journal.TakeRecords(journal.KindWriterProcess) {
		var processID uint32
		var startTime uint64
		journal.CodeIntegers(&inherited.Codec, &processID)
		journal.CodeIntegers(&inherited.Codec, &startTime)
		if writer := r.processes.restoreProcess(processID, startTime); r.processes.byID[processID] == writer && !writer.isWriter {
			writer.record, writer.isWriter = inherited.Record, true
		} else {
			r.Journal.Delete(&inherited.Record)
		}
	}
}

func (r *resumption) restoreFilesLocked() {
	for _, inherited := range r.Journal.TakeRecords(journal.KindFile) {
		f, identity := &File{table: r.Table, record: inherited.Record, cache: cacheOutdated}, id.Identity{}
		f.codeRecord(&inherited.Codec, &identity)
		r.lastFileID = max(r.lastFileID, f.ID&^fileIDBit)
		if f.referenceCount = r.GetLookupCount(f.ID); f.referenceCount == 0 {
			r.Journal.Delete(&f.record)
			continue
		}
		if inherited.Counter == uint64(cacheCurrent) {
			f.cache = cacheCurrent
		}
		f.group = r.getGroupLocked(identity)
		f.group.files, r.Files[f.ID] = append(f.group.files, f), f
	}
}

func (r *resumption) restoreHandlesLocked() {
	for _, inherited := range r.Journal.TakeRecords(journal.KindFileHandle) {
		h, fileID := &Handle{record: inherited.Record}, uint64(0)
		r.codeHandle(&inherited.Codec, h, &fileID)
		if h.file = r.Files[fileID]; h.file == nil || r.UnansweredRequestIDs[h.requestID] {
			r.Journal.Delete(&h.record)
			continue
		}
		h.hasLostVersion, h.isDiscarding = inherited.Counter&counterHasLostVersion != 0, inherited.Counter&counterIsDiscarding != 0
		if h.file.openState == nil {
			h.file.openState = new(openState)
		}
		h.file.handles, h.opener.bases.owner.uid, r.Handles[h.id] = append(h.file.handles, h), h.credentials.UID, h
		h.opener.addHandleLocked(h)
	}
	for _, inherited := range r.Journal.TakeRecords(journal.KindReadRanges) {
		pending, handleID := new(reload), uint64(0)
		if pending.codeRecord(&inherited.Codec, &handleID); r.Handles[handleID] == nil {
			r.Journal.Delete(&inherited.Record)
		} else {
			r.Handles[handleID].reload, r.Handles[handleID].reloadRecord = pending, inherited.Record
		}
	}
}

func (r *resumption) closeUnusedFilesLocked() (opened []*File) {
	for _, f := range r.Files {
		if f.openState == nil {
			continue
		}
		if len(f.handles) == 0 {
			f.openState = nil
			f.saveRecordLocked()
			continue
		}
		slices.SortFunc(f.handles, func(first, second *Handle) int { return first.openTime.Compare(second.openTime) })
		opened = append(opened, f)
	}
	return opened
}

func (r *resumption) findFiles(fileIDs []uint64) (files []*File) {
	for _, fileID := range fileIDs {
		if f := r.Files[fileID]; f != nil {
			files = append(files, f)
		}
	}
	return files
}

func (r *resumption) restoreLocksLocked() {
	sessionNames := map[*heldLock]string{}
	for _, inherited := range r.Journal.TakeRecords(journal.KindHeldLock) {
		held, references := &heldLock{record: inherited.Record}, new(lockReferences)
		r.codeLock(&inherited.Codec, held, references)
		if held.handle = r.Handles[references.handleID]; held.handle == nil {
			r.Journal.Delete(&held.record)
			continue
		}
		held.guardedFiles, held.writtenSinceClose = r.findFiles(references.guardedFileIDs), r.findFiles(references.writtenSinceClose)
		group := held.handle.file.group
		if group.locks == nil {
			group.locks = map[lockOwner]*heldLock{}
		}
		group.locks[held.owner], sessionNames[held], held.handle.usesLocks = held, references.session, true
		for _, holder := range held.holders {
			holder.locks, holder.orphanedLocks = append(holder.locks, held), deleteValue(holder.orphanedLocks, held.identity)
		}
		if held.isOfDescription {
			held.examined, r.inheritedLocks = map[*process]bool{}, append(r.inheritedLocks, held)
		}
	}
	sessions := r.Namespace.Locks.UseJournal(r.Journal, func(identity id.Identity, lock filelock.Lock) bool {
		return r.findLockLocked(identity, getOwner(lock)) != nil
	})
	for held, name := range sessionNames {
		// Without a session the lock has expired, or its end has been committed and that request will be repeated. The ring tells.
		if held.session = sessions[held.identity]; held.session == nil {
			held.session = filelock.NewRemoteSession(r.tree.Ring, name, 1)
		} else if current, _ := held.session.GetReference(); current != name {
			held.wasLost = true
		}
	}
	for _, handle := range r.Handles {
		r.resolveLocksLocked(handle.logGuards, handle)
	}
	// A process whose lock was not restored has closed that file, or is closing it.
	for _, p := range r.processes.byID {
		p.orphanedLocks = slices.DeleteFunc(p.orphanedLocks, func(identity id.Identity) bool { return r.groups[identity] != nil && r.groups[identity].locks != nil })
	}
}

func (t *Table) findLockLocked(identity id.Identity, owner lockOwner) *heldLock {
	if group := t.groups[identity]; group != nil {
		return group.locks[owner]
	}
	return nil
}

// resolveLocksLocked replaces the placeholders of codeLockReference by the restored locks. The others become ended locks of handle.
func (t *Table) resolveLocksLocked(locks []*heldLock, handle *Handle) {
	for index, placeholder := range locks {
		if held := t.findLockLocked(placeholder.identity, placeholder.owner); held != nil && !placeholder.isEnded {
			locks[index] = held
		} else {
			placeholder.isEnded, placeholder.handle, placeholder.locker = true, handle, handle.opener
		}
	}
}

func (h *Handle) recordLostWrite(lost *LostWrite) {
	saved, end := &h.file.journalState, lost.Offset+lost.Length
	isSequential := h.isLog && (h.logOffset == lost.Offset || h.logOffset == end)
	lost.IsSkipped = lost.MayBeSkipped && saved.loss <= lossOfLogAppends && h.failure == nil && h.writesLog() && (lost.IsAppend || isSequential)
	if saved.loss, saved.writerHandleID = lossOfWrites, h.id; lost.IsSkipped {
		saved.loss, h.logOffset, saved.appenders = lossOfLogAppends, end, appendMissing(saved.appenders, appender{h.id, lost.ProcessID})
	}
}

// reopenFile completes the state of an open File. unsaved is nil unless its writes were handed over.
func (r *resumption) reopenFile(ctx context.Context, f *File, unsaved *handover) {
	saved := &f.journalState
	node, err := tree.Node{Identity: f.GetIdentity(), Pointer: f.pointer}, error(nil)
	if unsaved != nil {
		node.Root = unsaved.root
	} else {
		node, err = r.loadVersion(ctx, node)
	}
	for _, handle := range f.handles {
		if err == nil {
			err = handle.loadVersions(ctx, node)
		}
	}
	if err != nil {
		node.Root = &version.Root{Identity: node.Identity, Kind: version.KindFile, Sequence: f.sequence, ContentSequence: f.contentSequence}
	}
	r.mu.Lock()
	f.state.Node, f.state.Size, f.state.InodeNumber, f.cache = node, node.Root.Content.Size, f.inodeNumber, cacheCurrent
	f.isUnreadable, saved.hasMoved = err != nil, saved.hasMoved || saved.loss != lossNone
	f.hasOutdatedSize, f.resizeCount = saved.hasMoved, 1 // A lock confirms the kernel's size.
	f.pinVersionLocked()
	for _, held := range f.group.locks {
		if held.handle.file == f && held.contentSequence == f.contentSequence && err == nil {
			held.content = node.Root.Content
		} else if held.handle.file == f {
			held.refreshed = nil
		}
	}
	if unsaved != nil && err == nil {
		r.restoreUnsavedWritesLocked(f, unsaved)
		saved.loss = lossNone
	} else if saved.loss >= lossOfView || err != nil {
		f.failHandlesLocked()
	}
	if saved.loss == lossOfLogAppends {
		for _, lost := range saved.appenders {
			saved.lostAppenders = appendMissing(saved.lostAppenders, lost, appender{processID: lost.processID})
		}
	}
	if saved.loss != lossNone {
		r.failGuardsLocked(append(saved.guards, slices.DeleteFunc(saved.mainThreadGuards, func(guard *heldLock) bool {
			held := r.findLockLocked(guard.identity, guard.owner)
			return held == nil || r.System.MultiplexesThreads(held.locker.id)
		})...))
	}
	r.mu.Unlock()
	if err != nil && !f.pointer.Version.IsZero() {
		r.Logger.Warn("an open file cannot be resumed", "path", f.handles[0].openPath, "error", err)
	}
	if writer := r.Handles[saved.writerHandleID]; writer != nil && !writer.isDiscarding && (saved.loss == lossOfWrites || saved.loss == lossOfLogAppends) {
		writer.listLostWrites()
	}
}

// loadVersions gives the nodes that codeHandle has decoded their roots. shown is that of the handle's File.
func (h *Handle) loadVersions(ctx context.Context, shown tree.Node) (err error) {
	t := h.file.table
	if own := h.ownVersion; !own.Identity.IsZero() && (own.Pointer.Version.IsZero() || own.Pointer.Version == shown.Pointer.Version) {
		h.ownVersion = shown
	} else if !own.Identity.IsZero() {
		h.ownVersion, err = t.loadVersion(ctx, own)
	}
	if h.reload != nil && h.reload.node.Pointer.Version == shown.Pointer.Version {
		h.reload.node = shown
	} else if h.reload != nil {
		var reloadErr error
		if h.reload.node, reloadErr = t.loadVersion(ctx, h.reload.node); reloadErr != nil {
			h.reload = nil // The opener's base stays unconfirmed.
		}
	}
	if output := h.replacedOutput; output != nil {
		var outputErr error
		if output.node, outputErr = t.loadVersion(ctx, output.node); outputErr != nil {
			h.replacedOutput = nil // There is nothing to list.
		}
	}
	return err
}

// failHandlesLocked ends the use of a File whose view is lost, other than its closes. No open joins it.
func (f *File) failHandlesLocked() {
	f.hasLostWrites, f.hasOutdatedSize, f.journalState.hasMoved = true, true, true
	for _, handle := range f.handles {
		if handle.hasLostVersion = true; handle.isWritable() && handle.failure == nil {
			handle.failure = errWritesLost
		}
		if !handle.ownVersion.Exists() {
			handle.ownVersion = tree.Node{}
		}
		if output := handle.replacedOutput; output != nil && !output.node.Exists() {
			handle.replacedOutput = nil
		}
		handle.reload = nil
		handle.saveReloadLocked()
		handle.saveCounterLocked()
	}
}

func (t *Table) failGuardsLocked(placeholders []*heldLock) {
	for _, placeholder := range placeholders {
		switch held := t.findLockLocked(placeholder.identity, placeholder.owner); {
		case held == nil || placeholder.isEnded:
		case held.isWALConnection:
			for connection := range maps.Values(held.handle.file.group.locks) {
				connection.hasFailedWALSave.Store(connection.isWALConnection)
			}
		default:
			held.hasLostWrites = true
		}
	}
}

// takeLostWritesError fails, once, the end of a lock that would have published writes which are lost.
func (t *Table) takeLostWritesError(held *heldLock) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !held.hasLostWrites {
		return nil
	}
	held.hasLostWrites = false
	return errWritesLost
}

// takeLostAppendsError fails the first close or sync by a process whose appends are lost, and its first through each handle
// that has made them.
func (h *Handle) takeLostAppendsError(processID uint32) error {
	f := h.file
	if !h.isWritable() {
		return nil
	}
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	isCaller := func(lost appender) bool {
		return lost.processID == processID && (lost.handleID == h.id || lost.handleID == 0)
	}
	if f.openState == nil || !slices.ContainsFunc(f.journalState.lostAppenders, isCaller) {
		return nil
	}
	f.journalState.lostAppenders = slices.DeleteFunc(f.journalState.lostAppenders, isCaller)
	f.saveRecordLocked()
	return errAppendsLost
}

// hasLostWritesOfLocked reports whether writer or an ancestor has written through a handle that a crash has failed, and has
// not closed that since.
func (f *File) hasLostWritesOfLocked(writer *process) bool {
	return f.openState != nil && f.hasLostWrites && f.hasHandleLocked(func(handle *Handle) bool {
		return handle.hasWritten && !handle.wasClosed && handle.credentials.UID == writer.bases.owner.uid && writer.isOrDescendsFrom(handle.opener)
	})
}

func (h *Handle) listLostWrites() {
	t, path := h.file.table, h.getName().Path
	t.Logger.Warn("the unsaved writes of a file were lost with the previous process", "path", path, "uid", h.credentials.UID)
	draft := t.Namespace.DraftConflict(h.credentials, namespace.SaveRequest{Replaces: h.file.getNode(), Path: path}, namespace.ConflictStopped, tree.Node{})
	if path == h.openPath {
		draft.OpenIndex = h.openIndex
	}
	if err := t.queueConflict(&unlistedConflict{draft: draft, queueTime: time.Now()}, nil); err != nil {
		t.Logger.Warn("an unsaved file cannot be listed as a conflict", "path", path, "error", err)
	}
}
