package replication

import (
	"bytes"
	"context"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func (s *Service) handleStore(ctx context.Context, _ *rpc.Caller, request *replicationpb.StoreRequest) (*replicationpb.StoreResponse, error) {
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
	isSubstitute, err := s.storeLocally(ctx, blocks)
	return &replicationpb.StoreResponse{IsSubstitute: isSubstitute}, err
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
	return isSubstitute, s.syncPublications(ctx, unpublished)
}
