package tree

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/version"
)

// ErrRetry reports that an attempt ran on outdated state, or met a late holder, and changed nothing. Another attempt sees newer state.
var ErrRetry = errors.New("the attempt conflicted with a concurrent change")

// Update runs build on the current tree and commits what it drafts, repeating both while other commits interfere.
// An error from build is returned once the nodes that it saw are confirmed as current, and nothing is committed.
//
// A conflict on a record, or on a node that build did not load through the change, is returned as a
// *pointer.ConflictError. The returned Commit is zero if build drafted nothing.
func (t *Tree) Update(ctx context.Context, build func(*Change) error) (*Change, pointer.Commit, error) {
	ctx, retries := pointer.WithRetries(ctx)
	defer retries.End()
	for attempt := 0; ; attempt++ {
		change, commit, err := t.TryUpdate(ctx, build)
		switch {
		case err == nil:
			return change, commit, nil
		case errors.Is(err, ErrRetry):
			err = WaitBeforeRetry(ctx, attempt)
		default:
			err = t.WaitThroughOutage(ctx, err)
		}
		if err != nil {
			return change, commit, err
		}
	}
}

// WaitThroughOutage returns nil if the attempt that failed with err is to be repeated, as the pointer.OutagePolicy of ctx
// says. It waits for a ring majority first, because each attempt stores new blocks.
func (t *Tree) WaitThroughOutage(ctx context.Context, err error) error {
	if errors.Is(err, version.ErrLost) {
		return err
	}
	if err := pointer.WaitToRetry(ctx, err); err != nil {
		return err
	}
	return t.Ring.CheckWritable(ctx)
}

func (t *Tree) newChange() *Change {
	return &Change{Time: t.Now(), snapshot: t.newOptimisticSnapshot(), drafts: make(map[id.Identity]*draft)}
}

// TryUpdate makes one attempt of Update, and returns ErrRetry where Update would repeat.
func (t *Tree) TryUpdate(ctx context.Context, build func(*Change) error) (*Change, pointer.Commit, error) {
	change := t.newChange()
	change.Transaction.Epoch = math.MaxUint32
	defer func() {
		if change.upload != nil {
			change.upload.Close()
		}
		change.Merger.endAttempt(change)
	}()
	err := build(change)
	if change.snapshot.ringErr != nil {
		return nil, pointer.Commit{}, change.snapshot.ringErr
	}
	transaction := &change.Transaction
	isEmpty := len(change.order)+len(transaction.RecordWrites)+len(transaction.Operations) == 0
	if err == nil && !isEmpty {
		err = change.buildTransaction(ctx) // It fails on an outdated hint whose directory blocks have been collected.
	}
	if err != nil || isEmpty {
		isConfirmed, confirmErr := change.snapshot.confirm(ctx)
		switch {
		case confirmErr != nil:
			err = confirmErr
		case !isConfirmed:
			err = ErrRetry
		case err == nil: // Without a ring majority, even a change that has no effect is refused.
			err = t.Ring.CheckWritable(ctx)
		}
		return change, pointer.Commit{}, err
	}
	commit, err := t.commitChange(ctx, change)
	return change, commit, err
}

// CommitRecords commits record writes that name no new block.
func (t *Tree) CommitRecords(ctx context.Context, writes ...pointer.RecordWrite) (pointer.Commit, error) {
	for {
		commit, err := t.Ring.Commit(ctx, &pointer.Transaction{RecordWrites: writes, Epoch: t.Ring.GetEpoch()})
		if !errors.Is(err, pointer.ErrEpochExpired) {
			return commit, err
		}
	}
}

func (t *Tree) commitChange(ctx context.Context, change *Change) (pointer.Commit, error) {
	for conflictCount := 0; ; conflictCount++ {
		commit, err := t.submitTransaction(ctx, change)
		if conflictCount > 0 && ctx.Err() != nil && err != nil {
			err = fmt.Errorf("%d attempts conflicted with other changes to the same directories: %w", conflictCount, err)
		}
		conflict, isConflict := errors.AsType[*pointer.ConflictError](err)
		if !isConflict {
			return commit, err
		}
		if !change.mergeConflict(ctx, conflict) {
			return commit, t.classifyConflict(change, conflict)
		}
	}
}

func (t *Tree) submitTransaction(ctx context.Context, change *Change) (pointer.Commit, error) {
	if !change.sendTime.IsZero() {
		defer t.saveGroups.measureSave(change.sendTime)()
		change.sendTime = time.Time{}
	}
	transaction := &change.Transaction
	transaction.Epoch = min(transaction.Epoch, t.Ring.GetEpoch())
	for _, upload := range change.uploads {
		if transaction.UnsyncedBlocks == nil {
			if change.isSteered && upload == change.upload {
				upload.AllowRedraft()
			}
			if err := upload.Wait(ctx); errors.Is(err, storage.ErrLateHolder) {
				return pointer.Commit{}, ErrRetry
			} else if err != nil {
				return pointer.Commit{}, err
			}
		}
		transaction.Epoch = min(transaction.Epoch, upload.GetEpoch())
	}

	if change.BeforeCommit != nil {
		if err := change.BeforeCommit(); err != nil {
			return pointer.Commit{}, err
		}
	}

	commit, err := t.commitGuarded(ctx, change)
	transaction.UnsyncedBlocks, transaction.Group = nil, nil // A merge stores further blocks.
	if errors.Is(err, pointer.ErrEpochExpired) {
		return commit, t.reconfirmUploads(ctx, change)
	}
	if err != nil {
		return commit, err
	}
	for _, drafted := range change.order {
		drafted.result.Pointer.Index, drafted.result.Pointer.UnixNano = commit.Index, commit.Time.UnixNano()
		t.Remember(drafted.result.Identity, drafted.result.Pointer)
		if drafted.base.Exists() && drafted.root != nil {
			t.Versions.EvictReplaced(drafted.base.Pointer.Version, drafted.base.Root.Content, drafted.root.Content)
		}
	}
	return commit, nil
}

// reconfirmUploads restamps the uploads that outlive the attempt, and returns ErrRetry if that succeeds.
func (t *Tree) reconfirmUploads(ctx context.Context, change *Change) error {
	for _, upload := range change.uploads {
		if epoch := t.Ring.GetEpoch(); upload != change.upload && upload.GetEpoch() < epoch {
			if err := upload.Reconfirm(ctx, epoch); err != nil {
				return ClassifyBlockError(err)
			}
		}
	}
	return ErrRetry
}

// classifyConflict returns ErrRetry if the change loaded a mismatched identity, since the next attempt then differs.
func (t *Tree) classifyConflict(change *Change, conflict *pointer.ConflictError) error {
	var err error = conflict
	for identity, current := range conflict.Pointers {
		t.Remember(identity, current)
		if _, wasLoaded := change.snapshot.findPointer(identity); wasLoaded {
			err = ErrRetry
		}
	}
	return err
}

// WaitBeforeRetry sleeps for a random, exponentially growing time of at most 64 ms. The first retry is immediate,
// because a first conflict usually means an outdated hint rather than contention. So is one for which others wait.
func WaitBeforeRetry(ctx context.Context, attempt int) error {
	if attempt > 0 && !pointer.GetRetries(ctx).HasReservation() {
		goroutine.Sleep(ctx, rand.N(time.Millisecond<<min(attempt-1, 6)))
	}
	if err := ctx.Err(); err != nil {
		return errkind.Of(err).Errorf("no commit after %d conflicting attempts: %w", attempt+1, err)
	}
	return nil
}
