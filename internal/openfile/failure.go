package openfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Each save that fails is listed as a conflict, with its content where the cluster can store that.

// flushTimeout limits the storing of content whose save has used up its caller's time.
const flushTimeout = 5 * time.Second

var errWriterKilled = errkind.Unavailable.Errorf("a process that wrote to the file died of a signal, so the file was not saved")

// unsavedContent is the content of a File that is to be listed.
type unsavedContent struct {
	handle      *Handle
	author      author
	editor      *version.FileEditor // nil for a new file without writes
	written     rangeSet            // of editor
	sourceIndex id.CommitIndex
	reason      namespace.ConflictReason
	winner      tree.Node

	sourceIdentities []id.Identity
	hasMappedWrites  bool
}

// classifyFailure returns the error that a handle reports from now on.
func classifyFailure(err error) error {
	if errkind.Of(err) == errkind.Canceled {
		// EINTR would invite a retry, which cannot succeed.
		return errkind.Unavailable.Errorf("the write was interrupted: %w", err)
	}
	return err
}

func getReason(err error) namespace.ConflictReason {
	switch errkind.Of(err) {
	case errkind.Stale:
		return namespace.ConflictStale
	case errkind.LockLost:
		return namespace.ConflictLockLost
	case errkind.CheckedOut:
		return namespace.ConflictCheckedOut
	case errkind.QuotaExceeded:
		return namespace.ConflictQuota
	case errkind.NoSpace:
		return namespace.ConflictNoSpace
	case errkind.AccessDenied, errkind.NotPermitted:
		return namespace.ConflictDenied
	}
	return namespace.ConflictFailed
}

// failChanges lists changes, which lost to winner if that exists, and fails their handles. It returns their error. The
// caller holds editMu.
func (f *File) failChanges(ctx context.Context, changes *changeSet, cause error, winner tree.Node) error {
	cause = classifyFailure(cause)
	if errkind.Of(cause) != errkind.Stale {
		winner = tree.Node{}
	}
	return f.keepChanges(ctx, changes, getReason(cause), cause, winner)
}

// abandonChanges is failChanges for writes that nobody has acknowledged.
func (f *File) abandonChanges(ctx context.Context, changes *changeSet, reason namespace.ConflictReason) {
	if changes.handle.isDiscardingWrites() {
		f.dropChanges(changes)
		return
	}
	cause := errkind.Unavailable.Errorf("the writes were not saved (%s)", reason)
	_ = f.keepChanges(ctx, changes, reason, cause, tree.Node{}) // It logs that.
}

func (f *File) keepChanges(ctx context.Context, changes *changeSet, reason namespace.ConflictReason, cause error, winner tree.Node) error {
	changes.failWALConnections()
	cause = f.keepContent(ctx, unsavedContent{
		handle: changes.handle, author: changes.author, editor: cmp.Or(changes.editor, f.editor), reason: reason, winner: winner,
		written: changes.written, sourceIndex: changes.sourceIndex, sourceIdentities: changes.sourceIdentities, hasMappedWrites: changes.hasMappedWrites,
	}, cause)
	for _, handle := range f.getHandles() {
		if handle.changes == changes || (changes.hasMappedWrites && !changes.isAbandoned && handle.isReadWrite() && handle.failure == nil) {
			handle.failure = cause
		}
	}
	f.dropChanges(changes)
	return cause
}

// keepContent logs and lists unsaved, in the background if the cluster does not answer. It returns cause with the outcome.
func (f *File) keepContent(ctx context.Context, unsaved unsavedContent, cause error) error {
	t, path, source := f.table, unsaved.handle.getName().Path, unsaved.editor
	unsaved.handle.isFailureUnlisted = false
	t.Logger.Warn("a file was not saved", "path", path, "uid", unsaved.author.credentials.UID, "reason", unsaved.reason, "error", cause)
	request := namespace.SaveRequest{Replaces: f.getNode(), Path: path, SourceIdentities: unsaved.sourceIdentities}
	conflict := &unlistedConflict{sourceIndex: unsaved.sourceIndex, written: unsaved.written}
	if conflict.draft = t.Namespace.DraftConflict(unsaved.author.credentials, request, unsaved.reason, unsaved.winner); source != nil {
		conflict.draft.Size = source.Size()
	}
	if path == unsaved.handle.openPath {
		conflict.draft.OpenIndex = unsaved.handle.openIndex
	}
	if conflict.draft.Size == 0 && (unsaved.reason == namespace.ConflictKilled || unsaved.reason == namespace.ConflictStopped) {
		return cause // Nobody has asked for a save, and no byte is lost.
	}
	defer f.group.editMu.shareAfter(0)()
	// No quota has bounded the writes of a mapping, so they are kept only while it refuses no write at once.
	if unsaved.hasMappedWrites && unsaved.reason == namespace.ConflictQuota &&
		t.Namespace.Policy.CheckWrite(ctx, unsaved.author.credentials, unsaved.handle.directory, 0) != nil {
		source = nil
	}
	if source != nil {
		flushContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), flushTimeout)
		defer cancel()
		if content, err := source.Flush(flushContext); err == nil {
			conflict.content, conflict.upload = content, f.upload
		} else if errors.Is(err, version.ErrLost) && errors.Is(t.Namespace.CheckUnpurged(flushContext, conflict.draft), namespace.ErrBasePurged) {
			copyContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), namespace.DefaultTimeout)
			defer cancel()
			if kept, err := t.commitWrittenBytes(copyContext, conflict, source); err == nil {
				return namespace.DescribeKeptContent(cause, kept, nil)
			}
		}
	}
	isOutage := unsaved.reason == namespace.ConflictFailed && isTransient(cause)
	if isFlushed := source == nil || conflict.upload != nil; !isOutage && (isFlushed || unsaved.reason == namespace.ConflictNoSpace) {
		kept, err := t.listConflict(context.WithValue(ctx, pointer.OutagePolicyKey{}, pointer.FailInOutage), conflict)
		if err == nil && kept.IsZero() {
			return fmt.Errorf("%w; `pumalo conflicts` lists the save without its content", cause)
		} else if !isTransient(err) {
			return namespace.DescribeKeptContent(cause, kept, err)
		}
	}
	return t.deferListing(conflict, source, cause)
}

// deferListing is queueConflict that returns cause with the outcome.
func (t *Table) deferListing(conflict *unlistedConflict, source *version.FileEditor, cause error) error {
	if err := t.queueConflict(conflict, source); err != nil {
		return namespace.DescribeKeptContent(cause, id.Version{}, err)
	}
	return fmt.Errorf("%w; `pumalo conflicts` will list the save once the cluster answers", cause)
}

func isTransient(err error) bool {
	kind := errkind.Of(err)
	return kind == errkind.Unavailable || kind == errkind.OutcomeUnknown || kind == errkind.Overloaded || kind == errkind.Canceled
}

// markUnsaved records whether the empty content file has writes that were meant to be its first save.
func (t *Table) markUnsaved(file namespace.Base, isUnsaved bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.processes.unsavedFiles.setMarker(getContentKey(file.Identity), file, isUnsaved)
}

// takeUnsavedMarker removes the marker of file, and reports whether there was one.
func (t *Table) takeUnsavedMarker(file namespace.Base) bool {
	t.mu.Lock()
	wasUnsaved := t.processes.unsavedFiles.getContent(file.Identity).isKnown()
	t.mu.Unlock()
	t.markUnsaved(file, false)
	return wasUnsaved
}

// findFailedSave returns the empty content of a file whose first save has failed, or zero.
func (t *Table) findFailedSave(identity id.Identity) namespace.Base {
	t.mu.Lock()
	defer t.mu.Unlock()
	if group := t.groups[identity]; group != nil {
		for _, file := range group.files {
			if file.openState != nil && file.view == viewEdited {
				return namespace.Base{}
			}
		}
	}
	return t.processes.unsavedFiles.getContent(identity).Base
}
