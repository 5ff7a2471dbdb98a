package reconcile

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicas"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

// HandOverBucket gives the blocks of a partial bucket to successors, and deletes those that three of them verify.
//
// While it runs, this peer verifies no block of the bucket for another. Of all peers that release a block, the last
// to begin therefore gets its three confirmations from peers that keep it.
func (c *Copier) HandOverBucket(ctx context.Context, b bucket.Number, successors []*peers.Peer) error {
	c.Holdings.SetReleasing(b, true)
	defer c.Holdings.SetReleasing(b, false)
	return c.forEachBatch(ctx, b, successors, func(hashes []id.Hash, epoch id.Epoch) error { return c.releaseBlocks(ctx, hashes, epoch, successors) })
}

// PushBucket gives members the blocks of a partial bucket that they lack, and deletes only garbage.
func (c *Copier) PushBucket(ctx context.Context, b bucket.Number, members []*peers.Peer) error {
	return c.forEachBatch(ctx, b, members, func(hashes []id.Hash, epoch id.Epoch) (err error) {
		for _, member := range members {
			_, sendErr := c.sendMissingBlocks(ctx, member, hashes, epoch, false)
			err = errors.Join(err, sendErr)
		}
		return err
	})
}

// forEachBatch visits the blocks of b, at the repair rate and for as long as b is partial. It deletes the garbage.
func (c *Copier) forEachBatch(ctx context.Context, b bucket.Number, members []*peers.Peer, visit func([]id.Hash, id.Epoch) error) error {
	entriesByEpoch := map[id.Epoch][]blockstore.Entry{}
	first, last := c.Layout.GetRange(b).GetBounds()
	err := c.Store.Scan(first, last, func(entry blockstore.Entry) bool {
		entriesByEpoch[entry.Epoch] = append(entriesByEpoch[entry.Epoch], entry)
		return true
	})
	if err != nil {
		return err
	}
	for epoch, entries := range entriesByEpoch {
		for batch := range c.throttleBatches(ctx, entries) {
			if c.Holdings.GetState(b) != bucket.Partial {
				return nil
			}
			hashes, err := c.deleteGarbage(ctx, listEntryHashes(batch), epoch, members)
			if err == nil && len(hashes) > 0 {
				err = visit(hashes, epoch)
			}
			if err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// releaseBlocks deletes those of the blocks, all stamped with epoch, that three of successors have or accept.
func (c *Copier) releaseBlocks(ctx context.Context, hashes []id.Hash, epoch id.Epoch, successors []*peers.Peer) error {
	confirmations := make([][]bool, len(successors))
	var group errgroup.Group
	for index, successor := range successors {
		group.Go(func() (err error) {
			confirmations[index], err = c.sendMissingBlocks(ctx, successor, hashes, epoch, true)
			return err
		})
	}
	handOverErr := group.Wait()
	var confirmed []id.Hash
	for hashIndex, hash := range hashes {
		var holders []*peers.Peer
		for index, areStored := range confirmations {
			if areStored != nil && areStored[hashIndex] {
				holders = append(holders, successors[index])
			}
		}
		if c.Peers.CountCopies(holders) >= bucket.CopyCount {
			confirmed = append(confirmed, hash)
		}
	}
	// A writer that has raised the stamp meanwhile relies on this copy, because the others have the old stamp.
	deletedCount, err := c.Store.Delete(ctx, confirmed, func(entry blockstore.Entry) bool { return entry.Epoch <= epoch })
	c.releasedBlocks.Add(float64(deletedCount))
	if err != nil {
		return err
	}
	return handOverErr
}

// sendMissingBlocks reports for each hash whether successor has an intact copy with a stamp of at least epoch, after
// sending those that it lacked. The result, unless nil, is valid even with an error.
func (c *Copier) sendMissingBlocks(ctx context.Context, successor *peers.Peer, hashes []id.Hash, epoch id.Epoch, isForRelease bool) ([]bool, error) {
	areStored, err := c.Replicas.ConfirmAtPeer(ctx, successor, hashes, epoch, isForRelease)
	if err != nil {
		return nil, err
	}
	var missing []blockstore.Block
	var size int64
	token := c.Replicas.Fence.GetToken()
	for index, hash := range hashes {
		if areStored[index] {
			continue
		}
		if data, err := c.Store.Get(hash); err == nil {
			missing, size = append(missing, blockstore.Block{Hash: hash, Data: data, Epoch: epoch}), size+int64(len(data))
		}
	}
	if len(missing) == 0 {
		return areStored, nil
	}
	if err := c.checkSpaceAtPeer(ctx, successor, size+int64(len(missing))*replicationpb.BlockOverheadBytes); err != nil {
		return areStored, err
	}
	c.handedOverBytes.Add(float64(size))
	if _, err := c.Replicas.StoreAtPeer(successor, missing, token); err != nil {
		return areStored, err
	}
	// A store succeeds even on a peer that is releasing, so it is no confirmation.
	return c.Replicas.ConfirmAtPeer(ctx, successor, hashes, epoch, isForRelease)
}

// checkSpaceAtPeer fails with errkind.NoSpace unless target has size bytes free.
func (c *Copier) checkSpaceAtPeer(ctx context.Context, target *peers.Peer, size int64) error {
	ctx, cancel := context.WithTimeout(ctx, replicas.StoreTimeout)
	defer cancel()
	var load replicationpb.Load
	err := c.Peers.CallPeer(ctx, target, replicationpb.GetLoadMethod, &replicationpb.Empty{}, &load)
	if err == nil && load.FreeBytes < size {
		return errkind.NoSpace.Errorf("peer %s has %d bytes free, and %d are required", target.Name, load.FreeBytes, size)
	}
	return err
}
