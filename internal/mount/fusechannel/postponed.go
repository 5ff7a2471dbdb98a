package fusechannel

import "sync/atomic"

// After a reply the reader is idle for as long as its caller needs to wake, which is several times a lookup's handler. Work that the
// reply does not depend on is therefore done then (journal/fuse-round-trip.md).

// postponedWork is a hash table without chaining, by request ID.
type postponedWork [251]atomic.Pointer[func()]

func (w *postponedWork) getElement(requestID uint64) *atomic.Pointer[func()] {
	return &w[requestID%uint64(len(w))]
}

// Postpone runs work once: usually after the reply to the request with requestID, before its reader receives another. It can also
// run at once, or on another reader. work must not block.
func (c *Channel) Postpone(requestID uint64, work func()) {
	if !c.postponed.getElement(requestID).CompareAndSwap(nil, &work) {
		work()
	}
}

func (c *Channel) runPostponed(requestID uint64) {
	if element := c.postponed.getElement(requestID); element.Load() != nil {
		if work := element.Swap(nil); work != nil {
			(*work)()
		}
	}
}
