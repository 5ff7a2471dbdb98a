package tree

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/version"
)

// maxListedNames is the number of changed names in a directory above which a transaction revokes all of its parts.
const maxListedNames = pointer.NameClassCount

// LimitToNames declares that this run of a Read depends on directory, which it has loaded, only through its permissions
// and the entries of names, present or not, together with those of earlier calls. The run may then be confirmed although
// directory is not the current version, so its other entries, times, link count, sequence numbers and author can be outdated.
func (s *Snapshot) LimitToNames(directory Node, names ...string) {
	s.addPartialRead(directory, names)
}

// addPartialRead returns nil if the run needs the current version of directory.
func (s *Snapshot) addPartialRead(directory Node, names []string) *pointer.PartialRead {
	if s.mode != modeOptimistic || !directory.IsDirectory() || directory.IsLost() {
		return nil
	}
	position := s.findPosition(directory.Identity)
	read := s.findPartialRead(position)
	if read == nil {
		s.partialReads = slices.Grow(s.partialReads, 1)[:len(s.partialReads)+1]
		read = &s.partialReads[len(s.partialReads)-1] // Its slices are those of an earlier use of the pooled snapshot.
		*read = pointer.PartialRead{Position: position, Known: s.pointers[position], Classes: read.Classes[:0], Names: read.Names[:0]}
	}
	for _, name := range names {
		read.Classes = append(read.Classes, pointer.GetNameClass(name))
		checked := pointer.CheckedName{Hash: pointer.HashName(name)}
		if used := s.findUsedEntry(directory, name); used != nil {
			checked.Version = used.version
		}
		read.Names = append(read.Names, checked)
	}
	return read
}

func (s *Snapshot) findPartialRead(position int) *pointer.PartialRead {
	if index := slices.IndexFunc(s.partialReads, func(read pointer.PartialRead) bool { return read.Position == position }); index >= 0 {
		return &s.partialReads[index]
	}
	return nil
}

// LimitToUnleasedName is LimitToNames for a name that another peer is about to change. It asks for no lease on that name or
// on its file, for whose revocation that change would wait.
func (s *Snapshot) LimitToUnleasedName(directory Node, name string) {
	read := s.addPartialRead(directory, []string{name})
	if read == nil {
		return
	}
	read.DeclinesLease = true
	entry := s.tree.GuessEntry(context.Background(), directory, name)
	if position := s.findPosition(entry.Identity); position >= 0 && entry.Kind != version.KindDirectory && s.findPartialRead(position) == nil {
		s.partialReads = append(s.partialReads, pointer.PartialRead{Position: position, DeclinesLease: true})
	}
}

// isConfirmedBy reports whether current, the result of readUsedPointers, has everything that the run has used.
func (s *Snapshot) isConfirmedBy(current []pointer.Pointer) bool {
	for position, used := range s.pointers {
		if current[position].Version != used.Version {
			if read := s.findPartialRead(position); read == nil || !read.IsUnchanged {
				return false
			}
		}
	}
	return true
}

// readUsedPointers returns the current pointers of the read set, or for a partial read one that has the same parts.
func (s *Snapshot) readUsedPointers(ctx context.Context) ([]pointer.Pointer, id.CommitIndex, error) {
	if len(s.partialReads) == 0 || s.tree.ReadParts == nil {
		return s.tree.ReadCurrent(ctx, s.identities)
	}
	return s.tree.ReadParts(ctx, s.identities, s.partialReads)
}

// changesOnlyEntries must precede the edits of the draft's Content.
func (d *draft) changesOnlyEntries() bool {
	return d.base.IsDirectory() && !d.base.IsLost() && len(d.entries) <= maxListedNames && d.root.Content.Equal(d.base.Root.Content) &&
		bytes.Equal(encodePermissions(*d.root), encodePermissions(*d.base.Root))
}

// encodePermissions omits the fields that a change of entries sets. Any other field, also a future one, is a permission.
func encodePermissions(root version.Root) []byte {
	root.Sequence, root.ContentSequence, root.Parent, root.Replaced = 0, 0, id.Version{}, id.Version{}
	root.ModifyTime, root.ChangeTime, root.Author, root.Host = time.Time{}, time.Time{}, "", ""
	root.Content, root.LinkCount, root.Annotation, root.Nonce = version.Content{}, 0, nil, 0
	return root.Encode()
}

func (d *draft) newEntryChange() pointer.EntryChange {
	change := pointer.EntryChange{Directory: d.base.Identity, Classes: make([]pointer.NameClass, 0, len(d.entries))}
	for name := range d.entries {
		change.Classes, change.NameHashes = append(change.Classes, pointer.GetNameClass(name)), append(change.NameHashes, pointer.HashName(name))
	}
	return change
}
