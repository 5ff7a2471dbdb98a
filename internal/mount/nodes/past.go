package nodes

import (
	"reflect"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
)

// MovingTree is a past tree whose commit index can change.
type MovingTree interface {
	GetIndex() id.CommitIndex
	// Observe records shown before the kernel gets them. It returns false if the tree is no longer at index.
	Observe(index id.CommitIndex, shown []tree.Node) bool
}

// PastView is the tree at one commit index.
type PastView struct {
	Index id.CommitIndex
	// InodeSalt derives from the view's name under .pumalo/at. With Moving it has the number of a task's view.
	InodeSalt uint64
	IsLagging bool
	// Moving, if not nil, has the index.
	Moving MovingTree
}

// GetIndex returns the view's commit index, which is zero for an inode of the current tree.
func (v PastView) GetIndex() id.CommitIndex {
	if v.Moving != nil {
		return v.Moving.GetIndex()
	}
	return v.Index
}

// GetSnapshot returns source as of the view's commit index.
func (v PastView) GetSnapshot(source *tree.Tree) *tree.Snapshot {
	if v.IsLagging {
		return source.AtLagging(v.Index)
	}
	return source.At(v.GetIndex())
}

// PastName is where an inode is in a past tree. It is immutable.
type PastName struct {
	Entry *namespace.PastEntry // nil for the root of a pinned mount
	Path  string               // below the tree's root
	// IsRestricted is set for a directory if some user may have lost search permission on it.
	IsRestricted bool
	// LinkTarget, if not empty, replaces the stored target of a symlink.
	LinkTarget string
}

// PastContent is the version that the inode of a past file stands for. It keeps no root block, because the kernel may
// know millions.
type PastContent struct {
	Pointer pointer.Pointer
	// SourceIndex is the newest commit index at which the file was found, or zero.
	SourceIndex id.CommitIndex
}

// pastFileKey names the inode of a past file. The views that have one version at one path share it, and its pages.
type pastFileKey struct {
	version id.Version
	path    string
}

// GetPastContent returns the version of a past file.
func (t *Table[State]) GetPastContent(file *Inode[State]) PastContent {
	t.Lock()
	defer t.Unlock()
	return file.content
}

// AttachPast returns the inode for node, which has name in view, under entry.
func (t *Table[State]) AttachPast(entry Entry[State], node tree.Node, name PastName, view PastView) *Inode[State] {
	t.Lock()
	defer t.Unlock()
	var attached *Inode[State]
	if node.IsDirectory() {
		for _, known := range entry.GetInodesLocked() {
			if known.Kind == PastDirectory && known.View == view && known.Past.IsRestricted == name.IsRestricted {
				attached = known
			}
		}
		if attached == nil {
			attached = t.AddLocked(&Inode[State]{Kind: PastDirectory, Identity: node.Identity, View: view, Past: name})
		}
	} else {
		key := pastFileKey{node.Pointer.Version, name.Path}
		// A moving tree polls the permissions of Past.Entry, so the ancestors must have had the same ones.
		if attached = t.pastFiles[key]; attached == nil || view.Moving != nil && !reflect.DeepEqual(attached.Past.Entry, name.Entry) {
			attached = t.AddLocked(&Inode[State]{Kind: PastFile, Identity: node.Identity, Past: name, content: PastContent{Pointer: node.Pointer}})
			t.pastFiles[key] = attached
		}
		attached.content.SourceIndex = max(attached.content.SourceIndex, view.GetIndex())
	}
	t.AttachLocked(entry, attached)
	return attached
}

// RemovePastFileLocked keeps AttachPast from reusing an inode, which may be of any kind.
func (t *Table[State]) RemovePastFileLocked(removed *Inode[State]) {
	if key := (pastFileKey{removed.content.Pointer.Version, removed.Past.Path}); t.pastFiles[key] == removed {
		delete(t.pastFiles, key)
	}
}
