package namespace

import (
	"context"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// maxReplacementSteps bounds the saves by rename that are followed one by one. The rest are skipped by their name.
const maxReplacementSteps = 32

// findReplacement returns the current or last version of the file that has taken the place of deleted, through any number of
// saves by rename. The result does not exist if there is none, or if deleted is not the last version of a deleted file.
func (e *pastEvaluation) findReplacement(ctx context.Context, deleted tree.Node) (replacement tree.Node, err error) {
	for step := 0; step <= maxReplacementSteps; step++ {
		if !deleted.Exists() || !deleted.Pointer.Version.IsZero() || deleted.Root.Kind != version.KindFile || deleted.Root.ParentDirectory.IsZero() {
			break
		}
		next, err := e.findNextHolder(ctx, deleted, step == maxReplacementSteps)
		if err != nil || next.IsZero() {
			return replacement, err
		}
		nodes, err := e.load(ctx, []id.Identity{next})
		if err != nil {
			return replacement, err
		}
		deleted = nodes[0]
		if err := e.loadLastVersion(ctx, &deleted); err != nil {
			return replacement, err
		} else if deleted.Exists() {
			replacement = deleted
		}
	}
	return replacement, nil
}

// findNextHolder returns the file that had the last name of deleted just after the deletion, or else has it now. An editor
// deletes the old file under a backup name, which stands for the original one.
func (e *pastEvaluation) findNextHolder(ctx context.Context, deleted tree.Node, skipsToPresent bool) (id.Identity, error) {
	directory, index := deleted.Root.ParentDirectory, deleted.Pointer.Index
	if e.current == nil && index > e.lastKnownIndex {
		return id.Identity{}, nil
	}
	pointers, err := e.Tree.Ring.ReadHistory(ctx, directory, index, 2)
	if errors.Is(err, errkind.Expired) || err == nil && (len(pointers) < 2 || pointers[0].Version.IsZero() || pointers[1].Version.IsZero()) {
		return id.Identity{}, nil
	} else if err != nil {
		return id.Identity{}, err
	}
	roots, err := e.Tree.Versions.LoadRoots(ctx, []id.Version{pointers[0].Version, pointers[1].Version})
	if err != nil {
		return id.Identity{}, err
	}
	var name string
	err = e.Tree.Versions.DiffEntries(ctx, roots[1].Content, roots[0].Content, func(before, _ version.Entry) error {
		if before.Identity == deleted.Identity {
			name = before.Name
		}
		return nil
	})
	if err != nil || name == "" {
		return id.Identity{}, err
	}
	current, err := e.load(ctx, []id.Identity{directory})
	if err != nil {
		return id.Identity{}, err
	}
	candidates := []*version.Root{roots[0], current[0].Root}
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
