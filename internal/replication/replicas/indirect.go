package replicas

import (
	"context"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// An indirect store is a store whose target gets the blocks' data from a source, which is receiving them from the same writer.
// The target verifies, admits and syncs them as in any store, and answers the writer itself. So a source can cost only time.

const (
	// maxIndirectBlockCount and maxIndirectBytes limit one request, and maxIndirectStoreCount those whose data a target holds at once.
	maxIndirectBlockCount, maxIndirectBytes = 64, 8 << 20
	maxIndirectStoreCount                   = 64
	// arrivalTimeout is how long a source waits for a block that it has neither received nor stored.
	arrivalTimeout = time.Second
	// offerDuration is how long a source keeps a block in memory after its own sync, which saves each target a read and a hash.
	offerDuration = 50 * time.Millisecond
	// A target that has not answered after firstReportDelay reports progress, so that the writer can tell it from a paused one.
	firstReportDelay = 15 * time.Millisecond
	// sourceTimeout is how long a source may make no progress. The target reports progress to the writer only within sourceProgressAge.
	sourceTimeout, sourceProgressAge = 5 * time.Second, 300 * time.Millisecond
)

// incomingBlocks has the blocks that this peer is storing as a source, or that others are waiting for.
type incomingBlocks struct {
	mu     sync.Mutex
	byHash map[id.Hash]*incomingBlock
}

type incomingBlock struct {
	data      []byte // valid once arrived is closed
	arrived   chan struct{}
	userCount int
}

// acquireBlock returns the entry of hash, which it keeps until releaseBlock. Unless data is nil, the block has arrived.
func (b *incomingBlocks) acquireBlock(hash id.Hash, data []byte) *incomingBlock {
	b.mu.Lock()
	defer b.mu.Unlock()
	block := b.byHash[hash]
	if block == nil {
		block = &incomingBlock{arrived: make(chan struct{})}
		b.byHash[hash] = block
	}
	if block.userCount++; block.data == nil && data != nil {
		block.data = data
		close(block.arrived)
	}
	return block
}

func (b *incomingBlocks) releaseBlock(hash id.Hash) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.byHash[hash].userCount--; b.byHash[hash].userCount == 0 {
		delete(b.byHash, hash)
	}
}

// offerBlocks lets other holders get blocks from memory until withdraw is called.
func (b *incomingBlocks) offerBlocks(blocks []blockstore.Block) (withdraw func()) {
	for _, block := range blocks {
		b.acquireBlock(block.Hash, block.Data)
	}
	return func() {
		for _, block := range blocks {
			b.releaseBlock(block.Hash)
		}
	}
}

func checkIndirectBlockCount(count int) error {
	if count > maxIndirectBlockCount {
		return errkind.TooLarge.Errorf("an indirect store has %d blocks, and the limit is %d", count, maxIndirectBlockCount)
	}
	return nil
}

func (s *Service) handleGetIncoming(ctx context.Context, _ *rpc.Caller, request *replicationpb.GetIncomingRequest) (*replicationpb.GetIncomingResponse, error) {
	hashes, err := replicationpb.DecodeHashes(request.Hashes)
	if err == nil {
		err = checkIndirectBlockCount(len(hashes))
	}
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, arrivalTimeout)
	defer cancel()
	response, size := &replicationpb.GetIncomingResponse{}, 0
	for _, hash := range hashes {
		data, err := s.waitForIncoming(ctx, hash)
		if err != nil {
			return nil, err
		}
		if response.Blocks, size = append(response.Blocks, data), size+len(data); size > maxIndirectBytes {
			return nil, errkind.TooLarge.Errorf("the blocks of an indirect store have over %d bytes", maxIndirectBytes)
		}
	}
	s.forwardedBytes.Add(float64(size))
	return response, nil
}

func (s *Service) waitForIncoming(ctx context.Context, hash id.Hash) ([]byte, error) {
	block := s.incoming.acquireBlock(hash, nil)
	defer s.incoming.releaseBlock(hash)
	select {
	case <-block.arrived:
		return block.data, nil
	default:
	}
	if data, err := s.Store.Get(hash); err == nil {
		return data, nil
	}
	select {
	case <-block.arrived:
		return block.data, nil
	case <-ctx.Done():
		return nil, errkind.Unavailable.Errorf("block %s has not arrived within %s", hash, arrivalTimeout)
	}
}

func (s *Service) handleIndirectStore(ctx context.Context, caller *rpc.Caller, request *replicationpb.StoreRequest) (*replicationpb.StoreResponse, error) {
	source, err := s.Peers.DecodePeer(request.Source)
	if err == nil {
		err = checkIndirectBlockCount(len(request.Blocks))
	}
	if err != nil {
		return nil, err
	}
	defer time.AfterFunc(firstReportDelay, func() { rpc.ReportProgress(ctx) }).Stop()
	if s.indirectStoreSlots.Acquire(ctx, 1) != nil {
		return nil, errkind.NewContextError(ctx, "wait for earlier indirect stores")
	}
	defer s.indirectStoreSlots.Release(1)
	if err := s.fillBlocks(ctx, source, request.Blocks); err != nil {
		return nil, err
	}
	return s.handleStore(ctx, caller, request)
}

// fillBlocks sets the Data of blocks to what source sends, which it does not verify.
func (s *Service) fillBlocks(ctx context.Context, source *peers.Peer, blocks []*replicationpb.Block) error {
	request, response, startTime := &replicationpb.GetIncomingRequest{}, &replicationpb.GetIncomingResponse{}, s.Peers.GetUptime()
	for _, block := range blocks {
		request.Hashes = append(request.Hashes, block.Hash...)
	}
	defer rpc.ReportWhileQueued(ctx, func() bool {
		progressTime := source.GetProgressTime(replicationpb.GetIncomingMethod, startTime)
		return progressTime > startTime && s.Peers.GetUptime()-progressTime < sourceProgressAge
	})()
	if err := s.Peers.CallUntilStalled(ctx, source, replicationpb.GetIncomingMethod, request, response, sourceTimeout, nil); err != nil {
		return errkind.Unavailable.Errorf("get blocks from their source %s: %s", source.Name, err.Error())
	}
	if len(response.Blocks) != len(blocks) {
		return errkind.Invalid.Errorf("source %s sent %d blocks, expected %d", source.Name, len(response.Blocks), len(blocks))
	}
	for index, block := range blocks {
		block.Data = response.Blocks[index]
	}
	return nil
}
