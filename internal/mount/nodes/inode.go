// Package nodes records what the kernel knows of one mount: its node IDs with their lookup counts, the entries that name
// them, and its handles.
package nodes

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/namespace"
)

// MaxDepth bounds walks toward the root. Concurrent renames can briefly leave a cycle among the recorded entries.
const MaxDepth = namespace.MaxPathLength / 2

// Kind is what an inode stands for. The kind of a synthetic directory is also its inode number.
type Kind uint8

// The kinds from ControlDirectory on are synthetic: no version describes them.
const (
	CurrentFile Kind = iota // anything but a directory
	CurrentDirectory
	PastFile
	PastDirectory
	ControlDirectory     // .pumalo
	PastTreesDirectory   // .pumalo/at
	VersionsDirectory    // .pumalo/versions
	TimeLink             // .pumalo/at/90m
	PlaceholderDirectory // a mount point in a task's view that the tree lacks
)

// Inode is the daemon's record of a kernel inode. A current directory has one for its identity, and a file has one
// for each version that is open. State is what only one of the file systems keeps.
type Inode[State any] struct {
	ID       uint64
	Kind     Kind
	Identity id.Identity
	View     PastView // of a PastDirectory or TimeLink
	Past     PastName // of a PastDirectory or PastFile
	State    State
	path     atomic.Pointer[cachedPath] // changes under the table's lock

	// The table's lock guards these.
	lookupCount uint64
	entries     []Entry[State]             // the most recently used is last
	children    map[string][]*Inode[State] // the inverse of entries
	content     PastContent
	journal     *journal.Journal
	record      journal.Record
}

// IsFile reports whether the inode is a stored node other than a directory.
func (i *Inode[State]) IsFile() bool { return i.Kind == CurrentFile || i.Kind == PastFile }

// IsPast reports whether the inode belongs to a past tree.
func (i *Inode[State]) IsPast() bool { return i.Kind == PastFile || i.Kind == PastDirectory }

// IsSynthetic reports whether no version describes the inode.
func (i *Inode[State]) IsSynthetic() bool { return i.Kind >= ControlDirectory }

// IsRoot reports whether the inode is the root of its mount.
func (i *Inode[State]) IsRoot() bool { return i.ID == fuse.FUSE_ROOT_ID }

// IsTreeRoot reports whether the inode is the root directory of a pinned mount or of a task's view.
func (i *Inode[State]) IsTreeRoot() bool { return i.Kind == PastDirectory && i.Past.Entry == nil }

// NewEntry returns name in the directory i.
func (i *Inode[State]) NewEntry(name string) Entry[State] { return Entry[State]{i, name} }

// GetEntryLocked is Table.GetEntry under the table's lock.
func (i *Inode[State]) GetEntryLocked() Entry[State] {
	if len(i.entries) == 0 {
		return Entry[State]{}
	}
	return i.entries[len(i.entries)-1]
}

// HasChildrenLocked reports whether the kernel may have any entry in the directory i.
func (i *Inode[State]) HasChildrenLocked() bool { return len(i.children) > 0 }

// IterateChildrenLocked yields the entries that the kernel may have in the directory i, with their inodes.
func (i *Inode[State]) IterateChildrenLocked() iter.Seq2[Entry[State], *Inode[State]] {
	return func(yield func(Entry[State], *Inode[State]) bool) {
		for name, children := range i.children {
			for _, child := range children {
				if !yield(i.NewEntry(name), child) {
					return
				}
			}
		}
	}
}

// Entry is a name under which the kernel may have cached an inode.
type Entry[State any] struct {
	Parent *Inode[State]
	Name   string
}

// GetInodesLocked returns the inodes that the entry has named, the most recent last. The caller must not modify the slice.
func (e Entry[State]) GetInodesLocked() []*Inode[State] { return e.Parent.children[e.Name] }

// LinkLocked makes the entry the most recent name of child. It must not be one of its names already.
func (e Entry[State]) LinkLocked(child *Inode[State]) {
	e.linkLocked(child)
	child.SaveRecordLocked()
}

func (e Entry[State]) linkLocked(child *Inode[State]) {
	child.invalidatePathsLocked()
	if e.Parent.children == nil {
		e.Parent.children = make(map[string][]*Inode[State])
	}
	e.Parent.children[e.Name] = append(e.Parent.children[e.Name], child)
	child.entries = append(child.entries, e)
}

// UnlinkLocked removes the entry from the names of child, if it is one.
func (e Entry[State]) UnlinkLocked(child *Inode[State]) {
	child.invalidatePathsLocked()
	child.entries = deleteValue(child.entries, e)
	if remaining := deleteValue(e.Parent.children[e.Name], child); len(remaining) > 0 {
		e.Parent.children[e.Name] = remaining
	} else {
		delete(e.Parent.children, e.Name)
	}
}

func deleteValue[Value comparable](values []Value, deleted Value) []Value {
	return slices.DeleteFunc(values, func(value Value) bool { return value == deleted })
}
