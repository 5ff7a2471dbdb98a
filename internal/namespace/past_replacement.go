package namespace

import (
	"context"
	"errors"
	"slices"

	"github.com/maypok86/otter/v2"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/boundedcache"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// Each file is followed through maxReplacementSteps saves by rename, and the files of one evaluation through
	// maxSharedReplacementSteps more. The rest are skipped by their lineage, at most maxLineageSkips times, and then by their
	// name, so that a read of the past ends within its timeout.
	maxReplacementSteps       = 32
	maxSharedReplacementSteps = 2048
	maxLineageSkips           = 8
	ownerHistoryPageSize      = 1024
	// maxCachedHolders bounds Namespace.deletedHolders.
	maxCachedHolders = 1 << 15
	// maxCachedRemovedNames bounds the total size of Namespace.removedNames.
	maxCachedRemovedNames = 1 << 18
)

// directoryCommit names the change that the commit at index made to directory.
type directoryCommit struct {
	directory id.Identity
	index     id.CommitIndex
}

// directoryChange is the result of a directoryCommit. It is zero if the version before or after it is not retained.
type directoryChange struct {
	after *version.Root
	// removedNames has the previous name of each identity whose entry changed. It is immutable.
	removedNames map[id.Identity]string
}

// removedNameCache has directoryChange.removedNames by the directory's versions after and before the commit.
type removedNameCache = otter.Cache[[2]id.Version, map[id.Identity]string]

func newRemovedNameCache() *removedNameCache {
	return otter.Must(&otter.Options[[2]id.Version, map[id.Identity]string]{
		MaximumWeight: maxCachedRemovedNames,
		Weigher:       func(_ [2]id.Version, names map[id.Identity]string) uint32 { return uint32(len(names)) + 8 }, // 8 for an empty map
	})
}

// deletedHolderCache has the result of loadNextHolder where it can no longer change: the file took the name in the deleting
// commit, and has been deleted itself. The roots have no content, which a purge would have to erase.
type deletedHolderCache = boundedcache.Cache[id.Identity, tree.Node]

func newDeletedHolderCache() *deletedHolderCache {
	return boundedcache.New[id.Identity, tree.Node](maxCachedHolders)
}

// skipMode is how far one step follows the files that have replaced a deleted one.
type skipMode uint8

const (
	skipNone skipMode = iota
	// skipLineage goes to the last file of the next one's lineage that had the name. Without a lineage it is skipToPresent.
	skipLineage
	skipToPresent
)

// replacementStep has the arguments of loadNextHolder.
type replacementStep struct {
	deleted id.Identity
	skip    skipMode
}

// findReplacement returns the current or last version of the file that has taken the place of deleted, through any number of
// saves by rename. The result does not exist if there is none, or if deleted is not the last version of a deleted file.
//
// forCaller is the replacement that restricts the caller. For the owner of deleted, it precedes the first file of another user.
func (e *pastEvaluation) findReplacement(ctx context.Context, deleted tree.Node) (replacement, forCaller tree.Node, err error) {
	isOwner, isExempt := !e.credentials.IsRoot(), false
	for step, skipCount, skip := 0, 0, skipNone; skip != skipToPresent; step++ {
		if !deleted.Exists() || !deleted.Pointer.Version.IsZero() || deleted.Root.Kind != version.KindFile || deleted.Root.ParentDirectory.IsZero() {
			break
		}
		if step >= maxReplacementSteps {
			e.sharedStepCount++
		}
		if step >= maxReplacementSteps && e.sharedStepCount > maxSharedReplacementSteps {
			if skip, skipCount = skipLineage, skipCount+1; skipCount > maxLineageSkips {
				skip = skipToPresent
			}
		}
		next, err := e.loadNextHolder(ctx, deleted, skip)
		if err != nil || !next.Exists() {
			return replacement, forCaller, err
		}
		// One of the skipped files may have been the caller's until a chown.
		if isOwner = isOwner && deleted.Root.UID == e.credentials.UID && skip == skipNone; isOwner && next.Root.UID != e.credentials.UID {
			uid, err := e.findInitialOwner(ctx, next, deleted.Pointer.Index)
			if err != nil {
				return replacement, forCaller, err
			}
			isExempt = uid != e.credentials.UID // A chown of the caller's own replacement applies to the caller.
		}
		if replacement, deleted = next, next; !isExempt {
			forCaller = next
		}
	}
	return replacement, forCaller, nil
}

// findInitialOwner returns the UID that owned file at index, or else in its oldest retained version.
func (e *pastEvaluation) findInitialOwner(ctx context.Context, file tree.Node, index id.CommitIndex) (uint32, error) {
	newestIndex := file.Pointer.Index
	if e.current == nil {
		newestIndex = min(newestIndex, e.lastKnownIndex)
	}
	var initial id.Version
	for hasMore := true; hasMore; {
		pointers, err := e.Tree.Ring.ReadHistory(ctx, file.Identity, newestIndex, ownerHistoryPageSize)
		if err != nil && !errors.Is(err, errkind.Expired) {
			return 0, err
		}
		hasMore = len(pointers) == ownerHistoryPageSize
		for _, committed := range pointers {
			if newestIndex = committed.Index - 1; committed.Version.IsZero() {
				continue
			}
			if initial = committed.Version; committed.Index <= index {
				hasMore = false
				break
			}
		}
	}
	if initial.IsZero() {
		return file.Root.UID, nil
	}
	root, err := e.Tree.Versions.LoadRoot(ctx, initial)
	if err != nil {
		return 0, err
	}
	return root.UID, nil
}

// loadNextHolder returns the current or last version of the result of findNextHolder, which may not exist.
func (e *pastEvaluation) loadNextHolder(ctx context.Context, deleted tree.Node, skip skipMode) (tree.Node, error) {
	if holder, isCached := e.deletedHolders.GetIfPresent(deleted.Identity); isCached && skip == skipNone {
		return holder, nil
	}
	step := replacementStep{deleted.Identity, skip}
	if holder, isKnown := e.nextHolders[step]; isKnown {
		return holder, nil
	}
	next, isImmediate, err := e.findNextHolder(ctx, deleted, skip)
	if err != nil || next.IsZero() {
		return tree.Node{}, err
	}
	nodes, err := e.load(ctx, []id.Identity{next})
	if err != nil {
		return tree.Node{}, err
	}
	holder := nodes[0]
	if err := e.loadLastVersion(ctx, &holder); err != nil {
		return tree.Node{}, err
	}
	// Without a majority, the last known version of a deleted file may not be its last.
	if isImmediate && skip == skipNone && e.current != nil && holder.Exists() && holder.Pointer.Version.IsZero() {
		last := holder.Root
		holder.Root = &version.Root{Identity: last.Identity, Kind: last.Kind, ParentDirectory: last.ParentDirectory, Links: last.Links}
		acl.GetPermissions(last).ApplyTo(holder.Root)
		e.deletedHolders.Set(deleted.Identity, holder)
	}
	e.nextHolders[step] = holder
	return holder, nil
}

// loadDirectoryChange reads each commit once per evaluation, since one commit can remove thousands of files.
func (e *pastEvaluation) loadDirectoryChange(ctx context.Context, commit directoryCommit) (directoryChange, error) {
	if change, isKnown := e.directoryChanges[commit]; isKnown {
		return change, nil
	}
	pointers, err := e.Tree.Ring.ReadHistory(ctx, commit.directory, commit.index, 2)
	if errors.Is(err, errkind.Expired) || err == nil && (len(pointers) < 2 || pointers[0].Version.IsZero() || pointers[1].Version.IsZero()) {
		e.directoryChanges[commit] = directoryChange{}
		return directoryChange{}, nil
	} else if err != nil {
		return directoryChange{}, err
	}
	versions := [2]id.Version{pointers[0].Version, pointers[1].Version}
	roots, err := e.Tree.Versions.LoadRoots(ctx, versions[:])
	if err != nil {
		return directoryChange{}, err
	}
	names, isCached := e.removedNames.GetIfPresent(versions)
	if !isCached {
		names = map[id.Identity]string{}
		err := e.Tree.Versions.DiffEntries(ctx, roots[1].Content, roots[0].Content, func(before, _ version.Entry) error {
			names[before.Identity] = before.Name
			return nil
		})
		if err != nil {
			return directoryChange{}, err
		}
		e.removedNames.Set(versions, names)
	}
	e.directoryChanges[commit] = directoryChange{after: roots[0], removedNames: names}
	return e.directoryChanges[commit], nil
}

// findNextHolder returns the file that had the last name of deleted just after the deletion, which sets isImmediate, or else has
// it now. An editor deletes the old file under a backup name, which stands for the original one.
func (e *pastEvaluation) findNextHolder(ctx context.Context, deleted tree.Node, skip skipMode) (holder id.Identity, isImmediate bool, err error) {
	directory, index := deleted.Root.ParentDirectory, deleted.Pointer.Index
	if e.current == nil && index > e.lastKnownIndex {
		return id.Identity{}, false, nil
	}
	change, err := e.loadDirectoryChange(ctx, directoryCommit{directory, index})
	name := change.removedNames[deleted.Identity]
	if err != nil || name == "" {
		return id.Identity{}, false, err
	}
	current, err := e.load(ctx, []id.Identity{directory})
	if err != nil {
		return id.Identity{}, false, err
	}
	if skip == skipLineage {
		if last, err := e.findEndOfLineage(ctx, directory, policy.GetOriginalName(name), index); err != nil || !last.IsZero() {
			return last, false, err
		}
	}
	candidates := []*version.Root{change.after, current[0].Root}
	if skip != skipNone {
		slices.Reverse(candidates)
	}
	for _, candidate := range candidates {
		for _, heldName := range slices.Compact([]string{policy.GetOriginalName(name), name}) {
			if candidate == nil || candidate.IsLost {
				break
			}
			entry, _, err := e.Tree.Versions.LookupEntry(ctx, candidate.Content, heldName)
			if err != nil || entry.Kind == version.KindFile && !entry.Identity.IsZero() && entry.Identity != deleted.Identity {
				return entry.Identity, candidate == change.after, err
			}
		}
	}
	return id.Identity{}, false, nil
}
