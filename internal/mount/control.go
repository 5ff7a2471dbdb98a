package mount

import (
	"encoding/binary"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// controlEntries are the entries of .pumalo. They resolve without the ring.
var controlEntries = []struct {
	name string
	kind inodeKind
}{{"at", pastTreesDirectory}, {"versions", versionsDirectory}}

// pastView is the tree at one commit index.
type pastView struct {
	index id.CommitIndex
	// inodeSalt derives from the view's name under .pumalo/at.
	inodeSalt uint64
	isLagging bool
	// moving, if not nil, has the index.
	moving *View
}

func (v pastView) getIndex() id.CommitIndex {
	if v.moving != nil {
		return v.moving.GetIndex()
	}
	return v.index
}

func (v pastView) getSnapshot(source *tree.Tree) *tree.Snapshot {
	if v.isLagging {
		return source.AtLagging(v.index)
	}
	return source.At(v.getIndex())
}

func (i *inode) isSynthetic() bool { return i.kind >= controlDirectory }

func (i *inode) isCurrentRoot() bool {
	return i.kind == currentDirectory && i.nodeID == fuse.FUSE_ROOT_ID
}

func (i *inode) isFile() bool { return i.kind == currentFile || i.kind == pastFile }

func (i *inode) checkWritable() error {
	if i.kind != currentFile && i.kind != currentDirectory {
		return errkind.ReadOnly
	}
	return nil
}

// newSyntheticAttributes returns the attributes of a directory that no version describes.
func newSyntheticAttributes(inodeNumber uint64) fuse.Attr {
	return fuse.Attr{Ino: inodeNumber, Mode: syscall.S_IFDIR | 0o555, Nlink: 1}
}

// getPastInodeNumber keeps the versions under .pumalo apart from each other and from the current one, since cp and
// diff take equal inode numbers on one device for the same file.
func (fs *fileSystem) getPastInodeNumber(node tree.Node, view pastView) uint64 {
	if fs.isPinned() || node.IsDirectory() {
		return node.Identity.InodeNumber() ^ view.inodeSalt
	}
	return foldHash(id.Hash(node.Pointer.Version))
}

// foldHash returns 63 bits of hash, because some programs keep inode numbers in signed integers.
func foldHash(hash id.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) >> 1 }

// lookupSynthetic looks up .pumalo, or a name in one of its synthetic directories.
func (r *request) lookupSynthetic(name string, out *fuse.EntryOut) error {
	switch r.inode.kind {
	case pastTreesDirectory:
		return r.lookupPastTree(name, out)
	case versionsDirectory:
		return r.lookupVersion(name, out)
	case placeholderDirectory:
		if !r.lookupPlaceholder(name, out) {
			return errkind.NotFound
		}
		return nil
	case controlDirectory:
		for _, entry := range controlEntries {
			if entry.name == name {
				r.replyWithSyntheticEntry(name, entry.kind, out)
				return nil
			}
		}
		return errkind.NotFound
	}
	r.replyWithSyntheticEntry(name, controlDirectory, out)
	return nil
}

func (r *request) replyWithSyntheticEntry(name string, kind inodeKind, out *fuse.EntryOut) {
	out.NodeId = r.fs.inodes.attachSynthetic(dentry{r.inode, name}, kind, pastView{})
	out.Attr = newSyntheticAttributes(uint64(kind))
	out.SetEntryTimeout(unlimitedTimeout)
	out.SetAttrTimeout(unlimitedTimeout)
}

// lookupPastTree looks up a name in .pumalo/at. One that moves with the clock is a symlink to the commit index that it
// names now, so that a program can resolve it once and stay in one tree.
func (r *request) lookupPastTree(when string, out *fuse.EntryOut) error {
	snapshot, err := r.fs.tree.OpenResolved(r.fs.ResolveWhen(r, when))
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
	view := pastView{index: snapshot.GetIndex(), inodeSalt: foldHash(id.HashBlock([]byte(when))), isLagging: snapshot.IsLagging()}
	var timeout time.Duration
	if _, err := time.Parse(time.RFC3339, when); err == nil || strings.HasPrefix(when, "@") {
		timeout = unlimitedTimeout
	} else if r.fs.IsRelativeTime(when) && !view.isLagging && view.index != 0 { // No @INDEX names a lagging or empty tree.
		out.NodeId = r.fs.inodes.attachSynthetic(dentry{r.inode, when}, timeLink, view)
		out.Attr = newTimeLinkAttributes(view)
		return nil
	}
	r.replyWithPastEntry(when, pastChild{Node: root, pastName: pastName{entry: namespace.NewPastEntry(nil, "", root)}}, view, timeout, out)
	return nil
}

func (v pastView) formatIndex() string { return fmt.Sprint("@", v.index) }

func newTimeLinkAttributes(view pastView) fuse.Attr {
	return fuse.Attr{Ino: view.inodeSalt, Mode: syscall.S_IFLNK | 0o777, Nlink: 1, Size: uint64(len(view.formatIndex()))}
}

func (i *inode) getSyntheticAttributes() fuse.Attr {
	if i.kind == timeLink {
		return newTimeLinkAttributes(i.view)
	}
	return newSyntheticAttributes(uint64(i.kind))
}

// getLinkTarget returns the target of a symlink that no version stores, and otherwise the empty string.
func (i *inode) getLinkTarget() string {
	if i.kind == timeLink {
		return i.view.formatIndex()
	}
	return i.past.linkTarget
}

// listSnapshots returns the entries of .pumalo/at that follow the name after.
func listSnapshots(names []string, after string) (page []listedEntry) {
	for _, name := range names {
		if name > after && len(name) <= namespace.MaxNameLength {
			page = append(page, newDirectoryEntry(name, id.RootIdentity.InodeNumber()^foldHash(id.HashBlock([]byte(name)))))
		}
	}
	return page
}
