package version

import (
	"context"
	"errors"
)

// Sizes of a directory's log, in encoded bytes. journal/directory-log.md compares them.
const (
	// shortLogSize is the size above which LogEntries merges, unless its caller prepares merges.
	shortLogSize = 2 << 10
	// A caller that prepares merges lets the log grow by logSizePerEdit for each edit of its batches, up to longLogSize.
	logSizePerEdit = 1 << 10
	longLogSize    = 80 << 10
	// maxLogSize bounds the log if its prepared merges fall behind. Merging all of it in one batch takes so long that the owner
	// is replaced, so it has room for the names of two slow merges (journal/frame-steps.md).
	maxLogSize = 768 << 10
	// preparedMergeSize limits one prepared merge, whose blocks share the link with the next roots. A log that exceeds
	// longLogSize adds its excess, so that merges keep up with the edits.
	preparedMergeSize = 16 << 10
)

// LogMerge is a stored B-tree that includes a range of a directory's log. It is immutable.
type LogMerge struct {
	base, merged *directoryNode
	// entries are those of the range, and previous those of the same names in base. Either is zero where there is none.
	names             []string
	entries, previous []Entry
}

// GetLastName returns the end of the merge's range.
func (m *LogMerge) GetLastName() string { return m.names[len(m.names)-1] }

// NeedsMerge reports whether a writer that makes editCount edits in each version should prepare a merge of c's log.
func (c Content) NeedsMerge(editCount int) bool {
	return c.log.getEncodedSize() > min(max(editCount*logSizePerEdit, shortLogSize), longLogSize)
}

// LogEntries is EditEntries, except that it can leave edits in the content's log, which needs format level 4. Unless
// preparesMerges states that the caller uses PrepareMerge, it merges part of a log that is not short.
func (s *Store) LogEntries(ctx context.Context, putter Putter, content Content, edits []Entry, preparesMerges bool) (Content, error) {
	editSize := 0
	for _, edit := range edits {
		editSize += (&logItem{Entry: edit}).getEncodedSize()
	}
	if content.directory == nil || content.directory.level == 0 || !preparesMerges && editSize > shortLogSize {
		return s.EditEntries(ctx, putter, content, edits)
	}
	edits, err := normalizeEdits(edits)
	if err == nil {
		content, err = s.appendToLog(ctx, content, edits)
	}
	if err != nil {
		return Content{}, err
	}
	switch logSize := content.log.getEncodedSize(); {
	case logSize > maxLogSize:
		return s.EditEntries(ctx, putter, content, nil)
	case logSize <= shortLogSize || preparesMerges:
		return content, nil
	}
	// The log of a busy writer can be long, and this change would conflict with that writer's while it merged all of it.
	merge, err := s.mergeRange(ctx, putter, content, "", 2*shortLogSize)
	if errors.Is(err, ErrLost) { // A lost leaf of other names need not fail these edits.
		return content, nil
	} else if err != nil {
		return Content{}, err
	}
	return s.ApplyMerge(ctx, putter, content, merge)
}

// PrepareMerge stores a tree that includes some log items of content, whose log is not empty: those that follow the name after, or
// else the first ones. The result applies to every version of the directory with the same tree, once its blocks are durable.
func (s *Store) PrepareMerge(ctx context.Context, putter Putter, content Content, after string) (*LogMerge, error) {
	return s.mergeRange(ctx, putter, content, after, preparedMergeSize+max(content.log.getEncodedSize()-longLogSize, 0))
}

func (s *Store) mergeRange(ctx context.Context, putter Putter, content Content, after string, maxSize int) (*LogMerge, error) {
	items := content.log.skipThrough(after)
	if len(items) == 0 {
		items = content.log
	}
	count := 0
	for size := 0; count < len(items) && size < maxSize; count++ {
		size += items[count].getEncodedSize()
	}
	edited, err := s.editTree(ctx, putter, content.directory, items[:count].listEdits())
	if err != nil {
		return nil, err
	}
	merge := &LogMerge{base: content.directory, merged: edited, names: make([]string, count), entries: make([]Entry, count), previous: make([]Entry, count)}
	for index, item := range items[:count] {
		if merge.names[index], merge.entries[index] = item.Name, item.getEntry(); item.isInTree {
			if merge.previous[index], _, err = s.lookUpInTree(ctx, merge.base, item.Name); err != nil {
				return nil, err
			}
		}
	}
	return merge, nil
}

// AppliesTo reports whether content has the tree from which m was prepared.
func (m *LogMerge) AppliesTo(content Content) bool {
	return content.directory != nil && content.directory.hasSameItems(m.base)
}

// ApplyMerge returns content, to which merge applies, with the same entries, the merged tree and a shorter log.
func (s *Store) ApplyMerge(ctx context.Context, putter Putter, content Content, merge *LogMerge) (Content, error) {
	items := make(directoryLog, len(merge.names))
	for index, name := range merge.names {
		current := merge.previous[index]
		if position, isLogged := content.log.findItem(name); isLogged {
			current = content.log[position].getEntry()
		}
		current.Name = name
		items[index] = logItem{Entry: current, isInTree: !merge.entries[index].Identity.IsZero()}
	}
	log := content.log.setItems(items, func(index int) bool { return items[index].getEntry() == merge.entries[index] })
	if merge.merged.level == 0 { // The root has the only leaf, and needs no log.
		return s.EditEntries(ctx, putter, Content{Size: merge.merged.entryCount, directory: merge.merged}, log.listEdits())
	}
	return newDirectoryContent(merge.merged, log), nil
}
