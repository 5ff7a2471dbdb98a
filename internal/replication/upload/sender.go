package upload

import (
	"errors"
	"sync"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicas"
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
	// maxSmallSenderCount limits the concurrent requests with small blocks to one peer. Blocks that arrive beyond it form
	// batches. A second request would only wait for the first one's sync (journal/save-path.md).
	maxSmallSenderCount = 1
	// maxUncorkedSenderCount lets the blocks of a transaction pass a request with the same save's last data block.
	maxUncorkedSenderCount = 2
)

func getLane(data []byte) int {
	if len(data) <= smallBlockLimit {
		return smallLane
	}
	return largeLane
}

// laneTable has the lanes that have a block or a sender.
type laneTable struct {
	mu    sync.Mutex // also guards the lanes
	byKey map[laneKey]*sendLane
	// heldLanes has, for each upload that is being uncorked, the lanes that are to get a sender afterwards.
	heldLanes map[*Upload][]laneKey

	largeLanes       []*sendLane
	undeliveredBytes int64 // their sum
}

type laneKey struct {
	target *peers.Peer
	lane   int
}

// sendLane is a queue of blocks for one peer. maxUploadingBytes bounds it.
type sendLane struct {
	laneKey
	queue            []queuedBlock
	senderCount      int
	undeliveredBytes int64 // see maxUndeliveredBytes
}

type queuedBlock struct {
	*outgoingBlock
	cost int64
}

// enqueueBlock queues block, whose lock the caller holds, for target.
func (uploader *Uploader) enqueueBlock(target *peers.Peer, block *outgoingBlock) {
	t := &uploader.lanes
	t.mu.Lock()
	defer t.mu.Unlock()
	key := laneKey{target, block.lane}
	lane := t.byKey[key]
	if lane == nil {
		lane = &sendLane{laneKey: key}
		if t.byKey[key] = lane; key.lane == largeLane {
			t.largeLanes = append(t.largeLanes, lane)
		}
	}
	if queued := (queuedBlock{block, getBudgetCost(block.block.Data)}); key.lane == largeLane {
		lane.insertByDueTime(queued)
	} else {
		lane.queue = append(lane.queue, queued)
	}
	if held, isHeld := t.heldLanes[block.upload]; isHeld {
		t.heldLanes[block.upload] = append(held, key)
	} else {
		uploader.startSenderLocked(lane, maxSmallSenderCount)
	}
}

// startSenderLocked starts a sender for lane if its limit allows one. smallLimit is that of a small lane.
func (uploader *Uploader) startSenderLocked(lane *sendLane, smallLimit int) {
	if lane.lane == largeLane {
		uploader.startLargeSendersLocked()
	} else if lane.senderCount < smallLimit {
		lane.senderCount++
		go uploader.runSmallSender(lane)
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
			if lane := t.byKey[key]; !isStarted[key] && lane != nil && len(lane.queue) > 0 {
				isStarted[key] = true
				uploader.startSenderLocked(lane, maxUncorkedSenderCount)
			}
		}
		delete(t.heldLanes, upload)
	}
}

// takeBatch removes the blocks of one request from the head of the queue.
func (l *sendLane) takeBatch() (batch []queuedBlock, size int64) {
	count := 0
	for ; count < len(l.queue) && size < replicationpb.MaxBatchBytes; count++ {
		size += l.queue[count].cost
	}
	batch = l.queue[:count:count]
	if l.queue = l.queue[count:]; len(l.queue) == 0 {
		l.queue = nil
	}
	return batch, size
}

// takeSmallBatch returns the blocks of the next request. If there are none, the calling sender must exit.
func (t *laneTable) takeSmallBatch(lane *sendLane) []queuedBlock {
	t.mu.Lock()
	defer t.mu.Unlock()
	batch, _ := lane.takeBatch()
	if len(batch) == 0 {
		if lane.senderCount--; lane.senderCount == 0 {
			delete(t.byKey, lane.laneKey)
		}
	}
	return batch
}

func (t *laneTable) takeAll(lane *sendLane) []queuedBlock {
	t.mu.Lock()
	defer t.mu.Unlock()
	queue := lane.queue
	lane.queue = nil
	return queue
}

func (uploader *Uploader) runSmallSender(lane *sendLane) {
	for batch := uploader.lanes.takeSmallBatch(lane); len(batch) > 0; batch = uploader.lanes.takeSmallBatch(lane) {
		uploader.sendBatch(lane, batch, nil)
	}
}

// sendBatch makes one request, and reports its result to the blocks. See replicas.StoreOptions for onDelivery.
func (uploader *Uploader) sendBatch(lane *sendLane, batch []queuedBlock, onDelivery func()) {
	target := lane.target
	goroutine.GrowStack()
	blocks := make([]blockstore.Block, 0, len(batch))
	options := replicas.StoreOptions{Receipts: map[receipt.Ticket]receipt.Copies{}, OnDelivery: onDelivery, RequiresMember: true}
	token := uploader.Replicas.GetUploadToken()
	for _, queued := range batch {
		block, attempt, isNeeded := queued.beginCopy(target)
		if isNeeded {
			blocks, options.RequiresMember = append(blocks, block), options.RequiresMember && attempt.requiresMember
		}
		if options.IsSource = options.IsSource || attempt.isSource; attempt.copyBit != 0 {
			options.Receipts[queued.ticket] |= attempt.copyBit
		}
	}
	if len(blocks) == 0 {
		return
	}
	if delivered := batch; options.IsSource {
		options.OnDelivery = func() {
			onDelivery()
			go uploader.startIndirectStores(target, delivered)
		}
	}
	if lane.lane == smallLane || len(blocks) == 1 && len(blocks[0].Data) <= maxSteeredBlockSize {
		defer uploader.measureStore(target)()
	}
	isSubstitute, err := uploader.Replicas.StoreWithOptions(target, blocks, token, options)
	if errors.Is(err, rpc.ErrTransport) {
		batch = append(batch, uploader.lanes.takeAll(lane)...)
	}
	if err == nil && options.IsSource {
		uploader.startIndirectStores(target, batch) // unless the report of the delivery has done so
	} else if err != nil && lane.lane == largeLane {
		for _, queued := range batch {
			queued.abandonSource(target)
		}
	}
	uploader.lateTargets.Delete(target)
	if errors.Is(err, replicas.ErrNotMember) {
		for _, queued := range batch {
			go queued.relocateCopy(target)
		}
		return
	}
	if err != nil {
		target.WriteBackoff.RecordFailure(uploader.Peers.GetUptime())
	}
	for _, queued := range batch {
		queued.recordResult(target, isSubstitute, err)
	}
}
