package openfile

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// The change sets of one identity are saved in any order, and none may undo a later change that was saved before it. So
// changes that overlap get sequence numbers, and each save updates the sets that are still unsaved.
// Everything in this file needs fileGroup.editMu.

// listGroupChanges returns the change sets of every File of the identity.
func (f *File) listGroupChanges() (sets []*changeSet) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	for _, file := range f.group.files {
		if file.openState != nil {
			sets = append(sets, file.changeSets...)
		}
	}
	return sets
}

// getNextSequence returns a sequence number for a change of newer, above those of the other sets. newer may be nil.
func getNextSequence(sets []*changeSet, newer *changeSet) (sequence uint64) {
	for _, changes := range sets {
		if changes == newer {
			sequence = max(sequence, changes.lastSequence)
		} else {
			sequence = max(sequence, changes.lastSequence+1)
		}
	}
	return sequence
}

// recordOrder notes that change is later than those of the other sets. A write that overlaps none of them needs no record.
func (c *changeSet) recordOrder(sets []*changeSet, change edit) {
	if slices.ContainsFunc(sets, func(other *changeSet) bool {
		return other != c && (change.byteCount == 0 || other.overlaps(change.affected))
	}) {
		c.setSequence(change.affected, getNextSequence(sets, c))
		c.ownSequence = c.lastSequence
	}
}

func (c *changeSet) setSequence(r byteRange, sequence uint64) {
	c.order.set(r, sequence)
	c.lastSequence = sequence
}

func (c *changeSet) overlaps(r byteRange) bool {
	first, limit := c.written.findOverlap(r.start, r.end)
	firstOrdered, orderedLimit := c.order.findOverlap(r.start, r.end)
	return first < limit || firstOrdered < orderedLimit || r.end > c.truncatedSize
}

// isReplacing reports a save of the whole file, or a later part of one.
func (c *changeSet) isReplacing() bool {
	return c.isWhole() || c.handle.isReplacing() || c.handle.hasTruncatedToZero
}

// isSupersededByLocked reports that the set only empties the file, which s has replaced since. A set that follows s is not.
func (c *changeSet) isSupersededByLocked(s save) bool {
	if !c.isWhole() || c.hasOwnContent || !s.isReplacing() || c.isEmptiedBy(s) {
		return false
	}
	return s.changes.ownSequence >= c.ownSequence && (c.handle.file != s.handle.file || !s.author.isOrDescendsFrom(c.handle.opener))
}

// isEmptiedBy reports that s only empties the file, and so does the set, which goes on following because its handle may
// still write. A logger's truncation is no rival of an appender either, because its next appends will be followed.
func (c *changeSet) isEmptiedBy(s save) bool {
	return c.isWhole() && s.changes != nil && s.changes.isOnlyTruncation() && (!c.hasOwnContent || (s.changes.restartsLog && c.handle.intent.Appends))
}

// mustFollow reports whether the set must keep the changes that s has just published as saved. Otherwise it is stale, or
// it and s each replace the whole file.
func (c *changeSet) mustFollow(s save, saved tree.Node) bool {
	h, next := c.handle, namespace.GetBase(saved)
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	switch {
	case (c.base != next || h.file != s.handle.file) && !s.author.actsForLocked(h.opener, h.credentials.UID, s.handle.rule):
		return false // Someone else's truncation of an empty file leaves the base current, and must not discard the set's writes.
	case !c.isWhole():
		return c.isStrict || !h.ownVersion.Exists() || (namespace.GetBase(h.ownVersion) == next && (h.file == s.handle.file || !s.isReplacing()))
	case !s.isReplacing(), c.isEmptiedBy(s):
		return true
	}
	return c.isLeftToChildLocked(s)
}

// isLeftToChildLocked reports that the opener has left the file to its child, which makes s, and may read what that writes.
func (c *changeSet) isLeftToChildLocked(s save) bool {
	h := c.handle
	return h.file == s.handle.file && (h.intent.Reads || c.isOnlyTruncation()) && s.author.isOrDescendsFrom(h.opener)
}

// followSavedChanges updates the other sets after s has published its changes as saved. source has their bytes. A set that
// cannot be updated fails.
func (f *File) followSavedChanges(ctx context.Context, s save, source version.Content, saved tree.Node) {
	var emptiedSets []*changeSet
	for _, other := range f.listGroupChanges() {
		if other == s.changes || !other.mustFollow(s, saved) {
			continue
		}
		if err := other.followChanges(ctx, s.changes, source, saved); err != nil {
			_ = other.handle.file.failChanges(ctx, other, tree.ClassifyBlockError(err), tree.Node{}) // Its handles report it.
		} else if other.isEmptiedBy(s) {
			emptiedSets = append(emptiedSets, other)
		}
	}
	// Their sizes and views depend on the other sets too, which have all followed now.
	for _, other := range emptiedSets {
		if other.resetEndOffset(ctx, s.changes); other.handle.file == f || other.handle.changes != other {
			continue
		}
		if err := other.handle.file.rebuildView(ctx); err != nil {
			_ = other.handle.file.failChanges(ctx, other, tree.ClassifyBlockError(err), tree.Node{})
		}
	}
}

// rebuildView shows a change that the File's sets have followed, and that was made through another File.
func (f *File) rebuildView(ctx context.Context) error {
	previous, _ := f.getView()
	for _, changes := range f.changeSets { // The new view applies the sets in the order of their first changes.
		if err := changes.setEndOffset(ctx, changes.getEndOffset()); err != nil {
			return err
		}
	}
	if err := f.rebuildEditor(ctx, previous.Node); err != nil {
		return err
	}
	f.updateView(tree.Node{}, f.isDiverged())
	f.announceMove(previous)
	return nil
}

func (c *changeSet) followChanges(ctx context.Context, newer *changeSet, source version.Content, saved tree.Node) (err error) {
	defer c.updateRangeCount()
	moved := c.findMovedAppends(newer)
	later := newer.getChangedRanges().subtract(c.order.findLater(newer.order)).subtract(moved)
	for _, r := range moved {
		c.movedAppends.add(r.start, r.end)
	}
	switch {
	case len(later) == 0:
	case c.isWhole():
		if c.addSource(newer.sourceIndex, newer.sourceIdentities...); c.handle.file != newer.handle.file {
			c.addSource(saved.Pointer.Index) // The blocks are not in this File's upload.
		}
		err = c.adoptRanges(ctx, later, source)
	default:
		err = c.withdrawRanges(ctx, later)
	}
	// An allocation changes the size and no byte.
	for _, r := range newer.order {
		if end := min(r.end, newer.size); c.truncatedSize != endOfFile && newer.order.get(end-1) > c.order.get(end-1) {
			c.size = max(c.size, end)
		}
	}
	return err
}

// findMovedAppends returns where newer has the appends that the set has at another offset. Only the copies of one append
// have the same sequence number in two sets.
func (c *changeSet) findMovedAppends(newer *changeSet) (moved rangeSet) {
	if len(c.movedAppends) == 0 {
		return nil
	}
	sequences := map[uint64]bool{}
	for _, r := range c.order {
		sequences[r.sequence] = true
	}
	for _, r := range newer.order {
		if sequences[r.sequence] && c.order.get(r.start) != r.sequence {
			moved.add(r.start, r.end)
		}
	}
	return moved
}

// adoptRanges copies ranges of source into a set that replaces the whole file, which thus depends on no other version.
func (c *changeSet) adoptRanges(ctx context.Context, ranges rangeSet, source version.Content) error {
	if err := c.separateEditor(ctx); err != nil {
		return err
	}
	for _, r := range ranges {
		if r.end == endOfFile {
			if err := c.editor.Truncate(ctx, r.start); err != nil {
				return err
			}
			c.recordTruncation(r.start)
		} else if err := c.editor.ZeroRange(ctx, r.start, r.end-r.start); err != nil {
			return err
		}
		if end := min(r.end, source.Size); r.start < end {
			if err := c.editor.CopyRange(ctx, source, r.start, r.start, end-r.start); err != nil {
				return err
			}
			c.recordWrite(r.start, end)
		}
	}
	return nil
}

// withdrawRanges makes the changes leave ranges alone. A truncation before their end becomes zeros between them.
func (c *changeSet) withdrawRanges(ctx context.Context, ranges rangeSet) error {
	last := ranges[len(ranges)-1]
	if err := c.separateEditor(ctx); err != nil { // The view may keep the withdrawn bytes.
		return err
	}
	if c.truncatedSize < last.start {
		if err := c.editor.Truncate(ctx, max(c.editor.Size(), last.start)); err != nil {
			return err
		}
		c.recordWrite(c.truncatedSize, last.start)
	}
	c.written, c.movedAppends = c.written.subtract(ranges), c.movedAppends.subtract(ranges)
	if c.truncatedSize < last.end && last.end != endOfFile {
		c.size = max(c.size, last.end)
	}
	if c.truncatedSize = max(c.truncatedSize, last.end); last.end == endOfFile {
		c.size = min(c.size, last.start)
	}
	return nil
}

// followSavedAppend updates the sets that change the file's size, after the sent part of the File's appends was committed
// at the end of saved. Each writes it again at the end of its own view, as `command >file 2>>file` requires.
func (f *File) followSavedAppend(ctx context.Context, saved tree.Node) {
	if !saved.Exists() {
		return
	}
	s, data := save{handle: f.appends.handles[0], author: f.appends.author}, f.appends.data[:f.appends.sentLength]
	sets, length := f.listGroupChanges(), int64(len(data))
	committed := byteRange{max(saved.Root.Content.Size-length, 0), saved.Root.Content.Size}
	sequence, offsets := getNextSequence(sets, nil), map[*File]int64{}
	for _, changes := range sets {
		if !changes.mustFollow(s, saved) {
			continue
		}
		if changes.truncatedSize == endOfFile && changes.size <= committed.start {
			changes.moveEndOffset(ctx, changes.getEndOffset()+length)
			continue
		}
		var err error
		file := changes.handle.file
		offset, isShown := offsets[file]
		if !isShown {
			if offset = file.getSizeBeforeAppends(); file != f {
				err = file.insertAppend(ctx, data, offset)
			}
		}
		if offsets[file] = offset; err == nil && changes.hasEndOffset {
			offset = changes.endOffset
		}
		if err == nil && changes.editor != nil {
			err = changes.editor.WriteAt(ctx, data, offset)
		}
		if err != nil {
			_ = file.failChanges(ctx, changes, tree.ClassifyBlockError(err), tree.Node{}) // Its handles report it.
			continue
		}
		changes.endOffset = offset + length
		changes.movedAppends.add(committed.start, committed.end)
		changes.recordWrite(offset, offset+length)
		changes.setSequence(byteRange{offset, offset + length}, sequence)
		changes.updateRangeCount()
	}
}

// insertAppend shows data, which was appended through another File, at offset. The File's own pending appends follow it.
func (f *File) insertAppend(ctx context.Context, data []byte, offset int64) error {
	previous, _ := f.getView()
	if f.appends != nil {
		data = slices.Concat(data, f.appends.data)
	}
	if err := f.editor.WriteAt(ctx, data, offset); err != nil {
		return err
	}
	f.updateView(tree.Node{}, f.isDiverged())
	f.announceMove(previous)
	return nil
}
