package gc

import (
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// After a trial of a backup, or a restore that some peers missed, the peers of one overlay use two rings. Each ring retains
// other versions, and their blocks share the stores. So no cycle runs then, and no peer marks or sweeps for another ring.

// confirmRingID returns the ID of this peer's ring, or zero if it is unknown. It asks the ring unless the ID is expected.
func (c *Collector) confirmRingID(ctx context.Context, expected uint64) uint64 {
	if c.config.Ring.GetRingID() != expected {
		ctx, cancel := context.WithTimeout(ctx, beginTimeout/4)
		defer cancel()
		_, _, _ = c.config.Ring.Read(ctx, nil) // After an error the ID stays as it was.
	}
	return c.config.Ring.GetRingID()
}

// hasReachedEpoch reports whether this peer's ring has reached epoch. A ring that was restored from its backup is far ahead.
func (c *Collector) hasReachedEpoch(ctx context.Context, epoch id.Epoch) (isReached bool, err error) {
	if c.config.Ring.GetEpoch() < epoch {
		ctx, cancel := context.WithTimeout(ctx, beginTimeout/4)
		defer cancel()
		_, err = c.config.Ring.ReadRecords(ctx, []string{epochKey}) // It updates this peer's epoch.
	}
	return c.config.Ring.GetEpoch() >= epoch, err
}

func newOtherRingError(peerName string) error {
	return errkind.Unavailable.Errorf("nothing was deleted, because peer %s uses another ring than the coordinator, as after a trial of a backup; "+
		"stop the peers of the ring that is not to be kept", peerName)
}
