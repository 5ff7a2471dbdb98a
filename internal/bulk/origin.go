package bulk

import (
	"context"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Origin says which versions the author of a local file has seen at its destination.
type Origin struct {
	// FetchIndex is the commit index at which the file was fetched, and zero if it came from a directory that has
	// since been replaced.
	FetchIndex id.CommitIndex
	// OwnCommits saved files of the same local directory, oldest first.
	OwnCommits []uint64
}

func (o Origin) hasSeen(node tree.Node) bool {
	return node.Pointer.Index <= o.FetchIndex || slices.Contains(o.OwnCommits, uint64(node.Pointer.Index))
}

// checkOrigin refuses entry if existing, which it replaces in directory, has content that its author has not seen.
func (b *Batch) checkOrigin(ctx context.Context, entry *Entry, origin Origin, directory, existing tree.Node) error {
	if origin.hasSeen(existing) {
		return nil
	}
	// Only the attributes may have changed. That cannot be established once the earlier tree has expired.
	indexes := []id.CommitIndex{origin.FetchIndex}
	if count := len(origin.OwnCommits); count > 0 {
		indexes = append(indexes, id.CommitIndex(origin.OwnCommits[count-1]))
	}
	for _, index := range indexes {
		earlier, err := lookupAt(ctx, b.Namespace.Tree.At(index), directory.Identity, entry.Name)
		if err != nil && !errors.Is(err, errkind.Expired) && !errors.Is(err, errkind.NotFound) {
			return err
		}
		if earlier.Exists() && origin.hasSeen(earlier) && namespace.GetBase(earlier) == namespace.GetBase(existing) {
			return nil
		}
	}
	if entry.mustKeepContent = entry.matchesFile(existing); entry.mustKeepContent {
		return nil // The commit compares the content.
	}
	return newUnseenError(existing)
}

// checkKeptContent completes checkOrigin once replacement, the new version for entry, has its content.
func (a *application) checkKeptContent(ctx context.Context, entry *Entry, replacement *version.Root, current tree.Node) error {
	if !entry.mustKeepContent {
		return nil
	}
	hasSameContent, err := a.Namespace.Tree.Versions.HasSameContent(ctx, current.Root, replacement)
	// For a file that the caller cannot read, the answer would disclose the content.
	if err == nil && (!hasSameContent || a.Credentials.CheckAccess(current.Root, namespace.AccessRead) != nil) {
		return newUnseenError(current)
	}
	return tree.ClassifyBlockError(err)
}

func lookupAt(ctx context.Context, snapshot *tree.Snapshot, directory id.Identity, name string) (tree.Node, error) {
	if snapshot.GetIndex() == 0 {
		return tree.Node{}, nil
	}
	node, err := snapshot.Load(ctx, directory)
	if err != nil {
		return tree.Node{}, err
	}
	return snapshot.Lookup(ctx, node, name)
}

func newUnseenError(existing tree.Node) error {
	return errkind.Stale.Errorf("stale update refused: %q on %q saved it at @%d, after the local copy was fetched",
		existing.Root.Author, existing.Root.Host, existing.Pointer.Index)
}
