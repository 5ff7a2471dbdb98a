package openfile

import (
	"cmp"
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A deferred create ends in one of three ways: its name is committed; someone else has created the name, and the File
// adopts that file (deferred_adoption.go); or the file is discarded and its handle fails.

var errDiscarded = errkind.Stale.Errorf("the new file was discarded, because its first save failed or its writer was killed")

// commitEmpty ends the deferral, if that has not happened.
func (d *deferredCreate) commitEmpty(ctx context.Context) error {
	group, t := d.handle.file.group, d.handle.file.table
	t.mu.Lock()
	isDeferred := group.deferred == d
	t.mu.Unlock()
	if !isDeferred {
		return nil // The holder of editMu may now be waiting for the caller's own file.
	}
	group.editMu.Lock()
	defer group.editMu.Unlock()
	return group.commitEmptyLocked(ctx)
}

// commitEmptyLocked is commitEmpty under editMu. The file is still deferred after an error, and only then: a refusal is
// left for the creator's handle to report.
func (g *fileGroup) commitEmptyLocked(ctx context.Context) error {
	d := g.deferred
	if d == nil {
		return nil
	}
	f := d.handle.file
	created, err := d.commitFile(ctx, author{d.handle.opener, d.handle.credentials}, nil, namespace.DeferredFile{Root: *f.getNode().Root})
	switch {
	case g.deferred == nil:
		return nil
	case err != nil:
		return err
	}
	d.moveTo(created)
	return nil
}

// commitFile commits the name. If that is taken or can never be committed, it ends the deferral and returns a node that
// does not exist. Otherwise the caller ends it.
func (d *deferredCreate) commitFile(ctx context.Context, a author, guards []*heldLock, file namespace.DeferredFile) (created tree.Node, err error) {
	f, credentials := d.handle.file, *a.credentials
	t := f.table
	credentials.LockSession, err = t.findLockSession(a.process, slices.Concat(d.guards, guards))
	for err == nil && !created.Exists() && f.group.deferred == d {
		created, err = d.attemptCommit(ctx, &credentials, file)
	}
	switch errkind.Of(err) {
	case errkind.Stale, errkind.LockLost, errkind.CheckedOut, errkind.QuotaExceeded, errkind.AccessDenied:
		d.discard(err)
	case errkind.OutcomeUnknown:
		d.mayBeCommitted = true
	}
	return created, err
}

// attemptCommit returns neither a node nor an error if it has ended the deferral, or if the commit is to be repeated.
func (d *deferredCreate) attemptCommit(
	ctx context.Context, credentials *namespace.Credentials, file namespace.DeferredFile,
) (tree.Node, error) {
	f, t := d.handle.file, d.handle.file.table
	var created tree.Node
	var commitErr error
	f.group.commitCount.Add(1)
	f.group.waitForCluster(func() { created, commitErr = t.Namespace.CommitFile(ctx, credentials, d.name.getEntry(), file) })
	f.group.commitCount.Add(1)
	switch errkind.Of(commitErr) {
	case errkind.None:
		return created, nil
	case errkind.Exists:
		return tree.Node{}, d.adoptExistingFile(ctx, credentials)
	case errkind.NotFound:
		if hasMoved, err := d.recreateDirectory(ctx, credentials); hasMoved || err != nil {
			return tree.Node{}, err
		}
	case errkind.Stale: // An attempt whose outcome was unknown has committed, and the file has been moved.
		if current, err := t.loadCommitted(ctx, f.GetIdentity()); err != nil {
			return tree.Node{}, err
		} else if current.Exists() {
			d.adopt(current)
			return tree.Node{}, nil
		}
	}
	return tree.Node{}, commitErr
}

// moveTo ends the deferral at node, which is empty, and gives everyone who knew the uncommitted file that base.
func (d *deferredCreate) moveTo(node tree.Node) {
	f, t := d.handle.file, d.handle.file.table
	previous, next := namespace.GetBase(f.getNode()), namespace.GetBase(node)
	wasUnsaved := t.takeUnsavedMarker(previous)
	t.markUnsaved(next, wasUnsaved)
	t.mu.Lock()
	defer t.mu.Unlock()
	f.setVersionLocked(node)
	for _, handle := range f.handles {
		if handle.base == previous {
			handle.base = next
		}
		if handle.ownVersion.Exists() {
			handle.ownVersion = node
		}
	}
	for _, changes := range f.changeSets {
		changes.base = next
	}
	for _, p := range t.processes.byID {
		if known := p.bases.getContent(previous.Identity); known.Base == previous {
			known.Base = next
			p.bases.set(d.name, known, d.handle.rule == namespace.RuleScene)
		}
	}
	d.endLocked()
}

// discard ends the deferral without a file. If cause is not nil, the creator's handle reports it from now on.
func (d *deferredCreate) discard(cause error) {
	h, f, t := d.handle, d.handle.file, d.handle.file.table
	if h.failure == nil && cause != nil {
		h.failure, h.isFailureUnlisted = cause, true
	}
	t.takeUnsavedMarker(namespace.GetBase(f.getNode()))
	t.mu.Lock()
	defer t.mu.Unlock()
	f.state.IsUnlinked, f.group.discardCause = true, cmp.Or(h.failure, errDiscarded)
	d.endLocked()
}

func (d *deferredCreate) endLocked() {
	d.handle.file.group.deferred = nil
	d.removeNameLocked()
	d.handle.file.table.deferredCount.Add(-1)
}

// saveDeferred commits a deferred file with content, which is its view and has only changes. It reports whether it did. If
// it did not and there is no error, the file is no longer deferred. The caller holds editMu.
func (f *File) saveDeferred(ctx context.Context, changes *changeSet, content version.Content) (isSaved bool, err error) {
	d := f.group.deferred
	if changes.editor != nil || f.isDiverged() {
		return false, f.group.commitEmptyLocked(ctx)
	}
	state, _ := f.getView()
	file := namespace.DeferredFile{Root: *state.Node.Root, Upload: f.upload, SourceIndex: changes.sourceIndex, SourceIdentities: changes.sourceIdentities}
	modifyTime, _ := state.getSavedTimes()
	file.Root.Content, file.Root.ModifyTime = content, cmp.Or(modifyTime, f.table.tree.Now())
	file.Root.AccessTime = cmp.Or(state.AccessTime, file.Root.AccessTime)
	saved, err := d.commitFile(ctx, changes.author, changes.guards, file)
	switch {
	case saved.Exists():
		f.recordSave(changes.newSave(), namespace.GetBase(state.Node), saved)
		f.finishChanges(ctx, changes, content, saved, true, true)
		f.table.mu.Lock()
		defer f.table.mu.Unlock()
		d.endLocked()
		return true, nil
	case f.group.deferred != nil:
		d.discard(nil) // The failure of the save follows.
	}
	return false, cmp.Or(d.handle.failure, err)
}

// acknowledgeCreate commits a deferred file that the handle has created, at a close, sync or release. After a failure
// the file is gone. The caller holds editMu.
func (h *Handle) acknowledgeCreate(ctx context.Context) {
	if d := h.file.group.deferred; d != nil && d.handle == h {
		if err := cmp.Or(h.failure, ctx.Err()); err != nil {
			d.discard(classifyFailure(err))
		} else if err := h.file.group.commitEmptyLocked(ctx); err != nil {
			d.discard(classifyFailure(err))
		}
	}
}

// closeCreated is the part of Close that concerns the name, for a caller that is the creator or a writer.
func (h *Handle) closeCreated(ctx context.Context, caller Caller) {
	t := h.file.table
	if d := h.file.group.deferred; d != nil && d.handle == h {
		if d.wasKilled = t.System.WasKilled(caller.ThreadID); !d.wasKilled {
			h.acknowledgeCreate(ctx)
		}
	}
}

// releaseCreated discards a deferred file whose creator was killed, and commits any other.
func (h *Handle) releaseCreated(ctx context.Context) error {
	d := h.file.group.deferred
	switch {
	case d == nil || d.handle != h:
		return nil
	case d.wasKilled || !h.hadDescriptor || h.file.isDiverged():
		d.discard(nil)
		return nil
	}
	h.acknowledgeCreate(ctx)
	return h.failure
}
