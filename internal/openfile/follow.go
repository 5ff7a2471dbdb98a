package openfile

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// An open File moves on to a version that merely extends its own, which mixes no two versions. While its attributes
// are being asked for, the Table checks for one in the background, so that no read of an open file waits for the ring.

const (
	followInterval = 400 * time.Millisecond
	// minFollowAge exempts the requests that merely follow an open.
	minFollowAge = 500 * time.Millisecond
	// followPeriod is how long the checks go on after a request for the attributes.
	followPeriod = 2 * time.Second
	// followerStatCount is the number of fstat calls, at least a second apart, that show a follower such as tail.
	followerStatCount  = 2
	maxFollowBatchSize = 1024
)

// Poll records a request for the attributes of an open File, by a read or else by fstat.
func (f *File) Poll(isRead bool) {
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if !f.hasHandleLocked(func(h *Handle) bool {
		return h.isReadable() && (h.Caching == BypassPages || time.Since(h.openTime) >= minFollowAge)
	}) {
		return
	}
	if !isRead {
		f.statCount++
	}
	if t.polledFiles == nil {
		t.polledFiles = map[*File]time.Time{}
		go t.followPolledFiles()
	}
	t.polledFiles[f] = time.Now().Add(followPeriod)
}

func (t *Table) followPolledFiles() {
	for goroutine.Sleep(t.lifetime, followInterval) {
		t.mu.Lock()
		maps.DeleteFunc(t.polledFiles, func(_ *File, end time.Time) bool { return time.Now().After(end) })
		files := slices.Collect(maps.Keys(t.polledFiles))
		if len(files) == 0 {
			t.polledFiles = nil
		}
		t.mu.Unlock()
		if len(files) == 0 {
			return
		}
		for batch := range slices.Chunk(files, maxFollowBatchSize) {
			t.followFiles(batch)
		}
	}
}

// followFiles ignores failures, after which the files keep their versions.
func (t *Table) followFiles(files []*File) {
	ctx, cancel := context.WithTimeout(t.lifetime, followPeriod)
	defer cancel()
	identities := make([]id.Identity, len(files))
	for index, file := range files {
		identities[index] = file.GetIdentity()
	}
	pointers, _, _ := t.tree.Ring.Read(ctx, identities)
	for index, current := range pointers {
		file := files[index]
		t.mu.Lock()
		isNew := current.Index > file.pointer.Index && file.openState != nil && file.lastRejected != current.Version
		t.mu.Unlock()
		if !isNew {
			continue
		}
		if node, err := t.loadVersion(ctx, tree.Node{Identity: identities[index], Pointer: current}); err == nil {
			file.tryExtend(ctx, node)
		}
	}
}

// tryExtend moves an open File to node if that has the same content or extends it. The caller holds no mutex.
func (f *File) tryExtend(ctx context.Context, node tree.Node) (isMoved bool) {
	if !f.group.editMu.TryLock() {
		return false
	}
	if !f.IsOpen() {
		f.group.editMu.Unlock()
		return false
	}
	defer f.beginGrowth()()
	previous, _ := f.getView()
	isMoved = f.extendView(ctx, node)
	state, _ := f.getView()
	f.group.editMu.Unlock()
	if state.Size > previous.Size {
		f.invalidateReaderPages(previous.Size)
	}
	return isMoved
}

// extendView is tryExtend without the pages. The caller holds editMu.
func (f *File) extendView(ctx context.Context, node tree.Node) bool {
	t := f.table
	t.mu.Lock()
	isAdopted, state := f.adoptAttributesLocked(node), f.state
	t.mu.Unlock()
	switch {
	case isAdopted:
		t.Kernel.InvalidateAttributes(f.ID)
		return true
	case f.editor != nil || f.appends != nil && f.appends.wasRead.Load() || node.Root.Sequence <= state.Node.Root.Sequence:
		return false
	}
	content, extends := state.Node.Root.Content, false
	if node.Root.Content.Size > content.Size {
		var err error
		if extends, err = t.tree.Versions.IsRangeEqual(ctx, content, node.Root.Content, 0, content.Size); err != nil {
			return false // The next poll repeats the comparison.
		}
	}
	if !extends {
		t.mu.Lock()
		defer t.mu.Unlock()
		f.lastRejected = node.Pointer.Version
		return false
	}
	f.expectExtensionReads(state.Node, node)
	f.recordExtension()
	f.updateView(node, false)
	f.announceMove(state)
	return true
}

// isExtension reports whether next provably starts with the content of previous.
func (t *Table) isExtension(ctx context.Context, previous, next tree.Node) bool {
	content := previous.Root.Content
	if next.Root.Content.Size < content.Size {
		return false
	}
	isEqual, _ := t.tree.Versions.IsRangeEqual(ctx, content, next.Root.Content, 0, content.Size)
	return isEqual
}

// announceMove tells the kernel that the view has changed from previous without a write. It drops the pages once it
// sees the new attributes, which it asks for before each read. The caller holds editMu.
func (f *File) announceMove(previous State) {
	f.table.mu.Lock()
	f.hasOutdatedSize = f.hasOutdatedSize || previous.Size != f.state.Size
	if f.kernelSize.writerThreadID = 0; previous.Size > f.state.Size {
		f.resizeCount++
	}
	if !f.hasHandleLocked((*Handle).isReadable) {
		f.cache = cacheOutdated
	}
	f.table.mu.Unlock()
	f.table.Kernel.InvalidateAttributes(f.ID)
}

// isFollowedLocked reports that a program such as tail has the File open.
func (f *File) isFollowedLocked() bool {
	return f.hasHandleLocked(func(handle *Handle) bool {
		return !handle.intent.Writes && (f.statCount >= followerStatCount || handle.rule == namespace.RuleLog)
	})
}

// chooseInodeNumberLocked gives a log that was started again a number of its own while its old content is being
// followed. `tail -F` compares the numbers to decide whether to read the name from the start.
func (f *File) chooseInodeNumberLocked() {
	f.inodeNumber = f.GetIdentity().InodeNumber()
	if slices.ContainsFunc(f.group.files, (*File).isFollowedLocked) {
		f.inodeNumber ^= f.ID &^ fileIDBit
	}
}
