package openfile

import (
	"cmp"
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Everything in this file needs fileGroup.editMu.

// changeSet is the unsaved writes of one handle, or of the handles of processes that coordinate through locks.
type changeSet struct {
	// handle made the first write, and author the last. Mapped writes may be in a set that is not their handle's own.
	handle *Handle
	author author
	// writerIDs are the processes that have written. A truncation by open is not a write.
	writerIDs []uint32
	// liveWriters has the first and the last write of those that are not known to be dead, out of writeCount.
	liveWriters map[uint32]writeSpan
	writeCount  int
	// base is the content that the changes replace.
	base namespace.Base
	// guards are the locks that the writers held as they wrote.
	guards           []*heldLock
	mainThreadWrites []mainThreadWrite
	retention        lockRetention
	markers          unsavedMarkers
	sqlite           sqliteWrites
	// mayBePartial is set by a close with Caller.MayBeInterrupted. The version that the set replaces is then listed.
	mayBePartial bool

	written rangeSet
	// writtenBytes counts a byte as often as it was written.
	writtenBytes int64
	// The file is cut to truncatedSize, and then extended to at least size.
	truncatedSize, size int64
	sourceIndex         id.CommitIndex
	sourceIdentities    []id.Identity
	// endOffset replaces the size of the view for appends and allocations, if hasEndOffset is set.
	endOffset    int64
	hasEndOffset bool
	// editor has the written bytes once the File's view also has those of another set.
	editor *version.FileEditor
	// movedAppends are where appends were committed that the set writes again at another offset.
	movedAppends rangeSet
	// order has the sequence numbers of the changes that overlap those of another set, and lastSequence the highest.
	// ownSequence leaves out the appends that the set has followed.
	order                     sequenceMap
	lastSequence, ownSequence uint64
	// rangeCount is the set's share of Table.rangeCount.
	rangeCount int

	// sharedLocks are the files whose locks let other processes join and acknowledge the set.
	sharedLocks     []id.Identity
	hasMappedWrites bool
	// isAbandoned reports that a writer has died of a signal, and that nobody has written since.
	isAbandoned bool
	// isStrict reports that written has bytes of the view which nobody has changed. The set is then stale after any save
	// that the view does not show.
	isStrict bool
	// hasOwnContent reports a change since the last truncation to 0, other than those that the set has followed.
	hasOwnContent bool
	// isWALFile is Handle.isWALFile.
	isWALFile bool
	// restartsLog marks a truncation that is saved at once, and ignoresBase one by a process that has not read the log.
	restartsLog, ignoresBase bool
	// isSuperseded reports a mere truncation that a later save of the same user has made pointless.
	isSuperseded bool
}

type writeSpan struct {
	writer      *process
	first, last int
}

func (c *changeSet) recordWriter(writer *process) {
	if c.liveWriters == nil {
		c.liveWriters = map[uint32]writeSpan{}
	}
	c.writeCount++
	c.writerIDs = appendMissing(c.writerIDs, writer.id)
	c.liveWriters[writer.id] = writeSpan{writer, cmp.Or(c.liveWriters[writer.id].first, c.writeCount), c.writeCount}
}

// isWhole reports that the changes replace every byte of the file.
func (c *changeSet) isWhole() bool { return c.truncatedSize == 0 }

func (c *changeSet) isOnlyTruncation() bool { return c.isWhole() && c.size == 0 }

func (c *changeSet) recordWrite(start, end int64) {
	c.written.add(start, end)
	c.size = max(c.size, end)
}

func (c *changeSet) recordTruncation(size int64) {
	c.written.remove(size, endOfFile)
	c.truncatedSize, c.size = min(c.truncatedSize, size), size
}

// addSource records that the set shares blocks with versions of identities, which were current at index.
func (c *changeSet) addSource(index id.CommitIndex, identities ...id.Identity) {
	if index != 0 && (c.sourceIndex == 0 || index < c.sourceIndex) {
		c.sourceIndex = index
	}
	c.sourceIdentities = appendMissing(c.sourceIdentities, identities...)
}

// limitRanges bounds the memory of the set, which is one of sets. The gaps between its ranges can be written too only
// while the view has no bytes but those of its base and its own.
func (c *changeSet) limitRanges(sets []*changeSet) error {
	f := c.handle.file
	if count := len(c.written); count > maxRangeCount && len(sets) == 1 && c.editor == nil && !f.isDiverged() && c.base == namespace.GetBase(f.getNode()) {
		c.written, c.isStrict = rangeSet{{c.written[0].start, c.written[count-1].end}}, !c.isWhole()
	}
	if c.updateRangeCount() > maxTotalRangeCount && c.rangeCount > minRangeAllowance {
		return errkind.NoSpace.Errorf("the unsaved writes of this workstation have over %d separate ranges; call fsync more often", maxTotalRangeCount)
	}
	return nil
}

// updateRangeCount returns the number of ranges in all sets of the Table.
func (c *changeSet) updateRangeCount() int64 {
	previousCount := c.rangeCount
	c.rangeCount = len(c.written) + len(c.order)
	return c.handle.file.table.rangeCount.Add(int64(c.rangeCount - previousCount))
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
	for _, r := range c.movedAppends {
		if err == nil {
			err = target.ZeroRange(ctx, r.start, r.end-r.start)
		}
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

func (f *File) newEditor(content version.Content) *version.FileEditor {
	if f.upload == nil {
		f.upload = (&sharedUpload{Upload: f.table.tree.NewUpload()}).retain()
		f.upload.RetryUntilClose()
		if f.table.Journal != nil {
			f.upload.blocks = map[id.Hash]struct{}{}
		}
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

// rebuildEditor makes the view node, with the change sets and the pending appends.
func (f *File) rebuildEditor(ctx context.Context, node tree.Node) (err error) {
	if len(f.changeSets) == 0 {
		f.discardEditor()
		return nil
	}
	rebuilt := f.newEditor(node.Root.Content)
	for _, changes := range f.changeSets {
		var source version.Content
		if source, err = f.flushChanges(ctx, changes); err == nil {
			err = changes.applyTo(ctx, rebuilt, source)
		}
		if err != nil {
			break
		}
	}
	if err == nil && f.appends != nil {
		err = tree.ClassifyBlockError(rebuilt.WriteAt(ctx, f.appends.data, rebuilt.Size()))
	}
	if err != nil {
		rebuilt.Close()
		return err
	}
	f.editor.Close()
	f.editor = rebuilt
	return nil
}

// flushChanges returns content that has the written bytes of changes.
func (f *File) flushChanges(ctx context.Context, changes *changeSet) (version.Content, error) {
	if changes.editor == nil {
		return f.flushView(ctx)
	}
	content, err := changes.editor.Flush(ctx)
	return content, tree.ClassifyBlockError(err)
}

// separateEditor gives the set an editor of its own, which starts with the view.
func (c *changeSet) separateEditor(ctx context.Context) error {
	if c.editor != nil {
		return nil
	}
	view, err := c.handle.file.flushView(ctx)
	if err == nil {
		c.editor = c.handle.file.newEditor(view)
	}
	return err
}

// addChangeSet starts the unsaved writes of handle. Once a File has two sets, each keeps its own bytes, so that
// overlapping writes of one are never published by the other.
func (f *File) addChangeSet(ctx context.Context, handle *Handle) (*changeSet, error) {
	node, endOffset := f.getNode(), handle.getEndOffset()
	if f.editor == nil {
		f.editor = f.newEditor(node.Root.Content)
	}
	added := &changeSet{handle: handle, base: handle.base, truncatedSize: endOfFile, isWALFile: handle.isWALFile(nil)}
	if endOffset != f.editor.Size() {
		if err := added.setEndOffset(ctx, endOffset); err != nil {
			return nil, err
		}
	}
	if len(f.changeSets) > 0 {
		for _, changes := range append(f.changeSets, added) {
			if err := changes.separateEditor(ctx); err != nil {
				return nil, err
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
	removed.markers.removeExcept(nil)
	removed.retention.end()
	if removed.editor != nil {
		removed.editor.Close()
	}
	f.table.rangeCount.Add(-int64(removed.rangeCount))
	removed.written, removed.order, removed.rangeCount = nil, nil, 0
	for _, handle := range f.getHandles() {
		if handle.changes == removed {
			handle.changes = nil
		}
	}
}
