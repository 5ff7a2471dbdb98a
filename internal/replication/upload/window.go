package upload

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

// This file starts the requests of the large lanes. It keeps the backlog in this process, where it has an order, and out
// of the network's queues, where it would delay every other message (journal/overload-feedback.md).

const (
	// No request starts while this many bytes are on their way to all holders, or to its own. A request that has arrived
	// and waits for its sync no longer counts, and neither does one that has made no progress for windowStallTimeout.
	maxUndeliveredBytes, maxUndeliveredBytesPerPeer = 8 << 20, 3 << 20
	windowStallTimeout                              = 500 * time.Millisecond

	// maxLargeSenderCount limits the concurrent requests with large blocks to one peer.
	maxLargeSenderCount = 8

	// A block is ordered as if it had been put later by queueDelayPerByte for each pending byte of its upload, up to
	// maxQueueDelay. So a short save overtakes a long one, and cannot starve it.
	queueDelayPerByte = 500 * time.Nanosecond
	maxQueueDelay     = 8 * time.Second
)

// insertByDueTime keeps the queue of a large lane in order.
func (l *sendLane) insertByDueTime(block queuedBlock) {
	index, _ := slices.BinarySearchFunc(l.queue, block.dueTime+1, func(queued queuedBlock, dueTime time.Duration) int {
		return cmp.Compare(queued.dueTime, dueTime)
	})
	l.queue = slices.Insert(l.queue, index, block)
}

// startLargeSendersLocked starts a request for each of the most urgent batches that fit the window.
func (uploader *Uploader) startLargeSendersLocked() {
	t := &uploader.lanes
	for t.undeliveredBytes < maxUndeliveredBytes {
		var next *sendLane
		for _, lane := range t.largeLanes {
			isReady := len(lane.queue) > 0 && lane.senderCount < maxLargeSenderCount && lane.undeliveredBytes < maxUndeliveredBytesPerPeer
			if isReady && (next == nil || lane.queue[0].dueTime < next.queue[0].dueTime) {
				next = lane
			}
		}
		if next == nil {
			return
		}
		batch, size := next.takeBatch()
		next.senderCount++
		next.undeliveredBytes += size
		t.undeliveredBytes += size
		go uploader.runLargeSender(next, batch, size)
	}
}

func (uploader *Uploader) runLargeSender(lane *sendLane, batch []queuedBlock, size int64) {
	t := &uploader.lanes
	releaseWindow := sync.OnceFunc(func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		lane.undeliveredBytes -= size
		t.undeliveredBytes -= size
		uploader.startLargeSendersLocked()
	})
	stop := uploader.Peers.AfterStall(lane.target, replicationpb.StoreMethod, windowStallTimeout, releaseWindow)
	uploader.sendBatch(lane, batch, releaseWindow)
	stop()
	releaseWindow()

	t.mu.Lock()
	defer t.mu.Unlock()
	if lane.senderCount--; lane.senderCount == 0 && len(lane.queue) == 0 {
		delete(t.byKey, lane.laneKey)
		t.largeLanes = slices.DeleteFunc(t.largeLanes, func(other *sendLane) bool { return other == lane })
	}
	uploader.startLargeSendersLocked()
}
