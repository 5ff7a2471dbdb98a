package treefs

import (
	"encoding/binary"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// UnlimitedTimeout is the kernel cache timeout of what never changes.
const UnlimitedTimeout = 365 * 24 * time.Hour

const (
	// preferredIOSize is st_blksize, the buffer size of stdio. A larger one would make its sparse reads fetch more.
	preferredIOSize = 64 << 10
	sectorSize      = 512
	directorySize   = 4096
)

// NewAttributes returns what stat reports of state.
func NewAttributes(state openfile.State, inodeNumber uint64) fuse.Attr {
	root := state.Node.Root
	attributes := fuse.Attr{
		Ino: inodeNumber, Size: uint64(state.Size), Mode: root.Kind.GetTypeBits() | root.Mode, Nlink: root.LinkCount,
		Owner: fuse.Owner{Uid: root.UID, Gid: root.GID}, Rdev: uint32(root.Device), Blksize: preferredIOSize,
	}
	allocatedBytes := root.Content.GetAllocatedBytes()
	accessTime, modifyTime, changeTime := root.AccessTime, root.ModifyTime, root.ChangeTime
	if state.HasUnsavedContent {
		allocatedBytes = state.Size
		accessTime, modifyTime, changeTime = overrideTime(accessTime, state.AccessTime), overrideTime(modifyTime, state.ModifyTime), overrideTime(changeTime, state.ChangeTime)
	}
	if state.MayBeMapped {
		allocatedBytes = max(allocatedBytes, min(state.Size, 1)) // tar does not read a file without blocks.
	}
	if root.Kind == version.KindDirectory {
		attributes.Size = directorySize
	}
	if state.IsUnlinked || state.RemovalIndex != 0 {
		attributes.Nlink = 0
	}
	attributes.Blocks = (uint64(allocatedBytes) + sectorSize - 1) / sectorSize
	attributes.SetTimes(&accessTime, &modifyTime, &changeTime)
	return attributes
}

func overrideTime(committed, uncommitted time.Time) time.Time {
	if uncommitted.IsZero() {
		return committed
	}
	return uncommitted
}

// NewSyntheticAttributes returns the attributes of a directory that no version describes.
func NewSyntheticAttributes(inodeNumber uint64) fuse.Attr {
	return fuse.Attr{Ino: inodeNumber, Mode: syscall.S_IFDIR | 0o555, Nlink: 1}
}

// ReplyWithSyntheticEntry gives the kernel an inode for a synthetic directory.
func (r *Request[State]) ReplyWithSyntheticEntry(name string, kind nodes.Kind, out *fuse.EntryOut) {
	out.NodeId = r.fs.Inodes.AttachSynthetic(r.Inode.NewEntry(name), kind, nodes.PastView{})
	out.Attr = NewSyntheticAttributes(uint64(kind))
	out.SetEntryTimeout(UnlimitedTimeout)
	out.SetAttrTimeout(UnlimitedTimeout)
}

// ReadPastFileState returns the version that the inode of a past file shows.
func (r *Request[State]) ReadPastFileState(file *nodes.Inode[State]) (openfile.State, error) {
	node := tree.Node{Identity: file.Identity, Pointer: r.fs.Inodes.GetPastContent(file).Pointer}
	var err error
	if node.Root, err = r.fs.Tree.Versions.LoadRoot(r, node.Pointer.Version); err != nil {
		return openfile.State{}, tree.ClassifyBlockError(err)
	}
	return openfile.NewState(node), nil
}

// ReadStoredState returns what the request's past file, or its directory, shows.
func (r *Request[State]) ReadStoredState() (state openfile.State, err error) {
	if r.Inode.IsFile() {
		return r.ReadPastFileState(r.Inode)
	}
	err = r.ReadDirectory(func(_ *tree.Snapshot, directory tree.Node) error {
		if !directory.Exists() {
			return errkind.NotFound
		}
		state = openfile.NewState(directory)
		return nil
	})
	return state, err
}

// ReplyWithPastAttributes answers the GETATTR of an inode in a past tree.
func (r *Request[State]) ReplyWithPastAttributes(out *fuse.AttrOut) error {
	state, err := r.ReadStoredState()
	if err == nil {
		err = r.CheckEnforceable(state.Node)
	}
	if err == nil {
		out.Attr = r.fs.newPastAttributes(state.Node, r.Inode, r.Inode.View)
		out.SetTimeout(UnlimitedTimeout)
	}
	return err
}

// GetDistinctInodeNumber keeps the versions of node apart from each other and from the current one, since cp and
// diff take equal inode numbers on one device for the same file.
func GetDistinctInodeNumber(node tree.Node, view nodes.PastView) uint64 {
	if node.IsDirectory() {
		return node.Identity.InodeNumber() ^ view.InodeSalt
	}
	return FoldHash(id.Hash(node.Pointer.Version))
}

// FoldHash returns 63 bits of hash, because some programs keep inode numbers in signed integers.
func FoldHash(hash id.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) >> 1 }

// newPastAttributes makes the size of a symlink that of the target which the kernel will read.
func (fs *FileSystem[State]) newPastAttributes(node tree.Node, shown *nodes.Inode[State], view nodes.PastView) fuse.Attr {
	attributes := NewAttributes(openfile.NewState(node), fs.GetPastInodeNumber(node, view))
	if target := shown.Past.LinkTarget; target != "" {
		attributes.Size = uint64(len(target))
	}
	return attributes
}

// ReadLinkTarget returns the target of the request's symlink, whose state readState returns.
func (r *Request[State]) ReadLinkTarget(readState func() (openfile.State, error)) ([]byte, error) {
	if target := r.Inode.Past.LinkTarget; target != "" {
		return []byte(target), nil
	}
	state, err := readState()
	if err != nil {
		return nil, err
	}
	target, _ := state.Node.Root.Content.GetInline()
	return target, nil
}
