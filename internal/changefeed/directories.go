package changefeed

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A table is emptied when it reaches its bound.
const (
	maxKnownDirectories = 1 << 17
	maxNameHints        = 1 << 17
	// maxHintedEntries is the size up to which one search of a directory leaves a hint for each of its entries.
	maxHintedEntries = maxNameHints / 4
)

// knownDirectory is a directory at the reader's position.
type knownDirectory struct {
	version id.Version
	parent  id.Identity // zero if it is not known
}

// directoryTable keeps the versions of directories up to date from the rows of the feed, so that a follower needs no other
// request to the ring. It may have only the directories of which the reader receives every row.
type directoryTable struct {
	tree        *tree.Tree
	isWatched   func(id.Identity) bool
	directories map[id.Identity]knownDirectory
	// nameHints has a name that each identity has had.
	nameHints map[id.Identity]string
}

// applyRow moves the table past row.
func (t *directoryTable) applyRow(row *pointer.FeedCommit) {
	for _, swap := range row.Swaps {
		if known, isKnown := t.directories[swap.Identity]; isKnown {
			if known.version = swap.New; row.UnlinksDirectory {
				known.parent = id.Identity{}
			}
			t.directories[swap.Identity] = known
		}
	}
}

// loadNodes returns the nodes of identities at index, which is the table's position. They have no commit index or time.
func (t *directoryTable) loadNodes(ctx context.Context, index id.CommitIndex, identities []id.Identity) ([]tree.Node, error) {
	nodes := make([]tree.Node, len(identities))
	var unknown []id.Identity
	var versions []id.Version
	for position, identity := range identities {
		if known := t.directories[identity]; known.version.IsZero() {
			unknown = append(unknown, identity)
		} else {
			nodes[position].Pointer.Version, versions = known.version, append(versions, known.version)
		}
	}
	roots, err := t.tree.LoadSurvivingRoots(ctx, versions)
	if err != nil {
		return nil, err
	}
	loaded, err := t.tree.AtCurrent(index).LoadSurviving(ctx, unknown)
	if err != nil {
		return nil, err
	}
	if len(t.directories) > maxKnownDirectories {
		clear(t.directories)
	}
	for position, identity := range identities {
		node := &nodes[position]
		if node.Pointer.Version.IsZero() {
			*node, loaded = loaded[0], loaded[1:]
		} else {
			node.Identity, node.Root, roots = identity, roots[0], roots[1:]
		}
		if node.IsDirectory() && t.isWatched(identity) {
			t.directories[identity] = knownDirectory{node.Pointer.Version, node.Root.ParentDirectory}
		}
	}
	return nodes, nil
}

// addCreated records a directory that the row of the last applyRow has created or moved.
func (t *directoryTable) addCreated(directory tree.Node) {
	if t.isWatched(directory.Identity) {
		t.directories[directory.Identity] = knownDirectory{directory.Pointer.Version, directory.Root.ParentDirectory}
	}
}

// loadAncestors makes the parents of directories and of their ancestors known, with one batch for each level. It returns those
// of directories that do not exist at index.
func (t *directoryTable) loadAncestors(ctx context.Context, index id.CommitIndex, directories []id.Identity) (isMissing map[id.Identity]bool, err error) {
	isMissing = map[id.Identity]bool{}
	for isVisited := map[id.Identity]bool{}; len(directories) > 0; {
		directories = slices.DeleteFunc(directories, func(identity id.Identity) bool {
			isSkipped := isVisited[identity] || !t.directories[identity].parent.IsZero() || !t.isWatched(identity)
			isVisited[identity] = true
			return isSkipped
		})
		nodes, err := t.loadNodes(ctx, index, directories)
		if err != nil {
			return nil, err
		}
		directories = directories[:0]
		for _, node := range nodes {
			if isMissing[node.Identity] = !node.Exists(); node.Exists() {
				directories = append(directories, node.Root.ParentDirectory)
			}
		}
	}
	return isMissing, nil
}

// isBelow reports whether directory is ancestor, or below it, at index. That is assumed of one whose root is lost.
func (t *directoryTable) isBelow(ctx context.Context, index id.CommitIndex, directory, ancestor id.Identity) (bool, error) {
	for directory != ancestor && directory != id.RootIdentity {
		parent := t.directories[directory].parent
		if parent.IsZero() {
			nodes, err := t.loadNodes(ctx, index, []id.Identity{directory})
			if err != nil || !nodes[0].IsDirectory() {
				return err == nil && !nodes[0].Pointer.Version.IsZero(), err
			}
			parent = nodes[0].Root.ParentDirectory
		}
		directory = parent
	}
	return directory == ancestor, nil
}

func (t *directoryTable) addNameHint(entry version.Entry) {
	if len(t.nameHints) >= maxNameHints {
		clear(t.nameHints)
	}
	t.nameHints[entry.Identity] = entry.Name
}

// findEntries returns the entries of directory that name one of the keys of nameCounts. Its values bound the number of each one's.
func (t *directoryTable) findEntries(ctx context.Context, directory tree.Node, nameCounts map[id.Identity]uint32) (entries []version.Entry, err error) {
	for identity, nameCount := range nameCounts {
		name, hasHint := t.nameHints[identity]
		if !hasHint || nameCount > 1 {
			break
		}
		entry, _, err := t.tree.Versions.LookupEntry(ctx, directory.Root.Content, name)
		if err != nil || entry.Identity != identity {
			break // The search reports the error.
		}
		entries = append(entries, entry)
	}
	if len(entries) == len(nameCounts) {
		return entries, nil
	}
	entries = entries[:0]
	err = t.tree.At(0).VisitEntries(ctx, directory, func(entry version.Entry) error {
		if nameCounts[entry.Identity] > 0 {
			entries = append(entries, entry)
		}
		if nameCounts[entry.Identity] > 0 || directory.Root.Content.Size <= maxHintedEntries {
			t.addNameHint(entry)
		}
		return nil
	})
	return entries, err
}
