package openfile

import (
	"cmp"
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// The kernel writes the pages of a shared mapping back through any handle that has one, and names no process. So a File has
// at most one change set with mapped writes, and every read-write handle acknowledges it. Those pages also have bytes that
// nobody has changed, so the set is strict. Everything in this file needs fileGroup.editMu unless it says otherwise.

// writeMapped takes editMu. It reports a failure at the next acknowledgement, because the kernel would turn its own error
// into EIO. A mapping cannot refuse writes, so those that follow a failure are kept for the list of conflicts.
func (h *Handle) writeMapped(ctx context.Context, data []byte, offset int64) {
	f := h.file
	f.group.editMu.Lock()
	defer f.group.editMu.Unlock()
	var err error
	if f.activeMoveCount.Load() > 0 {
		err = errkind.Stale.Errorf("a mapping was written while a lock moved its file to a newer version")
	} else {
		h.watchMappers()
		write := newWrite(ctx, nil, data, offset)
		write.isMapped = true
		err = cmp.Or(h.failure, h.modify(ctx, write))
	}
	if err == nil {
		return
	}
	f.updateView(tree.Node{}, true)
	for _, other := range f.getHandles() {
		if other.isReadWrite() && other.failure == nil {
			other.failure = err
		}
	}
}

// watchMappers precedes each page. It keeps the exit status of the openers that have closed their descriptors. Only a release follows their death,
// when they may be gone from /proc. A killed opener is still there while its exit writes its pages back.
func (h *Handle) watchMappers() {
	f, t := h.file, h.file.table
	isFirstPage, origin := f.findMappedChanges() == nil, originAnyOpener
	if isFirstPage && h.hasOtherMapper() && !h.isWALFile(nil) && t.System.WasKilled(h.opener.id) {
		origin = originCurrentMappers
	}
	t.mu.Lock()
	if f.wasMapped, h.isMapped = true, true; isFirstPage || f.mappedOrigin == originKilledMappers {
		f.mappedOrigin = origin
	}
	closed := slices.DeleteFunc(slices.Clone(h.file.handles), func(other *Handle) bool { return !other.isReadWrite() || !other.wasClosed })
	t.mu.Unlock()
	for _, other := range closed {
		if other.openerExit == nil {
			other.openerExit = t.System.WatchExit(other.opener.id)
		}
		if other == h {
			h.checkOpenerKilled()
		}
	}
}

// checkOpenerKilled reports whether the opener has died of a signal that withholds its writes.
func (h *Handle) checkOpenerKilled() bool {
	isKilled := h.file.table.System.WasKilled(h.opener.id) || (h.openerExit != nil && h.openerExit.WasKilled())
	h.wasOpenerKilled = h.wasOpenerKilled || (isKilled && !h.isWALFile(nil))
	return h.wasOpenerKilled
}

func (f *File) findMappedChanges() *changeSet {
	if index := slices.IndexFunc(f.changeSets, func(changes *changeSet) bool { return changes.hasMappedWrites }); index >= 0 {
		return f.changeSets[index]
	}
	return nil
}

// mayBeLiveMapper reports whether a process can still write to the File through a mapping of the handle.
func (h *Handle) mayBeLiveMapper() bool {
	return h.isReadWrite() && h.failure == nil && !h.wasOpenerKilled
}

// hasOtherMapperLocked reports whether a process other than the handle's opener may have a writable mapping of the File.
func (h *Handle) hasOtherMapperLocked() bool {
	return h.file.hasHandleLocked(func(other *Handle) bool { return other.opener != h.opener && other.mayBeLiveMapper() })
}

func (h *Handle) hasOtherMapper() bool {
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	return h.hasOtherMapperLocked()
}

// prepareMappedChanges returns the set for a page that arrives through the handle. Sizing or emptying a file and filling its
// mapping make one version. Other writes share a set with the pages only while nobody else can have written those.
func (h *Handle) prepareMappedChanges(ctx context.Context) (changes *changeSet, err error) {
	f := h.file
	if err := f.settleAppends(ctx); err != nil {
		return nil, err
	}
	shown := namespace.GetBase(f.getNode())
	switch changes = f.findMappedChanges(); {
	case changes != nil:
	case h.changes != nil && (h.changes.isWhole() || len(h.changes.written) == 0 || !h.hasOtherMapper()):
		changes = h.changes
	default:
		if changes, err = f.addChangeSet(ctx, h); err != nil {
			return nil, err
		}
		if changes.base = shown; h.base == shown && !h.isUnchecked && !h.hasOtherMapper() {
			h.changes = changes
		}
	}
	if changes.hasMappedWrites, changes.isStrict = true, !changes.isWhole(); f.isDiverged() || (changes.isStrict && changes.base != shown) {
		changes.base = absentBase // The page is of no version. Only a lock on all of it lets it be saved.
	}
	return changes, nil
}

// findMappedGuards is findGuards for a mapped write, which any opener of a read-write handle may have made.
func (f *File) findMappedGuards() (guards []*heldLock) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	for _, handle := range f.handles {
		if handle.isReadWrite() {
			for _, lock := range handle.opener.listLocksLocked() {
				lock.recordGuardedWriteLocked(f, handle.opener)
				guards = appendMissing(guards, lock)
			}
		}
	}
	return guards
}

// claimMappedChanges returns the File's mapped writes, if it has any, for an acknowledgement through the read-write handle.
// They become the opener's only if it is known to map the file, because a save advances its author's bases. Abandoned ones
// concern no other handle.
func (h *Handle) claimMappedChanges() *changeSet {
	h.file.abandonKilledMappings()
	changes := h.file.findMappedChanges()
	if !h.file.hasHandle(func(other *Handle) bool { return other == h && h.isMapped }) {
		if changes != nil && changes.isAbandoned {
			return nil
		}
		return changes
	}
	if changes != nil && !changes.isAbandoned && changes.handle.changes != changes && changes.handle.failure == nil && h.failure == nil {
		changes.handle, changes.author = h, author{h.opener, h.credentials}
	}
	return changes
}

// claimMappedChanges is that of Handle for the first read-write handle whose opener matches, or returns nil. matches is
// called under Table.mu.
func (f *File) claimMappedChanges(matches func(opener *process) bool) *changeSet {
	var mapper *Handle
	f.hasHandle(func(handle *Handle) bool {
		if handle.isReadWrite() && matches(handle.opener) {
			mapper = handle
		}
		return mapper != nil
	})
	if mapper == nil {
		return nil
	}
	return mapper.claimMappedChanges()
}

// abandonKilledMappings marks the mapped writes as abandoned if only killed processes can have made them.
func (f *File) abandonKilledMappings() {
	f.table.mu.Lock()
	isOfKilled := f.mappedOrigin == originKilledMappers
	f.table.mu.Unlock()
	if changes := f.findMappedChanges(); isOfKilled && changes != nil && len(changes.liveWriters) == 0 && !changes.isAbandoned &&
		!changes.hasLiveConnection(changes.handle.opener.id) {
		changes.isAbandoned = true
		f.recordAbandonedGuards(changes)
		f.updateView(tree.Node{}, f.isDiverged())
	}
}

// hasLiveConnection reports that the changes are to a database whose connections share a mapped lock file, as LMDB's do, and
// that a process other than deadID has one. That file tells it of the changes, so they must outlive their writer.
func (c *changeSet) hasLiveConnection(deadID uint32) bool {
	f := c.handle.file
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	return slices.ContainsFunc(c.guards, func(guard *heldLock) bool {
		lockFile := guard.handle.file
		if guard.owner.isFlock || lockFile.group == f.group || lockFile.openState == nil || !lockFile.wasMapped {
			return false
		}
		return f.hasHandleLocked(func(other *Handle) bool {
			return other.opener.id != deadID && other.opener.holdsLockOnAnyLocked([]id.Identity{guard.identity})
		})
	})
}

// releaseMappedChanges saves what the handle's last mapping has left. If its opener was killed, it leaves that to the other
// mappers, who may have written it.
func (h *Handle) releaseMappedChanges(ctx context.Context) error {
	f := h.file
	f.abandonKilledMappings()
	changes := f.findMappedChanges()
	if changes == nil || (!h.isReadWrite() && h.changes != changes && changes.handle != h) {
		return nil
	}
	isLive, handles := h.mayBeLiveMapper() && !h.checkOpenerKilled() && !changes.isAbandoned, f.getHandles()
	if isLive {
		h.claimMappedChanges()
	}
	heirIndex := slices.IndexFunc(handles, func(other *Handle) bool { return other != h && other.mayBeLiveMapper() })
	switch {
	case changes.handle != h && isLive:
		return f.saveChanges(ctx, changes)
	case changes.handle != h:
		return nil
	case heirIndex >= 0 && !changes.isAbandoned && h.failure == nil && (!isLive || h.isDiscardingWrites()):
		changes.handle, h.changes = handles[heirIndex], nil
		return nil
	}
	changes.isAbandoned = changes.isAbandoned || h.wasOpenerKilled
	return h.releaseChanges(ctx, changes)
}

// restoreView takes the bytes of an abandoned set out of the view. Later opens then share the File's pages with the processes
// that still use it, which databases that map their files rely on.
func (f *File) restoreView() error {
	ctx, cancel := context.WithTimeout(f.table.lifetime, namespace.DefaultTimeout)
	defer cancel()
	previous, _ := f.getView()
	if err := f.rebuildEditor(ctx, previous.Node); err != nil {
		return err
	}
	f.updateView(tree.Node{}, false)
	f.announceMove(previous)
	go f.table.Kernel.InvalidatePages(f.ID, 0) // Writing pages back takes editMu.
	return nil
}

// writeBackPages has the kernel send the dirty pages from offset on, if the File can have any. The caller holds no mutex.
func (f *File) writeBackPages(offset int64) {
	if f.hasHandle((*Handle).isReadWrite) {
		f.table.Kernel.InvalidatePages(f.ID, offset)
	}
}

// writeBackMappings is writeBackPages for the files that a process maps, before it releases held. An SQLite database in
// WAL mode is left alone, because no other workstation reads its index. The caller holds no mutex.
func (t *Table) writeBackMappings(held *heldLock, processID uint32) {
	inodeNumbers := map[*Handle]uint64{}
	t.mu.Lock()
	for mapper := t.processes.byID[processID]; mapper != nil; mapper = mapper.parent {
		for handle := range mapper.readWriteHandles {
			inodeNumbers[handle] = handle.file.inodeNumber
		}
	}
	locked, isConnection := held.handle, held.isWALConnection
	t.mu.Unlock()
	if len(inodeNumbers) == 0 || isConnection || locked.isWALFile(nil) {
		return
	}
	mapped, err := t.System.ListSharedMappings(processID)
	for handle, inodeNumber := range inodeNumbers {
		if (err != nil || slices.Contains(mapped, inodeNumber)) && !handle.isWALFile(nil) {
			t.mu.Lock()
			handle.isMapped = handle.isMapped || err == nil
			t.mu.Unlock()
			t.Kernel.InvalidatePages(handle.file.ID, 0)
		}
	}
}
