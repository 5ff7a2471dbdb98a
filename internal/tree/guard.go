package tree

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
)

// Guard is a condition on a record whose revision may change while the condition holds, as that of a renewed lease does.
type Guard interface {
	// GetCheck returns the check of the last known revision. It fails once the condition is known not to hold.
	GetCheck() (pointer.RecordWrite, error)
	// RefreshCheck reads the record, after the ring has refused the check.
	RefreshCheck(ctx context.Context) error
	// RecordUnknownOutcome reports that a transaction with the check may still commit.
	RecordUnknownOutcome()
}

// RequireGuard makes the commit conditional on guard. If that does not hold, the commit fails with its error.
func (c *Change) RequireGuard(guard Guard) {
	check, _ := guard.GetCheck()
	if c.guards == nil {
		c.guards = make(map[string]Guard)
	}
	c.guards[check.Key] = guard
}

// commitGuarded commits the transaction of change with the checks of its guards. A conflict that it returns is not on
// their records.
func (t *Tree) commitGuarded(ctx context.Context, change *Change) (pointer.Commit, error) {
	for {
		transaction := change.Transaction
		transaction.RecordWrites = slices.Clip(transaction.RecordWrites)
		for _, guard := range change.guards {
			check, err := guard.GetCheck()
			if err != nil {
				return pointer.Commit{}, err
			}
			transaction.RecordWrites = append(transaction.RecordWrites, check)
		}
		commit, err := t.commitSupervised(ctx, change, transaction)
		if errkind.Of(err) == errkind.OutcomeUnknown {
			for _, guard := range change.guards {
				guard.RecordUnknownOutcome()
			}
		}
		conflict, isConflict := errors.AsType[*pointer.ConflictError](err)
		if !isConflict || !slices.ContainsFunc(conflict.RecordKeys, func(key string) bool { return change.guards[key] != nil }) {
			return commit, err
		}
		var group errgroup.Group
		for _, key := range conflict.RecordKeys {
			if guard := change.guards[key]; guard != nil {
				group.Go(func() error { return guard.RefreshCheck(ctx) })
			}
		}
		if err := group.Wait(); err != nil {
			return pointer.Commit{}, err
		}
	}
}
