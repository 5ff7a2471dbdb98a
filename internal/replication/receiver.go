package replication

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// slowPublicationDelay is how long a substitute waits for all roots before it checks whether some have its publication.
const slowPublicationDelay = 5 * time.Millisecond

func (s *Service) handleStore(ctx context.Context, _ *rpc.Caller, request *replicationpb.StoreRequest) (*replicationpb.StoreResponse, error) {
	blocks, err := s.decodeStoreRequest(request)
	if err != nil {
		return nil, err
	}
	isSubstitute, err := s.storeLocally(ctx, blocks)
	return &replicationpb.StoreResponse{IsSubstitute: isSubstitute}, err
}

// decodeStoreRequest returns verified blocks, which alias request.
func (s *Service) decodeStoreRequest(request *replicationpb.StoreRequest) ([]blockstore.Block, error) {
	if err := s.checkTarget(request.Target); err != nil {
		return nil, err
	}
	blocks := make([]blockstore.Block, len(request.Blocks))
	for index, block := range request.Blocks {
		hash := id.HashBlock(block.Data)
		if !bytes.Equal(hash[:], block.Hash) {
			return nil, errkind.Corrupt.Errorf("received block %x, whose %d bytes have the hash %s", block.Hash, len(block.Data), hash)
		}
		blocks[index] = blockstore.Block{Hash: hash, Data: block.Data, Epoch: id.Epoch(block.Epoch), UseReserve: block.UseReserve}
	}
	return blocks, nil
}

// storeLocally returns once blocks are synced and readers can locate this peer for them.
func (s *Service) storeLocally(ctx context.Context, blocks []blockstore.Block) (isSubstitute bool, err error) {
	buckets := mapSlice(blocks, func(block blockstore.Block) bucket { return s.layout.getBucket(block.Hash) })
	unpublished, isSubstitute, err := s.holdings.beginWrite(buckets)
	if err != nil {
		return false, err
	}
	defer s.holdings.endWrite(buckets)
	if err := s.config.Store.Put(ctx, blocks); err != nil {
		return false, err
	}
	if isSubstitute {
		s.metrics.substituteWrites.Inc()
	}
	return isSubstitute, s.waitUntilLocatable(ctx, unpublished)
}

// waitUntilLocatable publishes buckets, and returns once a lookup at their roots finds this peer. It does not wait for
// every root, because the slow peer that made this one a substitute is often one of them.
func (s *Service) waitUntilLocatable(ctx context.Context, buckets []bucket) error {
	if len(buckets) == 0 {
		return nil
	}
	results := make(chan error, 2)
	go func() {
		publishCtx, cancel := context.WithTimeout(s.lifetime, overlayTimeout)
		defer cancel()
		results <- s.syncPublications(publishCtx, buckets)
	}()
	lookup := time.AfterFunc(slowPublicationDelay, func() {
		located, err := s.locateBuckets(ctx, buckets, s.config.Overlay.LocateManyAtRoots)
		lacksSelf := func(locations []location) bool {
			return !slices.ContainsFunc(locations, func(holder location) bool { return holder.peer == s.self })
		}
		if err == nil && !slices.ContainsFunc(located, lacksSelf) {
			results <- nil
		}
	})
	defer lookup.Stop()
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return newContextError(ctx, "publish buckets")
	}
}
