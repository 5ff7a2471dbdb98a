package fetch

import (
	"cmp"
	"context"
	"encoding/binary"
	"time"

	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// A block is requested from the holder that should answer first. That avoids new connections, slow machines, and the queues
// behind this peer's own large requests.

const (
	// maxSmallResponseBytes is the size of the largest response whose latency is mostly the holder's.
	maxSmallResponseBytes = 64 << 10
	// A holder that has never answered counts as unknownFactor times the typical latency. A dial costs twice that, but only once.
	// A tile counts it as dialFactor, and leaves it to the background.
	unknownFactor, dialFactor = 2, 6
	// backlogLength is the number of requests that a backlogged connection counts as.
	backlogLength = 4
	// maxHolderCost is above every result of getHolderCost.
	maxHolderCost = 1 << 24
)

func isTileRequest(request *replicationpb.FetchRequest) bool {
	return replicationpb.FetchMode(request.Mode) == replicationpb.ModeAwaited && len(request.LeafSets) > 0
}

// callHolder is callFetch that records the latency of holder. Concurrent updates may lose a sample.
func (c *Client) callHolder(ctx context.Context, holder *peers.Peer, request *replicationpb.FetchRequest, scope *rpc.ResponseScope,
) (*replicationpb.FetchResponse, error) {
	startTime := c.Peers.GetUptime()
	response, err := c.callFetch(ctx, holder, request, scope)
	latency, size := min(c.Peers.GetUptime()-startTime, time.Second), 0
	for _, result := range response.GetResults() {
		size += len(result.Data)
	}
	switch mean, typical := time.Duration(holder.ReadLatency.Load()), time.Duration(c.typicalLatency.Load()); {
	case err != nil && (mean == 0 || latency < mean):
	case mean == 0:
		c.typicalLatency.CompareAndSwap(0, int64(latency))
		holder.ReadLatency.Store(int64(max(min(latency, cmp.Or(typical, latency)), 1))) // It may have included a dial.
	case size <= maxSmallResponseBytes:
		holder.ReadLatency.Store(int64(mean + (latency-mean)/4))
		c.typicalLatency.Store(int64(typical + (latency-typical)/16))
	}
	if err == nil && isTileRequest(request) {
		c.metrics.awaitedSlices.Inc()
		c.metrics.awaitedSliceSeconds.Add(latency.Seconds())
		c.swarm.recordTileLatency(latency)
	}
	return response, err
}

// getHolderCost orders the holders of f that are otherwise equal. All readers order those in other zones alike, so that one
// holder knows whether the block has entered their zone.
func (c *Client) getHolderCost(holder *peers.Peer, f *fetch, openBatch *fetchBatch) int {
	if hash := f.Hash; holder.Zone != c.Peers.Self.Zone {
		return int(binary.LittleEndian.Uint32(holder.ID[len(holder.ID)-4:])^binary.LittleEndian.Uint32(hash[len(hash)-4:])) % maxHolderCost
	}
	typical := time.Duration(cmp.Or(c.typicalLatency.Load(), int64(time.Millisecond)))
	latency, queueLength := cmp.Or(time.Duration(holder.ReadLatency.Load()), unknownFactor*typical), int(holder.PendingReadCount.Load())
	if f.isAwaitedSlice() && !c.Peers.IsConnected(holder) {
		queueLength += dialFactor - unknownFactor
	}
	if c.Peers.IsBacklogged(holder) {
		queueLength += backlogLength
	}
	if openBatch != nil {
		queueLength += len(openBatch.fetches) / 2
	}
	return min(int((latency + time.Duration(queueLength)*typical).Microseconds()), maxHolderCost-1)
}

func (f *fetch) isAwaitedSlice() bool { return f.mode == replicationpb.ModeAwaited && !f.IsWhole() }

// connectPastSlowHolder dials another holder of the slice f in the background, if the best one so far is slow.
func (c *Client) connectPastSlowHolder(f *fetch, best *peers.Peer) {
	if !f.isAwaitedSlice() || best == nil || best.ReadLatency.Load() <= unknownFactor*c.typicalLatency.Load() {
		return
	}
	for _, holder := range c.Locator.GetLocations(c.Layout.GetBucket(f.Hash)) {
		if holder.Peer != best && holder.Zone == c.Peers.Self.Zone && !holder.IsKnownToBeDown() && !c.Peers.IsConnected(holder.Peer) {
			c.startDial(holder.Peer)
			return
		}
	}
}
