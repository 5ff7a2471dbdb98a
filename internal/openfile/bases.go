package openfile

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// Applications read a file, close it, and save much later, often by temporary file and rename. So a save names the
// content that its process read last under that name, its base, rather than only what its descriptor opened.
//
// Only someone else's save makes a base outdated. Each change through the mount therefore advances the bases of the
// same user's other processes, and for a scene file only those of the saver's ancestors.

// maxOwnVersions bounds the versions that isOwnHistory examines.
const maxOwnVersions = 64

// author is the process on whose behalf a change is made.
type author struct {
	*process
	credentials *namespace.Credentials
}

// actsForLocked reports whether the author's change to a file with rule counts as that of other, whose user is uid.
func (a author) actsForLocked(other *process, uid uint32, rule namespace.SaveRule) bool {
	return other == a.process || (uid == a.credentials.UID && (rule != namespace.RuleScene || a.isOrDescendsFrom(other)))
}

// visitOwnProcessesLocked calls visit for each process for which a acts.
func (t *Table) visitOwnProcessesLocked(a author, rule namespace.SaveRule, visit func(*process)) {
	for _, other := range t.processes.byID {
		if other.bases.countEntries() > 0 && a.actsForLocked(other, other.bases.owner.uid, rule) {
			visit(other)
		}
	}
}

// advanceContentBases records that a has changed the content of a file from previous to next.
func (t *Table) advanceContentBases(a author, rule namespace.SaveRule, previous, next namespace.Base) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.visitOwnProcessesLocked(a, rule, func(other *process) {
		if known := other.bases.getContent(previous.Identity); known.Base == previous {
			known.Base = next
			other.bases.setContent(known)
		}
	})
}

// advanceNameBasesLocked records that a has replaced previous by next under name. Either may be absentBase.
func (t *Table) advanceNameBasesLocked(a author, name Name, rule namespace.SaveRule, previous, next namespace.Base) {
	t.visitOwnProcessesLocked(a, rule, func(other *process) {
		if known := other.bases.get(name); other != a.process && known.Base == previous {
			other.bases.set(name, base{Base: next, isUnconfirmed: known.isUnconfirmed, isUnread: known.isUnread}, rule == namespace.RuleScene)
		}
	})
}

func (n Name) getRenamedKey() uint64 { return hashKey('r', n.Directory, n.Name) }

// recordRenamedFile notes for adoptContentBase that the caller has moved a file to name, if it has read that file.
func (c entryChange) recordRenamedFile(name Name, identity id.Identity) {
	c.table.mu.Lock()
	defer c.table.mu.Unlock()
	var entry baseEntry
	if c.bases.getContent(identity).isKnown() {
		entry = baseEntry{Identity: identity, Flags: entryPresent}
	}
	c.bases.store(name.getRenamedKey(), entry)
	c.bases.owner.flush()
}

// adoptContentBase precedes a save of a name that may have no base. It gives the name that of its file, which reader may have
// read under another name, or else that of the file which reader has moved there. It returns zero if it has changed nothing.
func (t *Table) adoptContentBase(reader *process, name Name, identity id.Identity, rule namespace.SaveRule) base {
	t.mu.Lock()
	defer t.mu.Unlock()
	read := reader.bases.getContent(identity)
	if !read.isKnown() {
		read = reader.bases.getContent(reader.bases.find(name.getRenamedKey()).Identity)
	}
	if !read.isKnown() || reader.bases.get(name).isKnown() {
		return base{}
	}
	reader.bases.set(name, read, rule == namespace.RuleScene)
	return read
}

// checkBase fails with errkind.Stale if someone else has saved the name since known. current exists.
func (t *Table) checkBase(ctx context.Context, credentials *namespace.Credentials, known base, rule namespace.SaveRule, current tree.Node) error {
	if known.isUnread && current.Root.Content.Size > 0 {
		return namespace.NewStaleError(current)
	}
	err := known.Check(current)
	if err != nil && rule != namespace.RuleScene && t.isOwnHistory(ctx, credentials, known, current) {
		return nil
	}
	return err
}

// isOwnHistory reports whether the user made every change from known to current through this peer. That covers the
// commands and the Go client, whose changes advance no base.
func (t *Table) isOwnHistory(ctx context.Context, credentials *namespace.Credentials, known base, current tree.Node) bool {
	node := current
	for range maxOwnVersions {
		root := node.Root
		if namespace.GetBase(node) == known.Base {
			return true
		}
		if (root.ContentSequence == root.Sequence || !root.Replaced.IsZero()) && !t.isOwnVersion(credentials, node) {
			return false
		}
		if node.Pointer.Version = root.Parent; !root.Replaced.IsZero() && node.Identity != known.Identity {
			node.Pointer.Version = root.Replaced
		}
		if node.Pointer.Version.IsZero() {
			return known.mayBeOwnDirectory || known.Base == absentBase
		}
		var err error
		if node, err = t.loadVersion(ctx, node); err != nil {
			return false
		}
		node.Identity = node.Root.Identity
	}
	return false
}

func (t *Table) isOwnVersion(credentials *namespace.Credentials, node tree.Node) bool {
	return t.Namespace.GetAuthor(credentials) == tree.Author{User: node.Root.Author, Host: node.Root.Host}
}

// readsFirst reports an open that reads what it changes, like that of a database. A scene editor saves what it has in
// memory through such a descriptor. For an SMB client, checkFirstSMBChange tells the two apart.
func (h *Handle) readsFirst() bool {
	return h.intent.Reads && !h.intent.Truncates && !h.intent.IsNew && (h.rule != namespace.RuleScene || IsSMBClient(h.opener.id))
}

// checkBase refuses an open for writing if the opener's base is outdated.
func (o *opening) checkBase(ctx context.Context, name Name) error {
	t := o.file.table
	rules, err := t.Namespace.GetSaveRules(ctx)
	if err != nil {
		return err
	}
	o.rule = rules.Classify(name.Name)
	o.isLog = o.rule == namespace.RuleLog && (!o.intent.Reads || o.intent.Truncates) // A database does not truncate its log at open.
	o.isUnchecked = o.intent.Appends && !o.intent.Truncates
	if o.rule == namespace.RuleLog {
		t.mu.Lock()
		o.logGuards = slices.DeleteFunc(o.opener.listLocksLocked(), func(lock *heldLock) bool { return len(lock.exclusive) == 0 || lock.isOfSQLiteLocked() })
		t.mu.Unlock()
	}
	switch {
	case !o.current.Exists() && o.retry == nil:
		// The file was replaced since the lookup. A second attempt that finds it again has not used a name.
		t.RecordRepeatedOpen(o.threadID, o.intent.Truncates)
		return ErrRepeatOpen
	case !o.current.Exists() || o.isUnchecked:
		return nil
	}
	if read := t.adoptContentBase(o.opener, name, o.current.Identity, o.rule); read.isKnown() {
		o.initialBase = read
	}
	if err = o.checkOpenerBase(ctx, o.getNameBase(), o.current); errkind.Of(err) == errkind.Stale {
		o.file.group.editMu.Lock()
		defer o.file.group.editMu.Unlock()
		if o.joinsConnection(o.current) {
			return nil
		}
	}
	return err
}

// joinsConnection reports that the open adds a descriptor to a database connection that already shows node, as LMDB's second
// one does. The connections share their pages and a lock, so another user's save has advanced its base. The caller holds editMu.
func (o *opening) joinsConnection(node tree.Node) bool {
	return !o.intent.Truncates && !o.getNameBase().isUnread && o.file.hasHandle(func(other *Handle) bool {
		return other != o.Handle && other.opener == o.opener && other.isReadWrite() && other.readsFirst() &&
			other.sharedBase.Identity == node.Identity && other.sharedBase.ContentSequence >= node.Root.ContentSequence
	})
}

// checkOpenerBase fails if a save through the handle would replace node although its opener knows something older.
func (h *Handle) checkOpenerBase(ctx context.Context, known base, node tree.Node) error {
	if h.intent.IsNew || h.readsFirst() || h.rule == namespace.RuleDescriptorOnly {
		return nil
	}
	if known.Identity == node.Identity && known.ContentSequence > node.Root.ContentSequence {
		return nil // Another thread has saved since node was read.
	}
	return h.file.table.checkBase(ctx, h.credentials, known, h.rule, node)
}

func (o *opening) getNameBase() base {
	name := o.getName()
	o.file.table.mu.Lock()
	defer o.file.table.mu.Unlock()
	return o.opener.bases.get(name)
}

// getOpenerBase returns what the opener knows of the open file, which may have left its name since the open.
func (h *Handle) getOpenerBase() base {
	h.file.table.mu.Lock()
	defer h.file.table.mu.Unlock()
	if known := h.opener.bases.getContent(h.file.GetIdentity()); known.isKnown() {
		return known
	}
	return h.initialBase
}

// recordOpen updates the opener's base for a handle that shows node.
func (o *opening) recordOpen(name Name, node tree.Node) {
	t, opened := o.file.table, namespace.GetBase(node)
	t.mu.Lock()
	defer t.mu.Unlock()
	if !o.intent.Writes {
		o.recordReaderLocked()
	}
	bases, known, isScene := &o.opener.bases, o.opener.bases.get(name), o.rule == namespace.RuleScene
	switch reads := !o.intent.Writes || o.readsFirst(); {
	case o.intent.IsNew:
	case !o.current.Exists() && (!reads || known.isKnown()):
		// The file was replaced since its lookup. Reading it must leave some base, which the new file does not match.
	case known.Base != o.initialBase.Base:
		// Another thread has saved or read since the open began, and the base must not move backward.
	case reads && o.intent.Writes && node.Root.Content.Size == 0:
		// Two renderers can claim one frame by touching its empty file in this way. Either may then write it.
		bases.setUncertain(name)
	case reads && known.Base == opened && !known.isUnconfirmed && !known.isInherited:
		if o.opener.lastReload.base == opened {
			o.opener.lastReload = completedReload{} // A backup explains only one of two reads.
		}
	case reads:
		if content := bases.getContent(node.Identity); !known.isKnown() && content.isKnown() {
			known = content // It has read the file under another name.
		}
		known.isUnconfirmed = known.isUnconfirmed || o.opener.mayHoldUnknownVersion(known, o.rule)
		bases.set(name, o.beginReloadLocked(known, node), isScene)
	case (!o.isUnchecked || (o.intent.Reads && !known.isKnown())) && o.rule != namespace.RuleDescriptorOnly && (isScene || known.isKnown()):
		// A program such as cp replaces someone else's scene without having read any version.
		isBlind := !known.isKnown() && (!o.intent.Reads || o.intent.Truncates) && node.Root.Content.Size > 0 && !t.isOwnVersion(o.credentials, node)
		isUnconfirmed := known.isUnconfirmed || isBlind || o.opener.followsRefusedMoveLocked(opened)
		bases.set(name, base{Base: opened, isUnconfirmed: isUnconfirmed, isAssumed: known.isAssumed, isUnread: known.isUnread && node.Root.Content.Size > 0}, isScene)
	}
}
