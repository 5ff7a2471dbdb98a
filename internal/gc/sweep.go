package gc

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/rpc"
)

// deletionsPerBatch bounds how long a save waits behind the sweep.
const deletionsPerBatch = 1024

// isGarbage reports whether mark, which may be nil, proves that a copy with the stamp of entry is not needed.
func (c *Collector) isGarbage(mark *gcpb.Mark, entry blockstore.Entry) bool {
	if uint32(entry.Epoch) >= mark.GetEpochLimit() {
		return false
	}
	isCovered, isMarked := c.findInMark(mark, entry.Hash)
	return isCovered && !isMarked
}

// findInMark reports whether mark covers the block's bucket, and whether it lists the block.
func (c *Collector) findInMark(mark *gcpb.Mark, hash id.Hash) (isCovered, isMarked bool) {
	fingerprint := getFingerprint(hash)
	marked, isCovered := mark.GetBuckets()[c.getBucket(fingerprint)]
	_, isMarked = slices.BinarySearch(marked.GetSorted(), fingerprint)
	return isCovered, isMarked
}

// isMarkedAfter is a purgefence.MarkPredicate.
func (c *Collector) isMarkedAfter(hash id.Hash, purge purgefence.Token) bool {
	mark := c.lastMark.Load()
	_, isMarked := c.findInMark(mark, hash)
	return isMarked && mark.EpochLimit >= uint32(purge)
}

// isGarbageByLastMark ignores a mark from before a restore: the restored ring retains other versions, and a second
// restore of one backup lowers the epoch, so that even new blocks are stamped below the mark's limit.
func (c *Collector) isGarbageByLastMark(entry blockstore.Entry) bool {
	mark := c.lastMark.Load()
	return c.isGarbage(mark, entry) && mark.RingId != 0 && mark.RingId == c.config.Ring.GetRingID()
}

// fetchRingID contacts the ring if this peer has not done so yet. It returns zero if that fails.
func (c *Collector) fetchRingID(ctx context.Context) uint64 {
	if c.config.Ring.GetRingID() == 0 {
		_, _, _ = c.config.Ring.Read(ctx, nil) // without the ID, repair may copy garbage until the next cycle
	}
	return c.config.Ring.GetRingID()
}

func (c *Collector) handleSweep(ctx context.Context, _ *rpc.Caller, request *gcpb.SweepRequest) (*gcpb.SweepResponse, error) {
	mark, fenceToken, err := c.pendingMark.finishMark(request)
	if err != nil {
		return nil, err
	}
	mark.RingId = c.fetchRingID(ctx)
	// Repair must know the mark first, or it would fetch the deleted blocks from the holders that sweep later.
	c.lastMark.Store(mark)
	c.saveMarkFile(mark)
	c.config.Store.ForgetQuarantined(func(entry blockstore.Entry) bool { return c.isGarbage(mark, entry) })
	if request.PurgeToken != 0 {
		c.eraser.fence.SetRequiredToken(purgefence.Token(request.PurgeToken))
	}

	response, watched := &gcpb.SweepResponse{}, newWatchList(request.Watched)
	var batch []id.Hash
	for entry := range c.config.Store.All() {
		if !c.isGarbage(mark, entry) {
			if watched.contains(entry.Hash) && c.isGarbage(mark, blockstore.Entry{Hash: entry.Hash}) {
				response.UnsavedCopyCount++
			}
			continue
		}
		if batch = append(batch, entry.Hash); len(batch) == deletionsPerBatch {
			if err := c.deleteGarbage(ctx, mark, batch, response); err != nil {
				return nil, err
			}
			batch = batch[:0]
		}
	}
	err = c.deleteGarbage(ctx, mark, batch, response)
	if request.ErasureRevision == 0 {
		c.config.Archive.RemoveGarbage(ctx)
	} else if err == nil {
		response.NeedsNextCycle, err = c.eraser.finishSweep(ctx, request, mark, fenceToken)
	}
	return response, err
}

// deleteGarbage deletes those of hashes that no writer has restamped since the scan, and adds them to total.
func (c *Collector) deleteGarbage(ctx context.Context, mark *gcpb.Mark, hashes []id.Hash, total *gcpb.SweepResponse) error {
	_, err := c.config.Store.Delete(ctx, hashes, func(entry blockstore.Entry) bool {
		if !c.isGarbage(mark, entry) {
			return false
		}
		total.CopyCount++
		total.ByteCount += int64(entry.Size)
		c.deletedBytes.Add(float64(entry.Size))
		return true
	})
	if errkind.Of(err) == errkind.NoSpace {
		return nil // The blocks are absent nevertheless, and compaction makes space.
	}
	return err
}
