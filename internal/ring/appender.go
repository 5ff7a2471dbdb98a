package ring

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/raftlog"
	"github.com/pumalo/pumalo/internal/ring/recovery"
)

// appender is the queue of the goroutine that owns the log. Everything queued during one sync shares the next.
type appender struct {
	wakeup       goroutine.Signal
	messages     []*raftpb.Message // of type MsgStorageAppend
	callbacks    []func()
	isWriting    bool
	writingTicks int // since the current write began
	synced       recovery.Position
}

func (a *appender) enqueue(message *raftpb.Message) {
	a.messages = append(a.messages, message)
	a.wakeup.Notify()
}

// runWithLog calls use on the appender, after everything that the replica has done so far is durable.
func (r *replica) runWithLog(ctx context.Context, use func(*raftlog.Log)) error {
	done := make(chan struct{})
	r.mutex.Lock()
	r.appender.callbacks = append(r.appender.callbacks, func() {
		use(r.log)
		close(done)
	})
	r.mutex.Unlock()
	r.appender.wakeup.Notify()
	if err := r.waitUntilClosed(ctx, done); err != nil {
		return errkind.Unavailable.Errorf("wait for the log of ring member %s: %w", r.config.Name, err)
	}
	return nil
}

func (r *replica) appendEntries() {
	logState := r.log.GetState()
	for r.appender.wakeup.Notify(); r.appender.wakeup.Wait(r.lifetime); {
		r.mutex.Lock()
		messages, callbacks, isVerified := r.appender.messages, r.appender.callbacks, r.isVerified
		r.appender.messages, r.appender.callbacks, r.appender.isWriting = nil, nil, true
		logState.Fence, logState.IsDamaged = r.fence, r.isDamaged
		r.mutex.Unlock()

		var entries []*raftpb.Entry
		for _, message := range messages {
			entries = mergeEntries(entries, message.Entries)
			if message.GetTerm() != 0 {
				logState.Term, logState.Vote, logState.Commit = message.GetTerm(), message.GetVote(), message.GetCommit()
			}
		}
		startTime := time.Now()
		if err := r.writeLog(entries, logState, isVerified); err != nil {
			r.stop(fmt.Errorf("write the Raft log: %w", err))
			return
		}
		writeTime := time.Since(startTime)
		for _, callback := range callbacks {
			callback()
		}
		r.finishAppend(messages, writeTime)
	}
	if errors.Is(context.Cause(r.lifetime), errShutDown) && logState.Commit > r.log.GetState().Commit {
		if err := r.log.Append(nil, logState); err != nil {
			r.config.Logger.Warn("ring member cannot store its commit index", "error", err)
		}
	}
}

// mergeEntries appends later to entries, replacing any that it overlaps.
func mergeEntries(entries, later []*raftpb.Entry) []*raftpb.Entry {
	for len(entries) > 0 && len(later) > 0 && entries[len(entries)-1].GetIndex() >= later[0].GetIndex() {
		entries = entries[:len(entries)-1]
	}
	return append(entries, later...)
}

func (r *replica) writeLog(entries []*raftpb.Entry, logState raftlog.State, isVerified bool) error {
	stored := r.log.GetState()
	stored.Commit = logState.Commit // by itself the commit index is not worth a sync; the next tick stores it
	if len(entries) > 0 || stored != logState {
		startTime := time.Now()
		if err := r.log.Append(entries, logState); err != nil {
			return err
		}
		r.metrics.syncSeconds.Observe(time.Since(startTime).Seconds())
	}
	if next := newMark(r.log); isVerified && next != r.lastMark {
		r.lastMark = next
		return r.markFile.write(next)
	}
	return nil
}

// finishAppend releases the acknowledgements and votes that waited for messages to be durable.
func (r *replica) finishAppend(messages []*raftpb.Message, writeTime time.Duration) {
	r.mutex.Lock()
	defer r.unlockAndSend()
	r.appender.isWriting, r.appender.writingTicks = false, 0
	if synced := r.log.GetLast(); synced != r.appender.synced {
		r.appender.synced = synced
		r.comparison.syncTime, r.comparison.syncCount = r.comparison.syncTime+writeTime, r.comparison.syncCount+1
		r.announceSyncLocked()
	}
	if r.isDamaged && r.isVerified && !r.log.GetLast().IsBefore(r.fence.Floor) {
		r.isDamaged = false
		r.appender.wakeup.Notify()
	}
	for _, message := range messages {
		for _, response := range message.Responses {
			if response.GetTo() == r.memberID {
				r.stepLocked(response)
			} else {
				r.enqueueOutgoingLocked(response)
			}
		}
	}
}
