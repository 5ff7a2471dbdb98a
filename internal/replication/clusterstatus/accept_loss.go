package clusterstatus

import (
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

// AcceptLoss declares that the absent holders will not return: it creates the unreachable buckets again, and makes the
// members of the recreated ones continuous. It deletes nothing, and the blocks of a holder that does return are merged.
func (r *Reporter) AcceptLoss(ctx context.Context) error {
	summary, err := r.collectReplies(ctx)
	if err != nil {
		return err
	}
	lost := summary.listLostBuckets()
	if err := r.Placer.RouteCreation(ctx, lost, false); err != nil {
		return err
	}
	payload, _ := (&replicationpb.AcceptLossRequest{Buckets: bucket.EncodeNumbers(lost)}).MarshalVT() // cannot fail
	if _, err := r.Overlay.Multicast(ctx, replicationpb.AcceptLossTopic, payload); err != nil {
		return err
	}
	if summary, err = r.collectReplies(ctx); err != nil {
		return err
	}
	if count := len(summary.listLostBuckets()); count > 0 {
		return errkind.Unavailable.Errorf("the absent holders of %d buckets have not been declared dead yet; try again in 15 minutes", count)
	}
	return nil
}

func (r *Reporter) handleAcceptLoss(_ context.Context, payload []byte) []byte {
	var request replicationpb.AcceptLossRequest
	if request.UnmarshalVT(payload) != nil {
		return nil
	}
	buckets, _ := r.Layout.DecodeNumbers(request.Buckets) // a malformed request names no bucket
	for _, b := range buckets {
		r.Holdings.MarkContinuous(b)
	}
	return nil
}
