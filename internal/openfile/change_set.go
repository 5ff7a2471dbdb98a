package openfile

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Everything in this file needs fileGroup.editMu.

// changeSet is the unsaved writes of one handle, or of the handles of processes that coordinate through locks.
type changeSet struct {
	// handle made the first write, and author the last.
	handle *Handle
	author author
	// writerIDs are the processes that have written. A truncation by open is not a write.
	writerIDs []uint32
	// base is the content that the changes replace.
	base namespace.Base
	// guards are the locks that the writers held as they wrote.
	guards []*heldLock

	written rangeSet
	// writtenBytes counts a byte as often as it was written.
	writtenBytes int64
	// The file is cut to truncatedSize, and then extended to at least size.
	truncatedSize, size int64
	sourceIndex         id.CommitIndex
	sourceIdentities    []id.Identity
	// editor has the written bytes once the File's view also has those of another set.
	editor *version.FileEditor
	// overwrittenBy has, for each other set of the File, the ranges that it has changed later than this one.
	overwrittenBy map[*changeSet]*rangeSet

	// sharedLocks are the files whose locks let other processes join and acknowledge the set.
	sharedLocks     []id.Identity
	hasMappedWrites bool
	// isAbandoned reports that a writer has died of a signal, and that nobody has written since.
	isAbandoned bool
	// ignoresBase marks the restart of a log by a process that has not read it.
	ignoresBase bool
	// isSuperseded reports a mere truncation that a later save of the same user has made pointless.
	isSuperseded bool
}

// isWhole reports that the changes replace every byte of the file.
func (c *changeSet) isWhole() bool { return c.truncatedSize == 0 }

func (c *changeSet) isOnlyTruncation() bool { return c.isWhole() && c.size == 0 }

func (c *changeSet) recordWrite(start, end int64) {
	c.written.add(start, end)
	if count := len(c.written); count > maxRangeCount {
		c.written = rangeSet{{c.written[0].start, c.written[count-1].end}}
	}
	c.size, c.isSuperseded = max(c.size, end), false
}

func (c *changeSet) recordTruncation(size int64) {
	c.written.remove(size, endOfFile)
	c.truncatedSize, c.size, c.isSuperseded = min(c.truncatedSize, size), size, false
}

// getChangedRanges returns the bytes that the changes overwrite or cut off.
func (c *changeSet) getChangedRanges() rangeSet {
	changed := slices.Clone(c.written)
	changed.add(c.truncatedSize, endOfFile)
	return changed
}

// applyTo makes the changes in target. source has the written bytes.
func (c *changeSet) applyTo(ctx context.Context, target *version.FileEditor, source version.Content) (err error) {
	if c.truncatedSize < target.Size() {
		err = target.Truncate(ctx, c.truncatedSize)
	}
	if err == nil && c.size > target.Size() {
		err = target.Truncate(ctx, c.size)
	}
	if err == nil {
		err = copyRanges(ctx, target, source, c.written)
	}
	return tree.ClassifyBlockError(err)
}

func copyRanges(ctx context.Context, target *version.FileEditor, source version.Content, ranges rangeSet) error {
	for _, r := range ranges {
		if err := target.CopyRange(ctx, source, r.start, r.start, r.end-r.start); err != nil {
			return err
		}
	}
	return nil
}

// sharedUpload holds the blocks of a File's editors, and of failed saves that are still to be listed.
type sharedUpload struct {
	storage.Upload
	referenceCount atomic.Int32
}

func (u *sharedUpload) retain() *sharedUpload {
	u.referenceCount.Add(1)
	return u
}

func (u *sharedUpload) release() {
	if u.referenceCount.Add(-1) == 0 {
		u.Close()
	}
}

func (f *File) newEditor(content version.Content) *version.FileEditor {
	if f.upload == nil {
		f.upload = (&sharedUpload{Upload: f.table.tree.NewUpload()}).retain()
		f.upload.RetryUntilClose()
	}
	return f.table.tree.Versions.NewFileEditor(content, f.upload)
}

// discardEditor makes the view that of the File's version. The File has no change set.
func (s *openState) discardEditor() {
	if s.editor != nil {
		s.editor.Close()
		s.upload.release()
		s.editor, s.upload = nil, nil
	}
}

// restampBlocks keeps garbage collection from taking the blocks of a long-lived edit, which no version names yet.
func (s *openState) restampBlocks(ctx context.Context, group *fileGroup, epoch id.Epoch) error {
	group.editMu.Lock()
	defer group.editMu.Unlock()
	if s.upload == nil || s.upload.GetEpoch() >= epoch {
		return nil
	}
	return s.upload.Reconfirm(ctx, epoch)
}

// flushView returns what the File shows, without its pending appends if it has no editor.
func (f *File) flushView(ctx context.Context) (version.Content, error) {
	if f.editor == nil {
		return f.getNode().Root.Content, nil
	}
	content, err := f.editor.Flush(ctx)
	return content, tree.ClassifyBlockError(err)
}

// flushChanges returns content that has the written bytes of changes.
func (f *File) flushChanges(ctx context.Context, changes *changeSet) (version.Content, error) {
	if changes.editor == nil {
		return f.flushView(ctx)
	}
	content, err := changes.editor.Flush(ctx)
	return content, tree.ClassifyBlockError(err)
}

// addChangeSet starts the unsaved writes of handle. Once a File has two sets, each keeps its own bytes, so that
// overlapping writes of one are never published by the other.
func (f *File) addChangeSet(ctx context.Context, handle *Handle) (*changeSet, error) {
	node := f.getNode()
	if f.editor == nil {
		f.editor = f.newEditor(node.Root.Content)
	}
	added := &changeSet{handle: handle, base: handle.base, truncatedSize: endOfFile}
	if len(f.changeSets) > 0 {
		view, err := f.flushView(ctx)
		if err != nil {
			return nil, err
		}
		for _, changes := range append(f.changeSets, added) {
			if changes.editor == nil {
				changes.editor = f.newEditor(view)
			}
		}
	}
	if handle.intent.IsNew && handle.intent.Truncates && f.editor.Size() == 0 {
		added.truncatedSize = 0
	}
	if node.Root.Content.Size == 0 {
		f.table.markUnsaved(namespace.GetBase(node), true)
	}
	f.changeSets = append(f.changeSets, added)
	return added, nil
}

func (f *File) removeChangeSet(removed *changeSet) {
	f.changeSets = deleteValue(f.changeSets, removed)
	if removed.editor != nil {
		removed.editor.Close()
	}
	for _, other := range f.changeSets {
		delete(other.overwrittenBy, removed)
	}
	for _, handle := range f.getHandles() {
		if handle.changes == removed {
			handle.changes = nil
		}
	}
}

// recordOrder notes that newer has changed a range after every other set of the File.
func (f *File) recordOrder(newer *changeSet, changed byteRange) {
	for _, other := range f.changeSets {
		if other == newer {
			continue
		}
		if other.overwrittenBy == nil {
			other.overwrittenBy = map[*changeSet]*rangeSet{}
		}
		if other.overwrittenBy[newer] == nil {
			other.overwrittenBy[newer] = new(rangeSet)
		}
		if overwritten := other.overwrittenBy[newer]; len(*overwritten) < maxRangeCount {
			overwritten.add(changed.start, changed.end)
		}
		if own := newer.overwrittenBy[other]; own != nil {
			own.remove(changed.start, changed.end)
		}
	}
}

// followSavedChanges keeps the other sets of the saver's user from undoing what saved has changed after them. A set
// that replaces the whole file keeps its own content, unless its opener reads what a child writes.
func (f *File) followSavedChanges(ctx context.Context, saved *changeSet) error {
	for _, other := range f.changeSets {
		f.table.mu.Lock()
		follows := other.author.credentials.UID == saved.author.credentials.UID &&
			(!other.isWhole() || ((other.handle.intent.Reads || other.isOnlyTruncation()) && saved.author.isOrDescendsFrom(other.handle.opener)))
		f.table.mu.Unlock()
		if overwritten := other.overwrittenBy[saved]; follows && overwritten != nil && len(*overwritten) > 0 {
			if err := other.withdrawRanges(ctx, *overwritten); err != nil {
				return tree.ClassifyBlockError(err)
			}
		}
	}
	return nil
}

// withdrawRanges makes the changes leave ranges alone. A truncation before their end becomes zeros between them.
func (c *changeSet) withdrawRanges(ctx context.Context, ranges rangeSet) error {
	last := ranges[len(ranges)-1]
	if c.truncatedSize < last.start {
		if err := c.editor.Truncate(ctx, max(c.editor.Size(), last.start)); err != nil {
			return err
		}
		c.recordWrite(c.truncatedSize, last.start)
	}
	for _, r := range ranges {
		c.written.remove(r.start, r.end)
	}
	if c.truncatedSize = max(c.truncatedSize, last.end); last.end == endOfFile {
		c.size = min(c.size, last.start)
	}
	return nil
}
