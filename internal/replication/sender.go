package replication

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Small and large blocks are queued separately, so that a save does not wait behind a large file.
const (
	smallLane = iota
	largeLane
	laneCount
)

const (
	smallBlockLimit = 32 << 10

	// A request or response takes no further block once it has maxBatchBytes.
	maxBatchBytes = 1 << 20

	// immediateBlockCount blocks of the upload that finds a lane idle each get a sender, so that a lone save takes one
	// round trip.
	immediateBlockCount = 3

	storeTimeout = 30 * time.Second
)

// maxSenderCounts limits, by lane, the concurrent requests to one peer. Blocks that arrive beyond it form batches. A
// second request with small blocks would only wait for the first one's sync (journal/save-path.md).
var maxSenderCounts = [laneCount]int{smallLane: 1, largeLane: 8}

func getLane(data []byte) int {
	if len(data) <= smallBlockLimit {
		return smallLane
	}
	return largeLane
}

// sendLane is a queue of blocks for one peer. maxUploadingBytes bounds it.
type sendLane struct {
	mu          sync.Mutex
	queue       []queuedBlock
	senderCount int

	firstUpload           *Upload // the upload that found the lane idle; nil while it is idle
	firstUploadBlockCount int
}

type queuedBlock struct {
	*outgoingBlock
	cost int64
}

// enqueueBlock queues block, whose lock the caller holds, for target.
func (s *Service) enqueueBlock(target *peer, block *outgoingBlock) {
	lane := &target.lanes[block.lane]
	lane.mu.Lock()
	defer lane.mu.Unlock()
	lane.queue = append(lane.queue, queuedBlock{block, getBudgetCost(block.block.Data)})
	if lane.senderCount == 0 {
		lane.firstUpload, lane.firstUploadBlockCount = block.upload, 0
	}
	isImmediate := block.upload == lane.firstUpload && lane.firstUploadBlockCount < immediateBlockCount
	if isImmediate {
		lane.firstUploadBlockCount++
	}
	if isImmediate || lane.senderCount < maxSenderCounts[block.lane] {
		lane.senderCount++
		go s.runSender(target, lane)
	}
}

// takeBatch removes blocks from the head of the queue. If there are none, the calling sender must exit.
func (l *sendLane) takeBatch() []queuedBlock {
	l.mu.Lock()
	defer l.mu.Unlock()
	count := 0
	for size := int64(0); count < len(l.queue) && size < maxBatchBytes; count++ {
		size += l.queue[count].cost
	}
	batch := l.queue[:count:count]
	if l.queue = l.queue[count:]; len(l.queue) == 0 {
		l.queue = nil
	}
	if count == 0 {
		if l.senderCount--; l.senderCount == 0 {
			l.firstUpload = nil
		}
	}
	return batch
}

func (l *sendLane) takeAll() []queuedBlock {
	l.mu.Lock()
	defer l.mu.Unlock()
	queue := l.queue
	l.queue = nil
	return queue
}

func (s *Service) runSender(target *peer, lane *sendLane) {
	goroutine.GrowStack()
	for batch := lane.takeBatch(); len(batch) > 0; batch = lane.takeBatch() {
		blocks := make([]blockstore.Block, 0, len(batch))
		for _, queued := range batch {
			if block, isNeeded := queued.getBlock(); isNeeded {
				blocks = append(blocks, block)
			}
		}
		if len(blocks) == 0 {
			continue
		}
		isSubstitute, err := s.storeAtPeer(target, blocks)
		if err != nil {
			target.writeBackoff.recordFailure(s.getUptime())
		}
		if errors.Is(err, rpc.ErrTransport) {
			batch = append(batch, lane.takeAll()...)
		}
		for _, queued := range batch {
			if isSubstitute {
				s.hints.markStale(queued.bucket)
			}
			queued.recordResult(target, err)
		}
	}
}

// storeAtPeer returns once target has synced blocks and published their buckets.
func (s *Service) storeAtPeer(target *peer, blocks []blockstore.Block) (isSubstitute bool, err error) {
	if s.lifetime.Err() != nil {
		return false, errClosed
	}
	ctx, cancel := context.WithTimeout(s.lifetime, storeTimeout)
	defer cancel()
	if target == s.self {
		return s.storeLocally(ctx, blocks)
	}
	var response replicationpb.StoreResponse
	err = s.callPeer(ctx, target, storeMethod, encodeStoreRequest(target, blocks), &response)
	return response.IsSubstitute, err
}

func encodeStoreRequest(target *peer, blocks []blockstore.Block) *replicationpb.StoreRequest {
	messages := make([]replicationpb.Block, len(blocks))
	request := &replicationpb.StoreRequest{Target: target.ID[:], Blocks: make([]*replicationpb.Block, len(blocks))}
	for index := range blocks {
		block, message := &blocks[index], &messages[index]
		message.Hash, message.Data, message.Epoch, message.UseReserve = block.Hash[:], block.Data, uint32(block.Epoch), block.UseReserve
		request.Blocks[index] = message
	}
	return request
}
