package namespace

import (
	"context"
	"errors"
	"slices"

	"github.com/maypok86/otter/v2"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// maxReplacementSteps bounds the saves by rename that are followed one by one. The rest are skipped by their name.
	maxReplacementSteps = 32
	// maxOwnerHistoryLength bounds the versions of a replacement that are searched for its initial owner.
	maxOwnerHistoryLength = 1024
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

// replacementStep has the arguments of loadNextHolder.
type replacementStep struct {
	deleted        id.Identity
	skipsToPresent bool
}

// findReplacement returns the current or last version of the file that has taken the place of deleted, through any number of
// saves by rename. The result does not exist if there is none, or if deleted is not the last version of a deleted file.
//
// forCaller is the replacement that restricts the caller. For the owner of deleted, it precedes the first file of another user.
func (e *pastEvaluation) findReplacement(ctx context.Context, deleted tree.Node) (replacement, forCaller tree.Node, err error) {
	isOwner, isExempt := !e.credentials.IsRoot(), false
	for step := 0; step <= maxReplacementSteps; step++ {
		if !deleted.Exists() || !deleted.Pointer.Version.IsZero() || deleted.Root.Kind != version.KindFile || deleted.Root.ParentDirectory.IsZero() {
			break
		}
		next, err := e.loadNextHolder(ctx, deleted, step == maxReplacementSteps)
		if err != nil || !next.Exists() {
			return replacement, forCaller, err
		}
		if isOwner = isOwner && deleted.Root.UID == e.credentials.UID; isOwner && next.Root.UID != e.credentials.UID {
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
	pointers, err := e.Tree.Ring.ReadHistory(ctx, file.Identity, newestIndex, maxOwnerHistoryLength)
	if err != nil && !errors.Is(err, errkind.Expired) {
		return 0, err
	}
	var initial id.Version
	for _, committed := range pointers {
		if !committed.Version.IsZero() {
			if initial = committed.Version; committed.Index <= index {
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
func (e *pastEvaluation) loadNextHolder(ctx context.Context, deleted tree.Node, skipsToPresent bool) (tree.Node, error) {
	step := replacementStep{deleted.Identity, skipsToPresent}
	if holder, isKnown := e.nextHolders[step]; isKnown {
		return holder, nil
	}
	next, err := e.findNextHolder(ctx, deleted, skipsToPresent)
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

// findNextHolder returns the file that had the last name of deleted just after the deletion, or else has it now. An editor
// deletes the old file under a backup name, which stands for the original one.
func (e *pastEvaluation) findNextHolder(ctx context.Context, deleted tree.Node, skipsToPresent bool) (id.Identity, error) {
	directory, index := deleted.Root.ParentDirectory, deleted.Pointer.Index
	if e.current == nil && index > e.lastKnownIndex {
		return id.Identity{}, nil
	}
	change, err := e.loadDirectoryChange(ctx, directoryCommit{directory, index})
	name := change.removedNames[deleted.Identity]
	if err != nil || name == "" {
		return id.Identity{}, err
	}
	current, err := e.load(ctx, []id.Identity{directory})
	if err != nil {
		return id.Identity{}, err
	}
	candidates := []*version.Root{change.after, current[0].Root}
	if skipsToPresent {
		slices.Reverse(candidates)
	}
	for _, candidate := range candidates {
		for _, heldName := range slices.Compact([]string{policy.GetOriginalName(name), name}) {
			if candidate == nil || candidate.IsLost {
				break
			}
			entry, _, err := e.Tree.Versions.LookupEntry(ctx, candidate.Content, heldName)
			if err != nil || entry.Kind == version.KindFile && !entry.Identity.IsZero() && entry.Identity != deleted.Identity {
				return entry.Identity, err
			}
		}
	}
	return id.Identity{}, nil
}
