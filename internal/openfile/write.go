package openfile

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// WriteMode is how a write was made.
type WriteMode uint8

// The write modes.
const (
	WriteAtOffset WriteMode = iota
	// WriteAppending is a write on a descriptor with O_APPEND. Its offset is the kernel's idea of the file's size,
	// unless the call has overridden that flag.
	WriteAppending
	// WriteMapped is a page of a shared mapping. The kernel sends it through any handle that has one, for no process.
	WriteMapped
)

// edit is one change of a file's content.
type edit struct {
	// writer is nil for a change that no process is known to have written.
	writer   *process
	affected byteRange
	// byteCount is how much data it writes.
	byteCount int64
	isMapped  bool
	isAppend  bool
	apply     func(*version.FileEditor) error
	record    func(*changeSet)
}

// beginWrite returns the calling process, with editMu locked.
func (h *Handle) beginWrite(caller Caller) *process {
	t, writer := h.file.table, h.opener
	if caller = h.resolveCaller(caller); caller.ProcessID != 0 && caller.ProcessID != writer.id {
		writer = t.findProcess(caller, true)
	}
	h.file.group.editMu.Lock()
	t.mu.Lock()
	defer t.mu.Unlock()
	h.wasClosed, h.writerThreadID, h.file.kernelSize.writerThreadID = false, caller.ThreadID, caller.ThreadID
	return writer
}

func (h *Handle) isDiscardingWrites() bool {
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	return h.isDiscarding
}

func newWrite(ctx context.Context, writer *process, data []byte, offset int64) edit {
	end := offset + int64(len(data))
	return edit{
		writer: writer, affected: byteRange{offset, end}, byteCount: int64(len(data)),
		apply:  func(editor *version.FileEditor) error { return editor.WriteAt(ctx, data, offset) },
		record: func(changes *changeSet) { changes.recordWrite(offset, end) },
	}
}

func (h *Handle) writeAt(ctx context.Context, writer *process, data []byte, offset int64) error {
	return h.modify(ctx, newWrite(ctx, writer, data, offset))
}

func newTruncation(ctx context.Context, size int64) edit {
	return edit{
		affected: byteRange{size, endOfFile},
		apply:    func(editor *version.FileEditor) error { return editor.Truncate(ctx, size) },
		record:   func(changes *changeSet) { changes.recordTruncation(size) },
	}
}

// Allocate extends the file to cover a range unless keepSize is set, and turns the range into a hole if zero is set.
func (h *Handle) Allocate(ctx context.Context, caller Caller, offset, length int64, zero, keepSize bool) error {
	writer := h.beginWrite(caller)
	defer h.file.group.editMu.Unlock()
	if keepSize && !zero {
		return nil
	}
	if err := h.settleEarlierAppends(ctx); err != nil {
		return err
	}
	size, end := h.getEndOffset(), offset+length
	if keepSize {
		end = min(end, size)
	}
	if !zero {
		offset = end
	}
	if offset >= end && end <= size {
		return nil
	}
	return h.modify(ctx, edit{
		writer: writer, affected: byteRange{min(offset, size), end},
		apply: func(editor *version.FileEditor) error {
			start := offset
			if editor != h.file.editor {
				start = min(offset, size) // The set's own copy may have bytes that another set has cut off.
			}
			if err := editor.ZeroRange(ctx, start, end-start); err != nil || end <= editor.Size() {
				return err
			}
			return editor.Truncate(ctx, end)
		},
		record: func(changes *changeSet) { changes.recordWrite(offset, end) },
	})
}

// CopyRange writes a range of source, which was current at sourceIndex, to offset. Aligned blocks are shared.
func (h *Handle) CopyRange(ctx context.Context, caller Caller, source tree.Node, sourceIndex id.CommitIndex, sourceOffset, offset, length int64) error {
	writer := h.beginWrite(caller)
	isSequential := h.isLog && (offset == h.logOffset || (h.copyEnd > 0 && offset == h.copyEnd))
	if h.copyEnd = 0; isSequential {
		h.copyEnd = offset + length
	}
	err := h.modify(ctx, edit{
		writer: writer, affected: byteRange{offset, offset + length}, byteCount: length,
		apply: func(editor *version.FileEditor) error {
			return editor.CopyRange(ctx, source.Root.Content, sourceOffset, offset, length)
		},
		record: func(changes *changeSet) {
			changes.recordWrite(offset, offset+length)
			changes.addSource(sourceIndex, source.Identity)
		},
	})
	h.file.group.editMu.Unlock()
	return err
}

// modify makes change in the File's view and in the handle's change set. The caller holds editMu.
func (h *Handle) modify(ctx context.Context, change edit) error {
	f := h.file
	if h.failure != nil && !change.isMapped {
		return h.failure
	}
	if err := h.checkFirstSMBChange(ctx, change); err != nil {
		return err
	}
	writer := author{h.opener, h.credentials}
	if change.writer != nil {
		writer.process, h.logOffset = change.writer, -1
	}
	f.endSequentialWrites(change)
	guards, sharedLocks := h.findGuards(writer.process, change.affected)
	if err := h.checkWALConnections(guards); err != nil {
		return err
	}
	var changes *changeSet
	var err error
	if change.isMapped {
		guards, sharedLocks = f.findMappedGuards(), nil
		changes, err = h.prepareMappedChanges(ctx)
	} else {
		err = h.prepareChangeSet(ctx, sharedLocks)
		changes = h.changes
	}
	if err != nil {
		return err
	}
	if changes.author.process == nil || !change.isMapped {
		changes.author = writer
	}
	if changes.writtenBytes += change.byteCount; change.byteCount > 0 && !change.isMapped {
		if err := h.checkQuota(ctx, min(changes.writtenBytes, max(changes.size, change.affected.end))); err != nil {
			return f.failChanges(ctx, changes, err, tree.Node{})
		}
	}
	previousSize := f.editor.Size()
	f.group.waitForCluster(func() {
		if err = change.apply(f.editor); err == nil && changes.editor != nil {
			err = change.apply(changes.editor)
		}
	})
	if err = tree.ClassifyBlockError(err); errkind.Of(err) == errkind.TooLarge || errkind.Of(err) == errkind.Invalid {
		return err // The editor refused the arguments and changed nothing.
	} else if err != nil {
		return f.failChanges(ctx, changes, err, tree.Node{})
	}
	change.record(changes)
	sets := f.listGroupChanges()
	changes.recordOrder(sets, change)
	if err := changes.limitRanges(sets); err != nil {
		return f.failChanges(ctx, changes, err, tree.Node{})
	}
	changes.hasOwnContent, changes.isSuperseded = change.affected != byteRange{0, endOfFile}, false
	h.hasTruncatedToZero = h.hasTruncatedToZero || (change.writer != nil && !changes.hasOwnContent)
	changes.moveEndOffsets(ctx, sets, change, previousSize)
	changes.guards = appendMissing(changes.guards, guards...)
	changes.sharedLocks = appendMissing(changes.sharedLocks, sharedLocks...)
	if change.writer != nil || change.isMapped {
		if changes.markers = changes.markers.recordWrite(guards); change.isMapped {
			changes.markers.removeExcept(nil) // The page may have been written before the lock, or belong to a table that is never synced.
		}
		changes.retention.recordWrite(guards, change.writer != nil && !slices.Contains(changes.writerIDs, change.writer.id))
	}
	if change.writer != nil {
		changes.recordWriter(change.writer)
	}
	if change.writer != nil && change.byteCount > 0 && len(guards) > 0 {
		h.recordSQLiteWrite(changes, guards, change.affected.start)
	}
	if change.writer != nil && change.writer.id != 0 && change.writer.id == h.writerThreadID {
		for _, lock := range guards {
			changes.mainThreadWrites = appendMissing(changes.mainThreadWrites, mainThreadWrite{lock, h.writerThreadID})
		}
	}
	changes.isAbandoned = changes.isAbandoned && change.writer == nil && !change.isMapped
	f.recordModification(h.credentials)
	return nil
}

// endSequentialWrites precedes change. If that writes at an offset of its choice or extends the file, the file is no log,
// and no handle's next write may be moved to its end. The caller holds editMu.
func (f *File) endSequentialWrites(change edit) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if isShortening := change.affected.end == endOfFile && change.affected.start <= f.state.Size; isShortening || change.isAppend {
		return
	}
	for _, handle := range f.handles {
		handle.logOffset = -1
	}
}

// checkQuota fails if a save of byteCount new bytes would, which keeps an endless write from filling the cluster.
func (h *Handle) checkQuota(ctx context.Context, byteCount int64) (err error) {
	h.file.group.waitForCluster(func() { err = h.file.table.Namespace.Policy.CheckWrite(ctx, h.credentials, h.directory, byteCount) })
	return err
}

func appendMissing[Value comparable](values []Value, added ...Value) []Value {
	for _, value := range added {
		if !slices.Contains(values, value) {
			values = append(values, value)
		}
	}
	return values
}

// prepareChangeSet gives the handle a change set: that of the processes which hold one of sharedLocks too, or a new one.
func (h *Handle) prepareChangeSet(ctx context.Context, sharedLocks []id.Identity) (err error) {
	f := h.file
	if err := h.settleEarlierAppends(ctx); err != nil || h.changes != nil {
		return err
	}
	if index := slices.IndexFunc(f.changeSets, func(changes *changeSet) bool { return changes.isSharedThrough(sharedLocks) }); index >= 0 {
		h.changes = f.changeSets[index]
		return nil
	}
	node := f.getNode()
	known := h.getOpenerBase()
	if known.Base == namespace.GetBase(node) && !known.isUnconfirmed && known.ContentSequence > h.base.ContentSequence {
		h.base = known.Base // The opener has read this version through another descriptor.
		if h.ownVersion.Exists() {
			h.ownVersion = node
		}
	}
	if h.isUnchecked && !h.isDiscardingWrites() {
		if err := h.checkOpenerBase(ctx, known, node); err != nil {
			return err
		}
	}
	h.changes, err = f.addChangeSet(ctx, h)
	return err
}

// isSharedThrough reports whether a process that holds locks on the given files takes part in the set.
func (c *changeSet) isSharedThrough(lockedFiles []id.Identity) bool {
	return (!c.isWhole() || c.isWALFile) && slices.ContainsFunc(lockedFiles, func(locked id.Identity) bool { return slices.Contains(c.sharedLocks, locked) })
}
