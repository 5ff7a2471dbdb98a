package namespace

import (
	"context"
	"errors"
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

// CheckUnpurged fails with ErrPurged if a purge covers draft. It then has the peers erase again, because the blocks of an
// unsaved file can be stored or stamped after the purge. The caller closes their upload.
func (n *Namespace) CheckUnpurged(ctx context.Context, draft ConflictDraft) error {
	_, err := n.requireUnpurged(ctx, draft)
	return err
}

// requireUnpurged is CheckUnpurged, and returns a condition that holds until the next purge.
func (n *Namespace) requireUnpurged(ctx context.Context, draft ConflictDraft) (condition pointer.RecordWrite, err error) {
	records, err := n.Tree.Ring.ReadRecords(ctx, []string{pointer.ErasureKey})
	if err != nil {
		return condition, err
	}
	condition = pointer.RecordWrite{Action: pointer.CheckRecord, Key: pointer.ErasureKey, ExpectedRevision: records[0].Revision}
	if condition.ExpectedRevision == 0 {
		return condition, nil
	}
	isPurged, err := n.hasPurgedSource(ctx, draft)
	// The path decides only for a new file. The purge of a directory keeps a file that has moved out.
	if err == nil && !isPurged && draft.Root.Parent.IsZero() && draft.OpenIndex != 0 && draft.OpenIndex < condition.ExpectedRevision {
		isPurged, err = n.hasPurgedPath(ctx, draft)
	}
	if err != nil || !isPurged {
		return condition, err
	}
	if n.RepeatErasure != nil {
		if err := n.RepeatErasure(ctx); err != nil {
			return condition, err
		}
	}
	return condition, ErrPurged
}

func (n *Namespace) hasPurgedSource(ctx context.Context, draft ConflictDraft) (bool, error) {
	sources := slices.DeleteFunc(slices.Clone(draft.SourceIdentities), id.Identity.IsZero)
	pointers, err := n.Tree.Ring.ReadAt(ctx, n.Tree.Ring.GetObservedIndex(), sources)
	return slices.Contains(pointers, pointer.Purged), err
}

func (n *Namespace) hasPurgedPath(ctx context.Context, draft ConflictDraft) (bool, error) {
	events, err := audit.ListEvents(ctx, n.Tree.Ring)
	path := draft.GetPath()
	return slices.ContainsFunc(events, func(event audit.Event) bool {
		return event.Action == audit.Purge && event.Index > draft.OpenIndex && policy.CoversPath(string(event.Path), path)
	}), err
}

// updateUnlessPurged commits what build drafts, unless CheckUnpurged would fail at that commit.
func (n *Namespace) updateUnlessPurged(ctx context.Context, draft ConflictDraft, build func(*tree.Change) error) error {
	for {
		condition, err := n.requireUnpurged(ctx, draft)
		if err != nil {
			return err
		}
		_, _, err = n.Tree.Update(ctx, func(change *tree.Change) error {
			change.Transaction.RecordWrites = append(change.Transaction.RecordWrites, condition)
			return build(change)
		})
		if _, isConflict := errors.AsType[*pointer.ConflictError](err); !isConflict {
			return err
		}
	}
}
