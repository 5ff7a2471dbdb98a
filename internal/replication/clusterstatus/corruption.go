package clusterstatus

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// maxQuarantinedCount limits the hashes in one peer's reply.
const maxQuarantinedCount = 256

// listQuarantinedHashes returns retained blocks of this peer's buckets whose corrupt or unreadable copies have not been replaced.
func (r *Reporter) listQuarantinedHashes() (hashes []id.Hash) {
	for _, entry := range r.Store.ListQuarantined() {
		if len(hashes) < maxQuarantinedCount && !r.IsGarbage(entry) && r.Holdings.GetState(r.Layout.GetBucket(entry.Hash)).IsMember() {
			hashes = append(hashes, entry.Hash)
		}
	}
	if r.Store.GetDiskFailure() == nil { // a failed disk is reported as a whole
		for _, entry := range r.Store.ListUnreadable(maxQuarantinedCount) {
			hashes = append(hashes, entry.Hash)
		}
	}
	return hashes
}

// countBlocksWithoutHolder counts every block if the holders cannot be asked.
func (r *Reporter) countBlocksWithoutHolder(ctx context.Context, hashes []id.Hash) int {
	holders, _ := r.Replicas.ConfirmAtHolders(ctx, hashes, 0)
	return len(hashes) - len(sliceutil.Filter(holders, func(found []*peers.Peer) bool { return len(found) > 0 }))
}
