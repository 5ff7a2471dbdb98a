package openfile

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Appends are live: they are committed within about a second, onto whatever version is current. Their offset is known
// only then, so a read of them commits them first, unless that is slow.
// Except for the exported methods and invalidateReaderPages, everything in this file needs fileGroup.editMu.

const (
	appendDelay = time.Second
	// appendTimeout limits a background commit, during which writes to the file wait.
	appendTimeout = 5 * time.Second
	// Beyond these sizes of one buffer and of all buffers, a write waits for a commit.
	maxAppendBufferBytes = 16 << 20
	maxTotalAppendBytes  = 128 << 20
)

// appendBuffer is the appends that one user, or for a scene one process, has made to a File under the same locks.
type appendBuffer struct {
	data      []byte
	handles   []*Handle
	author    author
	writerIDs []uint32
	appenders []appender
	guards    []*heldLock
	timer     *time.Timer
	// isStalled is set once a commit has failed and will be repeated. wasRead is set once a reader has seen data all the same.
	isStalled bool
	wasRead   atomic.Bool
	// isCached reports that the kernel's pages have some of data.
	isCached bool
	// timeoutErr is the error of a close or sync that has timed out since the last commit. The release then lists the
	// buffer without another wait, during which only memory would have it.
	timeoutErr error

	// After an attempt whose outcome is unknown, the first sentLength bytes are repeated under the same request ID.
	sentLength       int
	mayBeCommitted   bool
	requestID        pointer.RequestID
	releaseRequestID func()
}

func (b *appendBuffer) getLength() int {
	if b == nil {
		return 0
	}
	return len(b.data)
}

// Write writes data, which it does not retain.
func (h *Handle) Write(ctx context.Context, caller Caller, data []byte, offset int64, mode WriteMode) error {
	if mode == WriteMapped {
		h.writeMapped(ctx, data, offset)
		return nil
	}
	f, writer := h.file, h.beginWrite(caller)
	if h.Caching == BypassPages {
		defer f.beginGrowth()()
	}
	previous, _ := f.getView()
	actualOffset, err := h.write(ctx, writer, data, offset, mode)
	if h.Caching != BypassPages {
		f.recordCachedWrite(caller.ThreadID, offset, mode == WriteAppending || offset+int64(len(data)) > previous.Size)
	}
	if h.recordWriteMode(mode); err == nil && mode == WriteAppending && h.Caching != BypassPages {
		f.finalizeCachedAppend(ctx)
	}
	if f.group.editMu.Unlock(); err == nil && isVoidJournalHeader(data, offset) {
		err = h.saveSQLiteCommit(ctx, writer)
	}
	switch {
	case h.Caching == BypassPages:
		f.invalidateReaderPages(min(offset, actualOffset))
	case err != nil, actualOffset != offset:
		// The kernel has cached bytes that were refused or are elsewhere. It may hold those pages locked until this call returns.
		go f.table.Kernel.InvalidatePages(f.ID, min(offset, actualOffset))
	}
	return err
}

// finalizeCachedAppend commits an append that the kernel has cached, because O_APPEND was set after the open, if it can be read there.
// Dropping its pages in the background would race with the next write, and let a reader cache zeros in its place.
func (f *File) finalizeCachedAppend(ctx context.Context) {
	if !f.outdateCacheUnlessRead() && f.hasHandle((*Handle).readsPagesLocked) {
		f.tryCommitAppends(ctx)
	}
	if f.appends != nil {
		f.appends.isCached = true
	}
}

// CheckAppend fails if an append of byteCount bytes is known to fail.
func (h *Handle) CheckAppend(ctx context.Context, byteCount int64) error {
	h.file.group.editMu.Lock()
	defer h.file.group.editMu.Unlock()
	return cmp.Or(h.failure, h.checkQuota(ctx, byteCount))
}

// AppendOrFail appends data whose call has already returned. An error becomes the handle's failure.
func (h *Handle) AppendOrFail(ctx context.Context, caller Caller, data []byte, offset int64) {
	if err := h.Write(ctx, caller, data, offset, WriteAppending); err != nil {
		h.file.group.editMu.Lock()
		defer h.file.group.editMu.Unlock()
		h.failure = cmp.Or(h.failure, classifyFailure(err))
	}
}

// invalidateReaderPages drops the cached pages from offset on, which a write has bypassed.
func (f *File) invalidateReaderPages(offset int64) {
	if !f.outdateCacheUnlessRead() {
		f.table.Kernel.InvalidatePages(f.ID, offset)
	}
}

// outdateCacheUnlessRead makes the next open drop the cached pages, and reports true, if no handle is readable.
func (f *File) outdateCacheUnlessRead() bool {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if f.hasHandleLocked((*Handle).isReadable) {
		return false
	}
	f.cache = cacheOutdated
	return true
}

func (h *Handle) write(ctx context.Context, writer *process, data []byte, offset int64, mode WriteMode) (actualOffset int64, err error) {
	f, length := h.file, int64(len(data))
	if h.failure != nil {
		return offset, h.failure
	}
	followsCopy := h.copyEnd > 0 && offset == h.copyEnd
	h.copyEnd = 0
	// A logger's truncation, allocation or copy must not turn its later appends into unsaved writes.
	if changes := h.changes; changes != nil && ((followsCopy && !changes.isAbandoned) || (mode == WriteAppending && slices.Contains(changes.writerIDs, writer.id))) && h.isLive(writer) {
		if err := f.saveUnlessAbandoned(ctx, changes); err != nil {
			return offset, err
		}
	}
	state, _ := f.getView()
	if mode != WriteAppending && (!h.isLog || h.changes != nil || (offset != h.logOffset && offset != state.Size)) {
		return offset, h.writeAt(ctx, writer, data, offset)
	}
	h.logOffset, f.hasOutdatedSize = offset+length, f.hasOutdatedSize || offset != state.Size
	if h.changes != nil || h.isDiscardingWrites() {
		return state.Size, h.appendToChanges(ctx, writer, data)
	}
	return state.Size, h.append(ctx, writer, data)
}

// appendToChanges adds data to the handle's unsaved writes. The view shows it at its own end.
func (h *Handle) appendToChanges(ctx context.Context, writer *process, data []byte) error {
	f := h.file
	if err := h.settleEarlierAppends(ctx); err != nil {
		return err
	}
	offset := h.getEndOffset()
	change := newWrite(ctx, writer, data, offset)
	if change.isAppend = true; h.changes != nil && offset != f.editor.Size() {
		change.apply = func(editor *version.FileEditor) error {
			if editor == f.editor {
				return editor.WriteAt(ctx, data, editor.Size())
			}
			return editor.WriteAt(ctx, data, offset)
		}
	}
	return h.modify(ctx, change)
}

// isLive reports whether the handle is a logger's, whose changes are published without waiting for a close. A program
// that rewrites a file through a descriptor with O_APPEND at once, after a read or under a lock makes one version.
func (h *Handle) isLive(writer *process) bool {
	if h.isLog || (h.intent.Appends && h.rule == namespace.RuleLog) {
		return true
	}
	guards, _ := h.findGuards(writer, byteRange{})
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	return h.hasAppended && !h.intent.Reads &&
		!slices.ContainsFunc(guards, func(lock *heldLock) bool { return lock.identity == h.file.GetIdentity() || len(lock.exclusive) > 0 })
}

// Truncate sets the size of the file.
func (h *Handle) Truncate(ctx context.Context, caller Caller, size int64) error {
	writer := h.beginWrite(caller)
	change := newTruncation(ctx, size)
	change.writer = writer
	err := h.modify(ctx, change)
	if err == nil && size == 0 && h.isLive(writer) {
		err = h.file.restartLog(ctx, h)
	}
	if h.file.group.editMu.Unlock(); err == nil && size == 0 {
		err = h.saveSQLiteCommit(ctx, writer)
	}
	return err
}

// truncateAtOpen is not a write, so that the opener's close of a duplicate does not publish it.
func (h *Handle) truncateAtOpen(ctx context.Context) error {
	return h.modify(ctx, newTruncation(ctx, 0))
}

func (h *Handle) append(ctx context.Context, writer *process, data []byte) error {
	f, t := h.file, h.file.table
	for _, other := range t.listOpenFiles(f.GetIdentity()) { // Each has its own buffer, and the earlier appends come first.
		if other != f {
			if err := other.settleAppends(ctx); err != nil {
				return err
			}
		}
	}
	if err := f.group.commitEmptyLocked(ctx); err != nil || h.failure != nil {
		return cmp.Or(err, h.failure)
	}
	if err := h.checkQuota(ctx, int64(len(data))); err != nil {
		return err
	}
	guards, _ := h.findGuards(writer, byteRange{})
	if h.rule == namespace.RuleLog { // A job that has lost a lock can still report that in a log which it opened earlier.
		guards = slices.DeleteFunc(guards, func(guard *heldLock) bool { return !slices.Contains(h.logGuards, guard) })
	}
	if h.rule != namespace.RuleLog || len(guards) > 0 {
		if _, err := t.findLockSession(writer, nil); err != nil {
			return err
		}
	}
	t.mu.Lock()
	isTotalExceeded := t.appendBytes > maxTotalAppendBytes
	t.mu.Unlock()
	if pending := f.appends; pending != nil && (isTotalExceeded || len(pending.data) >= maxAppendBufferBytes ||
		pending.author.credentials.UID != h.credentials.UID || (h.rule == namespace.RuleScene && pending.author.process != writer) ||
		!slices.Equal(pending.guards, guards)) {
		// A failure concerns this handle only if it has appends in the buffer, or if the buffer is still there.
		if err := f.saveAppends(ctx); f.appends != nil || h.failure != nil {
			return err
		}
	}
	if f.editor != nil {
		if err := f.editor.WriteAt(ctx, data, f.editor.Size()); err != nil {
			return tree.ClassifyBlockError(err)
		}
	}
	if f.appends == nil {
		f.appends = &appendBuffer{guards: guards}
		f.scheduleAppends()
	}
	pending := f.appends
	pending.data, pending.author = append(pending.data, data...), author{writer, h.credentials}
	pending.handles, pending.writerIDs = appendMissing(pending.handles, h), appendMissing(pending.writerIDs, writer.id)
	pending.appenders = appendMissing(pending.appenders, appender{h.id, writer.id})
	if h.hasAppended = true; h.replacedOutput != nil {
		h.replacedOutput.lastWriterID = writer.id
	}
	t.countAppendBytes(len(data))
	f.recordModification(h.credentials)
	return nil
}

func (t *Table) countAppendBytes(difference int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.appendBytes += difference
}

// scheduleAppends commits the buffer in the background, and repeats that through an outage.
func (f *File) scheduleAppends() {
	opened, pending, t := f.openState, f.appends, f.table
	pending.timer = time.AfterFunc(appendDelay, func() {
		f.group.editMu.Lock()
		defer f.group.editMu.Unlock()
		if opened.appends != pending || t.lifetime.Err() != nil {
			return
		}
		ctx, cancel := context.WithTimeout(t.lifetime, appendTimeout)
		defer cancel()
		path := pending.handles[0].getName().Path
		if err := f.saveAppends(ctx); err != nil {
			t.Logger.Warn("committing appends failed", "path", path, "error", err)
		}
		if f.appends == pending {
			pending.timer.Reset(appendDelay)
		}
	})
}

// settleAppends is saveAppends for a caller that needs only an empty buffer.
func (f *File) settleAppends(ctx context.Context) error {
	if err := f.saveAppends(ctx); f.appends != nil {
		return err
	}
	return nil
}

// settleEarlierAppends precedes a change through the handle, which the appends in its File's buffer must not follow, nor its
// user's in that of another File. A commit of anyone else's would only make the change stale.
func (h *Handle) settleEarlierAppends(ctx context.Context) error {
	t := h.file.table
	for _, file := range t.listOpenFiles(h.file.GetIdentity()) {
		t.mu.Lock()
		isOwn := file.appends != nil && file.appends.author.actsForLocked(h.opener, h.credentials.UID, h.rule)
		t.mu.Unlock()
		if isOwn && file != h.file {
			if err := file.settleAppends(ctx); err != nil {
				return err
			}
		}
	}
	return h.file.settleAppends(ctx)
}

// lockForReading takes editMu and commits the appends. After a slow or failed commit the reader finds the appends
// still in the buffer. The caller calls unlock.
func (f *File) lockForReading(ctx context.Context) (unlock func()) {
	isExclusive, unlock := f.group.editMu.lockOrShare()
	if isExclusive {
		f.tryCommitAppends(ctx)
	}
	return unlock
}

func (f *File) tryCommitAppends(ctx context.Context) {
	if f.appends == nil || f.appends.isStalled {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, slowCommitDelay)
	defer cancel()
	_ = f.saveAppends(ctx) // The handles that appended report a failure.
}

// readAppends returns the part of a read that lies in the buffer of a File without an editor. If another workstation's
// append commits first, the File keeps this view, and diverges.
func (f *File) readAppends(offset int64, length int) []byte {
	pending := f.appends
	start := offset - f.getNode().Root.Content.Size
	end := min(start+int64(length), int64(pending.getLength()))
	if start = max(start, 0); start >= end {
		return nil
	}
	pending.wasRead.Store(true)
	return slices.Clone(pending.data[start:end])
}

// saveAppends commits the buffer. It keeps the buffer after an error that a later attempt can overcome.
func (f *File) saveAppends(ctx context.Context) error {
	for f.appends != nil {
		pending := f.appends
		if pending.sentLength == 0 {
			pending.sentLength, pending.mayBeCommitted = len(pending.data), false
			pending.requestID, pending.releaseRequestID = f.table.tree.Ring.NewRequestID()
		}
		saved, previous, err := f.commit(ctx, save{
			handle: pending.handles[0], author: pending.author, guards: pending.guards, isAppend: true,
			update: namespace.ContentUpdate{RequestID: pending.requestID, GetContent: func(change *namespace.Change, current tree.Node) (version.Content, error) {
				return appendContent(ctx, change.NewFileEditor(current.Root.Content), pending.data[:pending.sentLength])
			}},
		})
		if _, isDuplicate := errors.AsType[*pointer.DuplicateError](err); isDuplicate {
			saved, err = f.table.loadCurrent(ctx, f.GetIdentity())
			previous = tree.Node{}
		}
		switch kind := errkind.Of(err); kind {
		case errkind.None:
			f.followSavedAppend(ctx, saved)
			f.finishAppends(ctx, saved, previous)
		case errkind.Stale, errkind.LockLost, errkind.CheckedOut, errkind.QuotaExceeded:
			if pending.mayBeCommitted {
				err = errkind.OutcomeUnknown.Errorf("an earlier attempt may have committed the appends, and their repetition was refused: %w", err)
			}
			return f.failAppends(ctx, err, previous)
		default:
			pending.isStalled, pending.mayBeCommitted = true, pending.mayBeCommitted || kind == errkind.OutcomeUnknown
			return err
		}
	}
	return nil
}

func appendContent(ctx context.Context, editor *version.FileEditor, data []byte) (content version.Content, err error) {
	defer editor.Close()
	if err = editor.WriteAt(ctx, data, editor.Size()); err == nil {
		content, err = editor.Flush(ctx)
	}
	return content, tree.ClassifyBlockError(err)
}

// finishAppends removes the sent bytes from the buffer. saved has them, and previous is the version that it replaced.
func (f *File) finishAppends(ctx context.Context, saved, previous tree.Node) {
	state, _ := f.getView()
	isConsecutive := previous.Exists() && previous.Root.ContentSequence == state.Node.Root.ContentSequence
	follows := isConsecutive && !f.isDiverged()
	if !isConsecutive && f.editor == nil && saved.Exists() && !f.appends.wasRead.Load() {
		follows = !f.hasHandle((*Handle).isReadable) || f.table.isExtension(ctx, state.Node, saved)
	}
	if !follows {
		f.showAppendsInEditor(ctx)
		saved = tree.Node{}
	}
	f.removeAppends(f.appends.sentLength)
	if f.updateView(saved, !follows); !isConsecutive && follows {
		f.recordExtension()
		f.announceMove(state)
	}
}

// showAppendsInEditor keeps the view as it is, for appends that are about to leave the buffer.
func (f *File) showAppendsInEditor(ctx context.Context) {
	if f.editor == nil {
		f.editor = f.newEditor(f.getNode().Root.Content)
		if err := f.editor.WriteAt(ctx, f.appends.data, f.editor.Size()); err != nil {
			f.table.Logger.Warn("showing appends to the readers of an older version failed", "error", err)
		}
	}
}

func (f *File) removeAppends(length int) {
	pending := f.appends
	if pending.releaseRequestID != nil {
		pending.releaseRequestID()
	}
	f.table.countAppendBytes(-length)
	if pending.data, pending.sentLength, pending.timeoutErr = pending.data[length:], 0, nil; len(pending.data) == 0 {
		pending.timer.Stop()
		f.appends = nil
	}
}

// failAppends lists the buffer as a conflict, and fails its handles.
func (f *File) failAppends(ctx context.Context, cause error, winner tree.Node) error {
	pending := f.appends
	f.showAppendsInEditor(ctx)
	written := rangeSet{{max(f.editor.Size()-int64(len(pending.data)), 0), f.editor.Size()}}
	f.removeAppends(len(pending.data))
	f.updateView(tree.Node{}, true)
	if !slices.ContainsFunc(pending.handles, func(handle *Handle) bool { return !handle.isDiscardingWrites() }) {
		return nil
	}
	cause = classifyFailure(cause)
	unsaved := unsavedContent{handle: pending.handles[0], author: pending.author, editor: f.editor, written: written, winner: winner, reason: getReason(cause)}
	cause = f.keepContent(ctx, unsaved, cause)
	for _, handle := range pending.handles {
		handle.failure = cause
	}
	return cause
}

// restartLog commits the truncation of a log at once, so that everything after it is an append.
func (f *File) restartLog(ctx context.Context, handle *Handle) error {
	handle.changes.restartsLog = true
	handle.changes.ignoresBase = handle.rule == namespace.RuleLog && !handle.getOpenerBase().isKnown()
	return f.saveChanges(ctx, handle.changes)
}
