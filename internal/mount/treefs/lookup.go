package treefs

import (
	"cmp"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/readahead"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// LookupOrigin is how a lookup relates to the profiles of tasks.
type LookupOrigin uint8

const (
	// UnrecordedLookup belongs to no profile, or is made on behalf of one.
	UnrecordedLookup LookupOrigin = iota
	// RecordedLookup is a task's own, and enters its profile.
	RecordedLookup
)

// FindChild returns the node that name has in the request's directory, and that directory.
func (r *Request[State]) FindChild(name string, origin LookupOrigin) (child, parent tree.Node, err error) {
	caller := r.getPredictedCaller()
	var cachedEntry version.Entry
	var wasCached bool
	err = r.ReadDirectory(func(snapshot *tree.Snapshot, directory tree.Node) (err error) {
		if err := tree.RequireDirectory(directory); err != nil {
			return err
		}
		parent = directory
		child, err = snapshot.LookupAndReport(r, directory, name, func(entry version.Entry, isCached bool) {
			if cachedEntry, wasCached = entry, isCached; !isCached { // Its neighbors load while it waits.
				r.fs.predictor.RecordLookup(caller, directory, entry, false, r.locateInode)
			}
		})
		if child.IsLost() && r.Inode.Kind != nodes.CurrentDirectory { // The kernel would keep its attributes if the block returned.
			return tree.NewLostError()
		}
		if err == nil {
			r.fs.Namespace.LimitToLookup(snapshot, directory, name)
			snapshot.LimitToNames(child) // The attributes of a directory in the reply have no timeout.
		}
		return err
	})
	if err == nil {
		err = r.CheckEnforceable(child)
	}
	if err == nil {
		r.recordLookup(caller, name, origin, parent, child, cachedEntry, wasCached)
	}
	return child, parent, err
}

// recordLookup tells the profile, and the predictor unless the lookup has waited and so done that. The caller waits for neither.
func (r *Request[State]) recordLookup(caller readahead.Caller, name string, origin LookupOrigin, parent, child tree.Node, entry version.Entry, wasCached bool) {
	processID := r.GetThread().ProcessID // The thread may end after the reply.
	r.fs.Kernel.Postpone(r.ID, func() {
		if wasCached {
			r.fs.predictor.RecordLookup(caller, parent, entry, true, r.locateInode)
		}
		if origin == RecordedLookup {
			r.fs.Accesses.RecordLookup(processID, caller.GroupID, r.fs.Inodes.GetEntryPath(r.Inode.NewEntry(name)), child)
		}
	})
}

// ReadDirectory calls read with the request's directory, which may no longer exist. As in tree.Read, read may run more
// than once for a current directory.
func (r *Request[State]) ReadDirectory(read func(snapshot *tree.Snapshot, directory tree.Node) error) error {
	return r.ReadTree(func(snapshot *tree.Snapshot) error {
		directory, err := snapshot.Load(r, r.Inode.Identity)
		if err != nil {
			return err
		}
		return read(snapshot, directory)
	})
}

// ReadTree runs read on the tree that the request's directory belongs to.
func (r *Request[State]) ReadTree(read func(*tree.Snapshot) error) error {
	if r.Inode.Kind == nodes.PastDirectory {
		return r.readPast(func(snapshot *tree.Snapshot) ([]tree.Node, error) { return nil, read(snapshot) })
	}
	return r.fs.Tree.Read(r, read)
}

// readPast runs read on the tree of the request's past directory. read returns the nodes that the kernel will learn of.
func (r *Request[State]) readPast(read func(*tree.Snapshot) ([]tree.Node, error)) error {
	for view := r.Inode.View; ; {
		snapshot := view.GetSnapshot(r.fs.Tree)
		shown, err := read(snapshot)
		if r.Inode.IsTreeRoot() { // No lookup has found the root.
			root, loadErr := snapshot.Load(r, id.RootIdentity)
			shown, err = append(shown, root), cmp.Or(err, loadErr)
		}
		if view.Moving == nil || view.Moving.Observe(snapshot.GetIndex(), shown) {
			return err
		}
	}
}
