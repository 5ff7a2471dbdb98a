package openfile

import (
	"context"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A file that is created with O_TRUNC and without O_EXCL exists only on this mount until its first save, which commits its name,
// attributes and content together (deferred_commit.go). Any other use than reading it and its creator's writes commits it
// empty first. See journal/deferred-creates.md.

// maxDeferredEdits is the number of attribute changes after which a deferred file is committed.
const maxDeferredEdits = 256

// deferredCreate is a new file whose name is not committed. Its group has one File, whose version has sequence number
// zero and no pointer.
type deferredCreate struct {
	// name changes under both editMu and Table.mu, if its directory is replaced.
	name Name
	// guards are the locks that the creator held at the open.
	guards []*heldLock
	handle *Handle

	// These are guarded by editMu.
	edits []attributeEdit
	// wasKilled reports that the creator has died of a signal, and mayBeCommitted that a commit had an unknown outcome.
	wasKilled, mayBeCommitted bool
}

// CreateAndOpen creates a regular file, and passes it to open, which must call File.Open for a new file with intent.
func (t *Table) CreateAndOpen(ctx context.Context, caller Caller, name Name, mode, umask uint32, intent Intent, open func(tree.Node) (*Handle, error)) error {
	c, err := t.beginEntryChange(ctx, caller)
	if err != nil {
		return err
	}
	node := c.prepareFile(ctx, name, mode, umask, intent)
	if !node.Exists() {
		if node, err = c.create(ctx, name, namespace.NewNode{Kind: version.KindFile, Mode: mode, Umask: umask}); err == nil {
			_, err = open(node)
		}
		return err
	}
	d := &deferredCreate{name: name}
	if err = c.recordCreate(ctx, name, node); err == nil {
		d.handle, err = open(node)
	}
	if err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	d.guards, d.handle.file.group.deferred = c.listLocksLocked(), d
	d.addNameLocked()
	t.deferredCount.Add(1)
	saved := &d.handle.file.journalState
	saved.loss, saved.writerHandleID = lossOfWrites, d.handle.id
	d.handle.file.saveRecordLocked()
	return nil
}

func (d *deferredCreate) addNameLocked() {
	creates := d.handle.file.table.deferredCreates
	if creates[d.name.Directory] == nil {
		creates[d.name.Directory] = map[string]*deferredCreate{}
	}
	creates[d.name.Directory][d.name.Name] = d
}

func (d *deferredCreate) removeNameLocked() {
	creates := d.handle.file.table.deferredCreates
	if delete(creates[d.name.Directory], d.name.Name); len(creates[d.name.Directory]) == 0 {
		delete(creates, d.name.Directory)
	}
}

// prepareFile returns the uncommitted file, or a node that does not exist if the create cannot be deferred.
func (c entryChange) prepareFile(ctx context.Context, name Name, mode, umask uint32, intent Intent) tree.Node {
	t := c.table
	// An exclusive create may be a lock, which must outlive this peer. Appends are live.
	if intent.IsExclusive || !intent.Truncates || intent.Appends || c.rules.Classify(name.Name) == namespace.RuleLog ||
		t.findDeferred(name.Directory, name.Name) != nil {
		return tree.Node{}
	}
	directory := t.tree.GetLastSeen(name.Directory)
	if !directory.Exists() {
		directory, _ = t.loadCommitted(ctx, name.Directory) // The ordinary create reports a failure.
	}
	return t.Namespace.PrepareFile(c.credentials, directory, name.Name, mode, umask)
}

func (t *Table) findDeferred(directory id.Identity, name string) *deferredCreate {
	if t.deferredCount.Load() == 0 {
		return nil
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.deferredCreates[directory][name]
}

// findDeferredNode returns the uncommitted version of identity, which may not exist.
func (t *Table) findDeferredNode(identity id.Identity) tree.Node {
	if t.deferredCount.Load() == 0 {
		return tree.Node{}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if group := t.groups[identity]; group != nil && group.deferred != nil {
		return group.deferred.handle.file.state.Node
	}
	return tree.Node{}
}

// LookupName returns what name is on this mount. lookupCommitted returns what it is in the current tree, and may run twice.
func (t *Table) LookupName(ctx context.Context, directory id.Identity, name string, lookupCommitted func() (tree.Node, error)) (tree.Node, error) {
	d := t.findDeferred(directory, name)
	committed, err := lookupCommitted()
	if d == nil || err != nil {
		return committed, err
	}
	f := d.handle.file
	t.mu.Lock()
	hasFailed := f.group.deferred == d && f.view > viewEdited
	t.mu.Unlock()
	if hasFailed {
		f.waitForReleases(firstReleaseTimeout) // The release discards the file.
	}
	if node := t.findDeferredNode(f.GetIdentity()); node.Exists() && !committed.Exists() && !hasFailed {
		return node, nil
	}
	if err := d.commitEmpty(ctx); err != nil {
		return tree.Node{}, err
	}
	return lookupCommitted()
}

// ListDeferredEntries returns, in name order, the entries of directory that are not committed. The caller reads the
// directory afterwards.
func (t *Table) ListDeferredEntries(directory id.Identity) (entries []version.Entry) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for name, d := range t.deferredCreates[directory] {
		entries = append(entries, version.Entry{Name: name, Identity: d.handle.file.GetIdentity(), Kind: version.KindFile})
	}
	slices.SortFunc(entries, func(a, b version.Entry) int { return strings.Compare(a.Name, b.Name) })
	return entries
}

// checkNoDeferredEntries precedes the removal of directory.
func (t *Table) checkNoDeferredEntries(directory id.Identity) error {
	if len(t.ListDeferredEntries(directory)) > 0 {
		return errkind.NotEmpty
	}
	return nil
}

// commitName commits a deferred file under name, if there is one, and returns what identity is called afterwards.
func (t *Table) commitName(ctx context.Context, name Name, identity id.Identity) (id.Identity, error) {
	d := t.findDeferred(name.Directory, name.Name)
	if d == nil {
		return identity, nil
	}
	err := d.commitEmpty(ctx)
	return d.handle.file.GetIdentity(), err
}

// commitDeferred commits the file empty if it is deferred. It fails if the file has been discarded, so that no lock or
// attribute is given to a file that no other process can find.
func (f *File) commitDeferred(ctx context.Context) error {
	f.table.mu.Lock()
	d := f.group.deferred
	f.table.mu.Unlock()
	if d != nil {
		if err := d.commitEmpty(ctx); err != nil {
			return err
		}
	}
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	if f.openState != nil && f.hasLostWrites {
		return errWritesLost
	}
	return f.group.discardCause
}

// editDeferredAttributes applies edit to a deferred file that caller has created, and reports whether it has.
func (f *File) editDeferredAttributes(caller Caller, edit namespace.AttributeEdit) (isDeferred bool, err error) {
	t := f.table
	if !t.findDeferredNode(f.GetIdentity()).Exists() {
		return false, nil
	}
	f.group.editMu.Lock()
	defer f.group.editMu.Unlock()
	d := f.group.deferred
	if d == nil || d.handle.file != f || d.handle.opener.id != caller.ProcessID || d.mayBeCommitted || len(d.edits) == maxDeferredEdits {
		return false, nil
	}
	root := *f.getNode().Root
	if err := edit(caller.Credentials, &root); err != nil {
		return true, err
	}
	root.ChangeTime, d.edits = t.tree.Now(), append(d.edits, attributeEdit{caller.Credentials, edit})
	t.mu.Lock()
	defer t.mu.Unlock()
	if f.state.Node.Root = &root; f.state.HasUnsavedContent {
		f.state.ChangeTime = root.ChangeTime
	}
	return true, nil
}
