package namespace

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"

	"github.com/pumalo/pumalo/internal/audit"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/tree"
)

// A purge removes the conflicts that are listed when its tombstones commit. This file refuses those that come later.

// ErrPurged refuses a conflict that a purge would have removed, had it been listed earlier.
var ErrPurged = errkind.Expired.Errorf("the file has been purged")

// ErrBasePurged refuses the content of a conflict whose file is purged, and was replaced by one that the purge has kept.
// The blocks of that file are erased, so the conflict can be listed only with ConflictDraft.IsSelfContained.
var ErrBasePurged = errkind.Expired.Errorf("the version on which the content is based has been purged")

// CheckUnpurged fails with ErrPurged if a purge covers draft. It then has the peers erase again, because the blocks of an
// unsaved file can be stored or stamped after the purge. The caller closes their upload. It can also fail with ErrBasePurged.
func (n *Namespace) CheckUnpurged(ctx context.Context, draft ConflictDraft) error {
	_, _, err := n.requireUnpurged(ctx, draft)
	return err
}

// requireUnpurged is CheckUnpurged, and returns a condition that holds until the next purge. successor is zero unless the
// file of draft is purged.
func (n *Namespace) requireUnpurged(ctx context.Context, draft ConflictDraft) (condition pointer.RecordWrite, successor id.Identity, err error) {
	records, err := n.Tree.Ring.ReadRecords(ctx, []string{pointer.ErasureKey})
	if err != nil {
		return condition, successor, err
	}
	condition = pointer.RecordWrite{Action: pointer.CheckRecord, Key: pointer.ErasureKey, ExpectedRevision: records[0].Revision}
	if condition.ExpectedRevision == 0 {
		return condition, successor, nil
	}
	isPurged, successor, err := n.hasPurgedSource(ctx, draft)
	// The path decides only for a new file. The purge of a directory keeps a file that has moved out.
	if err == nil && !isPurged && draft.Root.Parent.IsZero() && draft.OpenIndex != 0 && draft.OpenIndex < condition.ExpectedRevision {
		isPurged, err = n.hasPurgedPath(ctx, draft)
	}
	if err == nil && !isPurged && !successor.IsZero() && !draft.IsSelfContained {
		err = ErrBasePurged
	}
	if err != nil || !isPurged {
		return condition, successor, err
	}
	return condition, successor, cmp.Or(n.demandErasure(ctx), ErrPurged)
}

func (n *Namespace) demandErasure(ctx context.Context) error {
	if n.RepeatErasure == nil {
		return nil
	}
	return n.RepeatErasure(ctx)
}

// hasPurgedSource does not count the file of draft if that has an unpurged successor, which it returns.
func (n *Namespace) hasPurgedSource(ctx context.Context, draft ConflictDraft) (isPurged bool, successor id.Identity, err error) {
	sources := slices.DeleteFunc(slices.Clone(draft.SourceIdentities), id.Identity.IsZero)
	pointers, err := n.Tree.Ring.ReadAt(ctx, n.Tree.Ring.GetObservedIndex(), sources)
	if err != nil || !slices.Contains(pointers, pointer.Purged) {
		return false, successor, err
	}
	for index, source := range sources {
		if pointers[index] == pointer.Purged && source != draft.SourceIdentities[0] {
			return true, successor, nil
		}
	}
	successor, err = n.findUnpurgedSuccessor(ctx, sources[0], path.Base(draft.GetPath()))
	return successor.IsZero(), successor, err
}

func (n *Namespace) hasPurgedPath(ctx context.Context, draft ConflictDraft) (bool, error) {
	events, err := audit.ListEvents(ctx, n.Tree.Ring)
	draftPath := draft.GetPath()
	return slices.ContainsFunc(events, func(event audit.Event) bool {
		return event.Action == audit.Purge && event.Index > draft.OpenIndex && policy.CoversPath(string(event.Path), draftPath)
	}), err
}

// updateUnlessPurged commits what build drafts, unless CheckUnpurged would fail at that commit. successor is as in requireUnpurged.
func (n *Namespace) updateUnlessPurged(ctx context.Context, draft ConflictDraft, build func(change *tree.Change, successor id.Identity) error) error {
	for {
		condition, successor, err := n.requireUnpurged(ctx, draft)
		if err != nil {
			return err
		}
		_, _, err = n.Tree.Update(ctx, func(change *tree.Change) error {
			change.Transaction.RecordWrites = append(change.Transaction.RecordWrites, condition)
			return build(change, successor)
		})
		if err == nil && !successor.IsZero() { // The refused save may have stored other bytes of the purged file.
			return n.demandErasure(ctx)
		}
		if _, isConflict := errors.AsType[*pointer.ConflictError](err); !isConflict {
			return err
		}
	}
}
