package changefeed

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// swapsPerLoad bounds the roots that are in memory with their content.
const swapsPerLoad = 2048

// The two trees of a commit.
const (
	sideBefore = iota
	sideAfter
)

// directoryEntry is a name in a directory.
type directoryEntry struct {
	directory id.Identity
	version.Entry
}

// loadedCommit is a row of the feed with what its blocks say. It depends on no other commit.
type loadedCommit struct {
	*pointer.FeedCommit
	// nodes has both sides of each swap, except for purged identities. The roots of files have no Content.
	nodes    map[id.Identity]*[2]tree.Node
	isPurged map[id.Identity]bool
	// entries has the names that the commit removed, and those that it added.
	entries [2][]directoryEntry
	message string
}

func (r *reader) loadCommit(ctx context.Context, row *pointer.FeedCommit) (*loadedCommit, error) {
	commit := &loadedCommit{FeedCommit: row, nodes: make(map[id.Identity]*[2]tree.Node, len(row.Swaps)), isPurged: map[id.Identity]bool{}}
	for swaps := range slices.Chunk(row.Swaps, swapsPerLoad) {
		if err := r.runStep(ctx, func(ctx context.Context) error { return commit.loadSwaps(ctx, r.tree, swaps) }); err != nil {
			return nil, err
		}
	}
	return commit, nil
}

func (c *loadedCommit) loadSwaps(ctx context.Context, source *tree.Tree, swaps []pointer.Swap) error {
	var versions []id.Version
	for _, swap := range swaps {
		versions = append(versions, swap.Expected, swap.New)
	}
	roots, err := source.LoadSurvivingRoots(ctx, slices.DeleteFunc(versions, id.Version.IsZero))
	for position := 0; position < len(swaps) && err == nil; position++ {
		swap := swaps[position]
		if swap.Expected == swap.New {
			c.isPurged[swap.Identity] = true
			continue
		}
		nodes := &[2]tree.Node{{Identity: swap.Identity}, {Identity: swap.Identity, Pointer: pointer.Pointer{Index: c.Index}}}
		for side, named := range [...]id.Version{swap.Expected, swap.New} {
			if nodes[side].Pointer.Version = named; !named.IsZero() {
				nodes[side].Root, roots = dropFileContent(roots[0]), roots[1:]
			}
		}
		if after := nodes[sideAfter].Root; after != nil && c.message == "" {
			c.message = after.Annotation.GetMessage()
		}
		if c.nodes[swap.Identity] = nodes; nodes[sideBefore].IsDirectory() || nodes[sideAfter].IsDirectory() || c.isLostDirectory(nodes) {
			err = c.compareEntries(ctx, source.Versions, nodes)
		}
	}
	return err
}

func dropFileContent(root *version.Root) *version.Root {
	if root == nil || root.Kind == version.KindDirectory {
		return root
	}
	attributes := *root
	attributes.Content = version.Content{}
	return &attributes
}

// compareEntries adds the differences between two versions of a directory to entries.
func (c *loadedCommit) compareEntries(ctx context.Context, versions *version.Store, nodes *[2]tree.Node) error {
	var contents [2]version.Content
	var err error
	for side, node := range nodes {
		if node.Exists() {
			contents[side] = node.Root.Content
		} else if !node.Pointer.Version.IsZero() {
			err = errkind.NotFound.Errorf("%w", version.ErrLost)
		}
	}
	if err == nil {
		err = versions.DiffEntries(ctx, contents[sideBefore], contents[sideAfter], func(before, after version.Entry) error {
			for side, entry := range [...]version.Entry{before, after} {
				if !entry.Identity.IsZero() {
					c.entries[side] = append(c.entries[side], directoryEntry{nodes[side].Identity, entry})
				}
			}
			return nil
		})
	}
	// A directory with lost blocks can be removed or cleared. Nobody knows the names that it had.
	if after := nodes[sideAfter]; errkind.Of(err) == errkind.NotFound && (after.Pointer.Version.IsZero() || after.Exists() && after.Root.Content.Size == 0) {
		return nil
	}
	return tree.ClassifyBlockError(err)
}

// getNode returns the node that entry names on side, which is a placeholder if its root is lost.
func (c *loadedCommit) getNode(entry directoryEntry, side int) tree.Node {
	if nodes := c.nodes[entry.Identity]; nodes != nil && nodes[side].Exists() {
		return nodes[side]
	}
	return tree.Node{Identity: entry.Identity, Root: version.NewPlaceholder(entry.Identity, entry.Kind == version.KindDirectory, entry.directory)}
}

// classifyModification returns the kind of change between two versions of one identity, or "" if only names or link counts differ.
func classifyModification(before, after *version.Root) Kind {
	hasSameContent := before.ContentSequence == after.ContentSequence
	switch {
	case !hasSameContent && after.Kind != version.KindDirectory:
		return Changed
	case !before.HasSameAttributes(after), after.Kind != version.KindDirectory && !before.ModifyTime.Equal(after.ModifyTime):
		return Attributes
	}
	return ""
}

// isLostDirectory reports whether nodes are those of a directory of which neither side has a root.
func (c *loadedCommit) isLostDirectory(nodes *[2]tree.Node) bool {
	return !nodes[sideBefore].Exists() && !nodes[sideAfter].Exists() && slices.Contains(c.Directories, nodes[sideAfter].Identity)
}
