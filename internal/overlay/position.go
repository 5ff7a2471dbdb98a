package overlay

import (
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
)

const (
	// The interval between position checks doubles from the minimum to the maximum while they find nothing.
	minimumPositionInterval = time.Second
	maximumPositionInterval = time.Minute

	// isolatedPositionInterval is the longest interval of a node that has no usable neighbor.
	isolatedPositionInterval = 4 * time.Second

	// gatewayFanout is the number of neighbors that are told of a gateway into a separate overlay.
	gatewayFanout = 6
)

// runPositionLoop merges overlays. Probes repair a table from the tables of nodes with the same prefix, which cannot
// connect two groups with that prefix that know nothing of each other. A position check can: it routes to this
// node's own ID from elsewhere, and the node at the end of that route must know this one.
//
// A requested check leaves the schedule alone: this node's seed may be the only link to another overlay.
func (n *Node) runPositionLoop() {
	interval, scheduledCount := minimumPositionInterval, 0
	nextCheckTime := time.Now().Add(goroutine.AddJitter(interval))
	for n.positionSignal.WaitWithTimeout(n.ctx, time.Until(nextCheckTime)) {
		var addresses []string
		if time.Now().Before(nextCheckTime) {
			n.mu.Lock()
			addresses = []string{n.mu.gateway}
			n.mu.Unlock()
		} else {
			neighbors := selectRandom(n.table.listPrimaries(0), 1)
			addresses, interval = n.listSeeds(), min(2*interval, maximumPositionInterval)
			if len(neighbors) == 0 {
				interval = min(interval, isolatedPositionInterval)
			} else if scheduledCount%2 == 1 {
				addresses = []string{neighbors[0].Address}
			}
			scheduledCount++
			nextCheckTime = time.Now().Add(goroutine.AddJitter(interval))
		}
		if n.repairPosition(addresses) {
			interval = minimumPositionInterval
			if time.Until(nextCheckTime) > interval {
				nextCheckTime = time.Now().Add(interval)
			}
		}
		goroutine.Sleep(n.ctx, roundInterval)
	}
}

// requestPositionCheck schedules a position check that starts from the node at address.
func (n *Node) requestPositionCheck(address string) {
	n.mu.Lock()
	n.mu.gateway = address
	n.mu.Unlock()
	n.positionSignal.Notify()
}

// repairPosition runs a position check from one of addresses, and reports whether this node was missing.
func (n *Node) repairPosition(addresses []string) bool {
	if n.isRefusing.Load() {
		return false
	}
	gateway, err := n.findGateway(n.ctx, addresses)
	if err != nil {
		return false
	}
	if n.config.IsLeaf {
		_ = n.attachLeaf(n.ctx, gateway) // The next check follows a failure.
		return false
	}
	surrogate, wasKnown, err := n.findSurrogate(n.ctx, gateway)
	if err != nil || wasKnown {
		return false
	}
	n.metrics.positionErrors.Inc()
	// The surrogate's overlay may lack this node's neighbors too. Each one that is missing tells further ones.
	neighbors := selectRandom(n.table.listPrimaries(0), gatewayFanout)
	if _, err := n.exchangeWith(n.ctx, surrogate, &overlaypb.ProbeRequest{Gateway: n.self.Address}); err != nil {
		return false
	}
	n.table.queueRowProbes(surrogate.ID)
	goroutine.RunInParallel(neighbors, func(neighbor *member) {
		_, _ = n.exchangeWith(n.ctx, neighbor, &overlaypb.ProbeRequest{Gateway: surrogate.Address}) // records its outcome
	})
	return true
}
