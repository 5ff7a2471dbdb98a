package mount

import (
	"encoding/binary"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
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
}

func (v pastView) getSnapshot(source *tree.Tree) *tree.Snapshot {
	if v.isLagging {
		return source.AtLagging(v.index)
	}
	return source.At(v.index)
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
	out.NodeId, _ = r.fs.inodes.attachDirectory(dentry{r.inode, name}, kind, id.Identity{}, pastView{}, false)
	out.Attr = newSyntheticAttributes(uint64(kind))
	out.SetEntryTimeout(unlimitedTimeout)
	out.SetAttrTimeout(unlimitedTimeout)
}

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
	// Other names move with the clock, or with the snapshots.
	_, parseErr := time.Parse(time.RFC3339, when)
	isFixed := parseErr == nil || strings.HasPrefix(when, "@")
	view := pastView{index: snapshot.GetIndex(), inodeSalt: foldHash(id.HashBlock([]byte(when))), isLagging: snapshot.IsLagging()}
	r.replyWithPastEntry(when, root, view, isFixed, out)
	return nil
}

func (r *request) lookupVersion(name string, out *fuse.EntryOut) error {
	version, err := id.ParseVersion(name)
	if err != nil {
		return errkind.NotFound
	}
	root, err := r.fs.tree.Versions.LoadRoot(r, version)
	if err != nil {
		return err
	}
	node := tree.Node{Identity: root.Identity, Pointer: pointer.Pointer{Version: version}, Root: root}
	if node.IsDirectory() {
		return errkind.IsDirectory
	}
	r.replyWithPastEntry(name, node, pastView{}, false, out)
	return nil
}
