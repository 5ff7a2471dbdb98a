package namespace

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/tree"
)

// A committed change is acknowledged once its blocks have their late copies on always-on peers; see storage.Upload.
// The wait is outside the directory's batch, and never fails the change.

var waitForLateCopiesMethod = &rpc.Method{ID: 406, Name: "namespace.WaitForLateCopies", Callers: rpc.RolePeer, MaxRequestSize: 64}

// waitForLateCopies follows the commit of a change on this peer.
func waitForLateCopies(ctx context.Context, change *tree.Change) {
	if change.HasLateCopies() {
		ctx, cancel := storage.WithLateCopyDeadline(ctx)
		defer cancel()
		change.WaitForLateCopies(ctx)
	}
}

// waitForOperationCopies follows the commit of pending, on this peer or at a batcher.
func (n *Namespace) waitForOperationCopies(ctx context.Context, pending *pendingOperation, result operationResult) {
	if result.change != nil {
		waitForLateCopies(ctx, result.change)
		return
	}
	if result.lateBatcher == "" && (pending.upload == nil || !pending.upload.HasLateCopies()) {
		return
	}
	ctx, cancel := storage.WithLateCopyDeadline(ctx)
	defer cancel()
	if pending.upload != nil {
		pending.upload.WaitForLateCopies(ctx)
	}
	if result.lateBatcher != "" && ctx.Err() == nil {
		request := &namespacepb.LateCopiesRequest{Directory: pending.operation.Directory}
		_ = n.Transport.Call(ctx, result.lateBatcher, waitForLateCopiesMethod, request, &namespacepb.LateCopiesReply{}) // Earlier releases lack the method.
	}
}

// trackLateCopies lets the origins of a committed batch wait for its late copies.
func (n *Namespace) trackLateCopies(directory id.Identity, change *tree.Change) {
	if change.HasLateCopies() {
		n.lateBatches.Store(change, directory)
		n.background.Go(func() {
			change.WaitForLateCopies(n.lifetime)
			n.lateBatches.Delete(change)
		})
	}
}

func (n *Namespace) handleLateCopiesRequest(ctx context.Context, _ *rpc.Caller, request *namespacepb.LateCopiesRequest) (*namespacepb.LateCopiesReply, error) {
	directory, err := id.IdentityFromBytes(request.Directory)
	var changes []*tree.Change
	for change, changedDirectory := range n.lateBatches.Range {
		if changedDirectory == directory {
			changes = append(changes, change.(*tree.Change))
		}
	}
	for _, change := range changes {
		change.WaitForLateCopies(ctx)
	}
	return &namespacepb.LateCopiesReply{}, err
}
