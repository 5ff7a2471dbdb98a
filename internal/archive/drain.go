package archive

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	drainPollInterval = 200 * time.Millisecond
	// drainCensusInterval repeats the request for new holders, in case the coordinator has changed.
	drainCensusInterval = 5 * time.Second
)

// Drain gives up this peer's slots, and returns once other peers have replaced its fragments. It does not wait if the
// cluster is too small, too full or short of peers, because fragments are computed again once it can. The peer then accepts no fragment until it
// restarts or CancelDrain is called.
func (s *Service) Drain(ctx context.Context) error {
	s.holder.isDraining.Store(true)
	for nextCensusTime := time.Now(); s.peer.fragments.GetPrefixMask(0) != 0; {
		if !time.Now().Before(nextCensusTime) && s.peer.views.get().findings.GetDrainingGroups() == 0 {
			nextCensusTime = time.Now().Add(drainCensusInterval)
			_ = s.coordinator.takeOver(ctx, false) // the coordinator's next census has the same effect
		}
		if state := s.peer.views.get().findings.GetState(); state != archivepb.State_STATE_ACTIVE && state != archivepb.State_STATE_STARTING || s.peer.views.get().plan.IsShortage() {
			return nil
		}
		if !goroutine.Sleep(ctx, drainPollInterval) {
			return errkind.Unavailable.Errorf("drain peer %s, which still has %d bytes of fragments: %w", s.peer.self.Name, s.peer.fragments.GetDiskBytes(), ctx.Err())
		}
	}
	return nil
}

// CancelDrain lets the peer take slots again.
func (s *Service) CancelDrain() { s.holder.isDraining.Store(false) }
