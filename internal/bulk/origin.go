package bulk

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// maxCheckedOwnCommits bounds the past trees in which a file with changed attributes is looked up.
const maxCheckedOwnCommits = 8

// Origin says which versions the author of a local file has seen at its destination. The zero value has none.
type Origin struct {
	// IsFetched is set if files were fetched from this directory, or from one that had its path, which IsReplaced says.
	IsFetched, IsReplaced bool
	// FetchIndex is the commit index at which the file was fetched from this directory, or zero.
	FetchIndex id.CommitIndex
	// HasName is set if the base is that of this one name. InodeNumber, if not zero, then had the name at FetchIndex.
	HasName     bool
	InodeNumber uint64
	// IsDeleted is set if the file was fetched, and a later export lacked it.
	IsDeleted bool
	// Fetched has the attributes that the local copy was given. AttributeIndex, if not zero, is the tree before FetchIndex
	// that the others are from.
	Fetched        FetchedAttributes
	AttributeIndex id.CommitIndex
	// OwnCommits saved files of the same local directory, and EarlierExports were exported into it. Both are oldest first.
	OwnCommits, EarlierExports []uint64
	// ExactCommits are those of OwnCommits that gave no version to any other file.
	ExactCommits []uint64
	// HasOutdatedAttributes is set if a local file may lack attributes that an own commit has kept.
	HasOutdatedAttributes bool
	// ExportTime is the local time of the last export.
	ExportTime time.Time
}

func (o Origin) hasSeen(node tree.Node) bool {
	index := node.Pointer.Index
	if index < o.FetchIndex || index == o.FetchIndex && (o.InodeNumber == 0 || o.InodeNumber == node.Identity.InodeNumber()) {
		return true
	}
	// A commit also gives a version to a file that only loses one of its names, and whose content it does not write.
	return slices.Contains(o.ExactCommits, uint64(index)) || slices.Contains(o.OwnCommits, uint64(index)) && node.Root.ContentSequence == node.Root.Sequence
}

// listSeenIndexes returns the trees in which the author may have seen a file, with the last ownCommitCount own commits.
func (o Origin) listSeenIndexes(ownCommitCount int) []uint64 {
	return append([]uint64{uint64(o.FetchIndex)}, o.OwnCommits[max(len(o.OwnCommits)-ownCommitCount, 0):]...)
}

// findEntryOrigin is FindOrigin for the entry at index. The ACL that a fetched copy inherits from its directory is no change of its mode.
func (c *comparer) findEntryOrigin(index int) Origin {
	entry, parentIndex := &c.Entries[index], c.parentIndexes[index]
	origin := c.FindOrigin(parentIndex, c.Existing[parentIndex].Identity, entry.Name)
	if origin.IsFetched && entry.ACLDeniedMode != 0 {
		shownMode := entry.Template.Mode | entry.ACLDeniedMode
		if origin.Fetched.Modes = append(slices.Clip(origin.Fetched.Modes), FetchedValue{shownMode &^ setIDBits, entry.Template.Mode}); origin.Fetched.Mode != nil {
			origin.Fetched.Mode = new(*origin.Fetched.Mode &^ entry.ACLDeniedMode)
		}
	}
	return origin
}

// dropForeignFetchIndex clears a FetchIndex of a restored ring that another restore has replaced. That tree may lack commits
// of this one that have lower indexes. A lost index of the first ring continues this one's history, and so stays.
func (c *comparer) dropForeignFetchIndex(ctx context.Context, origin *Origin) error {
	ring, index := c.Namespace.Tree.Ring, origin.FetchIndex
	if index > c.currentIndex { // It is from a trial of a backup, or from another cluster.
		origin.FetchIndex = 0
		return nil
	}
	if ring.GetRestoredIndex() == 0 || index < pointer.RestoreIndexGap {
		return nil
	}
	if _, isKnown := c.isForeign[index]; !isKnown {
		_, err := ring.ReadAt(ctx, index, nil)
		if c.isForeign[index] = errors.Is(err, errkind.NotFound); err != nil && !c.isForeign[index] && !errors.Is(err, errkind.Expired) {
			return err
		}
	}
	if c.isForeign[index] {
		origin.FetchIndex = 0
	}
	return nil
}

var errDeleted = errkind.Stale.Errorf("stale update refused: it was deleted or renamed in the tree after the local copy was fetched")

// checkOrigin refuses the entry at entryIndex if the file that it replaces has content that its author has not seen.
func (c *comparer) checkOrigin(ctx context.Context, entryIndex int, origin Origin) error {
	entry, directory, existing := &c.Entries[entryIndex], c.Existing[c.parentIndexes[entryIndex]], c.Existing[entryIndex]
	switch {
	case existing.IsDirectory() || !directory.Exists():
		return nil
	case !existing.Exists():
		return c.checkNotDeleted(ctx, entry, origin, directory)
	case origin.hasSeen(existing):
		entry.kept = findKeptAttributes(c.Credentials, entry.Template, existing.Root, origin.Fetched)
		return c.keepOutdatedAttributes(ctx, entry, origin, directory, existing)
	}
	// Only the attributes may have changed. That cannot be established once the earlier tree has expired.
	for _, index := range slices.Backward(origin.listSeenIndexes(maxCheckedOwnCommits)) {
		earlier, err := c.lookupAt(ctx, id.CommitIndex(index), directory.Identity, entry.Name)
		if err != nil && !errors.Is(err, errkind.Expired) && !errors.Is(err, errkind.NotFound) {
			return err
		}
		if earlier.Exists() && origin.hasSeen(earlier) && hasSameBase(earlier, existing) {
			entry.kept = findKeptAttributes(c.Credentials, entry.Template, earlier.Root, origin.Fetched)
			if !earlier.Root.HasSameAttributes(existing.Root) {
				c.OutdatedDirectories[c.parentIndexes[entryIndex]] = true
			}
			return c.keepOutdatedAttributes(ctx, entry, origin, directory, existing)
		}
	}
	cause := "after the local copy was fetched"
	if !origin.IsFetched {
		cause = "and the local directory has no record of that version"
	}
	return c.refuseUnseen(entry, existing, origin.Fetched, cause)
}

// keepOutdatedAttributes also keeps the attributes that are as they were fetched, or all if that tree has expired.
func (c *comparer) keepOutdatedAttributes(ctx context.Context, entry *Entry, origin Origin, directory, existing tree.Node) error {
	index := cmp.Or(origin.AttributeIndex, origin.FetchIndex)
	if !origin.HasOutdatedAttributes && origin.AttributeIndex == 0 || existing.Pointer.Index <= index || entry.Template.Kind != existing.Root.Kind {
		return nil
	}
	fetched, err := c.lookupAt(ctx, index, directory.Identity, entry.Name)
	switch {
	case errors.Is(err, errkind.Expired):
		entry.kept = keptAttributes{mode: true, owner: true, group: true, seenXattrs: entry.Template}
	case fetched.Exists() && fetched.Root.Kind == existing.Root.Kind:
		also := findKeptAttributes(c.Credentials, entry.Template, fetched.Root, origin.Fetched)
		entry.kept = keptAttributes{entry.kept.mode || also.mode, entry.kept.owner || also.owner, entry.kept.group || also.group, also.seenXattrs, also.aclBase}
	case !errors.Is(err, errkind.NotFound):
		return err
	}
	return nil
}

// refuseUnseen accepts entry only if it would change nothing but the times of existing.
func (c *comparer) refuseUnseen(entry *Entry, existing tree.Node, fetched FetchedAttributes, cause string) error {
	entry.kept, entry.refusesAttributes = findKeptAttributes(c.Credentials, entry.Template, existing.Root, fetched), true
	hasSameSize := existing.Root.Kind == version.KindFile && entry.Template.Kind == version.KindFile && existing.Root.Content.Size == entry.Size
	return c.requireSameContent(entry, existing, hasSameSize || entry.matchesFile(existing),
		errkind.Stale.Errorf("stale update refused: %q on %q saved it at @%d, %s", existing.Root.Author, existing.Root.Host, existing.Pointer.Index, cause))
}

// checkNotDeleted refuses entry, whose name is unused in directory, if it was fetched from there.
func (c *comparer) checkNotDeleted(ctx context.Context, entry *Entry, origin Origin, directory tree.Node) error {
	// Without the earlier tree, only the time tells a fetched file from a new one.
	precedesExport := entry.Template.Kind != version.KindDirectory && entry.Template.ModifyTime.Before(origin.ExportTime)
	switch {
	case !origin.IsFetched:
		return nil
	case origin.IsDeleted && !hasIncompleteMark(directory.Root):
		return errDeleted
	case origin.FetchIndex == 0:
		// An import may itself have created the directory, in an earlier batch.
		if !hasIncompleteMark(directory.Root) && origin.IsReplaced && (origin.HasName || precedesExport) {
			return errDeleted
		}
		return nil
	case origin.HasName:
		if err := c.refuseUnlessOwnDeletion(ctx, origin, origin.FetchIndex, directory.Identity, entry.Name); err != nil {
			return err
		}
	}
	for position, index := range slices.Concat(origin.listSeenIndexes(len(origin.OwnCommits)), origin.EarlierExports) {
		if directory.Pointer.Index <= id.CommitIndex(index) {
			continue
		}
		earlier, err := c.lookupAt(ctx, id.CommitIndex(index), directory.Identity, entry.Name)
		switch {
		case earlier.Exists() && origin.hasSeen(earlier):
			if err := c.refuseUnlessOwnDeletion(ctx, origin, id.CommitIndex(index), directory.Identity, entry.Name); err != nil {
				return err
			}
		case earlier.IsPurged(), errors.Is(err, errkind.Expired) && position == 0 && precedesExport:
			return errDeleted
		case err != nil && !errors.Is(err, errkind.Expired) && !errors.Is(err, errkind.NotFound):
			return err
		}
	}
	return nil
}

// refuseUnlessOwnDeletion returns errDeleted, unless an import from the same local directory has deleted name after seenIndex.
func (c *comparer) refuseUnlessOwnDeletion(ctx context.Context, origin Origin, seenIndex id.CommitIndex, directory id.Identity, name string) error {
	for _, index := range origin.OwnCommits {
		if id.CommitIndex(index) <= seenIndex || slices.Contains(origin.ExactCommits, index) { // No deletion is exact.
			continue
		}
		before, _ := c.lookupAt(ctx, id.CommitIndex(index-1), directory, name)
		if after, err := c.lookupAt(ctx, id.CommitIndex(index), directory, name); before.Exists() && err == nil && !after.Exists() {
			return nil
		}
	}
	return errDeleted
}

// checkKeptContent completes the contentRefusal of entry once replacement, its new version, has its content.
func (a *application) checkKeptContent(ctx context.Context, target namespace.Location, entry *Entry, replacement *version.Root) error {
	if entry.contentRefusal == nil {
		return nil
	}
	current := target.Node.Root
	hasSameContent, err := a.Namespace.Tree.Versions.HasSameContent(ctx, current, replacement)
	if err != nil {
		return tree.ClassifyBlockError(err)
	}
	changesAttributes := !a.hasXattrs(current, replacement) || a.Credentials.IsOwnerOrRoot(current) && !a.hasPermissions(current, target.Parent, replacement)
	if !hasSameContent || entry.refusesAttributes && changesAttributes {
		return entry.contentRefusal
	}
	return nil
}

type pastKey struct {
	index     id.CommitIndex
	directory id.Identity
}

type pastDirectory struct {
	tree.Node
	err error
}

// lookupAt asks the ring only once about a directory whose tree has expired. The result says whether the file was purged.
func (c *comparer) lookupAt(ctx context.Context, index id.CommitIndex, directory id.Identity, name string) (tree.Node, error) {
	if index == 0 {
		return tree.Node{}, nil
	}
	snapshot := c.Namespace.Tree.At(index)
	past, isLoaded := c.pastDirectories[pastKey{index, directory}]
	if !isLoaded {
		past.Node, past.err = snapshot.Load(ctx, directory)
		c.pastDirectories[pastKey{index, directory}] = past
	}
	if past.err != nil {
		return tree.Node{}, past.err
	}
	node, err := snapshot.Lookup(ctx, past.Node, name)
	if err != nil || node.Exists() || !past.IsDirectory() {
		return node, err
	}
	_, isListed, err := c.Namespace.Tree.Versions.LookupEntry(ctx, past.Root.Content, name)
	if isListed {
		node.Pointer = pointer.Purged
	}
	return node, tree.ClassifyBlockError(err)
}
