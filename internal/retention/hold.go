// Package retention enumerates the blocks of the retained versions, for garbage collection and for checking.
package retention

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	// RequestTimeout limits each request to the ring or for blocks.
	RequestTimeout = 30 * time.Second

	holdTimeToLive   = 15 * time.Second
	renewalInterval  = holdTimeToLive / 5
	holdPollInterval = 250 * time.Millisecond
)

// Hold is the cluster's one lease on pointer.RetentionHoldKey. While it lasts, no retained version leaves the
// list of pointer.Ring.ScanRetained.
type Hold struct {
	// Start is the commit that created the hold.
	Start pointer.Commit
	// PinnedIndex is a commit just before Start, whose tree stays readable while the hold lasts.
	PinnedIndex id.CommitIndex

	ring pointer.Ring
	// revision contains the record's revision. A writer takes it out, which serializes the writes.
	revision chan id.CommitIndex
}

// RunWithHold waits until no other hold exists, and calls run while it renews its own. The context of run is canceled
// if a renewal fails, but a paused process notices that late: only Renew proves that the hold has lasted.
func RunWithHold(ctx context.Context, ring pointer.Ring, run func(context.Context, *Hold) error) error {
	hold, err := acquireHold(ctx, ring)
	if err != nil {
		return fmt.Errorf("acquire the retention hold: %w", err)
	}
	heldContext, cancel := context.WithCancelCause(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for goroutine.Sleep(heldContext, renewalInterval) {
			if _, err := hold.Renew(ctx); err != nil {
				cancel(err)
			}
		}
	})
	if err = run(heldContext, hold); err != nil && heldContext.Err() != nil {
		err = context.Cause(heldContext)
	}
	cancel(nil)
	renewer.Wait()

	releaseContext, cancelRelease := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancelRelease()
	_, _ = hold.writeRecord(releaseContext, pointer.DeleteRecord) // A record that is not deleted expires.
	return err
}

func acquireHold(ctx context.Context, ring pointer.Ring) (*Hold, error) {
	hold := &Hold{ring: ring, revision: make(chan id.CommitIndex, 1)}
	hold.revision <- 0
	for {
		if err := hold.createRecord(ctx); errkind.Of(err) != errkind.Stale {
			return hold, err
		}
		if !goroutine.Sleep(ctx, holdPollInterval) {
			return nil, ctx.Err()
		}
	}
}

func (h *Hold) createRecord(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	if _, h.PinnedIndex, err = h.ring.Read(ctx, nil); err == nil {
		h.Start, err = h.writeRecord(ctx, pointer.PutRecord)
	}
	return err
}

// Renew extends the hold. Success proves that it lasted without a gap from Start to the returned commit.
// It commits writes in the same transaction, and after an error they may or may not have been applied.
func (h *Hold) Renew(ctx context.Context, writes ...pointer.RecordWrite) (pointer.Commit, error) {
	commit, err := h.writeRecord(ctx, pointer.PutRecord, writes...)
	if err != nil {
		return commit, errkind.Unavailable.Errorf("renew the retention hold of commit %d: %w", h.Start.Index, err)
	}
	return commit, nil
}

func (h *Hold) writeRecord(ctx context.Context, action pointer.RecordAction, otherWrites ...pointer.RecordWrite) (pointer.Commit, error) {
	revision := <-h.revision
	defer func() { h.revision <- revision }()
	ctx, cancel := context.WithTimeout(ctx, RequestTimeout)
	defer cancel()
	commit, err := h.ring.Commit(ctx, &pointer.Transaction{RecordWrites: append([]pointer.RecordWrite{
		{Action: action, Key: pointer.RetentionHoldKey, ExpectedRevision: revision, TimeToLive: holdTimeToLive, PinnedIndex: h.PinnedIndex},
	}, otherWrites...)})
	if err == nil {
		revision = commit.Index
	} else if errkind.Of(err) == errkind.OutcomeUnknown {
		err = errkind.Unavailable.Errorf("%w", err) // The record expires, so the write has no lasting effect.
	}
	return commit, err
}
