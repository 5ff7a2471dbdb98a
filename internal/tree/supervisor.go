package tree

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/pointer"
)

// Supervisor has decided that the drafts of a change may commit, provided that some records are unchanged.
type Supervisor interface {
	// AppendWrites appends the checks and writes of those records, for one attempt to commit.
	AppendWrites(writes []pointer.RecordWrite) ([]pointer.RecordWrite, error)
	// ResolveConflict decides again if conflict is on one of them. It fails with ErrRetry if the decision is reversed.
	ResolveConflict(ctx context.Context, conflict *pointer.ConflictError) (isResolved bool, err error)
	// ObserveCommit is called once change has committed.
	ObserveCommit(change *Change, commit pointer.Commit)
	// ObserveFailure is called after each attempt that has failed, or whose outcome is unknown.
	ObserveFailure(err error)
}

// commitSupervised commits transaction under the supervisor of change, if it has one.
func (t *Tree) commitSupervised(ctx context.Context, change *Change, transaction pointer.Transaction) (commit pointer.Commit, err error) {
	if change.Supervisor == nil {
		return t.Ring.Commit(ctx, &transaction)
	}
	for writes := transaction.RecordWrites; ; {
		if transaction.RecordWrites, err = change.Supervisor.AppendWrites(slices.Clip(writes)); err != nil {
			return commit, err
		}
		if commit, err = t.Ring.Commit(ctx, &transaction); err == nil {
			change.Supervisor.ObserveCommit(change, commit)
		} else {
			change.Supervisor.ObserveFailure(err)
		}
		conflict, isConflict := errors.AsType[*pointer.ConflictError](err)
		if !isConflict {
			return commit, err
		}
		if isResolved, resolveErr := change.Supervisor.ResolveConflict(ctx, conflict); !isResolved || resolveErr != nil {
			return commit, cmp.Or(resolveErr, err)
		}
	}
}
