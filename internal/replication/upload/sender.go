package upload

import (
	"errors"
	"sync"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/replication/peers"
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
	// maxUncorkedSenderCount lets the blocks of a transaction pass a request with the same save's last data block.
	maxUncorkedSenderCount = 2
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

// laneTable has the lanes that have a sender.
type laneTable struct {
	mu    sync.Mutex // also guards the lanes
	byKey map[laneKey]*sendLane
	// heldLanes has, for each upload that is being uncorked, the lanes that are to get a sender afterwards.
	heldLanes map[*Upload][]laneKey
}

type laneKey struct {
	target *peers.Peer
	lane   int
}

// sendLane is a queue of blocks for one peer. maxUploadingBytes bounds it.
type sendLane struct {
	queue       []queuedBlock
	senderCount int
}

type queuedBlock struct {
	*outgoingBlock
	cost int64
}

// enqueueBlock queues block, whose lock the caller holds, for target.
func (uploader *Uploader) enqueueBlock(target *peers.Peer, block *outgoingBlock) {
	uploader.lanes.mu.Lock()
	defer uploader.lanes.mu.Unlock()
	key := laneKey{target, block.lane}
	lane := uploader.lanes.byKey[key]
	if lane == nil {
		lane = new(sendLane)
		uploader.lanes.byKey[key] = lane
	}
	lane.queue = append(lane.queue, queuedBlock{block, getBudgetCost(block.block.Data)})
	if held, isHeld := uploader.lanes.heldLanes[block.upload]; isHeld {
		uploader.lanes.heldLanes[block.upload] = append(held, key)
	} else if lane.senderCount < maxSenderCounts[block.lane] {
		lane.senderCount++
		go uploader.runSender(key)
	}
}

// holdSenders makes the blocks of upload start no sender until release.
func (uploader *Uploader) holdSenders(upload *Upload) (release func()) {
	t := &uploader.lanes
	t.mu.Lock()
	defer t.mu.Unlock()
	t.heldLanes[upload] = nil
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		isStarted := map[laneKey]bool{}
		for _, key := range t.heldLanes[upload] {
			if lane := t.byKey[key]; !isStarted[key] && lane != nil && len(lane.queue) > 0 && lane.senderCount < max(maxUncorkedSenderCount, maxSenderCounts[key.lane]) {
				lane.senderCount, isStarted[key] = lane.senderCount+1, true
				go uploader.runSender(key)
			}
		}
		delete(t.heldLanes, upload)
	}
}

// takeBatch removes blocks from the head of the queue. If there are none, the calling sender must exit.
func (t *laneTable) takeBatch(key laneKey) []queuedBlock {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.byKey[key]
	count := 0
	for size := int64(0); count < len(l.queue) && size < replicationpb.MaxBatchBytes; count++ {
		size += l.queue[count].cost
	}
	batch := l.queue[:count:count]
	if l.queue = l.queue[count:]; len(l.queue) == 0 {
		l.queue = nil
	}
	if count == 0 {
		if l.senderCount--; l.senderCount == 0 {
			delete(t.byKey, key)
		}
	}
	return batch
}

func (t *laneTable) takeAll(key laneKey) []queuedBlock {
	t.mu.Lock()
	defer t.mu.Unlock()
	l := t.byKey[key]
	queue := l.queue
	l.queue = nil
	return queue
}

func (uploader *Uploader) runSender(key laneKey) {
	target := key.target
	goroutine.GrowStack()
	for batch := uploader.lanes.takeBatch(key); len(batch) > 0; batch = uploader.lanes.takeBatch(key) {
		blocks := make([]blockstore.Block, 0, len(batch))
		receipts := map[receipt.Ticket]receipt.Copies{}
		token := uploader.Replicas.GetUploadToken()
		for _, queued := range batch {
			block, copyBit, isNeeded := queued.getBlock(target)
			if isNeeded {
				blocks = append(blocks, block)
			}
			if copyBit != 0 {
				receipts[queued.ticket] |= copyBit
			}
		}
		if len(blocks) == 0 {
			continue
		}
		isSubstitute, err := uploader.Replicas.StoreWithReceipts(target, blocks, token, receipts)
		if err != nil {
			target.WriteBackoff.RecordFailure(uploader.Peers.GetUptime())
		}
		if errors.Is(err, rpc.ErrTransport) {
			batch = append(batch, uploader.lanes.takeAll(key)...)
		}
		for _, queued := range batch {
			if isSubstitute {
				uploader.Locator.MarkStale(queued.bucket)
			}
			queued.recordResult(target, isSubstitute, err)
		}
	}
}
