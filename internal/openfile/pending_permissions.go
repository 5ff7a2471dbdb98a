package openfile

import (
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// tar and cp create a file exclusively, write it, and then set its owner and mode. Such a change commits with the first content,
// unless it removes someone's access. See journal/deferred-creates.md.

// pendingPermissions is a change of owner and mode that only its File shows. It is immutable.
type pendingPermissions struct {
	credentials *namespace.Credentials
	apply       namespace.AttributeEdit
	// savedSequence is that of the version which has the change, or zero.
	savedSequence uint64
}

// getUnsavedEdit returns nil unless p, which may be nil, is still to be committed.
func (p *pendingPermissions) getUnsavedEdit() namespace.AttributeEdit {
	if p == nil || p.savedSequence != 0 {
		return nil
	}
	return p.apply
}

// getShownStateLocked returns the state of an open File, with its pending permissions.
func (f *File) getShownStateLocked() State {
	state := f.state
	if p := f.permissions; p != nil && (p.savedSequence == 0 || p.savedSequence > f.sequence) {
		state.Node.Root = new(*state.Node.Root)
		_ = p.apply(nil, state.Node.Root)
	}
	return state
}

// mayDeferPermissions reports whether caller has created the file exclusively, and alone has it open for its first content. The
// caller holds editMu.
func (f *File) mayDeferPermissions(caller Caller) bool {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if f.openState == nil || len(f.handles) != 1 || len(f.changeSets) != 1 || f.view != viewEdited || f.sequence != 1 || len(f.group.locks) > 0 {
		return false
	}
	h := f.handles[0]
	return h.intent.IsNew && h.intent.IsExclusive && !h.isLog && !h.wasClosed && h.failure == nil && h.opener.id == caller.ProcessID &&
		h.credentials.UID == caller.Credentials.UID
}

// deferPermissions reports whether edit has joined the unsaved writes. If not, it has had no effect.
func (f *File) deferPermissions(ctx context.Context, caller Caller, edit namespace.AttributeEdit) bool {
	t := f.table
	t.mu.Lock()
	isFirstSave := f.openState != nil && f.sequence == 1 && f.view == viewEdited
	t.mu.Unlock()
	if !isFirstSave {
		return false
	}
	editor, err := t.getFencedCredentials(caller)
	if err != nil || editor.credentials.LockSession != nil {
		return false
	}
	f.group.editMu.Lock()
	defer f.group.editMu.Unlock()
	if !f.mayDeferPermissions(caller) {
		return false
	}
	t.mu.Lock()
	committed, shown := f.state.Node.Root, f.getShownStateLocked().Node.Root
	t.mu.Unlock()
	edited := *shown
	// The read proves that every change which the save will find is later than this one.
	if edit(caller.Credentials, &edited) != nil || !namespace.OnlyAddsAccess(shown, edited) || !f.hasCurrentAttributes(ctx, committed) {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	f.permissions = &pendingPermissions{credentials: editor.credentials, apply: namespace.NewEarlierEdit(editor.credentials, committed, &edited)}
	f.state.ChangeTime = t.tree.Now()
	return true
}

// recordSavedPermissions follows a commit that has included the pending permissions, if there are any. The caller holds editMu.
func (f *File) recordSavedPermissions(saved tree.Node) {
	if f.permissions.getUnsavedEdit() != nil {
		f.table.mu.Lock()
		defer f.table.mu.Unlock()
		f.permissions = new(*f.permissions)
		f.permissions.savedSequence = saved.Root.Sequence
	}
}

// commitPermissions commits the pending permissions without the content. The caller holds editMu.
func (f *File) commitPermissions(ctx context.Context) (err error) {
	if !f.hasUnsavedPermissions() {
		return nil
	}
	var saved tree.Node
	p := f.permissions
	f.group.waitForCluster(func() {
		saved, err = f.table.Namespace.EditAttributes(ctx, p.credentials, f.GetIdentity(), p.apply)
	})
	if err == nil {
		f.recordSavedPermissions(saved)
		f.table.observe(saved)
	} else if errkind.Of(err) == errkind.NotFound {
		return nil
	}
	return err
}

func (f *File) hasUnsavedPermissions() bool {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	return f.openState != nil && f.permissions.getUnsavedEdit() != nil
}

// commitEarlierPermissions precedes another change of the attributes, through any File of the identity.
func (f *File) commitEarlierPermissions(ctx context.Context) error {
	for _, file := range f.table.listOpenFiles(f.GetIdentity()) {
		if file.hasUnsavedPermissions() {
			f.group.editMu.Lock()
			defer f.group.editMu.Unlock()
			return file.commitPermissions(ctx)
		}
	}
	return nil
}
