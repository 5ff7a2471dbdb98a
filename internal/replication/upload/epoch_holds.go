package upload

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
)

// epochHoldTimeout is how long the Puts of an upload wait for the ring to record its hold.
const epochHoldTimeout = 2 * time.Second

// EpochHolds has the open uploads that lack local copies. The collector records their lowest epoch in the ring, and no
// collection sweeps from that epoch on while this peer is absent. It is safe for concurrent use.
type EpochHolds struct {
	// Changed is notified when a hold begins or ends.
	Changed goroutine.Signal

	mu    sync.Mutex
	holds map[*Upload]*epochHold
}

type epochHold struct {
	epoch    id.Epoch
	deadline time.Time
	// recorded is closed once the ring has the hold, and was then in ringEpoch.
	recorded  chan struct{}
	once      sync.Once
	ringEpoch id.Epoch
}

// GetLowestEpoch returns the lowest epoch of the holds, if there are any. The caller calls markRecorded with the
// ring's epoch after it has committed that.
func (h *EpochHolds) GetLowestEpoch() (lowest id.Epoch, hasHold bool, markRecorded func(ringEpoch id.Epoch)) {
	h.mu.Lock()
	defer h.mu.Unlock()
	holds := maps.Clone(h.holds)
	for _, hold := range holds {
		if !hasHold || hold.epoch < lowest {
			lowest, hasHold = hold.epoch, true
		}
	}
	return lowest, hasHold, func(ringEpoch id.Epoch) {
		for _, hold := range holds {
			hold.once.Do(func() {
				hold.ringEpoch = ringEpoch
				close(hold.recorded)
			})
		}
	}
}

// acquire returns the hold of u, whose lock the caller has.
func (h *EpochHolds) acquire(u *Upload) *epochHold {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.holds[u] == nil {
		h.holds[u] = &epochHold{epoch: u.epoch, deadline: time.Now().Add(epochHoldTimeout), recorded: make(chan struct{})}
		h.Changed.Notify()
	}
	return h.holds[u]
}

func (h *EpochHolds) release(u *Upload) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.holds[u] != nil {
		delete(h.holds, u)
		h.Changed.Notify()
	}
}

// holdEpoch precedes a block without a local copy. A collection that has not seen the hold sweeps only below the epoch
// in which the ring recorded it, so later blocks get that stamp. Without the ring the upload continues.
func (u *Upload) holdEpoch(ctx context.Context) {
	u.mu.Lock()
	if u.firstFailure != nil {
		u.mu.Unlock()
		return
	}
	u.uploader.openUploads.Store(u, nil)
	hold := u.uploader.EpochHolds.acquire(u)
	u.mu.Unlock()
	ctx, cancel := context.WithDeadline(ctx, hold.deadline)
	defer cancel()
	select {
	case <-hold.recorded:
	case <-ctx.Done():
	}
	select {
	case <-hold.recorded:
		u.mu.Lock()
		defer u.mu.Unlock()
		u.putEpoch = max(u.putEpoch, hold.ringEpoch)
	default:
	}
}
