package openfile

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A lock moves its File to the current version, and with it every handle that shares the pages. Only the locker's bases
// advance. Other writers keep theirs, and readers that take no locks are never given a mix of the two versions.

const (
	// unlockedReaderTimeout is how long a lock waits for the readers that keep its file at an old version.
	unlockedReaderTimeout = 10 * time.Second
	readerPollInterval    = 2 * time.Millisecond
	// databaseOpenPeriod is how long after its open an SQLite connection may read the header without a lock.
	databaseOpenPeriod = time.Second
)

// refresh makes the File show the current version, and advances the locker's bases to it.
func (r *LockRequest) refresh(ctx context.Context) error {
	h, f, t := r.handle, r.handle.file, r.handle.file.table
	for {
		commitCount := f.group.commitCount.Load()
		current, err := t.loadCurrent(ctx, f.GetIdentity())
		if err != nil {
			return err
		}
		f.refreshAttributes(current)
		f.group.editMu.Lock()
		t.mu.Lock()
		isOutdated := current.Exists() && (f.isDiverged() || current.Root.ContentSequence > f.contentSequence)
		t.mu.Unlock()
		if err = h.failure; err == nil && !isOutdated {
			err = r.advanceBases(ctx)
		}
		f.group.editMu.Unlock()
		if err != nil || !isOutdated {
			return err
		}
		if isMoved, err := r.moveFile(ctx, current, commitCount); isMoved || err != nil {
			return err
		}
	}
}

// refreshAttributes adopts those of current, which may not exist. The holder of a lock file checks its link count.
func (f *File) refreshAttributes(current tree.Node) {
	t := f.table
	index := t.tree.Ring.GetObservedIndex()
	t.mu.Lock()
	isChanged := current.Exists() && f.adoptAttributesLocked(current)
	if !current.Exists() && f.state.RemovalIndex == 0 {
		f.state.RemovalIndex, isChanged = index, true
	}
	t.mu.Unlock()
	if isChanged {
		t.Kernel.InvalidateAttributes(f.ID)
	}
}

// moveFile replaces the content of an outdated File by current, unless this peer has committed since commitCount. The
// kernel writes back the dirty pages of a mapping as it drops them, so it must drop them before the move: they are
// changes to the old version.
func (r *LockRequest) moveFile(ctx context.Context, current tree.Node, commitCount uint64) (isMoved bool, err error) {
	f, t := r.handle.file, r.handle.file.table
	previous, view := f.getView()
	mixesVersions := view != viewClean || !t.isExtension(ctx, previous.Node, current)
	if mixesVersions {
		if err := r.waitForUnlockedReaders(ctx); err != nil {
			return false, err
		}
	}
	t.Kernel.InvalidatePages(f.ID, 0)
	f.group.editMu.Lock()
	if err := f.settleAppends(ctx); err != nil || f.group.commitCount.Load() != commitCount {
		f.group.editMu.Unlock()
		return false, err
	}
	if previous, _ = f.getView(); previous.Node.Root.Sequence > current.Root.Sequence {
		f.group.editMu.Unlock()
		return false, nil
	}
	f.activeMoveCount.Add(1)
	defer f.activeMoveCount.Add(-1)
	if err = r.rebaseView(ctx, current); err == nil {
		if f.announceMove(previous); mixesVersions {
			f.failReaders(r.locker, r.lock.Start >= sqlitePendingByte)
		}
		err = r.advanceBases(ctx)
	}
	f.group.editMu.Unlock()
	return true, cmp.Or(f.replacePages(ctx, 0), err)
}

// replacePages drops the pages from offset on, after the view has moved. The kernel may go on to use its cached size
// although the attributes are invalid, so the last byte is stored first, which raises that size.
func (f *File) replacePages(ctx context.Context, offset int64) error {
	defer f.table.Kernel.InvalidatePages(f.ID, offset)
	state, _ := f.getView()
	if state.Size == 0 {
		return nil
	}
	lastByte, err := f.read(ctx, make([]byte, 1), state.Size-1, 1)
	if err == nil {
		f.table.Kernel.StorePages(f.ID, state.Size-1, slices.Concat(lastByte...))
	}
	return err
}

// rebaseView makes the view current with every change set that can still be saved, and refuses the others. The caller
// holds editMu.
func (r *LockRequest) rebaseView(ctx context.Context, current tree.Node) error {
	h, f := r.handle, r.handle.file
	var sources []version.Content
	for _, changes := range slices.Clone(f.changeSets) {
		// A process that truncated the file without having read it, as in (flock 9) 9>file, names the current version.
		if changes.isOnlyTruncation() && changes.handle.intent.Truncates && !changes.handle.getOpenerBase().isKnown() {
			changes.base = namespace.GetBase(current)
		}
		source, err := f.flushChanges(ctx, changes)
		if err == nil {
			err = f.checkChanges(ctx, changes, current)
		}
		switch {
		case changes.isAbandoned:
			f.abandonChanges(ctx, changes, namespace.ConflictKilled)
		case changes.handle.failure != nil:
			_ = f.failChanges(ctx, changes, changes.handle.failure, current)
		case errkind.Of(err) == errkind.Stale:
			_ = f.failChanges(ctx, changes, err, current) // Its handles report the refusal.
		case err != nil:
			return err
		default:
			sources = append(sources, source)
		}
	}
	if h.failure != nil {
		return h.failure
	}
	if len(f.changeSets) == 0 {
		f.discardEditor()
	} else {
		rebased := f.newEditor(current.Root.Content)
		for index, changes := range f.changeSets {
			if err := changes.applyTo(ctx, rebased, sources[index]); err != nil {
				rebased.Close()
				return err
			}
		}
		f.editor.Close()
		f.editor = rebased
	}
	f.updateView(current, false)
	return nil
}

// advanceBases records that the locker and the handle's opener know the File's version. The caller holds editMu.
func (r *LockRequest) advanceBases(ctx context.Context) error {
	h, f, t := r.handle, r.handle.file, r.handle.file.table
	node := f.getNode()
	if changes := h.changes; changes != nil && !h.isDiscardingWrites() {
		// Another lock has moved the File. Writes that were made before that are not excused by this one.
		if err := f.checkChanges(ctx, changes, node); err != nil {
			return f.failChanges(ctx, changes, err, node)
		}
		changes.base = namespace.GetBase(node)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	current := namespace.GetBase(node)
	for _, other := range f.handles {
		if other == h || other.opener == r.locker {
			other.base, other.hasLostVersion = current, false
			if other.ownVersion.Exists() {
				other.ownVersion = node
			}
		}
	}
	if held := f.group.locks[getOwner(r.lock)]; held != nil {
		held.content, held.refreshed = node.Root.Content, slices.Clone(held.exclusive)
	}
	r.recordLockedReadLocked(node)
	return nil
}

// isUnlockedReaderLocked reports that the handle only reads, without locks, and for a process other than mover.
func (h *Handle) isUnlockedReaderLocked(mover *process) bool {
	return !h.intent.Writes && !h.usesLocks && h.opener != mover && !h.hasLostVersion
}

// waitForUnlockedReaders lets the readers of an old version finish. A writer cannot open the file again, so it waits only
// for mappings, whose reads cannot be made to fail.
func (r *LockRequest) waitForUnlockedReaders(ctx context.Context) error {
	f := r.handle.file
	isReader := func(other *Handle) bool {
		return other.opener != r.handle.opener && other.isUnlockedReaderLocked(r.locker)
	}
	isMapped := sync.OnceValue(r.hasUnlockedMapping)
	for timeout := time.After(unlockedReaderTimeout); f.hasHandle(isReader) && (!f.hasHandle((*Handle).isWritable) || isMapped()); {
		select {
		case <-time.After(readerPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
			return errkind.Stale.Errorf("the locked descriptor has an old version that another process is reading; open the file again")
		}
	}
	return nil
}

// hasUnlockedMapping reports whether a process maps the file that neither writes nor locks it.
func (r *LockRequest) hasUnlockedMapping() bool {
	f := r.handle.file
	state, _ := f.getView()
	return slices.ContainsFunc(f.table.System.ListMappers(state.InodeNumber), func(processID uint32) bool {
		return processID != r.locker.id && !f.hasHandle(func(other *Handle) bool {
			return other.opener.id == processID && (other.intent.Writes || other.usesLocks)
		})
	})
}

// failReaders makes the reads of other processes that take no locks fail, because their pages have changed version.
func (f *File) failReaders(mover *process, isDatabase bool) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	for _, handle := range f.handles {
		if handle.isUnlockedReaderLocked(mover) && !mover.isOrDescendsFrom(handle.opener) && (!isDatabase || time.Since(handle.openTime) > databaseOpenPeriod) {
			handle.hasLostVersion = true
		}
	}
}
