package replication

import (
	"context"
	"fmt"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
)

const drainPollInterval = 200 * time.Millisecond

// Drain moves every block of this peer to others, and returns once it holds none. The peer then accepts no block
// until it restarts. If Drain fails, the peer returns to normal service.
func (s *Service) Drain(ctx context.Context) error {
	if err := s.checkDrainable(ctx); err != nil {
		return err
	}
	s.holdings.setDraining(true)
	for {
		counts, _ := s.holdings.getStateCounts()
		heldCount := s.layout.count - counts[stateNone]
		if heldCount == 0 {
			return s.syncPublications(ctx, s.layout.listBuckets())
		}
		if !goroutine.Sleep(ctx, drainPollInterval) {
			s.holdings.setDraining(false)
			return newContextError(ctx, fmt.Sprintf("drain peer %s, which still holds %d buckets", s.self.Name, heldCount))
		}
	}
}

// checkDrainable refuses a drain that could never finish.
func (s *Service) checkDrainable(ctx context.Context) error {
	status, err := s.GetClusterStatus(ctx)
	if err != nil || status.BucketCount == 0 {
		return err
	}
	var others []*peer
	var freeBytes int64
	for _, other := range status.Peers {
		if other.Contact.ID != s.self.ID && !other.IsDraining {
			others, freeBytes = append(others, s.getPeer(other.Contact)), freeBytes+other.FreeBytes
		}
	}
	if count := s.countCopies(others); count < CopyCount {
		return errkind.Unavailable.Errorf("cannot drain peer %s: %d other machines are reachable, and %d are required; add a peer first",
			s.self.Name, count, CopyCount)
	}
	if liveBytes := s.config.Store.GetUsage().LiveBytes; freeBytes < liveBytes {
		return errkind.NoSpace.Errorf("cannot drain peer %s: it stores %d bytes, and the other peers have %d bytes free", s.self.Name, liveBytes, freeBytes)
	}
	return nil
}

func (h *holdings) setDraining(isDraining bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isDraining = isDraining
	h.changeSignal.Notify()
}
