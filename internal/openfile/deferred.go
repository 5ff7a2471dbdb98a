package openfile

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A file that is created with O_TRUNC or O_EXCL exists only on this mount until its first save, which commits its name,
// attributes and content together (deferred_commit.go). Any other use than reading it and its creator's writes commits it
// empty first. See journal/deferred-creates.md.

// deferredCreate is a new file whose name is not committed. Its group has one File, whose version has sequence number
// zero and no pointer.
type deferredCreate struct {
	name Name
	// guards are the locks that the creator held at the open.
	guards      []*heldLock
	reservation *namespace.Reservation // nil unless the create is exclusive
	// opened is closed once handle is set, or the open has failed.
	opened chan struct{}
	handle *Handle
	// wasKilled reports that the creator has died of a signal. It needs editMu.
	wasKilled bool
}

// CreateAndOpen creates a regular file, and passes it to open, which must call File.Open for a new file with intent.
func (t *Table) CreateAndOpen(ctx context.Context, caller Caller, name Name, mode uint32, intent Intent, open func(tree.Node) (*Handle, error)) error {
	c, err := t.beginDeferrableChange(ctx, caller)
	if err != nil {
		return err
	}
	d := &deferredCreate{name: name, opened: make(chan struct{})}
	node := d.prepare(ctx, c, mode, intent)
	if !node.Exists() {
		d.reservation.End()
		close(d.opened)
		if node, err = c.create(ctx, name, namespace.NewNode{Kind: version.KindFile, Mode: mode, IsExclusive: intent.IsExclusive}); err == nil {
			_, err = open(node)
		}
		return err
	}
	defer close(d.opened)
	if err = c.recordCreate(ctx, name, node); err == nil {
		d.handle, err = open(node)
	}
	if err != nil {
		d.reservation.End()
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	d.guards, d.handle.file.group.deferred = c.listLocksLocked(), d
	if t.deferredCreates[name.Directory] == nil {
		t.deferredCreates[name.Directory] = map[string]*deferredCreate{}
	}
	t.deferredCreates[name.Directory][name.Name] = d
	if t.deferredCount.Add(1); d.reservation != nil {
		d.handle.opener.reservations = append(d.handle.opener.reservations, d)
	}
	return nil
}

// prepare returns the uncommitted file, or a node that does not exist if the create cannot be deferred.
func (d *deferredCreate) prepare(ctx context.Context, c entryChange, mode uint32, intent Intent) tree.Node {
	t, name := c.table, d.name
	// Appends are live, and the close of a descriptor that only reads sends no request.
	if intent.Appends || !intent.Writes || (!intent.Truncates && !intent.IsExclusive) || c.rules.Classify(name.Name) == namespace.RuleLog ||
		t.findDeferred(name.Directory, name.Name) != nil {
		return tree.Node{}
	}
	directory := t.tree.GetLastSeen(name.Directory)
	if intent.IsExclusive {
		d.reservation, directory = t.Namespace.ReserveName(ctx, name.getEntry(), d.commitEmpty)
	} else if !directory.Exists() {
		directory, _ = t.loadCommitted(ctx, name.Directory) // The ordinary create reports a failure.
	}
	return t.Namespace.PrepareFile(c.credentials, directory, name.Name, mode)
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

// commitDeferred commits the file empty if it is deferred.
func (f *File) commitDeferred(ctx context.Context) error {
	f.table.mu.Lock()
	d := f.group.deferred
	f.table.mu.Unlock()
	if d == nil {
		return nil
	}
	return d.commitEmpty(ctx)
}

// commitReservations commits the reserved names of p and its ancestors, which may be lock files, before p changes
// anything else. The caller may hold the editMu of a file that is not deferred.
func (t *Table) commitReservations(ctx context.Context, p *process) error {
	if t.deferredCount.Load() == 0 {
		return nil
	}
	var reserved []*deferredCreate
	t.mu.Lock()
	for holder := p; holder != nil; holder = holder.parent {
		reserved = append(reserved, holder.reservations...)
	}
	t.mu.Unlock()
	var err error
	for _, d := range reserved {
		err = cmp.Or(err, d.commitEmpty(ctx))
	}
	return err
}

// editDeferredAttributes applies edit to a deferred file that caller has created, and reports whether it is one. Any other
// deferred file is committed.
func (f *File) editDeferredAttributes(ctx context.Context, caller Caller, edit namespace.AttributeEdit) (isDeferred bool, err error) {
	t := f.table
	if !t.findDeferredNode(f.GetIdentity()).Exists() {
		return false, nil
	}
	f.group.editMu.Lock()
	defer f.group.editMu.Unlock()
	if d := f.group.deferred; d == nil || d.handle.file != f || d.handle.opener.id != caller.ProcessID {
		return false, f.group.commitEmptyLocked(ctx)
	}
	root := *f.getNode().Root
	if err := edit(caller.Credentials, &root); err != nil {
		return true, err
	}
	root.ChangeTime = t.tree.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if f.state.Node.Root = &root; f.state.HasUnsavedContent {
		f.state.ChangeTime = root.ChangeTime
	}
	return true, nil
}
