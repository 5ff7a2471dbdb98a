package bulk

import (
	"cmp"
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
	// Overwrites replaces a file that the author has seen, instead of refusing the entry.
	Overwrites bool
	// BaseIndex, if not zero, is the tree that the author has seen.
	BaseIndex id.CommitIndex
	// FindOrigin otherwise says what the author has seen of the file name in directory, which is the destination of
	// the entry at directoryIndex.
	FindOrigin func(directoryIndex int, directory id.Identity, name string) Origin
}

// Comparison is the result of Compare.
type Comparison struct {
	Result
	// Existing has the node at the name of each entry, and Directories the closest existing directory above it.
	Existing    []tree.Node
	Directories []id.Identity
	// OutdatedDirectories has the entries with a file whose attributes have changed in the tree since it was fetched.
	OutdatedDirectories map[int]bool
}

// comparer holds the state of one Compare.
type comparer struct {
	*Batch
	Policy
	Comparison
	parentIndexes []int
	currentIndex  id.CommitIndex
	// baseDirectories has, with BaseIndex, the directory that the name of each entry had in that tree.
	baseDirectories []tree.Node
	pastDirectories map[pastKey]pastDirectory
	// isForeign caches the results of dropForeignFetchIndex.
	isForeign map[id.CommitIndex]bool
}

// Compare validates entries that come from outside the peer, before their content is sent. It sets each Base from
// snapshot, the current tree, and the Action of each entry that is refused to Skip.
func (b *Batch) Compare(ctx context.Context, snapshot *tree.Snapshot, policy Policy) (Comparison, error) {
	parentIndexes, levels, err := b.indexEntries()
	if err != nil {
		return Comparison{}, err
	}
	target, err := b.resolveDestination(ctx, snapshot, b.Path)
	if err != nil {
		return Comparison{}, err
	}
	count := len(b.Entries)
	c := &comparer{Batch: b, Policy: policy, parentIndexes: parentIndexes, isForeign: map[id.CommitIndex]bool{}, baseDirectories: make([]tree.Node, count),
		Comparison:      Comparison{Result{Refusals: map[int]error{}}, make([]tree.Node, count), make([]id.Identity, count), map[int]bool{}},
		pastDirectories: map[pastKey]pastDirectory{}, currentIndex: snapshot.GetIndex()}
	c.Existing[0], c.Directories[0] = target.node, target.directory.Identity
	if err := cmp.Or(b.compareEntry(&b.Entries[0], target.directory, target.node), c.resolveBaseDirectory(ctx)); err != nil {
		return Comparison{}, fmt.Errorf("%q: %w", b.getPath(0), err)
	}
	for _, level := range levels[1:] {
		if err := b.loadLevel(ctx, snapshot, level, parentIndexes, c.Existing); err != nil {
			return Comparison{}, err
		}
		for _, index := range level {
			if err := c.compareChild(ctx, index); err != nil && (!b.SkipsRefusals || !isRefusal(err)) {
				return Comparison{}, fmt.Errorf("%q: %w", b.getPath(index), err)
			} else if err != nil {
				b.Entries[index].Action, c.Refusals[index] = Skip, err
			}
		}
	}
	c.markCoveredDirectories()
	return c.Comparison, nil
}

func (c *comparer) compareChild(ctx context.Context, index int) error {
	entry, parentIndex := &c.Entries[index], c.parentIndexes[index]
	if c.Entries[parentIndex].Action == Skip {
		entry.Action = Skip
		return nil
	}
	parent, existing := c.Existing[parentIndex], c.Existing[index]
	c.Directories[index] = cmp.Or(parent.Identity, c.Directories[parentIndex])
	if err := namespace.CheckName(parent.Identity, entry.Name); err != nil {
		return err
	}
	if err := c.compareEntry(entry, parent, existing); err != nil {
		return err
	}
	if existing.Exists() && !existing.IsDirectory() && !c.Overwrites {
		return c.requireSameContent(entry, existing, entry.matchesFile(existing), errDestinationDiffers)
	}
	if c.BaseIndex != 0 {
		return c.checkBaseTree(ctx, index)
	}
	origin := c.findEntryOrigin(index)
	if err := c.dropForeignFetchIndex(ctx, &origin); err != nil {
		return err
	}
	return c.checkOrigin(ctx, index, origin)
}

var errDestinationDiffers = errkind.Exists.Errorf("the destination exists, and differs in type, content or modification time")

// requireSameContent returns refusal, or leaves it to the commit if the content of entry may be that of existing.
func (c *comparer) requireSameContent(entry *Entry, existing tree.Node, mayBeEqual bool, refusal error) error {
	// For a file that the caller cannot read, the answer would disclose the content.
	if !mayBeEqual || existing.IsLost() || c.Credentials.CheckAccess(existing.Root, namespace.AccessRead) != nil {
		return refusal
	}
	entry.contentRefusal = refusal
	return nil
}

// ExpectsSameContent reports, after Compare, whether the commit refuses e unless it has the content of the existing file.
func (e *Entry) ExpectsSameContent() bool { return e.contentRefusal != nil }

// HasOtherNames reports, after Compare, whether e is a directory whose destination has names that the batch lacks.
func (e *Entry) HasOtherNames() bool {
	return e.Action == Put && e.Template.Kind == version.KindDirectory && !e.coversDirectory
}

func (c *comparer) markCoveredDirectories() {
	existingCounts := make([]int64, len(c.Entries))
	for index := 1; index < len(c.Entries); index++ {
		if c.Existing[index].Exists() {
			existingCounts[c.parentIndexes[index]]++
		}
	}
	for index, existing := range c.Existing {
		entry := &c.Entries[index]
		entry.coversDirectory = entry.Template.Kind == version.KindDirectory && (!existing.Exists() || existing.Root.Content.Size == existingCounts[index])
	}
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
			return fmt.Errorf("%q: %w", b.getPath(parentIndexes[index]), tree.ClassifyBlockError(err))
		}
		if isFound {
			identities, indexes = append(identities, entry.Identity), append(indexes, index)
		}
	}
	nodes, err := snapshot.LoadSurviving(ctx, identities)
	for position := 0; err == nil && position < len(nodes); position++ {
		index, node := indexes[position], nodes[position]
		if existing[index] = node; !node.Exists() && !node.Pointer.Version.IsZero() { // Only its entry gives a lost root a placeholder.
			existing[index], err = snapshot.Lookup(ctx, existing[parentIndexes[index]], b.Entries[index].Name)
		}
	}
	return err
}

func (b *Batch) compareEntry(entry *Entry, parent, existing tree.Node) error {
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
	return checkKinds(existing, entry.Template)
}

// matchesFile reports whether node may be a copy of the entry. Of a regular file it compares the size and modification time.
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
	xattrBytes := len(namespace.IncompleteXattrName)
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
