package clusterstatus

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
)

// A recreated or unverified bucket only may lack blocks: usually the archive has restored them all, or the absent
// holders had none of their own. One peer therefore checks the retained versions, and ends the report if all are readable.

// The pause after a check doubles up to maxVerificationInterval while blocks are missing, because it reads all metadata.
const maxVerificationInterval = 6 * time.Hour

// verifierKey selects the peer that checks: its root in the overlay.
var verifierKey = overlay.HashID([]byte("verifier"))

// RunVerificationLoop looks for such buckets every pollInterval, until ctx ends. checkBlocks fails unless every retained
// block is readable.
func (r *Reporter) RunVerificationLoop(ctx context.Context, pollInterval time.Duration, checkBlocks func(context.Context) error, logger *slog.Logger) {
	wasDue := false
	for interval := pollInterval; goroutine.Sleep(ctx, goroutine.AddJitter(interval)); {
		lost, isDue := r.findBucketsToVerify(ctx)
		if !isDue || !wasDue { // after a restart, most buckets verify themselves within seconds
			wasDue, interval = isDue, pollInterval
			continue
		}
		startTime := time.Now()
		err := checkBlocks(ctx)
		if err == nil {
			err = r.markContinuous(ctx, lost)
		}
		if err == nil {
			logger.Info("every retained block is readable", "verified_bucket_count", len(lost))
			wasDue, interval = false, pollInterval
		} else if ctx.Err() == nil {
			logger.Warn("cannot verify the buckets that may lack blocks", "bucket_count", len(lost), "error", err)
			interval = max(min(2*interval, maxVerificationInterval), 4*time.Since(startTime))
		}
	}
}

// findBucketsToVerify returns the buckets without a continuous member, if this peer is the verifier and every bucket has a
// holder. It omits those with a substitute, whose blocks pass the check although the members may lack them.
func (r *Reporter) findBucketsToVerify(ctx context.Context) (lost []bucket.Number, isDue bool) {
	if _, isVerifier := r.Overlay.GetNextHop(verifierKey); !isVerifier {
		return nil, false
	}
	summary, err := r.collectReplies(ctx)
	if err != nil || !summary.isClusterInitialized || len(summary.listUnreachableBuckets()) > 0 {
		return nil, false
	}
	lost = slices.DeleteFunc(summary.listLostBuckets(), func(b bucket.Number) bool { return summary.buckets[b].hasSubstitute })
	return lost, len(lost) > 0
}
