package upload

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/replication/peers"
)

const (
	// This many peers must have answered after their hedges before the delay rises. Fewer are slow by themselves, and worth leaving.
	tailPeerCount = 3
	maxTailDelay  = time.Second
	tailHalfLife  = 30 * time.Second
)

// tailLatency is a lower bound of the hedge delay that is learned from unnecessary hedges, those whose copy was synced after
// all. A failed holder never answers, and so does not raise it. It is safe for concurrent use.
type tailLatency struct {
	mu         sync.Mutex
	delay      time.Duration // at updateTime
	updateTime time.Duration
	samples    []tailSample // since updateTime, one for each peer
}

type tailSample struct {
	peer          *peers.Peer
	latency, time time.Duration
}

// getDelay returns the bound at the uptime now.
func (t *tailLatency) getDelay(now time.Duration) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.getDelayLocked(now)
}

func (t *tailLatency) getDelayLocked(now time.Duration) time.Duration {
	return time.Duration(float64(t.delay) * math.Exp2(-float64(now-t.updateTime)/float64(tailHalfLife)))
}

// recordUnnecessaryHedge records that peer has synced a replaced copy after latency. No delay would have avoided
// the hedge of a copy that took longer than maxTailDelay, such as one at a paused peer.
func (t *tailLatency) recordUnnecessaryHedge(peer *peers.Peer, latency, now time.Duration) {
	if latency > maxTailDelay {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.samples = slices.DeleteFunc(t.samples, func(sample tailSample) bool { return sample.peer == peer || now-sample.time > 2*tailHalfLife })
	if t.samples = append(t.samples, tailSample{peer, latency, now}); len(t.samples) < tailPeerCount {
		return
	}
	for _, sample := range t.samples {
		latency = min(latency, sample.latency)
	}
	t.delay, t.updateTime, t.samples = max(t.getDelayLocked(now), min(3*latency, maxTailDelay)), now, nil
}
