package treefs

import (
	"path"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A past tree never changes, but today's permissions apply to it too, and the kernel shares its entries between users.
// So an entry is cached only while no user has lost access to it, and only until a timeout. A directory that some user
// can no longer search gets a new inode, which drops the cached entries below it. See journal/past-permissions.md.
const readAndExecute = namespace.AccessRead | namespace.AccessExecute

// PastEntryTimeout is that timeout, where nothing polls the permissions.
const PastEntryTimeout = time.Second

// IsRevoked reports whether some user has lost read or search permission.
func IsRevoked(access namespace.PastAccess) bool { return access.Revoked&readAndExecute != 0 }

// PastChild is a past node, which may not exist, with today's access to it.
type PastChild struct {
	tree.Node
	nodes.PastName
	Access namespace.PastAccess
}

// GetEntryTimeout returns how long the kernel may answer every user with the child's entry, where nothing polls the permissions.
func (c *PastChild) GetEntryTimeout() time.Duration {
	switch {
	case IsRevoked(c.Access):
		return 0
	case !c.Exists():
		return UnlimitedTimeout
	}
	return PastEntryTimeout
}

func (r *Request[State]) getPastEntry(past *nodes.Inode[State]) (*namespace.PastEntry, error) {
	if past.Past.Entry != nil {
		return past.Past.Entry, nil
	}
	root, err := past.View.GetSnapshot(r.fs.Tree).Load(r, id.RootIdentity)
	return namespace.NewPastEntry(nil, "", root), err
}

// CheckPastAccess applies today's permissions to an inode of a past tree. It accepts any other inode.
func (r *Request[State]) CheckPastAccess(checked *nodes.Inode[State], access namespace.Access) error {
	if !checked.IsPast() {
		return nil
	}
	entry, err := r.getPastEntry(checked)
	if err != nil {
		return err
	}
	return r.fs.Namespace.CheckPastAccess(r, r.GetCredentials(), entry, access)
}

// NewPastChildren returns children of the request's past directory, with the access that they gave in that tree.
func (r *Request[State]) NewPastChildren(children ...tree.Child) ([]PastChild, error) {
	parent, err := r.getPastEntry(r.Inode)
	if err != nil {
		return nil, err
	}
	created := make([]PastChild, len(children))
	for index, child := range children {
		created[index] = PastChild{Node: child.Node, Access: namespace.PastAccess{IsReachable: true, Granted: readAndExecute}, PastName: nodes.PastName{
			Entry: namespace.NewPastEntry(parent, child.Name, child.Node), Path: r.Inode.Past.Path + "/" + child.Name, LinkTarget: r.findRelativeTarget(child.Node),
		}}
	}
	return created, nil
}

// ApplyCurrentPermissions gives children today's access to them.
func (r *Request[State]) ApplyCurrentPermissions(children []PastChild) error {
	entries := make([]*namespace.PastEntry, len(children))
	for index := range children {
		entries[index] = children[index].Entry
	}
	credentials := r.GetCredentials()
	accesses, err := r.fs.Namespace.GetPastAccess(r, credentials, entries...)
	if err != nil && !credentials.IsRoot() {
		return err
	}
	for index := range children {
		child := &children[index]
		if err == nil {
			child.Access = accesses[index]
		} else { // Root needs no permission, but the kernel must keep nothing for other users.
			child.Access.Revoked = readAndExecute
		}
		child.IsRestricted = child.IsDirectory() && child.Access.Revoked&namespace.AccessExecute != 0
	}
	return nil
}

// findRelativeTarget returns the relative form of a symlink in the request's directory whose absolute target is in the
// mount, so that the kernel follows it within the past tree. It returns the empty string for any other node.
func (r *Request[State]) findRelativeTarget(node tree.Node) string {
	if !node.Exists() || node.Root.Kind != version.KindSymlink {
		return ""
	}
	treePath, isInTree := r.fs.Namespace.FindTreePath(namespace.GetSymlinkTarget(node.Root))
	if !isInTree {
		return ""
	}
	// The common prefix is left out, so that a copy of a directory keeps the links within it.
	directory := r.Inode.Past.Path + "/"
	levelCount := 0
	for ; !strings.HasPrefix(treePath, directory); levelCount++ {
		directory, _ = path.Split(strings.TrimSuffix(directory, "/"))
	}
	if target := strings.Repeat("../", levelCount) + strings.TrimLeft(treePath[len(directory):], "/"); target != "" {
		return target
	}
	return "."
}

// FindPastChild returns the node that name has in the request's past directory.
func (r *Request[State]) FindPastChild(name string, origin LookupOrigin) (tree.Child, error) {
	child := tree.Child{Name: name}
	err := r.readPast(func(*tree.Snapshot) (_ []tree.Node, err error) {
		child.Node, _, err = r.FindChild(name, origin)
		return []tree.Node{child.Node}, err
	})
	return child, err
}

// ReplyWithPastEntry gives the kernel an inode for child and returns that, or a negative entry and nil if child does not exist.
func (r *Request[State]) ReplyWithPastEntry(name string, child PastChild, view nodes.PastView, timeout time.Duration, out *fuse.EntryOut) *nodes.Inode[State] {
	if !view.IsLagging { // A lagging view must refuse an entry once the peer has seen it change.
		out.SetEntryTimeout(timeout)
	}
	if !child.Exists() {
		return nil
	}
	attached := r.fs.Inodes.AttachPast(r.Inode.NewEntry(name), child.Node, child.PastName, view)
	out.NodeId, out.Attr = attached.ID, r.fs.newPastAttributes(child.Node, attached, view)
	out.SetAttrTimeout(UnlimitedTimeout)
	return attached
}

// ListPastPage returns the entries of directory, which is the request's past directory, that follow the name after.
func (r *Request[State]) ListPastPage(directory tree.Node, after string) (page []ListedEntry, children []tree.Child, err error) {
	err = r.readPast(func(snapshot *tree.Snapshot) (shown []tree.Node, err error) {
		children, err = snapshot.List(r, directory, after, ListingPageSize)
		for _, child := range children {
			shown = append(shown, child.Node)
		}
		return shown, err
	})
	if err != nil {
		return nil, nil, err
	}
	page = make([]ListedEntry, len(children))
	for index, child := range children {
		page[index].DirEntry = fuse.DirEntry{Name: child.Name, Mode: child.Root.Kind.GetTypeBits(), Ino: r.fs.GetPastInodeNumber(child.Node, r.Inode.View)}
	}
	return page, children, nil
}
