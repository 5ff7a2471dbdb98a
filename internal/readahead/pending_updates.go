package readahead

import "github.com/pumalo/pumalo/internal/spinmutex"

// maxPendingUpdateCount bounds the updates that wait for a task's lock. Further calls wait themselves.
const maxPendingUpdateCount = 1024

// pendingUpdates are the records of calls that found their task's lock held, usually by the planner. A call that needs nothing
// from the network does not wait for that lock, since a sleep and a wake-up take many times as long as the call.
type pendingUpdates struct {
	mu      spinmutex.Mutex
	updates []func(*task)
}

func (p *pendingUpdates) tryAdd(update func(*task)) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	hasRoom := len(p.updates) < maxPendingUpdateCount
	if hasRoom {
		p.updates = append(p.updates, update)
	}
	return hasRoom
}

func (p *pendingUpdates) takeAll() (updates []func(*task)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	updates, p.updates = p.updates, nil
	return updates
}

// applyPendingUpdates needs the task's lock.
func (t *task) applyPendingUpdates() {
	for _, update := range t.pending.takeAll() {
		update(t)
	}
}

// postUpdate is updateTask, except that it may leave update to the task's next call or pass.
func (p *Predictor) postUpdate(key TaskKey, update func(*task)) {
	switch t := p.findTask(key); {
	case t == nil:
	case t.mu.TryLock():
		t.updateAndUnlock(update)
	case !t.pending.tryAdd(update):
		p.updateTask(key, update)
	}
}

func (t *task) updateAndUnlock(update func(*task)) {
	defer t.mu.Unlock()
	t.idleTickCount = 0
	t.applyPendingUpdates()
	update(t)
}
