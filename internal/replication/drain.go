package replication

import (
	"context"
	"fmt"
	"time"
)

const drainPollInterval = 200 * time.Millisecond

// Drain moves every block of this peer to others, and returns once it holds none. The peer then accepts no block
// until it restarts. If Drain fails, the peer returns to normal service.
func (s *Service) Drain(ctx context.Context) error {
	s.holdings.setDraining(true)
	for {
		counts, _ := s.holdings.getStateCounts()
		heldCount := s.layout.count - counts[stateNone]
		if heldCount == 0 {
			return nil
		}
		if !sleepFor(ctx, drainPollInterval) {
			s.holdings.setDraining(false)
			return newContextError(ctx, fmt.Sprintf("drain peer %s, which still holds %d buckets", s.self.Name, heldCount))
		}
	}
}

func (h *holdings) setDraining(isDraining bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isDraining = isDraining
}
