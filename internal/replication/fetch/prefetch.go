package fetch

import (
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/swarm"
)

// maxPrefetchCount is the number of blocks with unfinished loads from which prefetches are dropped.
const maxPrefetchCount = 8192

// prediction is a load that a reader is expected to need.
type prediction struct {
	*load
	predictedNeed swarm.Need
	// isNew is set if the scheduler takes over the load. Otherwise the load has an owner, and only its priority rises.
	isNew bool
}

// Prefetch starts to load blocks or slices into the caches, which a reader needs in this order once it has read bytesAhead
// other bytes. A repetition can only raise their priority. It never waits, and drops what exceeds its limit. It reports
// whether this peer has all of them already.
func (c *Client) Prefetch(requests []blockslice.Request, bytesAhead int64) (isLocal bool) {
	var predictions []prediction
	var local []*load
	for _, request := range requests {
		distance := bytesAhead
		bytesAhead += int64(request.CountBytes())
		cached, isCached := c.Cache.DescribeInMemory(request.Hash)
		_, remainder, isAnswered := c.findInMemory(request, cached, isCached)
		if isAnswered || c.loads.countBlocks() >= maxPrefetchCount {
			continue
		}
		if !c.isLocal(remainder) {
			c.recordSlice(remainder)
			for _, l := range c.loads.joinLoads(remainder) {
				predictions = append(predictions, prediction{l, swarm.PredictNeed(distance), !l.isClaimed.Swap(true)})
			}
		} else if !c.Cache.IsInPageCache(request.Hash) && c.diskReadahead.admit(request, distance) {
			local = append(local, claimLoads(c.loads.joinLoads(remainder))...)
		}
	}
	c.swarm.addPredictions(predictions)
	if len(local) > 0 {
		go c.runLoads(c.Lifetime, local, swarm.Need{Urgency: swarm.Due})
	}
	return len(predictions) == 0
}
