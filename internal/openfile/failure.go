package openfile

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Content that is not published is listed as a conflict, where the cluster can store it.

const (
	// flushTimeout limits the storing of content whose save has used up its caller's time.
	flushTimeout = 5 * time.Second
	// Content is listed after an outage of up to keepTimeout.
	keepTimeout       = 10 * time.Minute
	keepRetryInterval = 2 * time.Second
)

var errWriterKilled = errkind.Unavailable.Errorf("a process that wrote to the file died of a signal, so the file was not saved")

// unsavedContent is the content of a File that is to be listed.
type unsavedContent struct {
	handle      *Handle
	author      author
	content     version.Content
	sourceIndex id.CommitIndex
	reason      namespace.ConflictReason
	winner      tree.Node

	sourceIdentities []id.Identity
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
	err := f.keepChanges(ctx, changes, reason, errkind.Unavailable.Errorf("the writes were not saved (%s)", reason), tree.Node{})
	f.table.Logger.Warn("a file was not saved", "path", changes.handle.getName().Path, "error", err)
}

func (f *File) keepChanges(ctx context.Context, changes *changeSet, reason namespace.ConflictReason, cause error, winner tree.Node) error {
	flushContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), flushTimeout)
	defer cancel()
	if content, err := f.flushChanges(flushContext, changes); err == nil {
		cause = f.keepContent(ctx, unsavedContent{changes.handle, changes.author, content, changes.sourceIndex, reason, winner, changes.sourceIdentities}, cause)
	}
	for _, handle := range f.getHandles() {
		if handle.changes == changes {
			handle.failure = cause
		}
	}
	f.dropChanges(changes)
	return cause
}

// keepContent lists unsaved, in the background if the cluster does not answer. It returns cause with the outcome.
func (f *File) keepContent(ctx context.Context, unsaved unsavedContent, cause error) error {
	if unsaved.content.Size == 0 || errkind.Of(cause) == errkind.QuotaExceeded { // A conflict would take the space that was refused.
		return cause
	}
	t, upload := f.table, f.upload
	request := namespace.SaveRequest{Replaces: f.getNode(), Content: unsaved.content, Upload: upload, SourceIndex: unsaved.sourceIndex, Path: unsaved.handle.getName().Path,
		SourceIdentities: unsaved.sourceIdentities}
	keep := func(ctx context.Context) (id.Version, error) {
		return t.Namespace.KeepUnsavedContent(ctx, unsaved.author.credentials, request, unsaved.reason, unsaved.winner)
	}
	if unsaved.reason != namespace.ConflictFailed {
		kept, err := keep(ctx)
		if cause = namespace.DescribeKeptContent(cause, kept, err); !isTransient(err) {
			return cause
		}
	}
	upload.retain()
	go func() {
		defer upload.release()
		ctx, cancel := context.WithTimeout(t.lifetime, keepTimeout)
		defer cancel()
		for upload.Wait(ctx) == nil {
			if _, err := keep(ctx); !isTransient(err) || !goroutine.Sleep(ctx, keepRetryInterval) {
				return
			}
		}
	}()
	return cause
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
