package filelock

import (
	"time"

	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
	"github.com/pumalo/pumalo/internal/pointer"
)

// request is one call of a Client. One of type Unlock only waits until the ring has the file's current locks and
// waiters. The fields from queueCommit on are guarded by Client.mu.
type request struct {
	Lock
	canWait bool
	// holdsOtherLock marks a waiting fcntl request whose owner has a lock on another file.
	holdsOtherLock bool
	deadline       time.Time // zero: none
	sequence       uint64    // the order of arrival on this peer

	queueCommit pointer.Commit // zero until the request has its position in the queue
	// Since precedingTime, only waiters have blocked the request, and the first was queued at precedingIndex.
	precedingIndex uint64
	precedingTime  time.Time

	isFinished bool
	session    *Session
	err        error
	done       chan struct{}
}

func (r *request) isQueued() bool { return r.queueCommit.Index != 0 }

func (r *request) encodeWaiter(session string) *filelockpb.Waiter {
	waiter := &filelockpb.Waiter{Lock: r.encode(session), ExcludesOtherCaches: r.ExcludesOtherCaches}
	if r.isQueued() {
		waiter.CommitIndex, waiter.CommitUnixNano = uint64(r.queueCommit.Index), r.queueCommit.Time.UnixNano()
	}
	return waiter
}

// finishLocked sets the result, unless the request has one.
func (r *request) finishLocked(session *Session, err error) {
	if !r.isFinished {
		r.isFinished, r.session, r.err = true, session, err
		close(r.done)
	}
}
