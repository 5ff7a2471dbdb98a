package replication

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/id"
)

// handOverBucket gives the blocks of a partial bucket to successors, and deletes those that three of them verify.
//
// While it runs, this peer verifies no block of the bucket for another. Of all peers that release a block, the last
// to begin therefore gets its three confirmations from peers that keep it.
func (s *Service) handOverBucket(ctx context.Context, b bucket, successors []*peer) error {
	s.holdings.setReleasing(b, true)
	defer s.holdings.setReleasing(b, false)
	entriesByEpoch := map[id.Epoch][]blockstore.Entry{}
	first, last := s.layout.getRange(b).getBounds()
	err := s.config.Store.Scan(first, last, func(entry blockstore.Entry) bool {
		if !s.isGarbage(entry) {
			entriesByEpoch[entry.Epoch] = append(entriesByEpoch[entry.Epoch], entry)
		}
		return true
	})
	if err != nil {
		return err
	}
	for epoch, entries := range entriesByEpoch {
		for batch := range s.throttleBatches(ctx, entries) {
			if s.holdings.getState(b) != statePartial {
				return nil
			}
			if err := s.releaseBlocks(ctx, listEntryHashes(batch), epoch, successors); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// releaseBlocks deletes those of the blocks, all stamped with epoch, that three of successors have or accept.
func (s *Service) releaseBlocks(ctx context.Context, hashes []id.Hash, epoch id.Epoch, successors []*peer) error {
	confirmations := make([][]bool, len(successors))
	var group errgroup.Group
	for index, successor := range successors {
		group.Go(func() (err error) {
			confirmations[index], err = s.handOverBlocks(ctx, successor, hashes, epoch)
			return err
		})
	}
	handOverErr := group.Wait()
	var confirmed []id.Hash
	for hashIndex, hash := range hashes {
		var holders []*peer
		for index, areStored := range confirmations {
			if areStored != nil && areStored[hashIndex] {
				holders = append(holders, successors[index])
			}
		}
		if s.countCopies(holders) >= CopyCount {
			confirmed = append(confirmed, hash)
		}
	}
	// A writer that has raised the stamp meanwhile relies on this copy, because the others have the old stamp.
	deletedCount, err := s.config.Store.Delete(ctx, confirmed, func(entry blockstore.Entry) bool { return entry.Epoch <= epoch })
	s.metrics.releasedBlocks.Add(float64(deletedCount))
	if err != nil {
		return err
	}
	return handOverErr
}

// handOverBlocks reports for each hash whether successor has an intact copy with a stamp of at least epoch, after
// sending those that it lacked. The result, unless nil, is valid even with an error.
func (s *Service) handOverBlocks(ctx context.Context, successor *peer, hashes []id.Hash, epoch id.Epoch) ([]bool, error) {
	areStored, err := s.confirmAtPeer(ctx, successor, hashes, epoch, true)
	if err != nil {
		return nil, err
	}
	var missing []blockstore.Block
	for index, hash := range hashes {
		if areStored[index] {
			continue
		}
		if data, err := s.config.Store.Get(hash); err == nil {
			missing = append(missing, blockstore.Block{Hash: hash, Data: data, Epoch: epoch})
			s.metrics.handedOverBytes.Add(float64(len(data)))
		}
	}
	if len(missing) == 0 {
		return areStored, nil
	}
	if _, err := s.storeAtPeer(successor, missing); err != nil {
		return areStored, err
	}
	// A store succeeds even on a peer that is releasing, so it is no confirmation.
	return s.confirmAtPeer(ctx, successor, hashes, epoch, true)
}

// verifyForRelease reports whether another peer may count this peer's copy when it deletes its own. The order of the
// two checks matters: a release that begins after the first is later than the caller's.
func (s *Service) verifyForRelease(hash id.Hash) bool {
	if s.holdings.isReleasing(s.layout.getBucket(hash)) {
		return false
	}
	_, err := s.config.Store.Get(hash)
	return err == nil
}

func (h *holdings) setReleasing(b bucket, isReleasing bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.buckets[b].isReleasing = isReleasing
}

func (h *holdings) isReleasing(b bucket) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.buckets[b].isReleasing
}
