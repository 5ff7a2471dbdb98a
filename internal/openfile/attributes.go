package openfile

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// EditAttributes commits edit to the current version of the file, and returns the File's state with its effect. As on a
// local disk, it succeeds on a file that has just lost its last name.
func (f *File) EditAttributes(ctx context.Context, caller Caller, edit namespace.AttributeEdit) (State, error) {
	t := f.table
	if isDeferred, err := f.editDeferredAttributes(caller, edit); isDeferred || err != nil {
		state, _, stateErr := f.GetState(ctx)
		return state, cmp.Or(err, stateErr)
	}
	if err := f.commitDeferred(ctx); err != nil {
		return State{}, err
	}
	editor, err := t.getFencedCredentials(caller)
	if err != nil {
		return State{}, err
	}
	current, err := t.Namespace.EditAttributes(ctx, editor.credentials, f.GetIdentity(), edit)
	if err != nil && errkind.Of(err) != errkind.NotFound {
		return State{}, err
	}
	for _, changed := range t.observe(current) {
		// The kernel learns of the edit only for f, and discards a lookup's attributes that overlap another request.
		if changed != f {
			t.Kernel.InvalidateAttributes(changed.ID)
		}
	}
	state, err := f.Advance(ctx, current)
	if err != nil || (current.Exists() && current.Root.ContentSequence <= state.Node.Root.ContentSequence) {
		return state, err
	}
	root := *state.Node.Root
	if err := edit(editor.credentials, &root); err != nil {
		return state, err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if state.Node.Root = &root; f.openState != nil && f.state.Node.Pointer == state.Node.Pointer {
		f.state.Node.Root = &root
	}
	return state, nil
}

// observe gives the open Files of node's identity the attributes that this mount has just committed, and returns those that
// took them.
func (t *Table) observe(node tree.Node) (changed []*File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if group := t.groups[node.Identity]; group != nil && node.Exists() {
		for _, file := range group.files {
			if file.openState != nil && file.adoptAttributesLocked(node) {
				changed = append(changed, file)
			}
		}
	}
	return changed
}

// SetAttributes is EditAttributes for mode, owner and times. Times that a writer sets on its unsaved writes commit with
// them, so that no version pairs the old content with the new modification time.
func (f *File) SetAttributes(ctx context.Context, caller Caller, attributes namespace.Attributes) (State, error) {
	if attributes.ModifyTime != nil {
		f.writeBackPages(0) // They would set the time again.
	}
	state, _, err := f.GetState(ctx)
	if err == nil && state.HasUnsavedContent {
		attributes, err = f.deferAttributes(ctx, caller, attributes)
	}
	switch {
	case err != nil:
		return state, err
	case attributes == namespace.Attributes{}:
		state, _, err = f.GetState(ctx)
		return state, err
	}
	return f.EditAttributes(ctx, caller, attributes.Apply)
}

// deferAttributes applies the times of attributes to the unsaved writes, and returns what must still be committed.
func (f *File) deferAttributes(ctx context.Context, caller Caller, attributes namespace.Attributes) (namespace.Attributes, error) {
	t := f.table
	f.group.editMu.Lock()
	defer f.group.editMu.Unlock()
	if !f.hasHandle((*Handle).isWritable) {
		return attributes, nil
	}
	setsTimes := attributes.AccessTime != nil || attributes.ModifyTime != nil
	if setsTimes {
		if err := f.settleAppends(ctx); err != nil {
			return attributes, err
		}
	}
	state, _ := f.getView()
	if f.editor == nil {
		return attributes, nil
	}
	edited := *state.Node.Root
	edited.AccessTime, edited.ModifyTime = state.AccessTime, state.ModifyTime
	if err := attributes.Apply(caller.Credentials, &edited); err != nil {
		return attributes, err
	}
	if attributes.Mode != nil {
		f.modeAfterWrites = edited.Mode
	}
	t.mu.Lock()
	f.state.AccessTime, f.state.ModifyTime, f.state.ChangeTime = edited.AccessTime, edited.ModifyTime, t.tree.Now()
	f.state.HasProvisionalTimes = f.state.HasProvisionalTimes && attributes.ModifyTime == nil
	t.mu.Unlock()
	if !slices.ContainsFunc(f.changeSets, func(changes *changeSet) bool {
		return changes.handle.opener.id == caller.ProcessID || slices.Contains(changes.writerIDs, caller.ProcessID)
	}) {
		return attributes, nil
	}
	attributes.AccessTime, attributes.ModifyTime, attributes.TimesArePresent = nil, nil, false
	// Archivers set the owner of each file, usually to the one that it has. Only the change time is new then.
	// A deferred file records the call, because it may adopt a file with other attributes.
	isRedundant := attributes != (namespace.Attributes{}) && f.group.deferred == nil && edited.HasSameAttributes(state.Node.Root)
	if isRedundant && f.hasCurrentAttributes(ctx, &edited) {
		return namespace.Attributes{}, nil
	}
	return attributes, nil
}

func (f *File) hasCurrentAttributes(ctx context.Context, root *version.Root) bool {
	current, err := f.table.loadCurrent(ctx, f.GetIdentity())
	return err == nil && current.Exists() && root.HasSameAttributes(current.Root)
}

// TruncateByName is truncate(2), which is a whole save because no close follows.
func (f *File) TruncateByName(ctx context.Context, caller Caller, size int64, getName func() Name) (state State, err error) {
	handle, err := f.Open(ctx, caller, Intent{Writes: true}, getName, func() (tree.Node, error) { return f.table.loadCurrent(ctx, f.GetIdentity()) })
	if err != nil {
		return state, err
	}
	if err = handle.Truncate(ctx, caller, size); err == nil {
		err = handle.Sync(ctx, caller)
	}
	return handle.GetState(), errors.Join(err, handle.Release(ctx))
}
