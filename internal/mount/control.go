package mount

import (
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// controlEntries are the entries of .pumalo, in byte order. They resolve without the ring.
var controlEntries = []struct {
	name string
	kind nodes.Kind
}{{"at", nodes.PastTreesDirectory}, {"versions", nodes.VersionsDirectory}}

func checkWritable(i *inode) error {
	if i.Kind != nodes.CurrentFile && i.Kind != nodes.CurrentDirectory {
		return errkind.ReadOnly
	}
	return nil
}

// lookupSynthetic looks up .pumalo, or a name in one of its synthetic directories.
func (r *request) lookupSynthetic(name string, out *fuse.EntryOut) error {
	switch r.Inode.Kind {
	case nodes.PastTreesDirectory:
		return r.lookupPastTree(name, out)
	case nodes.VersionsDirectory:
		return r.lookupVersion(name, out)
	case nodes.ControlDirectory:
		for _, entry := range controlEntries {
			if entry.name == name {
				r.ReplyWithSyntheticEntry(name, entry.kind, out)
				return nil
			}
		}
		return errkind.NotFound
	}
	r.ReplyWithSyntheticEntry(name, nodes.ControlDirectory, out)
	return nil
}

// lookupPastTree looks up a name in .pumalo/at. One that moves with the clock is a symlink to the commit index that it
// names now, so that a program can resolve it once and stay in one tree.
func (r *request) lookupPastTree(when string, out *fuse.EntryOut) error {
	snapshot, err := r.fs.Tree.OpenResolved(r.fs.ResolveWhen(r, when))
	if errkind.Of(err) == errkind.Invalid {
		return errkind.NotFound
	}
	if err != nil {
		return err
	}
	root, err := snapshot.Load(r, id.RootIdentity)
	if err != nil {
		return err
	}
	view := nodes.PastView{Index: snapshot.GetIndex(), InodeSalt: treefs.FoldHash(id.HashBlock([]byte(when))), IsLagging: snapshot.IsLagging()}
	var timeout time.Duration
	if _, err := time.Parse(time.RFC3339, when); err == nil || strings.HasPrefix(when, "@") {
		timeout = treefs.UnlimitedTimeout
	} else if r.fs.IsRelativeTime(when) && !view.IsLagging && view.Index != 0 { // No @INDEX names a lagging or empty tree.
		out.NodeId = r.fs.inodes.AttachSynthetic(r.Inode.NewEntry(when), nodes.TimeLink, view)
		out.Attr = newTimeLinkAttributes(view)
		return nil
	}
	if err := r.CheckEnforceable(root); err != nil {
		return err
	}
	r.ReplyWithPastEntry(when, treefs.PastChild{Node: root, PastName: nodes.PastName{Entry: namespace.NewPastEntry(nil, "", root)}}, view, timeout, out)
	return nil
}

func formatIndex(view nodes.PastView) string { return fmt.Sprint("@", view.Index) }

func newTimeLinkAttributes(view nodes.PastView) fuse.Attr {
	return fuse.Attr{Ino: view.InodeSalt, Mode: syscall.S_IFLNK | 0o777, Nlink: 1, Size: uint64(len(formatIndex(view)))}
}

func getSyntheticAttributes(i *inode) fuse.Attr {
	if i.Kind == nodes.TimeLink {
		return newTimeLinkAttributes(i.View)
	}
	return treefs.NewSyntheticAttributes(uint64(i.Kind))
}

// listSnapshots returns the entries of .pumalo/at that follow the name after.
func listSnapshots(names []string, after string) (page []treefs.ListedEntry) {
	for _, name := range names {
		if name > after && len(name) <= namespace.MaxNameLength {
			page = append(page, treefs.NewDirectoryEntry(name, id.RootIdentity.InodeNumber()^treefs.FoldHash(id.HashBlock([]byte(name)))))
		}
	}
	return page
}

// lookupVersion looks up a name in .pumalo/versions.
func (r *request) lookupVersion(name string, out *fuse.EntryOut) error {
	versionID, err := id.ParseVersion(name)
	if err != nil {
		return errkind.NotFound
	}
	node := tree.Node{}
	if node.Root, err = r.fs.Tree.Versions.LoadRoot(r, versionID); err != nil {
		return err
	}
	if node.Identity, node.Pointer.Version = node.Root.Identity, versionID; node.IsDirectory() {
		return errkind.IsDirectory
	}
	if err := r.CheckEnforceable(node); err != nil {
		return err
	}
	r.ReplyWithPastEntry(name, treefs.PastChild{Node: node, PastName: nodes.PastName{Entry: namespace.NewPastEntry(nil, name, node)}}, nodes.PastView{}, 0, out)
	return nil
}

// lookupPast looks up name in the request's past directory. The kernel has checked the permissions of that time.
func (r *request) lookupPast(name string, out *fuse.EntryOut) error {
	found, err := r.FindPastChild(name, treefs.UnrecordedLookup)
	if err != nil {
		return err
	}
	children, err := r.NewPastChildren(found)
	if err != nil {
		return err
	}
	if err := r.ApplyCurrentPermissions(children); err != nil {
		return err
	}
	child := children[0]
	if err := child.Access.Check(0); err != nil {
		return err
	}
	r.ReplyWithPastEntry(name, child, r.Inode.View, child.GetEntryTimeout(), out)
	return nil
}
