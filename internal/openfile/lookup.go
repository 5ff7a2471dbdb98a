package openfile

import (
	"cmp"
	"context"
	"math"
	"slices"
	"syscall"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	fileIDBit = 1 << 63
	// lookupReleaseTimeout is how long a lookup waits to reuse a File whose last close may have returned. The release
	// of a handle races with the requests that follow that close.
	lookupReleaseTimeout = 2 * time.Millisecond
)

// Lookup returns a File that shows node, which was current a moment ago, or something newer. It reuses a File unless an
// older version is open in it. The caller owns one reference to the result.
func (t *Table) Lookup(ctx context.Context, threadID uint32, node tree.Node) (*File, State, error) {
	node = t.commitHiddenAppends(ctx, node)
	file, outdated := t.findFile(threadID, node, false)
	if file == nil {
		outdated.catchUp(ctx, node)
		file, _ = t.findFile(threadID, node, true)
	}
	state, isOpen, err := file.getStateNear(ctx, node)
	if err != nil {
		file.Forget(1)
		return nil, State{}, err
	}
	if isOpen {
		file.DropPadding(state.Size)
	}
	return file, state, nil
}

// commitHiddenAppends commits the appends that wait in a File of an older version than node, which no lookup returns. It
// returns the version that has them, or node if that commit is slow.
func (t *Table) commitHiddenAppends(ctx context.Context, node tree.Node) tree.Node {
	var hidden []*File
	t.mu.Lock()
	if group := t.groups[node.Identity]; group != nil && len(group.files) > 1 {
		for _, file := range group.files {
			if file.hasHandleLocked((*Handle).mayAppend) && file.state.HasUnsavedContent && !file.representsLocked(node) {
				hidden = append(hidden, file)
			}
		}
	}
	t.mu.Unlock()
	for _, file := range hidden {
		commitCount := file.group.commitCount.Load()
		isExclusive, unlock := file.group.editMu.lockOrShare()
		if isExclusive && file.IsOpen() {
			file.tryCommitAppends(ctx)
		}
		if unlock(); !isExclusive || file.group.commitCount.Load() == commitCount {
			continue
		}
		if current, err := t.loadCurrent(ctx, node.Identity); err == nil && current.Exists() {
			node = current
		}
	}
	return node
}

// AddReservedFile is Lookup for a new File, which no other lookup returns.
func (t *Table) AddReservedFile(node tree.Node) (*File, State) {
	t.mu.Lock()
	defer t.mu.Unlock()
	file := t.addFileLocked(t.getGroupLocked(node.Identity), node)
	file.isReserved, file.referenceCount = true, 1
	return file, NewState(node)
}

func (t *Table) getGroupLocked(identity id.Identity) *fileGroup {
	if t.groups[identity] == nil {
		added := &fileGroup{identity: identity}
		if t.groups[identity] = added; t.Journal != nil {
			added.editMu.beforeUnlock = func() { t.saveRecords(added) }
		}
	}
	return t.groups[identity]
}

// ReplaceKernelOwner records the owner in a reply to the kernel, and reports whether the previous reply had another.
// The kernel discards the attributes of a lookup that has invalidated them, and checks chmod, utimes and sticky
// directories against its cached owner without a refresh. So such a lookup must be repeated.
func (f *File) ReplaceKernelOwner(uid, gid uint32) (hasChanged bool) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	previous := f.kernelOwner
	if f.kernelOwner = (fileOwner{uid, gid}); previous != f.kernelOwner {
		f.saveRecordLocked()
	}
	return previous != f.kernelOwner
}

// ReplaceKernelMode is ReplaceKernelOwner for the set-ID bits of mode, which a link checks without a refresh.
func (f *File) ReplaceKernelMode(mode uint32) (hasChanged bool) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	previous := f.kernelSetIDBits
	if f.kernelSetIDBits = getSetIDBits(mode); previous != f.kernelSetIDBits {
		f.saveRecordLocked()
	}
	return previous != f.kernelSetIDBits
}

// ForgetKernelMode makes the next ReplaceKernelMode report a change.
func (f *File) ForgetKernelMode() {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	f.kernelSetIDBits = math.MaxUint32
	f.saveRecordLocked()
}

// getSetIDBits leaves out the set-group-ID bit of a file that its group cannot execute, as fs.protected_hardlinks does.
func getSetIDBits(mode uint32) uint32 {
	if mode&syscall.S_IXGRP == 0 {
		return mode & syscall.S_ISUID
	}
	return mode & (syscall.S_ISUID | syscall.S_ISGID)
}

// findFile returns a referenced File for node. If it would have to add one beside an outdated File and mayAdd is false,
// it returns that one instead.
func (t *Table) findFile(threadID uint32, node tree.Node, mayAdd bool) (found, outdated *File) {
	t.mu.Lock()
	group := t.getGroupLocked(node.Identity)
	if retry := t.findRetryLocked(threadID); retry != nil && node.Root.Kind == version.KindFile {
		if retry.hasLookedUp = true; retry.needsOwnFile {
			found = retry.reserveFileLocked(t, group, node)
		}
	}
	if found == nil {
		if found, outdated = group.selectFileLocked(node); found == nil && outdated != nil && !mayAdd {
			t.mu.Unlock()
			return nil, outdated
		}
	}
	if found == nil {
		found = t.addFileLocked(group, node)
	}
	found.referenceCount++
	group.moveToEndLocked(found)
	isChanged := found.advanceLocked(node)
	t.mu.Unlock()
	if isChanged {
		// The kernel keeps the first of two overlapping replies, which may be the older one. This makes it keep neither.
		t.Kernel.InvalidateAttributes(found.ID)
	}
	return found, nil
}

// selectFileLocked prefers an open File that represents node, because it may have unsaved writes or shared mappings.
// Among several, as after a lock has moved an older one, it prefers one that has such writes.
func (g *fileGroup) selectFileLocked(node tree.Node) (selected, outdated *File) {
	var clean *File
	for _, file := range slices.Backward(g.files) {
		switch {
		case file.isReserved, file.openState != nil && (file.isIsolated || file.hasLostWrites):
		case file.openState == nil:
			// The oldest inode has the watches and bind mounts.
			if (selected == nil || file.ID < selected.ID) && file.canShowLocked(node) {
				selected = file
			}
		case file.representsLocked(node) && file.state.HasUnsavedContent:
			return file, nil
		case file.representsLocked(node):
			clean = cmp.Or(clean, file)
		case outdated == nil:
			outdated = file
		}
	}
	if clean != nil {
		return clean, nil
	}
	if outdated != nil && g.commitCount.Load()%2 == 1 {
		return nil, outdated // node may be the result of that commit.
	}
	return selected, outdated
}

// canShowLocked is false for another target of a symlink, which the kernel keeps for as long as the inode.
func (f *File) canShowLocked(node tree.Node) bool {
	return node.Root.Kind == version.KindFile || node.Root.ContentSequence <= f.contentSequence
}

func (g *fileGroup) moveToEndLocked(file *File) {
	if g.files[len(g.files)-1] != file {
		g.files = append(deleteValue(g.files, file), file)
	}
}

func deleteValue[Value comparable](values []Value, deleted Value) []Value {
	return slices.DeleteFunc(values, func(value Value) bool { return value == deleted })
}

func (t *Table) addFileLocked(group *fileGroup, node tree.Node) *File {
	t.lastFileID++
	file := &File{ID: fileIDBit | t.lastFileID, table: t, group: group, kernelOwner: fileOwner{node.Root.UID, node.Root.GID}}
	file.kernelSetIDBits = getSetIDBits(node.Root.Mode)
	file.chooseInodeNumberLocked()
	file.setVersionLocked(node)
	group.files = append(group.files, file)
	return file
}

// advanceLocked moves a closed File to node, or gives an open one its attributes. It reports whether anything changed.
func (f *File) advanceLocked(node tree.Node) bool {
	if f.adoptAttributesLocked(node) {
		return true
	}
	if f.openState != nil || node.Root.Sequence <= f.sequence {
		return false
	}
	f.chooseInodeNumberLocked()
	f.setVersionLocked(node)
	f.cache = cacheOutdated
	return true
}

// Advance moves a closed File to current, and returns its state. It is for an inode that is reached without a lookup,
// as through a bind mount.
func (f *File) Advance(ctx context.Context, current tree.Node) (State, error) {
	f.table.mu.Lock()
	isChanged := current.Exists() && f.canShowLocked(current) && f.advanceLocked(current)
	f.table.mu.Unlock()
	if isChanged {
		f.table.Kernel.InvalidateAttributes(f.ID)
	}
	state, _, err := f.getStateNear(ctx, current)
	return state, err
}

// catchUp gives an open File that does not represent node the chance to do so, or to be closed.
func (f *File) catchUp(ctx context.Context, node tree.Node) {
	f.group.waitForCommit()
	f.table.mu.Lock()
	isOutdated := f.openState != nil && !f.representsLocked(node)
	isLog := f.isFollowedLocked() || f.hasHandleLocked((*Handle).mayAppend)
	f.table.mu.Unlock()
	if isOutdated && (!isLog || !f.tryExtend(ctx, node)) {
		f.waitForReleases(lookupReleaseTimeout)
	}
}

// waitForCommit waits for a running commit, unless that is slow.
func (g *fileGroup) waitForCommit() {
	if g.commitCount.Load()%2 == 1 {
		_, unlock := g.editMu.lockOrShare()
		unlock()
	}
}

// waitForReleases waits for the handles of the File, unless one of them is known to stay open.
func (f *File) waitForReleases(timeout time.Duration) {
	f.table.mu.Lock()
	var handles []*Handle
	if f.openState != nil && !f.hasHandleLocked((*Handle).isKnownOpenLocked) {
		handles = slices.Clone(f.handles)
	}
	f.table.mu.Unlock()
	waitForHandles(handles, timeout)
}

func waitForHandles(handles []*Handle, timeout time.Duration) {
	expiry := time.NewTimer(timeout)
	defer expiry.Stop()
	for _, handle := range handles {
		select {
		case <-handle.getReleaseSignal():
		case <-expiry.C:
			return
		}
	}
}

// notifyWatchesLocked reports a save through saved to the watches of the other Files, for which the kernel raises no event.
func (g *fileGroup) notifyWatchesLocked(saved *File) {
	for _, file := range g.files {
		if file != saved {
			file.referenceCount++
			go func() {
				defer file.Forget(1)
				file.table.Kernel.NotifyWatches(file.ID)
			}()
		}
	}
}

// Retain adds a reference to the File, and reports false if it has none left.
func (f *File) Retain() bool {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if f.referenceCount == 0 {
		return false
	}
	f.referenceCount++
	return true
}

// Forget drops count references to the File.
func (f *File) Forget(count uint64) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	f.referenceCount -= count
	f.removeIfUnusedLocked()
}

func (f *File) removeIfUnusedLocked() {
	if f.referenceCount > 0 || f.openState != nil {
		return
	}
	f.table.Journal.Delete(&f.record)
	if f.group.files = deleteValue(f.group.files, f); len(f.group.files) == 0 {
		delete(f.table.groups, f.GetIdentity())
	}
}
