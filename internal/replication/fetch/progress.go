package fetch

import (
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

// A request that is older than liveRequestAge has outlasted the transport's timeouts, so its peer is slow but alive.
const liveRequestAge = 6 * time.Second

// sentRequest is a request for a block that is in flight.
type sentRequest struct {
	source    *peers.Peer
	startTime time.Duration // an uptime
}

func (p *fetchProgress) beginRequest(request sentRequest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.requests = append(p.requests, request)
}

func (p *fetchProgress) endRequest(request sentRequest) {
	p.mu.Lock()
	defer p.mu.Unlock()
	index := slices.Index(p.requests, request)
	p.requests = slices.Delete(p.requests, index, index+1)
}

func (p *fetchProgress) hasLiveRequest(now time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.requests) > 0 && now-p.requests[0].startTime > liveRequestAge
}

// isIdle reports whether no request to a holder is in flight.
func (p *fetchProgress) isIdle() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.requests) == 0
}

// updateProgressTime returns the latest uptime at which any of its calls has seen a request advance, or zero. Sending a
// request is no progress, and neither is waiting for a holder that has lacked the block before.
func (p *fetchProgress) updateProgressTime() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, request := range p.requests {
		progressTime := request.source.GetProgressTime(replicationpb.FetchMethod, request.startTime)
		if progressTime > request.startTime && !slices.Contains(p.deniedBy, request.source) {
			p.progressTime = max(p.progressTime, progressTime)
		}
	}
	return p.progressTime
}
