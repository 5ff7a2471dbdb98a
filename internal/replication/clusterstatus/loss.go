package clusterstatus

import (
	"context"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

// RecreateUnreachableBuckets gives new, empty members to each bucket without a reachable member, and returns the number
// of those buckets. A substitute does not count, because it withdraws once its blocks are collected. It does nothing in a
// cluster that is not initialized.
func (r *Reporter) RecreateUnreachableBuckets(ctx context.Context) (recreatedCount int, err error) {
	summary, err := r.collectReplies(ctx)
	if err != nil || !summary.isClusterInitialized {
		return 0, err
	}
	vacant := summary.listVacantBuckets()
	return len(vacant), r.Placer.RecreateBuckets(ctx, vacant)
}

// AcceptLoss declares that the absent holders will not return: it creates the unreachable buckets again, and makes the
// members of the recreated ones continuous. It deletes nothing, and the blocks of a holder that does return are merged.
func (r *Reporter) AcceptLoss(ctx context.Context) error {
	summary, err := r.collectReplies(ctx)
	if err != nil {
		return err
	}
	lost := summary.listLostBuckets()
	if err := r.Placer.RecreateBuckets(ctx, summary.listVacantBuckets()); err != nil {
		return err
	}
	if err := r.markContinuous(ctx, lost); err != nil {
		return err
	}
	if summary, err = r.collectReplies(ctx); err != nil {
		return err
	}
	if count := len(summary.listLostBuckets()); count > 0 {
		return errkind.Unavailable.Errorf("%d buckets are still being recreated; try again in a minute", count)
	}
	return nil
}

// markContinuous makes the members of buckets continuous, and has every peer forget its corrupt copies.
func (r *Reporter) markContinuous(ctx context.Context, buckets []bucket.Number) error {
	payload, _ := (&replicationpb.AcceptLossRequest{Buckets: bucket.EncodeNumbers(buckets)}).MarshalVT() // cannot fail
	_, err := r.Overlay.Multicast(ctx, replicationpb.AcceptLossTopic, payload)
	return err
}

func (r *Reporter) handleAcceptLoss(_ context.Context, payload []byte) []byte {
	var request replicationpb.AcceptLossRequest
	if request.UnmarshalVT(payload) != nil {
		return nil
	}
	buckets, _ := r.Layout.DecodeNumbers(request.Buckets) // a malformed request names no bucket
	r.Store.ForgetQuarantined(func(blockstore.Entry) bool { return true })
	r.Store.MarkUnreadableLost()
	r.missingBlocks.reset()
	for _, b := range buckets {
		r.Holdings.MarkContinuous(b)
	}
	return nil
}
