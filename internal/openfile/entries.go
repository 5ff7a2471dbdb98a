package openfile

import (
	"context"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Saves by name: a process's bases also apply to the files that it replaces, renames away or unlinks.

// entryChange is one call that changes names.
type entryChange struct {
	author
	table *Table
	rules *namespace.SaveRules
}

// usedName is a name that an entryChange replaces or removes.
type usedName struct {
	Name
	rule  namespace.SaveRule
	known base
	// expected is the content that the operation requires the name to have, if it exists.
	expected namespace.Base
	// unread is the version that is about to leave the name, if the caller may not have read it.
	unread *displacedVersion
	// index is the newest commit that the peer knew before the operation.
	index id.CommitIndex
	// isInRemovedTree reports an unlink that is part of the removal of a directory.
	isInRemovedTree bool
}

func (n *usedName) getEntry() namespace.Entry {
	return namespace.Entry{Directory: n.Directory, Name: n.Name.Name, Base: n.expected}
}

func (t *Table) beginEntryChange(ctx context.Context, caller Caller) (c entryChange, err error) {
	c.table = t
	if c.author, err = t.getFencedCredentials(caller); err == nil {
		c.rules, err = t.Namespace.GetSaveRules(ctx)
	}
	return c, err
}

func (c entryChange) useName(name Name) *usedName {
	used := &usedName{Name: name, rule: c.rules.Classify(name.Name), index: c.table.tree.Ring.GetObservedIndex()}
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	if used.known = c.bases.get(name); used.rule != namespace.RuleDescriptorOnly {
		used.expected = used.known.Base
	}
	return used
}

// Create adds node under an unused name.
func (t *Table) Create(ctx context.Context, caller Caller, name Name, node namespace.NewNode) (tree.Node, error) {
	c, err := t.beginEntryChange(ctx, caller)
	if err != nil {
		return tree.Node{}, err
	}
	return c.create(ctx, name, node)
}

func (c entryChange) create(ctx context.Context, name Name, node namespace.NewNode) (tree.Node, error) {
	if _, err := c.table.commitName(ctx, name, id.Identity{}); err != nil {
		return tree.Node{}, err
	}
	created, err := c.table.Namespace.Create(ctx, c.credentials, name.getEntry(), node)
	if err != nil {
		return created, err
	}
	return created, c.recordCreate(ctx, name, created)
}

func (c entryChange) recordCreate(ctx context.Context, name Name, created tree.Node) error {
	if created.Root.Kind == version.KindSymlink {
		c.recordDirectoryMove()
	}
	target := c.useName(name)
	c.recordPlacement(target, absentBase, created)
	return c.listDisplaced(ctx, name, func() error { return nil })
}

// Link gives source an additional name.
func (t *Table) Link(ctx context.Context, caller Caller, name Name, source *File) (tree.Node, error) {
	c, err := t.beginEntryChange(ctx, caller)
	if err == nil {
		err = source.commitDeferred(ctx)
	}
	if err != nil {
		return tree.Node{}, err
	}
	target, file := c.useName(name), source.GetIdentity()
	check := func() error { return t.Namespace.CheckLink(ctx, c.credentials, name.getEntry(), file) }
	if err := t.savePlacedFile(ctx, c.process, file, check); err != nil {
		return tree.Node{}, err
	}
	if err := c.listDisplaced(ctx, name, check); err != nil {
		return tree.Node{}, err
	}
	linked, err := t.Namespace.Link(ctx, c.credentials, name.getEntry(), file)
	if err == nil {
		t.observe(linked)
		c.recordPlacement(target, absentBase, linked)
	}
	return linked, err
}

// PrepareLink is namespace.Namespace.PrepareLink for the name by which the caller of Link has found source.
func (t *Table) PrepareLink(ctx context.Context, source *File, name Name) error {
	state, _, err := source.GetState(ctx)
	if err != nil {
		return err
	}
	return t.Namespace.PrepareLink(ctx, state.Node, name.getEntry())
}

// Unlink removes a name of anything but a directory. identity is the one that the kernel has just looked up, or zero.
func (t *Table) Unlink(ctx context.Context, caller Caller, name Name, identity id.Identity) error {
	return t.unlink(ctx, caller, name, t.tree.GetLastSeen(identity), false)
}

// UnlinkInRemovedTree is Unlink for a caller that removes a whole directory. It lists a stale file, and refuses only a scene file.
func (t *Table) UnlinkInRemovedTree(ctx context.Context, caller Caller, name Name) error {
	return t.unlink(ctx, caller, name, tree.Node{}, true)
}

func (t *Table) unlink(ctx context.Context, caller Caller, name Name, lookedUp tree.Node, isInRemovedTree bool) error {
	defer t.forgetFollowedSymlinks(caller)
	c, err := t.beginEntryChange(ctx, caller)
	if err == nil {
		_, err = t.commitName(ctx, name, id.Identity{})
	}
	if err != nil {
		return err
	}
	removed := c.useName(name)
	removed.isInRemovedTree = isInRemovedTree
	for isOutdated := false; ; isOutdated = true {
		if err := c.examineRemoval(ctx, removed, isOutdated); err != nil {
			return c.keepTemporaryFile(ctx, err, removed)
		}
		// Any process may put another tree there, so the version is listed now.
		if isInRemovedTree && removed.unread != nil {
			if err := t.Namespace.CheckUnlink(ctx, c.credentials, removed.getEntry()); errkind.Of(err) == errkind.Stale {
				continue
			} else if err != nil {
				return err
			}
			if err := t.recordOverwrite(ctx, c.credentials, name, removed.unread); err != nil {
				return err
			}
		}
		outcome, err := c.removeName(removed.rule, func() (namespace.Outcome, error) { return t.Namespace.Unlink(ctx, c.credentials, removed.getEntry()) })
		if err == nil {
			c.noteBlindRemoval(removed, lookedUp, outcome.Target)
			c.recordRemoval(removed, t.getLookedUpBase(outcome.Target.Identity))
		}
		if errkind.Of(err) != errkind.Stale {
			return err
		}
	}
}

// RemoveDirectory removes an empty directory, whose identity the kernel has just looked up.
func (t *Table) RemoveDirectory(ctx context.Context, caller Caller, name Name, identity id.Identity) error {
	remover, err := t.getFencedCredentials(caller)
	if err == nil {
		err = t.checkNoDeferredEntries(identity)
	}
	if err == nil {
		_, err = t.Namespace.RemoveDirectory(ctx, remover.credentials, name.getEntry())
	}
	return err
}

// Rename moves source to target. The identities are those that the kernel has just looked up.
func (t *Table) Rename(ctx context.Context, caller Caller, sourceName, targetName Name, sourceIdentity, targetIdentity id.Identity, mode namespace.RenameMode) error {
	defer t.forgetFollowedSymlinks(caller)
	c, err := t.beginEntryChange(ctx, caller)
	if err == nil {
		sourceIdentity, err = t.commitName(ctx, sourceName, sourceIdentity)
	}
	if err == nil {
		targetIdentity, err = t.commitName(ctx, targetName, targetIdentity)
	}
	if err == nil && mode == namespace.RenameReplace {
		err = t.checkNoDeferredEntries(targetIdentity)
	}
	if err != nil {
		return err
	}
	check := sync.OnceValue(func() error {
		return t.Namespace.CheckRename(ctx, c.credentials, sourceName.getEntry(), targetName.getEntry(), mode)
	})
	if err = t.savePlacedFile(ctx, c.process, sourceIdentity, check); err == nil && mode == namespace.RenameExchange {
		err = t.savePlacedFile(ctx, c.process, targetIdentity, check)
	}
	if err != nil {
		return err
	}
	// Only the rename of a temporary file is a save. Programs replace their backups and rotated logs unread.
	if c.getLastSavedName(sourceName.Directory) == sourceName.Name && !c.useName(sourceName).known.isKnown() {
		t.adoptContentBase(c.process, targetName, targetIdentity, c.rules.Classify(targetName.Name))
	}
	if mode == namespace.RenameReplace && !targetIdentity.IsZero() && targetIdentity != sourceIdentity {
		c.expectBlindReplacement(targetName, t.tree.GetLastSeen(targetIdentity))
	}
	source, target := c.useName(sourceName), c.useName(targetName)
	hasFailed, err := t.hasFailedSave(ctx, sourceIdentity)
	if err != nil {
		return err
	}
	if !hasFailed || mode == namespace.RenameNoReplace {
		return c.rename(ctx, source, target, mode, check)
	}
	// Programs ignore the result of close, and then rename. The target may have been moved aside already.
	if mode == namespace.RenameReplace && !target.known.isKnown() {
		if err := c.rename(ctx, source, target, namespace.RenameNoReplace, check); errkind.Of(err) != errkind.Exists {
			return err
		}
	}
	return errkind.Unavailable.Errorf("%q is empty because its save failed, so it does not replace %q", sourceName.Path, targetName.Path)
}

// expectBlindReplacement has a rename onto name list the version that it replaces, if that is someone else's scene and the
// caller has read none. lookedUp is the one that the kernel has just found, and may not exist.
func (c entryChange) expectBlindReplacement(name Name, lookedUp tree.Node) {
	if c.rules.Classify(name.Name) != namespace.RuleScene || lookedUp.IsDirectory() || (lookedUp.Exists() && c.table.isOwnVersion(c.credentials, lookedUp)) {
		return
	}
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	if !c.bases.get(name).isKnown() {
		c.bases.setUncertain(name)
	}
}

func (t *Table) hasFailedSave(ctx context.Context, identity id.Identity) (bool, error) {
	failed := t.findFailedSave(identity)
	if failed == (namespace.Base{}) {
		return false, nil
	}
	current, err := t.loadCurrent(ctx, identity)
	return err == nil && failed.Check(current) == nil, err
}

func (c entryChange) rename(ctx context.Context, source, target *usedName, mode namespace.RenameMode, check func() error) error {
	t := c.table
	for isOutdated := false; ; isOutdated = true {
		if mode == namespace.RenameExchange {
			if err := c.examineReplacement(ctx, source, isOutdated, check); err != nil {
				return c.keepRefusedFile(ctx, err, target.Name, source.Name)
			}
		} else if err := c.examineRemoval(ctx, source, isOutdated); err != nil {
			c.recordRefusedMove(source, err)
			return c.keepTemporaryFile(ctx, err, source)
		}
		if err := c.examineReplacement(ctx, target, isOutdated, check); err != nil {
			return c.keepRefusedFile(ctx, err, source.Name, target.Name)
		}
		outcome, err := c.removeName(target.rule, func() (namespace.Outcome, error) {
			return t.Namespace.Rename(ctx, c.credentials, source.getEntry(), target.getEntry(), mode)
		})
		if errkind.Of(err) == errkind.Stale {
			continue
		}
		if err != nil || outcome.Node.Identity == outcome.Target.Identity {
			return err
		}
		if outcome.Node.IsDirectory() || outcome.Target.IsDirectory() {
			c.recordDirectoryMove()
		}
		if mode == namespace.RenameExchange {
			c.listExchangedDirectory(ctx, source.Name, outcome.Node)
			c.listExchangedDirectory(ctx, target.Name, outcome.Target)
			c.recordPlacement(source, getBaseOrAbsent(outcome.Node), outcome.Target)
		} else {
			c.recordRemoval(source, getBaseOrAbsent(outcome.Node))
			c.setDisplacedDirectory(source.Name, outcome.Node)
		}
		c.recordPlacement(target, t.getLookedUpBase(outcome.Target.Identity), outcome.Node)
		c.recordRenamedFile(target.Name, outcome.Node.Identity)
		return nil
	}
}

// listExchangedDirectory follows an exchange that has taken node from name. That has committed, so a failure is only logged.
func (c entryChange) listExchangedDirectory(ctx context.Context, name Name, node tree.Node) {
	c.setDisplacedDirectory(name, node)
	if err := c.listDisplaced(ctx, name, func() error { return nil }); err != nil {
		c.table.Logger.Warn("listing the unread files of an exchanged directory failed", "path", name.Path, "error", err)
	}
}

// examineName sets what the name must have, to its current content. It fails if someone else has saved that since the
// caller's base.
func (c entryChange) examineName(ctx context.Context, used *usedName) (*displacedVersion, error) {
	current, err := c.table.loadName(ctx, used.Name)
	if err != nil || !current.node.Exists() {
		return nil, err
	}
	if current.node.IsDirectory() {
		used.expected = namespace.Base{}
		return nil, nil
	}
	if current.node.Root.Kind != version.KindFile {
		// No open of the name could renew the base. A symlink that replaces what the caller has read is listed instead.
		if used.expected = (namespace.Base{}); used.known.Base == absentBase || c.hasUsedSymlink(current.node) || c.table.isOwnVersion(c.credentials, current.node) {
			return nil, nil
		}
		used.known.isUnconfirmed = true
		return current, nil
	}
	c.table.mu.Lock()
	used.known = c.bases.get(used.Name) // Another thread may have saved meanwhile.
	c.table.mu.Unlock()
	used.expected = namespace.GetBase(current.node)
	return current, c.table.checkBase(ctx, c.credentials, used.known, used.rule, current.node)
}

// examineRemoval refuses to unlink or move a file that someone else has saved since the caller read it, because editors
// do that to create it again. Where it does not refuse, it notes the version that the caller may not have read.
func (c entryChange) examineRemoval(ctx context.Context, used *usedName, isOutdated bool) error {
	if c.mayHoldUnknownVersion(used.known, used.rule) {
		return c.examineUnknownRemoval(ctx, used)
	}
	if (!isOutdated && !used.known.isUnconfirmed) || !used.known.isKnown() || used.rule == namespace.RuleDescriptorOnly {
		return nil
	}
	current, err := c.examineName(ctx, used)
	isStale := errkind.Of(err) == errkind.Stale
	hasContent := current != nil && current.node.Root.Content.Size > 0 && !c.isUsedBySQLite(used.Name) && !c.isWriting(used, current.node)
	// A log is removed by those who follow it, and a name that the caller has removed before may be a queue.
	if isStale && used.rule != namespace.RuleScene && (!hasContent || used.rule == namespace.RuleLog || used.known.Base == absentBase || used.isInRemovedTree || c.hasFollowed(current.node)) {
		err = nil
	}
	if used.unread = nil; hasContent && (isStale || used.known.isUnconfirmed) {
		used.unread = current
	}
	return err
}

// isWriting reports that the caller has current open for writing, although it has last read another file under the name.
func (c entryChange) isWriting(used *usedName, current tree.Node) bool {
	return used.known.Identity != current.Identity && slices.ContainsFunc(c.table.listOpenFiles(current.Identity), func(file *File) bool {
		return file.hasHandle(func(handle *Handle) bool {
			return handle.opener == c.process && handle.isWritable() && !handle.intent.Appends && file.contentSequence == current.Root.ContentSequence
		})
	})
}

// examineReplacement refuses a stale save onto used, and lists a version that it may overwrite unread.
func (c entryChange) examineReplacement(ctx context.Context, used *usedName, isOutdated bool, check func() error) error {
	if used.rule == namespace.RuleDescriptorOnly {
		return nil
	}
	if used.known.isUnconfirmed || (isOutdated && used.known.isKnown()) {
		current, err := c.examineName(ctx, used)
		if err != nil {
			return err
		}
		if current != nil && c.table.mayOverwriteUnread(c.credentials, used.known, used.rule, current.node) {
			c.setDisplaced(used.Name, current)
		}
	}
	return c.listDisplaced(ctx, used.Name, check)
}

// loadName returns the current version of name, which may not exist.
func (t *Table) loadName(ctx context.Context, name Name) (*displacedVersion, error) {
	snapshot, err := t.tree.Pin(ctx)
	if err != nil {
		return nil, err
	}
	directory, err := snapshot.Load(ctx, name.Directory)
	if err != nil {
		return nil, err
	}
	node, err := snapshot.Lookup(ctx, directory, name.Name)
	return &displacedVersion{node, snapshot.GetIndex()}, err
}

// removeName runs an operation that may delete a file with rule. Its open handles then discard their writes, as on a
// local disk, if the caller acts for their openers. The saves of all others are refused and kept.
func (c entryChange) removeName(rule namespace.SaveRule, run func() (namespace.Outcome, error)) (namespace.Outcome, error) {
	t := c.table
	t.removalMu.RLock()
	defer t.removalMu.RUnlock()
	outcome, err := run()
	if err != nil {
		return outcome, err
	}
	t.observe(outcome.Node)
	t.observe(outcome.Target)
	if outcome.Target.Exists() || outcome.Target.Identity.IsZero() {
		return outcome, nil
	}
	t.markUnsaved(namespace.Base{Identity: outcome.Target.Identity}, false)
	t.mu.Lock()
	defer t.mu.Unlock()
	if group := t.groups[outcome.Target.Identity]; group != nil {
		group.notifyWatchesLocked(group.files[len(group.files)-1])
		for _, file := range group.files {
			if file.openState == nil {
				continue
			}
			file.state.IsUnlinked = true
			file.saveRecordLocked()
			for _, handle := range file.handles {
				handle.isDiscarding = c.actsForLocked(handle.opener, handle.credentials.UID, rule)
				handle.saveCounterLocked()
			}
		}
	}
	return outcome, nil
}

// waitForRemovals returns once the handles of every file that this mount has deleted so far know of that.
func (t *Table) waitForRemovals() {
	t.removalMu.Lock()
	defer t.removalMu.Unlock()
}

func getBaseOrAbsent(node tree.Node) namespace.Base {
	if !node.Exists() || node.Root.Kind != version.KindFile {
		return absentBase
	}
	return namespace.GetBase(node)
}

// getLookedUpBase returns the newest content that the kernel has seen of a file, which it looks up before it removes it.
func (t *Table) getLookedUpBase(identity id.Identity) namespace.Base {
	t.mu.Lock()
	defer t.mu.Unlock()
	group := t.groups[identity]
	if group == nil {
		return absentBase
	}
	newest := namespace.Base{Identity: identity}
	for _, file := range group.files {
		newest.ContentSequence = max(newest.ContentSequence, file.contentSequence)
	}
	return newest
}

// recordRemoval records that the caller has taken removed from its name. A base that says so refuses the rest of a save
// if someone else takes the name first.
func (c entryChange) recordRemoval(used *usedName, removed namespace.Base) {
	c.setDisplaced(used.Name, used.unread)
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	c.setAncestorsDisplacedLocked(used, removed)
	c.table.advanceNameBasesLocked(c.author, used.Name, used.rule, removed, absentBase)
	if used.known.isKnown() {
		c.bases.set(used.Name, base{Base: absentBase}, used.rule == namespace.RuleScene)
	}
	if c.lastSavedNames[used.Directory] == used.Name.Name {
		delete(c.lastSavedNames, used.Directory)
	}
}

func (c entryChange) recordDirectoryMove() {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	c.table.visitOwnProcessesLocked(c.author, namespace.RuleDefault, func(other *process) { other.bases.hasOwnDirectoryMove = true })
}

// recordPlacement records that the caller has put placed under a name, which had replaced.
func (c entryChange) recordPlacement(used *usedName, replaced namespace.Base, placed tree.Node) {
	next, isScene := base{Base: getBaseOrAbsent(placed)}, used.rule == namespace.RuleScene
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	c.table.advanceNameBasesLocked(c.author, used.Name, used.rule, replaced, next.Base)
	if next.Base == absentBase || (!used.known.isKnown() && !isScene) {
		next = base{}
	} else if read := c.bases.getContent(placed.Identity); read.isKnown() {
		next = read // Moving a file is not reading it.
	}
	c.bases.set(used.Name, next, isScene)
}

// keepRefusedFile lists the temporary file of a save that is stale, because applications delete it after the error. It
// returns refusal, with the outcome added to its text, or the error that kept it from finding that file.
func (c entryChange) keepRefusedFile(ctx context.Context, refusal error, temporary, saved Name) error {
	if errkind.Of(refusal) != errkind.Stale {
		return refusal
	}
	refused, err := c.table.loadName(ctx, temporary)
	if isTransient(err) {
		return err
	}
	if err != nil || !refused.node.Exists() || refused.node.Root.Kind != version.KindFile || c.credentials.CheckAccess(refused.node.Root, namespace.AccessRead) != nil {
		return refusal
	}
	winner, err := c.table.loadName(ctx, saved)
	if err != nil {
		return err
	}
	request := namespace.SaveRequest{Content: refused.node.Root.Content, SourceIdentities: []id.Identity{refused.node.Identity}, Path: saved.Path}
	conflict := &unlistedConflict{draft: c.table.Namespace.DraftConflict(c.credentials, request, namespace.ConflictStale, winner.node)}
	kept, err := c.table.Namespace.CommitConflict(ctx, conflict.draft, request.Content, nil, refused.index)
	if !isTransient(err) {
		return namespace.DescribeKeptContent(refusal, kept, err)
	}
	source := c.table.tree.Versions.NewFileEditor(request.Content, nil)
	defer source.Close()
	return c.table.deferListing(conflict, source, refusal)
}

// keepTemporaryFile is keepRefusedFile for a save that was refused as it moved the previous scene out of the way. The
// temporary file is the one that the caller saved last beside the scene, if that is named after it.
func (c entryChange) keepTemporaryFile(ctx context.Context, refusal error, scene *usedName) error {
	temporary, sceneName := c.getLastSavedName(scene.Directory), scene.Name.Name
	isNamedAfter := strings.Contains(temporary, strings.TrimSuffix(sceneName, path.Ext(sceneName)))
	if scene.rule != namespace.RuleScene { // Text editors keep swap files and backups beside it.
		isNamedAfter = strings.HasPrefix(temporary, sceneName) && !strings.HasSuffix(temporary, "~")
	}
	if temporary == sceneName || !isNamedAfter {
		return refusal
	}
	return c.keepRefusedFile(ctx, refusal, Name{Directory: scene.Directory, Name: temporary}, scene.Name)
}

func (c entryChange) getLastSavedName(directory id.Identity) string {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	return c.lastSavedNames[directory]
}
