package ring

import (
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/receipt/receiptpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// commitAfterReceipts serves ringpb.MethodCommitAfterReceipts.
func (r *replica) commitAfterReceipts(ctx context.Context, caller *rpc.Caller, data []byte) (rpc.Message, error) {
	var request receiptpb.WaitingBatch
	if err := request.UnmarshalVTUnsafe(data); err != nil || request.Required.GetCopies() == 0 {
		return nil, errkind.Invalid.Errorf("the batch is malformed or requires no receipt")
	}
	if err := r.server.receipts.Wait(ctx, request.Required); err != nil {
		return nil, err
	}
	return r.commitBatch(ctx, caller, request.Batch)
}
