package fusechannel

import (
	"sync/atomic"
	"time"
)

const watchdogInterval = 2 * time.Millisecond

// watchdog notices that every reader is blocked in a handler. It has no timer while the mount is idle.
type watchdog struct {
	hasNewRequest atomic.Bool
	wakeUp        chan struct{}
}

func (w *watchdog) recordRequest() {
	if !w.hasNewRequest.Load() && !w.hasNewRequest.Swap(true) {
		w.wakeUp <- struct{}{} // The channel was emptied before the flag was cleared.
	}
}

func (c *Channel) runWatchdog() {
	for w := &c.watchdog; ; {
		select {
		case <-c.stopped:
			return
		case <-w.wakeUp:
		}
		w.hasNewRequest.Store(false)
		time.Sleep(watchdogInterval)
		if !w.hasNewRequest.Load() {
			c.EnsureReader()
		}
	}
}
