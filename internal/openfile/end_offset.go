package openfile

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// An append and an allocation depend on the file's size, which is usually that of the view. But a view lacks the user's
// changes through other Files, and has those of a rival, which replaces the whole file too. A change set that meets
// either keeps track of the size itself.
// Everything in this file needs fileGroup.editMu.

// savedContent is the content that base names.
type savedContent struct {
	base  namespace.Base
	size  int64
	index id.CommitIndex
}

// getEndOffset returns the size of the file that a save through the handle continues. Its File has no pending appends.
func (h *Handle) getEndOffset() int64 {
	if h.changes != nil {
		return h.changes.getEndOffset()
	}
	f := h.file
	var latest *changeSet
	for _, other := range f.listGroupChanges() {
		if h.seesChanges(other) && (latest == nil || other.lastSequence >= latest.lastSequence) {
			latest = other
		}
	}
	state, _ := f.getView()
	isShown := func(content namespace.Base) bool { return content == namespace.GetBase(state.Node) && !f.isDiverged() }
	switch saved := f.group.lastSave; {
	case latest != nil:
		return latest.getEndOffset()
	case h.ownVersion.Exists() && !isShown(namespace.GetBase(h.ownVersion)):
		return h.ownVersion.Root.Content.Size
	case !h.ownVersion.Exists() && saved.base == h.base && !isShown(saved.base):
		return saved.size
	}
	return state.Size
}

func (c *changeSet) getEndOffset() int64 {
	if c.hasEndOffset {
		return c.endOffset
	}
	return c.handle.file.getSizeBeforeAppends()
}

// getSizeBeforeAppends returns the size of the editor's view without the pending appends.
func (f *File) getSizeBeforeAppends() int64 { return f.editor.Size() - int64(f.appends.getLength()) }

// setEndOffset makes the set independent of the view.
func (c *changeSet) setEndOffset(ctx context.Context, endOffset int64) error {
	c.endOffset, c.hasEndOffset = endOffset, true
	return c.separateEditor(ctx)
}

// seesChanges reports whether a save through the handle keeps other, if that is saved first.
func (h *Handle) seesChanges(other *changeSet) bool {
	own, isWhole := h.changes, h.changes != nil && h.changes.isWhole()
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	switch {
	case other == own, other.author.process == nil:
		return other.handle.file == h.file
	case other.handle.file == h.file:
		return !isWhole || !other.isWhole() || own.isLeftToChildLocked(other.newSave())
	}
	isRival := (other.isWhole() || other.handle.ownVersion.Exists()) && (isWhole || h.ownVersion.Exists())
	return !isRival && !other.isAbandoned && other.author.actsForLocked(h.opener, h.credentials.UID, h.rule)
}

// moveEndOffsets follows change, which the set has recorded. previousSize was the size of its view.
func (c *changeSet) moveEndOffsets(ctx context.Context, sets []*changeSet, change edit, previousSize int64) {
	for _, other := range sets {
		if other.handle.changes != other || (other == c && !c.hasEndOffset) {
			continue // Mapped writes do not depend on the size.
		}
		endOffset := other.getEndOffset()
		if other.handle.file == c.handle.file && !other.hasEndOffset {
			endOffset = previousSize
		}
		switch isSeen := other.handle.seesChanges(c); {
		case !isSeen && other.isWhole() && !c.hasOwnContent && (other.hasEndOffset || other.handle.file == c.handle.file):
			endOffset = other.size // c has become a rival, so its earlier changes no longer count.
		case !isSeen:
		case change.affected.end == endOfFile:
			endOffset = change.affected.start
		default:
			endOffset = max(endOffset, change.affected.end)
		}
		other.moveEndOffset(ctx, endOffset)
	}
}

// resetEndOffset follows the save of truncation, which has emptied the file. Only later unsaved changes extend it.
func (c *changeSet) resetEndOffset(ctx context.Context, truncation *changeSet) {
	endOffset := c.size
	for _, other := range c.handle.file.listGroupChanges() {
		if other != truncation && c.handle.seesChanges(other) {
			endOffset = max(endOffset, other.size)
		}
	}
	c.moveEndOffset(ctx, endOffset)
}

// moveEndOffset fails the set if it cannot be updated.
func (c *changeSet) moveEndOffset(ctx context.Context, endOffset int64) {
	if endOffset == c.getEndOffset() {
		return
	}
	if err := c.setEndOffset(ctx, endOffset); err != nil {
		_ = c.handle.file.failChanges(ctx, c, err, tree.Node{}) // Its handles report it.
	}
}
