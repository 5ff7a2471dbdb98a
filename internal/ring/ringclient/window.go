package ringclient

import (
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// releaseReportDelay is how long released request IDs wait for a commit to carry them, before an empty batch does.
const releaseReportDelay = time.Second

// window allocates sequence numbers, from 1, and tracks those that are not released.
type window struct {
	last uint64
	open []uint64 // ascending
}

func (w *window) allocate() uint64 {
	w.last++
	w.open = append(w.open, w.last)
	return w.last
}

func (w *window) release(sequence uint64) {
	if i, isOpen := slices.BinarySearch(w.open, sequence); isOpen {
		w.open = slices.Delete(w.open, i, i+1)
	}
}

func (w *window) encode() *ringpb.Window {
	return &ringpb.Window{Next: w.last + 1, Open: slices.Clone(w.open)}
}

// NewRequestID implements pointer.Ring.
func (c *Client) NewRequestID() (requestID pointer.RequestID, release func()) {
	q := &c.commits
	q.mutex.Lock()
	defer q.mutex.Unlock()
	requestID = pointer.RequestID{Session: q.session, Sequence: q.operationWindow.allocate()}
	return requestID, sync.OnceFunc(func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.operationWindow.release(requestID.Sequence)
		q.hasUnreportedRelease = true
		if !q.isReportScheduled {
			q.isReportScheduled = true
			time.AfterFunc(releaseReportDelay, c.reportReleases)
		}
	})
}

func (c *Client) reportReleases() {
	q := &c.commits
	q.mutex.Lock()
	isNeeded := q.hasUnreportedRelease
	q.isReportScheduled = false
	q.mutex.Unlock()
	if isNeeded {
		c.sendBatch(c.lifetime, nil, nil) // after a failure the next batch carries the releases
	}
}
