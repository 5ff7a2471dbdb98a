package ring

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/recovery"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// applier is the queue of the goroutine that applies committed entries to the state.
type applier struct {
	wakeup   goroutine.Signal
	messages []*raftpb.Message // of type MsgStorageApply
	applied  recovery.Position
}

func (a *applier) enqueue(message *raftpb.Message) {
	a.messages = append(a.messages, message)
	a.wakeup.Notify()
}

func (r *replica) applyEntries() {
	for r.applier.wakeup.Wait(r.lifetime) {
		r.mutex.Lock()
		messages := r.applier.messages
		r.applier.messages = nil
		r.mutex.Unlock()
		for _, message := range messages {
			if err := r.applyMessage(message); err != nil {
				r.stop(fmt.Errorf("apply the Raft log: %w", err))
				return
			}
		}
	}
}

func (r *replica) applyMessage(message *raftpb.Message) (err error) {
	for i, entry := range message.Entries {
		var results []*ringpb.BatchResult
		if entry.GetType() == raftpb.EntryNormal {
			results, err = r.store.Apply(getPosition(entry), entry.Data)
		} else {
			err = r.applyMembershipChange(entry)
		}
		if err != nil {
			return err
		}
		r.metrics.appliedEntries.Inc()

		r.mutex.Lock()
		r.applier.applied = getPosition(entry)
		r.tail.RemoveApplied(r.applier.applied)
		if r.gate != nil {
			r.gate.HandleApply(entry.GetIndex())
		}
		r.finishProposalsLocked(getPosition(entry), results)
		if i == len(message.Entries)-1 {
			_ = r.node.Step(message.Responses[0]) // a local response is never refused
		}
		r.unlockAndSend()
	}
	return nil
}
