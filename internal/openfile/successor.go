package openfile

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
)

// The writes of a killed process stay in the pages until its handle is released, which may be after its locks have passed on.
// A successor that has the file open already would read bytes that its own save then lacks, so its lock takes them out.

// recordAbandonedGuards notes the locks that guarded changes, whose opener was killed, if another process can read the File.
// The caller holds editMu.
func (f *File) recordAbandonedGuards(changes *changeSet) {
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	guards := slices.DeleteFunc(slices.Clone(changes.guards), func(guard *heldLock) bool { return guard.identity == f.GetIdentity() })
	if len(guards) > 0 && f.hasHandleLocked(func(other *Handle) bool { return other.opener != changes.handle.opener && other.isReadable() }) {
		t.abandonedGuards[f] = appendMissing(t.abandonedGuards[f], guards...)
	}
}

func (f *File) hasAbandonedGuards() bool {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	return len(f.table.abandonedGuards[f]) > 0
}

// discardAbandonedWrites follows a lock on identity. It removes what killed holders of that lock have left in the pages
// of other files. The caller holds no mutex.
func (t *Table) discardAbandonedWrites(ctx context.Context, identity id.Identity, lockerThreadID uint32) {
	isPredecessor := func(guard *heldLock) bool { return guard.identity == identity && guard.isEnded }
	predecessors := map[*File][]*heldLock{}
	t.mu.Lock()
	for file, guards := range t.abandonedGuards {
		for _, guard := range guards {
			if isPredecessor(guard) {
				predecessors[file] = append(predecessors[file], guard)
			}
		}
	}
	t.mu.Unlock()
	for file, guards := range predecessors {
		isHandled := func(guard *heldLock) bool { return slices.Contains(guards, guard) }
		var size int64
		var lastByte []byte
		_ = visitGuardedFiles([]*File{file}, func(f *File) error {
			for _, changes := range slices.Clone(f.changeSets) {
				if changes.isAbandoned && slices.ContainsFunc(changes.guards, isHandled) {
					f.abandonChanges(ctx, changes, namespace.ConflictKilled)
				}
			}
			if state, view := f.getView(); view == viewClean && !state.HasUnsavedContent && state.Size > 0 {
				parts, _ := f.read(ctx, make([]byte, 1), state.Size-1, 1, nil) // The successor's own read reports a failure.
				size, lastByte = state.Size, slices.Concat(parts...)
			}
			return nil
		})
		if len(lastByte) > 0 { // As in replacePages, this undoes a truncation of the kernel's size.
			t.Kernel.StorePages(file.ID, size-1, lastByte)
		}
		t.Kernel.InvalidatePages(file.ID, 0) // A release that came first does not wait for this.
		file.refreshKernelSize(lockerThreadID)
		t.mu.Lock()
		if t.abandonedGuards[file] = slices.DeleteFunc(t.abandonedGuards[file], isHandled); len(t.abandonedGuards[file]) == 0 {
			delete(t.abandonedGuards, file)
		}
		t.mu.Unlock()
	}
}
