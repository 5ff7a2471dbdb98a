package bulk

import (
	"context"
	"fmt"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Policy selects what Compare does about a name that is in use.
type Policy struct {
	// SkipsMatches takes a file with the template's kind, size and modification time to be transferred already.
	SkipsMatches bool
	// Overwrites replaces a file, instead of refusing the entry.
	Overwrites bool
	// FindOrigin, which may be nil, reports whether the file name was fetched from directory, the destination of the
	// entry at directoryIndex. It then replaces only content that its author has seen.
	FindOrigin func(directoryIndex int, directory id.Identity, name string) (Origin, bool)
}

// Compare validates entries that come from outside the peer, before their content is sent. It sets each Base from
// snapshot, and the Action of each entry that is refused or transferred already to Skip.
func (b *Batch) Compare(ctx context.Context, snapshot *tree.Snapshot, policy Policy) (Result, error) {
	parentIndexes, levels, err := b.indexEntries()
	if err != nil {
		return Result{}, err
	}
	target, err := b.resolveDestination(ctx, snapshot, b.Path)
	if err != nil {
		return Result{}, err
	}
	result, existing := Result{Refusals: map[int]error{}}, make([]tree.Node, len(b.Entries))
	existing[0] = target.node
	if err := b.compareEntry(&b.Entries[0], target.directory, target.node, policy); err != nil {
		return Result{}, fmt.Errorf("%q: %w", b.getPath(0), err)
	}
	for _, level := range levels[1:] {
		if err := b.loadLevel(ctx, snapshot, level, parentIndexes, existing); err != nil {
			return Result{}, err
		}
		for _, index := range level {
			entry, parent := &b.Entries[index], existing[parentIndexes[index]]
			if b.Entries[parentIndexes[index]].Action == Skip {
				entry.Action = Skip
				continue
			}
			err := namespace.CheckName(parent.Identity, entry.Name)
			if err == nil {
				err = b.compareEntry(entry, parent, existing[index], policy)
			}
			if err == nil && entry.Action == Put && existing[index].Exists() && !existing[index].IsDirectory() && policy.FindOrigin != nil {
				if origin, isFetched := policy.FindOrigin(parentIndexes[index], parent.Identity, entry.Name); isFetched {
					err = b.checkOrigin(ctx, entry, origin, parent, existing[index])
				}
			}
			switch {
			case err != nil && (!b.SkipsRefusals || !isRefusal(err)):
				return Result{}, fmt.Errorf("%q: %w", b.getPath(index), err)
			case err != nil:
				entry.Action, result.Refusals[index] = Skip, err
			case entry.Action == Skip:
				result.UnchangedCount++
			}
		}
	}
	return result, nil
}

// indexEntries returns the index of each entry's parent, and the entry indexes at each depth.
func (b *Batch) indexEntries() (parentIndexes []int, levels [][]int, err error) {
	if len(b.Entries) == 0 || b.Entries[0].Depth != 0 || b.Entries[0].Template.Kind != version.KindDirectory {
		return nil, nil, errkind.Invalid.Errorf("the first entry of a batch must be a directory of depth 0")
	}
	parentIndexes, levels = make([]int, len(b.Entries)), [][]int{{0}}
	directoryStack := []int{0}
	for index := 1; index < len(b.Entries); index++ {
		depth := b.Entries[index].Depth
		if depth < 1 || depth > len(directoryStack) {
			return nil, nil, errkind.Invalid.Errorf("entry %d has depth %d, expected 1 to %d", index, depth, len(directoryStack))
		}
		parentIndexes[index], directoryStack = directoryStack[depth-1], directoryStack[:depth]
		if b.Entries[index].Template.Kind == version.KindDirectory {
			directoryStack = append(directoryStack, index)
		}
		if depth == len(levels) {
			levels = append(levels, nil)
		}
		levels[depth] = append(levels[depth], index)
	}
	return parentIndexes, levels, nil
}

// loadLevel sets existing for the entries of one depth, with one batched read.
func (b *Batch) loadLevel(ctx context.Context, snapshot *tree.Snapshot, level, parentIndexes []int, existing []tree.Node) error {
	var identities []id.Identity
	var indexes []int
	for _, index := range level {
		parent := existing[parentIndexes[index]]
		if b.Credentials.CheckDirectory(parent, namespace.AccessExecute) != nil {
			continue
		}
		entry, isFound, err := b.Namespace.Tree.Versions.LookupEntry(ctx, parent.Root.Content, b.Entries[index].Name)
		if err != nil {
			return err
		}
		if isFound {
			identities, indexes = append(identities, entry.Identity), append(indexes, index)
		}
	}
	nodes, err := snapshot.LoadMany(ctx, identities)
	for position, node := range nodes {
		existing[indexes[position]] = node
	}
	return err
}

func (b *Batch) compareEntry(entry *Entry, parent, existing tree.Node, policy Policy) error {
	if err := checkTemplate(entry.Template); err != nil {
		return err
	}
	if !existing.Exists() {
		if !parent.Exists() {
			return nil
		}
		return b.Credentials.CheckDirectory(parent, namespace.AccessWrite|namespace.AccessExecute)
	}
	entry.Base = namespace.GetBase(existing)
	if err := checkKinds(existing, entry.Template); err != nil || existing.IsDirectory() {
		return err
	}
	if policy.SkipsMatches && entry.matchesFile(existing) {
		entry.Action = Skip
	} else if !policy.Overwrites {
		return errkind.Exists.Errorf("the destination exists, and differs in type, size or modification time")
	}
	return nil
}

// matchesFile reports whether node is a copy of the entry. A regular file is judged by its size and modification time.
func (e *Entry) matchesFile(node tree.Node) bool {
	if node.Exists() && node.Root.Kind == version.KindFile && e.Template.Kind == version.KindFile {
		return node.Root.Content.Size == e.Size && node.Root.ModifyTime.Equal(e.Template.ModifyTime)
	}
	return node.Exists() && node.Root.Kind == e.Template.Kind && node.Root.Device == e.Template.Device && node.Root.Content.Equal(e.Template.Content)
}

// checkKinds refuses to replace a directory with a file, or a file with a directory.
func checkKinds(existing tree.Node, template *version.Root) error {
	switch isDirectory := template.Kind == version.KindDirectory; {
	case existing.IsDirectory() && !isDirectory:
		return errkind.IsDirectory.Errorf("a %s cannot replace a directory", template.Kind)
	case !existing.IsDirectory() && isDirectory:
		return errkind.NotDirectory.Errorf("a directory cannot replace a %s", existing.Root.Kind)
	}
	return nil
}

func checkTemplate(template *version.Root) error {
	xattrBytes := len(incompleteXattrName)
	for _, xattr := range template.Xattrs {
		xattrBytes += len(xattr.Name) + len(xattr.Value)
	}
	switch size := template.Content.Size; {
	case !template.Kind.IsValid():
		return errkind.Invalid.Errorf("unknown file type")
	case template.Kind == version.KindSymlink && (size == 0 || size >= namespace.MaxPathLength):
		return errkind.NameTooLong.Errorf("a symlink target must have 1 to %d bytes", namespace.MaxPathLength-1)
	case xattrBytes > version.MaxXattrBytes:
		return errkind.TooLarge.Errorf("extended attributes take %d bytes; the limit is %d", xattrBytes, version.MaxXattrBytes)
	}
	return nil
}
