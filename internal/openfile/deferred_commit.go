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
// becomes a descriptor of that file, as if the open had found it; or the file is discarded and its handle fails.

var errReservationLost = errkind.LockLost.Errorf("another workstation created the name while this one was paused or cut off")

// commitEmpty ends the deferral, if that has not happened.
func (d *deferredCreate) commitEmpty(ctx context.Context) error {
	if <-d.opened; d.handle == nil {
		return nil
	}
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
	if credentials.LockSession, err = t.findLockSession(a.process, slices.Concat(d.guards, guards)); err == nil {
		f.group.commitCount.Add(1)
		file.IsReserved = d.reservation != nil
		created, err = t.Namespace.CommitFile(ctx, &credentials, d.name.getEntry(), file)
		f.group.commitCount.Add(1)
	}
	switch errkind.Of(err) {
	case errkind.Exists:
		return tree.Node{}, d.adoptExistingFile(ctx)
	case errkind.NotFound:
		d.discard(errkind.Stale.Errorf("stale update refused: the directory was removed after the file was opened"))
	case errkind.Stale: // An attempt whose outcome was unknown has committed, and the file has been moved.
		current, err := t.loadCommitted(ctx, f.GetIdentity())
		if current.Exists() {
			d.adopt(current)
		}
		return tree.Node{}, err
	case errkind.LockLost, errkind.CheckedOut, errkind.QuotaExceeded:
		d.discard(err)
	}
	return created, err
}

// adoptExistingFile handles a name that was found in use.
func (d *deferredCreate) adoptExistingFile(ctx context.Context) error {
	f := d.handle.file
	current, err := f.table.loadName(ctx, d.name)
	if err != nil && errkind.Of(err) != errkind.NotFound {
		return err
	}
	switch {
	case current != nil && current.node.Identity == f.GetIdentity():
		d.adopt(current.node) // An attempt whose outcome was unknown has committed.
	case d.reservation != nil:
		d.discard(errReservationLost)
	case current == nil || !current.node.Exists():
		d.discard(namespace.NewStaleError(tree.Node{}))
	case !d.mayAdopt(ctx, current.node) || !d.adopt(current.node):
		d.discard(namespace.NewStaleError(current.node))
	}
	return nil
}

// mayAdopt reports whether the creator's open would have succeeded on existing. In a sticky directory that depends on
// fs.protected_regular, which only the kernel applies.
func (d *deferredCreate) mayAdopt(ctx context.Context, existing tree.Node) bool {
	h, root := d.handle, existing.Root
	if root.Kind != version.KindFile || h.credentials.CheckAccess(root, Intent{Reads: h.intent.Reads, Writes: true}.GetAccess()) != nil {
		return false
	}
	directory, _ := h.file.table.loadCommitted(ctx, d.name.Directory)
	return directory.Exists() && !namespace.IsProtectedFile(directory, existing, h.credentials.UID)
}

// adopt makes the File one of existing. If that has content, the File is at an empty version before it, so that a lock
// moves it and a save is stale. It reports false if the kernel has another inode for existing.
func (d *deferredCreate) adopt(existing tree.Node) bool {
	f, t := d.handle.file, d.handle.file.table
	t.mu.Lock()
	if previous := f.GetIdentity(); existing.Identity != previous {
		if t.groups[existing.Identity] != nil {
			t.mu.Unlock()
			return false
		}
		delete(t.groups, previous)
		t.groups[existing.Identity] = f.group
		f.group.adoptedIdentity.Store(new(existing.Identity))
		f.chooseInodeNumberLocked()
		f.state.InodeNumber = f.inodeNumber
	}
	t.mu.Unlock()
	if existing.Root.Content.Size > 0 {
		root := *existing.Root
		root.Sequence, root.ContentSequence, root.Content = 0, 0, version.Content{}
		existing = tree.Node{Identity: existing.Identity, Root: &root}
	}
	d.moveTo(existing)
	t.Kernel.InvalidateAttributes(f.ID)
	return true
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
	h.failure = cmp.Or(h.failure, cause)
	t.takeUnsavedMarker(namespace.GetBase(f.getNode()))
	t.mu.Lock()
	defer t.mu.Unlock()
	if f.state.IsUnlinked = true; d.reservation != nil {
		h.opener.lostReservations = append(h.opener.lostReservations, h)
	}
	d.endLocked()
}

func (d *deferredCreate) endLocked() {
	h, t := d.handle, d.handle.file.table
	h.file.group.deferred, h.opener.reservations = nil, deleteValue(h.opener.reservations, d)
	if delete(t.deferredCreates[d.name.Directory], d.name.Name); len(t.deferredCreates[d.name.Directory]) == 0 {
		delete(t.deferredCreates, d.name.Directory)
	}
	t.deferredCount.Add(-1)
	d.reservation.End()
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
	file.Root.Content, file.Root.ModifyTime, file.Root.AccessTime = content, state.ModifyTime, cmp.Or(state.AccessTime, file.Root.AccessTime)
	saved, err := d.commitFile(ctx, changes.author, changes.guards, file)
	switch {
	case saved.Exists():
		f.recordSave(save{handle: changes.handle, author: changes.author, guards: changes.guards}, namespace.GetBase(state.Node), saved)
		f.finishChanges(ctx, changes, saved, true, true)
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
	if h.failure != nil && caller.ProcessID == h.opener.id {
		h.endLostReservation()
	}
}

// releaseCreated discards a deferred file whose creator was killed, and commits any other.
func (h *Handle) releaseCreated(ctx context.Context) error {
	defer h.endLostReservation()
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

func (h *Handle) endLostReservation() {
	if h.intent.IsExclusive {
		h.file.table.mu.Lock()
		defer h.file.table.mu.Unlock()
		h.opener.lostReservations = deleteValue(h.opener.lostReservations, h)
	}
}

// hasLostReservationLocked reports whether p or an ancestor has a file open whose exclusive create has failed after all.
func (p *process) hasLostReservationLocked() bool {
	return p != nil && (len(p.lostReservations) > 0 || p.parent.hasLostReservationLocked())
}
