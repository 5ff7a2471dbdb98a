package mount

import (
	"path"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A past tree never changes, but today's permissions apply to it too, and the kernel shares its entries between users.
// So an entry is cached only while no user has lost access to it, and only until a timeout. A directory that some user
// can no longer search gets a new inode, which drops the cached entries below it. See journal/past-permissions.md.
const (
	pastEntryTimeout = 30 * time.Second
	// A pinned mount has no OPEN request at which to check the path. So it polls its directories at this interval
	// (view_permissions.go), or gives them this timeout once they are too many.
	pinnedDirectoryTimeout = time.Second

	readAndExecute = namespace.AccessRead | namespace.AccessExecute
)

func isRevoked(access namespace.PastAccess) bool { return access.Revoked&readAndExecute != 0 }

// pastName is where an inode is in a past tree. It is immutable.
type pastName struct {
	entry *namespace.PastEntry // nil for the root of a pinned mount
	path  string               // below the tree's root
	// isRestricted is set for a directory if some user may have lost search permission on it.
	isRestricted bool
	// linkTarget, if not empty, replaces the stored target of a symlink.
	linkTarget string
}

// pastFileKey names the inode of a past file. The views that have one version at one path share it, and its pages.
type pastFileKey struct {
	version id.Version
	path    string
}

// pastChild is a past node, which may not exist, with today's access to it.
type pastChild struct {
	tree.Node
	pastName
	access namespace.PastAccess
}

func (i *inode) isPast() bool { return i.kind == pastFile || i.kind == pastDirectory }

func (r *request) getPastEntry(past *inode) (*namespace.PastEntry, error) {
	if past.past.entry != nil {
		return past.past.entry, nil
	}
	root, err := past.view.getSnapshot(r.fs.tree).Load(r, id.RootIdentity)
	return namespace.NewPastEntry(nil, "", root), err
}

// checkPastAccess applies today's permissions to an inode of a past tree. It accepts any other inode.
func (r *request) checkPastAccess(checked *inode, access namespace.Access) error {
	if !checked.isPast() {
		return nil
	}
	entry, err := r.getPastEntry(checked)
	if err != nil {
		return err
	}
	return r.fs.Namespace.CheckPastAccess(r, r.getCredentials(), entry, access)
}

// evaluatePastChildren returns children of the request's past directory with today's access to them.
func (r *request) evaluatePastChildren(children ...tree.Child) ([]pastChild, error) {
	parent, err := r.getPastEntry(r.inode)
	if err != nil {
		return nil, err
	}
	evaluated, entries := make([]pastChild, len(children)), make([]*namespace.PastEntry, len(children))
	for index, child := range children {
		entries[index] = namespace.NewPastEntry(parent, child.Name, child.Node)
		evaluated[index] = pastChild{Node: child.Node, pastName: pastName{entry: entries[index], path: r.inode.past.path + "/" + child.Name,
			linkTarget: r.findRelativeTarget(child.Node)}}
	}
	if r.fs.view.hasCurrentPermissions(r.inode, children) {
		for index := range evaluated {
			evaluated[index].access = namespace.PastAccess{IsReachable: true, Granted: readAndExecute}
		}
		return evaluated, nil
	}
	credentials := r.getCredentials()
	accesses, err := r.fs.Namespace.GetPastAccess(r, credentials, entries...)
	if err != nil && !credentials.IsRoot() {
		return nil, err
	}
	for index := range evaluated {
		child := &evaluated[index]
		if err == nil {
			child.access = accesses[index]
		} else { // Root needs no permission, but the kernel must keep nothing for other users.
			child.access = namespace.PastAccess{IsReachable: true, Granted: readAndExecute, Revoked: readAndExecute}
		}
		// A view invalidates the entries instead, because a new inode would detach the mounts below it.
		child.isRestricted = !r.fs.isTaskView() && child.IsDirectory() && child.access.Revoked&namespace.AccessExecute != 0
	}
	return evaluated, nil
}

// findRelativeTarget returns the relative form of a symlink in the request's directory whose absolute target is in the
// mount, so that the kernel follows it within the past tree. It returns the empty string for any other node, and in a
// View, which is at the mount's own path.
func (r *request) findRelativeTarget(node tree.Node) string {
	if r.fs.isTaskView() || !node.Exists() || node.Root.Kind != version.KindSymlink {
		return ""
	}
	treePath, isInTree := r.fs.Namespace.FindTreePath(namespace.GetSymlinkTarget(node.Root))
	if !isInTree {
		return ""
	}
	// The common prefix is left out, so that a copy of a directory keeps the links within it.
	directory := r.inode.past.path + "/"
	levelCount := 0
	for ; !strings.HasPrefix(treePath, directory); levelCount++ {
		directory, _ = path.Split(strings.TrimSuffix(directory, "/"))
	}
	if target := strings.Repeat("../", levelCount) + strings.TrimLeft(treePath[len(directory):], "/"); target != "" {
		return target
	}
	return "."
}

// lookupPast looks up name in the request's past directory. The kernel has checked the permissions of that time.
func (r *request) lookupPast(name string, out *fuse.EntryOut) error {
	var node tree.Node
	err := r.readPast(func(*tree.Snapshot) (_ []tree.Node, err error) {
		node, _, err = r.findChild(name)
		return []tree.Node{node}, err
	})
	if err != nil || !node.Exists() && r.lookupPlaceholder(name, out) {
		return err
	}
	children, err := r.evaluatePastChildren(tree.Child{Name: name, Node: node})
	if err != nil {
		return err
	}
	child := children[0]
	var access namespace.Access
	if r.fs.isPinned() && node.Exists() && node.Root.Kind == version.KindFile && child.access.Revoked&namespace.AccessRead != 0 {
		access = namespace.AccessRead // The kernel will open it without a request.
	}
	if err := child.access.Check(access); err != nil {
		return err
	}
	r.replyWithPastEntry(name, child, r.inode.view, r.getPastEntryTimeout(child), out)
	return nil
}

// getPastEntryTimeout returns how long the kernel may answer every user with the entry of child.
func (r *request) getPastEntryTimeout(child pastChild) time.Duration {
	switch {
	case isRevoked(child.access):
		return 0
	case !child.Exists(), r.fs.isTaskView() && r.fs.view.isTracking():
		return unlimitedTimeout
	case r.fs.isTaskView(), !r.fs.isPinned(), !child.IsDirectory(), !r.fs.view.isTracking():
		return pinnedDirectoryTimeout
	}
	return pastEntryTimeout
}

// replyWithPastEntry gives the kernel an inode for child, or a negative entry if child does not exist.
func (r *request) replyWithPastEntry(name string, child pastChild, view pastView, timeout time.Duration, out *fuse.EntryOut) {
	if !view.isLagging { // A lagging view must refuse an entry once the peer has seen it change.
		out.SetEntryTimeout(timeout)
	}
	if !child.Exists() {
		return
	}
	attached := r.fs.inodes.attachPast(dentry{r.inode, name}, child, view)
	attached.isPolled.Store(timeout >= pastEntryTimeout)
	if r.fs.isPinned() && !r.fs.isTaskView() && child.IsDirectory() && timeout == pastEntryTimeout {
		r.fs.view.pollUntil(time.Now().Add(timeout))
	}
	out.NodeId, out.Attr = attached.nodeID, newAttributes(openfile.NewState(child.Node), r.fs.getPastInodeNumber(child.Node, view))
	attached.past.adjustAttributes(&out.Attr)
	out.SetAttrTimeout(unlimitedTimeout)
}

// adjustAttributes makes the size of a symlink that of the target which the kernel will read.
func (p *pastName) adjustAttributes(attributes *fuse.Attr) {
	if p.linkTarget != "" {
		attributes.Size = uint64(len(p.linkTarget))
	}
}

// attachPast returns the inode for child under entry.
func (t *inodeTable) attachPast(entry dentry, child pastChild, view pastView) *inode {
	t.mu.Lock()
	defer t.mu.Unlock()
	var attached *inode
	if child.IsDirectory() {
		for _, known := range entry.parent.children[entry.name] {
			if known.kind == pastDirectory && known.view == view && known.past.isRestricted == child.isRestricted {
				attached = known
			}
		}
		if attached == nil {
			attached = t.addLocked(&inode{kind: pastDirectory, identity: child.Identity, view: view, past: child.pastName})
		}
	} else {
		key := pastFileKey{child.Pointer.Version, child.path}
		if attached = t.pastFiles[key]; attached == nil {
			attached = t.addLocked(&inode{kind: pastFile, identity: child.Identity, past: child.pastName, content: contentState{pointer: child.Pointer}})
			t.pastFiles[key] = attached
		}
		attached.content.sourceIndex = max(attached.content.sourceIndex, view.getIndex())
	}
	t.attachLocked(entry, attached)
	return attached
}

// removePastFileLocked keeps attachPast from reusing an inode, which may be of any kind.
func (t *inodeTable) removePastFileLocked(removed *inode) {
	if key := (pastFileKey{removed.content.pointer.Version, removed.past.path}); t.pastFiles[key] == removed {
		delete(t.pastFiles, key)
	}
}

// listPastPage returns the entries of the request's past directory that follow the name after.
func (r *request) listPastPage(directory tree.Node, after string) ([]listedEntry, error) {
	var children []tree.Child
	err := r.readPast(func(snapshot *tree.Snapshot) (nodes []tree.Node, err error) {
		children, err = snapshot.List(r, directory, after, listingPageSize)
		for _, child := range children {
			nodes = append(nodes, child.Node)
		}
		return nodes, err
	})
	var evaluated []pastChild
	if err == nil && r.fs.isPinned() && len(children) > 0 {
		evaluated, err = r.evaluatePastChildren(children...)
	}
	if err != nil {
		return nil, err
	}
	page := make([]listedEntry, len(children))
	for index, child := range children {
		page[index].DirEntry = fuse.DirEntry{Name: child.Name, Mode: child.Root.Kind.GetTypeBits(), Ino: r.fs.getPastInodeNumber(child.Node, r.inode.view)}
		if evaluated != nil && r.getPastEntryTimeout(evaluated[index]) > 0 {
			page[index].past = &evaluated[index]
		}
	}
	return page, nil
}

// lookupVersion looks up a name in .pumalo/versions.
func (r *request) lookupVersion(name string, out *fuse.EntryOut) error {
	versionID, err := id.ParseVersion(name)
	if err != nil {
		return errkind.NotFound
	}
	node := tree.Node{}
	if node.Root, err = r.fs.tree.Versions.LoadRoot(r, versionID); err != nil {
		return err
	}
	if node.Identity, node.Pointer.Version = node.Root.Identity, versionID; node.IsDirectory() {
		return errkind.IsDirectory
	}
	r.replyWithPastEntry(name, pastChild{Node: node, pastName: pastName{entry: namespace.NewPastEntry(nil, name, node)}}, pastView{}, 0, out)
	return nil
}
