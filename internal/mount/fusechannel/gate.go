package fusechannel

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/goroutine"
)

// A hand-over needs an instant at which no change is half made. A running change can depend on READs and WRITEs, which hold
// the locks of pages, so the gate closes in two steps. A request that it holds back is in its slot or in the kernel's queue,
// where the next process finds it.

const gatePollInterval = 200 * time.Microsecond

type gateLevel int32

const (
	gateOpen gateLevel = iota
	// gateHoldsChanges admits only queries and WRITEs.
	gateHoldsChanges
	// gateHoldsAll receives no request.
	gateHoldsAll
	// gateFrozen sends no reply either, because the peer's services are stopping. The next process gets every request.
	gateFrozen
)

type gate struct {
	level atomic.Int32
	// activeCount has the readers that are receiving a request or handling a WRITE, and changeCount those that handle another change.
	activeCount, changeCount atomic.Int32

	mu sync.Mutex
	// changed, if not nil, is closed at the next change of level.
	changed chan struct{}
}

func (g *gate) hasReached(level gateLevel) bool { return gateLevel(g.level.Load()) >= level }

func (g *gate) setLevel(level gateLevel) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.level.Store(int32(level)); g.changed != nil {
		close(g.changed)
		g.changed = nil
	}
}

func (g *gate) waitUntilBelow(level gateLevel) {
	for g.hasReached(level) {
		g.mu.Lock()
		if g.changed == nil {
			g.changed = make(chan struct{})
		}
		changed, isReached := g.changed, g.hasReached(level)
		g.mu.Unlock()
		if isReached {
			<-changed
		}
	}
}

func (g *gate) waitWhileFrozen() { g.waitUntilBelow(gateFrozen) }

// readUnlessFrozen counts the request that it returns in activeCount.
func (r *reader) readUnlessFrozen(remainder []byte) (length int, err error) {
	g := &r.gate
	if g.activeCount.Add(1); g.hasReached(gateHoldsAll) {
		g.activeCount.Add(-1)
		g.waitUntilBelow(gateHoldsAll)
		return 0, unix.EINTR
	}
	if length, err = readDevice(r.device, r.slot.Data, remainder); err != nil {
		g.activeCount.Add(-1)
	}
	return length, err
}

// admitRequest waits until the gate lets a request start. It returns the counter in which the request then counts, or nil.
func (c *Channel) admitRequest(header *fuse.InHeader) *atomic.Int32 {
	g := &c.gate
	if header.Opcode == opcodeWrite || header.Length > smallMessageBytes { // The slot may not hold it.
		return &g.activeCount
	}
	if g.activeCount.Add(-1); isQuery(header) {
		return nil
	}
	if c.BeginChange(); isOpenForReading(header) {
		c.EndChange()
		return nil
	}
	return &g.changeCount
}

// EndChange lets the handler of a change wait for long, in a state from which the next process can repeat its request.
// BeginChange must follow.
func (c *Channel) EndChange() { c.gate.changeCount.Add(-1) }

// BeginChange waits until the gate admits changes.
func (c *Channel) BeginChange() {
	g := &c.gate
	for g.changeCount.Add(1); g.hasReached(gateHoldsChanges); g.changeCount.Add(1) {
		g.changeCount.Add(-1)
		c.EnsureReader()
		g.waitUntilBelow(gateHoldsChanges)
	}
}

// Pause returns once no request that changes anything is running, and holds back all further ones until Unpause. After an
// error the channel is not paused.
func (c *Channel) Pause(ctx context.Context) error {
	g := &c.gate
	waitForZero := func(counter *atomic.Int32) error {
		for counter.Load() != 0 {
			if !goroutine.Sleep(ctx, gatePollInterval) {
				c.Unpause()
				return fmt.Errorf("%d calls that change the mount are still running", max(counter.Load(), 1))
			}
		}
		return nil
	}
	if c.isStopping.Load() {
		return errors.New("the mount is stopping")
	}
	g.setLevel(gateHoldsChanges)
	if err := waitForZero(&g.changeCount); err != nil {
		return err
	}
	g.setLevel(gateHoldsAll)
	return waitForZero(&g.activeCount)
}

// Unpause admits all requests again, also after Resume.
func (c *Channel) Unpause() { c.gate.setLevel(gateOpen) }
