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
	// idleReaderDelay is how long it waits for those that have reached the end of the file.
	idleReaderDelay    = time.Second
	readerPollInterval = 2 * time.Millisecond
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
		isOutdated := f.isOutdated(current)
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

// isOutdated reports whether a lock must move the File to current. The caller holds editMu.
func (f *File) isOutdated(current tree.Node) bool {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	return current.Exists() && (f.isDiverged() || current.Root.ContentSequence > f.contentSequence)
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

// moveFile replaces the content of an outdated File by current, which was read at commitCount. The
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
	err = f.settleAppends(ctx)
	isReloaded := f.group.commitCount.Load() != commitCount
	if err == nil && isReloaded { // A new attempt would never end beside a busy appender.
		f.group.waitForCluster(func() { current, err = t.loadCurrent(ctx, f.GetIdentity()) })
	}
	previous, view = f.getView()
	if err != nil || !f.isOutdated(current) || previous.Node.Root.Sequence > current.Root.Sequence ||
		(isReloaded && !mixesVersions && (view != viewClean || !t.isExtension(ctx, previous.Node, current))) {
		f.group.editMu.Unlock()
		return false, err
	}
	isOwnChange := len(f.getHandles()) > 1 && t.isOwnHistory(ctx, r.handle.credentials, base{Base: namespace.GetBase(previous.Node)}, current)
	f.activeMoveCount.Add(1)
	defer f.activeMoveCount.Add(-1)
	defer f.beginGrowth()()
	if err = r.rebaseView(ctx, current); err == nil {
		if f.announceMove(previous); mixesVersions {
			f.failReaders(r.locker, func(other *Handle) bool { return r.losesVersionLocked(other, isOwnChange) })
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
	lastByte, err := f.read(ctx, make([]byte, 1), state.Size-1, 1, nil)
	if err == nil {
		f.DropPadding(state.Size)
		f.table.Kernel.StorePages(f.ID, state.Size-1, slices.Concat(lastByte...))
	}
	return err
}

// refreshKernelSize follows a lock. No notification sets the kernel's size after a move to a shorter view or a followed
// append, and each makes it discard the attributes that it is fetching, so that SEEK_END would use the old size.
// The caller holds no mutex.
func (f *File) refreshKernelSize(lockerThreadID uint32) {
	t := f.table
	t.mu.Lock()
	defer t.mu.Unlock()
	opened, inodeNumber := f.openState, f.inodeNumber
	if opened == nil || opened.confirmedResizeCount == opened.resizeCount {
		return
	}
	resizeCount := opened.resizeCount
	t.mu.Unlock()
	isConfirmed := t.Kernel.ConfirmSize(lockerThreadID, inodeNumber)
	if t.mu.Lock(); isConfirmed {
		opened.confirmedResizeCount = max(opened.confirmedResizeCount, resizeCount)
	}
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
			changes.hasEndOffset = false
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
			other.saveCounterLocked()
			if other.ownVersion.Exists() {
				other.ownVersion = node
			}
		}
	}
	if held := f.group.locks[getOwner(r.lock)]; held != nil {
		held.content, held.contentSequence, held.refreshed = node.Root.Content, node.Root.ContentSequence, slices.Clone(held.exclusive)
		held.isRecordCurrent = false
	}
	r.recordLockedReadLocked(node)
	return nil
}

// onlyReadsLocked reports that the handle cannot write, and has never asked for a lock.
func (h *Handle) onlyReadsLocked() bool { return !h.intent.Writes && !h.usesLocks }

// isIdleConnection reports that other may be an SQLite connection to the locked database. That reads nothing but the header
// before its own lock.
func (r *LockRequest) isIdleConnection(other *Handle) bool {
	return r.lock.Start >= sqlitePendingByte && other.intent.RefusesSymlinks
}

// losesVersionLocked reports that the move changes the pages of other, whose process does not expect that. A handle
// that writes or locks sees its own user's saves as on a local disk, if isOwnChange states that there were no others.
func (r *LockRequest) losesVersionLocked(other *Handle, isOwnChange bool) bool {
	if other.onlyReadsLocked() {
		return true
	}
	isOpeningDatabase := r.lock.Start >= sqlitePendingByte && time.Since(other.openTime) <= databaseOpenPeriod
	if !other.intent.Reads || other == r.handle || r.isIdleConnection(other) || isOpeningDatabase ||
		(isOwnChange && other.credentials.UID == r.handle.credentials.UID) {
		return false
	}
	for _, held := range other.file.group.locks {
		if held.handle == other || slices.Contains(held.holders, other.opener) {
			return false
		}
	}
	return true
}

// waitForUnlockedReaders lets the readers of an old version finish, because a mapping and sendfile read the pages without
// a request that could fail.
func (r *LockRequest) waitForUnlockedReaders(ctx context.Context) error {
	f := r.handle.file
	isReader := func(other *Handle) bool {
		return other.opener != r.handle.opener && other.opener != r.locker && other.onlyReadsLocked() && !other.hasLostVersion
	}
	var finished []*Handle
	isActive := func(other *Handle) bool {
		return isReader(other) && !slices.Contains(finished, other) && (!r.isIdleConnection(other) || time.Since(other.openTime) <= databaseOpenPeriod)
	}
	isMapped := sync.OnceValue(r.hasUnlockedMapping)
	timeout, idleTimeout := time.After(unlockedReaderTimeout), time.After(idleReaderDelay)
	for f.hasHandle(isActive) || (f.hasHandle(isReader) && isMapped()) {
		select {
		case <-time.After(readerPollInterval):
		case <-idleTimeout:
			finished = f.listFinishedReaders()
		case <-ctx.Done():
			return ctx.Err()
		case <-timeout:
			return errkind.Stale.Errorf("the locked descriptor has an old version that another process is reading; open the file again")
		}
	}
	return nil
}

// listFinishedReaders returns the handles whose openers have read to the end, like a viewer or tail, and so copy no more.
func (f *File) listFinishedReaders() []*Handle {
	state, _ := f.getView()
	hasOffset := func(handle *Handle, isAtEnd bool) bool {
		return f.table.System.HoldsDescriptor(handle.opener.id, state.InodeNumber, func(intent Intent, offset int64) bool {
			return !intent.Writes && (offset >= state.Size) == isAtEnd
		})
	}
	return slices.DeleteFunc(f.getHandles(), func(handle *Handle) bool { return !hasOffset(handle, true) || hasOffset(handle, false) })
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

// failReaders makes the reads of other processes' matching handles fail until they lock, because their pages have changed
// version. It calls matchesLocked with Table.mu locked.
func (f *File) failReaders(mover *process, matchesLocked func(*Handle) bool) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	for _, handle := range f.handles {
		if !mover.isOrDescendsFrom(handle.opener) && matchesLocked(handle) {
			handle.hasLostVersion = true
			handle.saveCounterLocked()
		}
	}
}
