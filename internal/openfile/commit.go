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

const maxRememberedDirectories = 1024

// save is one new version of an open file.
type save struct {
	handle   *Handle
	author   author
	guards   []*heldLock
	isAppend bool
	// changes is nil for an append.
	changes *changeSet
	update  namespace.ContentUpdate
}

func (c *changeSet) newSave() save {
	return save{handle: c.handle, author: c.author, guards: c.guards, changes: c}
}

func (s save) isReplacing() bool { return s.changes != nil && s.changes.isReplacing() }

// commit is the only function that publishes the content of an open file. It applies only while the author's locks are
// held, and advances the bases of the processes for which the author acts. previous is as in UpdateContent.
func (f *File) commit(ctx context.Context, s save) (saved, previous tree.Node, err error) {
	t, credentials := f.table, *s.author.credentials
	if !s.isAppend || s.handle.rule != namespace.RuleLog || len(s.guards) > 0 {
		if credentials.LockSession, err = t.findLockSession(s.author.process, s.guards); err != nil {
			return saved, previous, err
		}
	}
	state, _ := f.getView()
	s.update.Identity, s.update.ChangeTimeVersion = f.GetIdentity(), state.Node.Pointer.Version
	s.update.Directory, s.update.ModeAfterWrites = s.handle.directory, f.modeAfterWrites
	s.update.AccessTime = state.AccessTime
	s.update.ModifyTime, s.update.ChangeTime = state.getSavedTimes()
	f.group.commitCount.Add(1)
	defer f.group.commitCount.Add(1)
	f.group.waitForCluster(func() { saved, previous, err = t.Namespace.UpdateContent(ctx, &credentials, s.update) })
	if err == nil {
		f.recordSave(s, namespace.GetBase(previous), saved)
	} else if errkind.Of(err) == errkind.Stale && !previous.Exists() {
		t.waitForRemovals()
	}
	return saved, previous, err
}

// waitForCluster runs call, which changes a view only through its editor. Readers go on beside it once it is slow.
func (g *fileGroup) waitForCluster(call func()) {
	defer g.editMu.shareAfter(slowCommitDelay)()
	call()
}

// recordSave advances the bases of processes, handles and change sets from previous to saved.
func (f *File) recordSave(s save, previous namespace.Base, saved tree.Node) {
	t, next, name, rule := f.table, namespace.GetBase(saved), s.handle.getName(), s.handle.rule
	t.advanceContentBases(s.author, rule, previous, next)
	t.markUnsaved(previous, false)
	f.group.lastSave = savedContent{next, saved.Root.Content.Size, saved.Pointer.Index}
	t.mu.Lock()
	defer t.mu.Unlock()
	f.group.notifyWatchesLocked(f)
	guardedFiles := getLockedFiles(s.guards, f.GetIdentity())
	// Processes that hold locks on the same file and share pages see each other's writes.
	isConnection := func(handle *Handle) bool { return handle.file == f && handle.opener.holdsLockOnAnyLocked(guardedFiles) }
	isOwn := func(handle *Handle) bool {
		return (handle == s.handle && (handle.isMapped || s.changes == nil || handle.changes == s.changes)) || s.author.actsForLocked(handle.opener, handle.credentials.UID, rule) ||
			isConnection(handle)
	}
	for _, file := range f.group.files {
		if file.openState == nil {
			continue
		}
		for _, handle := range file.handles {
			// A log's truncation may have replaced a later version than its handle's.
			if (handle.base == previous && isOwn(handle)) || (handle == s.handle && s.changes != nil && s.changes.ignoresBase) {
				if handle.base = next; isConnection(handle) {
					handle.sharedBase = next
				}
			}
			own := handle.ownVersion
			// A handle that cannot read does not continue the content of a rival's whole save, even in the same pages.
			isRival := s.isReplacing() && (file != f || (s.changes.isWhole() && s.changes.hasOwnContent && !handle.intent.Reads && !s.author.isOrDescendsFrom(handle.opener)))
			isContinued := (file == f && !own.Exists()) || (own.Exists() && namespace.GetBase(own) == previous && !isRival)
			if handle.isReplacing() && (handle == s.handle || isContinued) {
				handle.ownVersion = saved
			}
		}
		for _, changes := range file.changeSets {
			if changes.base != previous || (file != f && changes.isStrict) {
				continue
			}
			if slices.ContainsFunc(file.handles, func(handle *Handle) bool { return handle.changes == changes && isOwn(handle) }) {
				changes.base = next
				changes.isSuperseded = changes.isSuperseded || changes.isSupersededByLocked(s)
			} else if changes.hasMappedWrites && changes.isStrict && len(changes.writerIDs) == 0 {
				// The mapping shows the save. What its handle writes from now on is checked against that handle's base.
				if changes.base = next; changes.handle.changes == changes {
					changes.handle.changes = nil
				}
			}
		}
	}
	saver := s.handle.opener
	if saver.lastSavedNames == nil || len(saver.lastSavedNames) >= maxRememberedDirectories {
		saver.lastSavedNames = make(map[id.Identity]string)
	}
	saver.lastSavedNames[name.Directory] = name.Name
	saver.detectBackupLocked(saved)
}

// saveChanges publishes changes, and no other unsaved write. After a failure its handles fail every write and save.
func (f *File) saveChanges(ctx context.Context, changes *changeSet) error {
	if changes.handle.failure != nil || changes.isSuperseded || changes.handle.isDiscardingWrites() {
		return changes.handle.failure // The release drops or lists them.
	}
	var saved, previous tree.Node
	var source version.Content
	node := f.getNode()
	err := cmp.Or(changes.handle.checkWALConnections(changes.guards), f.settleAppends(ctx))
	if !slices.Contains(f.changeSets, changes) {
		return changes.handle.failure // They could not follow the appends.
	}
	if err == nil {
		f.group.waitForCluster(func() { source, err = f.flushChanges(ctx, changes) })
	}
	if err == nil && f.group.deferred != nil {
		var isSaved bool
		if isSaved, err = f.saveDeferred(ctx, changes, source); isSaved {
			return nil
		}
	}
	if err == nil {
		node, err = f.getNode(), changes.handle.listOverwrite(ctx, changes)
	}
	isViewSaved := false
	if err == nil {
		s := changes.newSave()
		s.update = namespace.ContentUpdate{
			Upload: f.upload, SourceIndex: changes.sourceIndex,
			GetContent: func(change *namespace.Change, current tree.Node) (version.Content, error) {
				if err := f.checkChanges(ctx, changes, current); err != nil {
					return version.Content{}, err
				}
				if err := changes.checkName(ctx, current); err != nil {
					return version.Content{}, err
				}
				change.RequireUnpurged(changes.sourceIdentities...)
				target := changes.findTarget(current)
				isViewTarget := target.Root.ContentSequence == node.Root.ContentSequence
				if isViewSaved = changes.editor == nil && !f.isDiverged() && (changes.isWhole() || isViewTarget); isViewSaved {
					return source, nil
				}
				if !isViewTarget && target.Root.ContentSequence != current.Root.ContentSequence {
					change.RequireSource(target.Pointer.Index) // Only the retention period keeps its blocks.
				}
				return mergeChanges(ctx, changes, source, change.NewFileEditor(target.Root.Content))
			},
		}
		saved, previous, err = f.commit(ctx, s)
	}
	switch {
	case err == nil:
		f.finishChanges(ctx, changes, source, saved, isViewSaved, previous.Root.ContentSequence == node.Root.ContentSequence)
	case !changes.handle.isDiscardingWrites():
		return f.failChanges(ctx, changes, err, previous)
	}
	return nil
}

// checkChanges fails with errkind.Stale if someone else has saved since the base of changes, unless every change is
// inside a lock whose range is still as it was.
func (f *File) checkChanges(ctx context.Context, changes *changeSet, current tree.Node) error {
	staleErr := changes.base.Check(current)
	if staleErr != nil && !changes.isStrict {
		staleErr = f.table.checkBase(ctx, changes.author.credentials, base{Base: changes.base}, changes.handle.rule, current)
	}
	if staleErr == nil || changes.ignoresBase {
		changes.base = namespace.GetBase(current)
		return nil
	}
	var locked rangeSet
	for _, lock := range f.findWriterLocks(changes) {
		for _, r := range lock.exclusive.intersect(lock.refreshed) {
			isEqual, err := f.isRangeUnchanged(ctx, lock.content, current.Root.Content, r)
			if err != nil {
				return tree.ClassifyBlockError(err)
			}
			if !isEqual {
				return staleErr
			}
			locked.add(r.start, r.end)
		}
	}
	if len(locked) == 0 || !locked.containsAll(changes.getChangedRanges(), endOfFile) {
		return staleErr
	}
	return nil
}

// isRangeUnchanged does not count the zeros that a write beyond r has added to it.
func (f *File) isRangeUnchanged(ctx context.Context, previous, current version.Content, r byteRange) (isUnchanged bool, err error) {
	if previous.Size < min(r.end, current.Size) {
		extension := changeSet{truncatedSize: endOfFile, size: current.Size}
		if previous, err = mergeChanges(ctx, &extension, previous, f.newEditor(previous)); err != nil {
			return false, err
		}
	}
	return f.table.tree.Versions.IsRangeEqual(ctx, previous, current, r.start, r.end-r.start)
}

// findTarget returns the version to which changes apply, once checkChanges has passed. A handle that replaces the file
// continues its own content, so that no other save of the same user is mixed into it.
func (c *changeSet) findTarget(current tree.Node) tree.Node {
	if own := c.handle.ownVersion; !c.isStrict && own.Exists() && c.base == namespace.GetBase(current) {
		return own
	}
	return current
}

func mergeChanges(ctx context.Context, changes *changeSet, source version.Content, target *version.FileEditor) (version.Content, error) {
	defer target.Close()
	if err := changes.applyTo(ctx, target, source); err != nil {
		return version.Content{}, err
	}
	content, err := target.Flush(ctx)
	return content, tree.ClassifyBlockError(err)
}

// finishChanges updates the File after changes, whose bytes are in source, were saved. isConsecutive states that saved has
// replaced the File's version.
func (f *File) finishChanges(ctx context.Context, changes *changeSet, source version.Content, saved tree.Node, isViewSaved, isConsecutive bool) {
	for _, lock := range f.findWriterLocks(changes) {
		lock.content, lock.contentSequence, lock.isRecordCurrent = saved.Root.Content, saved.Root.ContentSequence, false
	}
	f.followSavedChanges(ctx, changes.newSave(), source, saved)
	f.removeChangeSet(changes)
	follows := isViewSaved
	if len(f.changeSets) > 0 {
		follows = isConsecutive && !f.isDiverged()
	} else if !follows {
		// A view that cannot be compared is not shown to later opens.
		if view, err := f.flushView(ctx); err == nil && view.Size == saved.Root.Content.Size {
			follows, _ = f.table.tree.Versions.IsRangeEqual(ctx, view, saved.Root.Content, 0, view.Size)
		}
	}
	if !follows {
		saved = tree.Node{}
	} else if len(f.changeSets) == 0 {
		f.discardEditor()
	}
	f.updateView(saved, !follows)
	f.table.Kernel.InvalidateAttributes(f.ID) // The commit may have replaced the times.
}

// dropChanges forgets changes. The view keeps their bytes, unless they are a killed writer's and others may map the File,
// or read it under that writer's lock.
func (f *File) dropChanges(changes *changeSet) {
	f.removeChangeSet(changes)
	for _, other := range f.listGroupChanges() {
		if !other.isWhole() { // The bytes that changes would have cut off stay, so no append may overwrite them.
			other.endOffset = max(other.endOffset, other.handle.file.getSizeBeforeAppends())
		}
	}
	if !changes.isAbandoned || f.isDiverged() || (!changes.handle.hasOtherMapper() && !f.hasAbandonedGuards()) || f.restoreView() != nil {
		f.updateView(tree.Node{}, true)
	}
}

// findWriterLocks returns the locks that the writers of changes hold on this File.
func (f *File) findWriterLocks(changes *changeSet) (locks []*heldLock) {
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	for _, lock := range f.group.locks {
		if lock.handle.file == f && (changes.hasMappedWrites || lock.handle.changes == changes || slices.Contains(changes.writerIDs, lock.locker.id)) {
			locks = append(locks, lock)
		}
	}
	return locks
}
