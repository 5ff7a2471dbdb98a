package openfile

import (
	"context"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/storage"
)

// storageState counts the uploads that are not closed, and holds a fault for the next commit.
type storageState struct {
	openUploadCount atomic.Int64
	nextFault       atomic.Uint32 // an errkind.Kind
}

func (s *storageState) takeFault(kind errkind.Kind) bool {
	return s.nextFault.CompareAndSwap(uint32(kind), 0)
}

type faultyBlocks struct {
	storage.Blocks
	state *storageState
}

func (b faultyBlocks) NewUpload(epoch id.Epoch) storage.Upload {
	b.state.openUploadCount.Add(1)
	return &countedUpload{Upload: b.Blocks.NewUpload(epoch), state: b.state}
}

type countedUpload struct {
	storage.Upload
	state    *storageState
	isClosed atomic.Bool
}

func (u *countedUpload) Close() {
	if !u.isClosed.Swap(true) {
		u.state.openUploadCount.Add(-1)
	}
	u.Upload.Close()
}

type faultyRing struct {
	pointer.Ring
	state *storageState
}

// Commit applies the transaction before it fails with errkind.OutcomeUnknown.
func (r faultyRing) Commit(ctx context.Context, transaction *pointer.Transaction) (result pointer.Commit, err error) {
	if len(transaction.Swaps) == 0 {
		return r.Ring.Commit(ctx, transaction) // There is space for the list of conflicts.
	}
	for _, kind := range []errkind.Kind{errkind.NoSpace, errkind.Unavailable} {
		if r.state.takeFault(kind) {
			return result, kind
		}
	}
	if result, err = r.Ring.Commit(ctx, transaction); err == nil && r.state.takeFault(errkind.OutcomeUnknown) {
		err = errkind.OutcomeUnknown
	}
	return result, err
}
