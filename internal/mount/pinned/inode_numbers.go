package pinned

import (
	"fmt"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/tree"
)

// diff, cmp and cp take equal inode numbers on one device for the same file, and git takes a new number for a change. So the views
// of a shared file system keep the numbers of the live mount only where those name one content: for the directories of view 0, and
// for the versions of files that were current at fileSystem.baseIndex. No view is older than that. See journal/shared-views.md.

func (fs *fileSystem) getInodeNumber(node tree.Node, view nodes.PastView) uint64 {
	if node.IsDirectory() || node.Pointer.Index > fs.getBaseIndex() {
		return treefs.GetDistinctInodeNumber(node, view)
	}
	return node.Identity.InodeNumber()
}

func (fs *fileSystem) getBaseIndex() id.CommitIndex { return id.CommitIndex(fs.baseIndex.Load()) }

// HasLiveDirectoryNumbers reports whether the view's directories have the inode numbers of the live mount.
func (v *View) HasLiveDirectoryNumbers() bool { return v.number == 0 }

// CanAdvanceTo reports whether the inode numbers of the view's file system allow index. Zero means the current tree.
func (v *View) CanAdvanceTo(index id.CommitIndex) bool {
	v.fs.shared.Lock()
	defer v.fs.shared.Unlock()
	return index == 0 || v.fs.shared.nextNumber <= 1 || index >= v.fs.getBaseIndex()
}

// moveBaseIndex precedes the advance of a view to index. The base index follows the first view until there is a second.
func (v *View) moveBaseIndex(index id.CommitIndex) error {
	if !v.CanAdvanceTo(index) {
		return fmt.Errorf("commit index %d precedes the file system's base index %d", index, v.fs.getBaseIndex())
	}
	v.fs.shared.Lock()
	defer v.fs.shared.Unlock()
	if v.fs.shared.nextNumber == 1 {
		v.fs.baseIndex.Store(uint64(index))
	}
	return nil
}
