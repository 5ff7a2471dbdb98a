package archive

import (
	"context"
	"fmt"
	"time"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	drainPollInterval = 200 * time.Millisecond
	// drainCensusInterval repeats the request for new holders, in case the coordinator has changed.
	drainCensusInterval = 5 * time.Second
	// drainRecordTimeout ends the wait for a coordinator of an earlier release, which records no drain.
	drainRecordTimeout = 20 * time.Second
)

// Drain gives up this peer's slots, and returns once other peers have replaced its fragments. It does not wait if the
// cluster is too small or too full, because fragments are computed again once it has space. It fails if the fragments
// have to wait for absent peers. The peer then accepts no fragment until it restarts or CancelDrain is called.
func (s *Service) Drain(ctx context.Context) error {
	s.holder.isDraining.Store(true)
	for startTime, nextCensusTime := time.Now(), time.Now(); ; {
		if err := s.peer.Store.GetDiskFailure(); err != nil {
			return fmt.Errorf("cannot drain peer %s; stop it, and the others replace its data: %w", s.peer.self.Name, err)
		}
		current := s.peer.views.get()
		// The plan must learn of the drain, or this peer would later count as switched off.
		isRecorded := current.plan.Code.Width == 0 || current.plan.IsDraining(s.peer.self.ID) || time.Since(startTime) > drainRecordTimeout
		switch state := current.findings.GetState(); {
		case !isRecorded:
		case s.peer.fragments.GetPrefixMask(0) == 0 || state == archivepb.State_STATE_TOO_SMALL || state == archivepb.State_STATE_TOO_FULL:
			return nil
		case state == archivepb.State_STATE_PEERS_ABSENT || current.isMoveBlocked():
			return errkind.Unavailable.Errorf("cannot drain peer %s: too few peers are running to take its %d bytes of fragments; "+
				"start the absent peers, or revoke those that will not return", s.peer.self.Name, s.peer.fragments.GetDiskBytes())
		}
		if !time.Now().Before(nextCensusTime) && (!isRecorded || current.findings.GetDrainingGroups() == 0) {
			nextCensusTime = time.Now().Add(drainCensusInterval)
			_ = s.coordinator.takeOver(ctx, false) // the coordinator's next census has the same effect
		}
		if !goroutine.Sleep(ctx, drainPollInterval) {
			return errkind.Unavailable.Errorf("drain peer %s, which still has %d bytes of fragments: %w", s.peer.self.Name, s.peer.fragments.GetDiskBytes(), ctx.Err())
		}
	}
}

// isMoveBlocked reports whether a group has a slot that no peer can take, and too few holders to give up its fragments.
func (v *view) isMoveBlocked() bool {
	for group := range v.plan.Groups {
		if v.plan.CountVacancies(group) > 0 && v.countPresentHolders(group) < v.plan.Code.GetSafeCount() {
			return true
		}
	}
	return false
}

// CancelDrain lets the peer take slots again.
func (s *Service) CancelDrain() { s.holder.isDraining.Store(false) }
