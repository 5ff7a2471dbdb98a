package openfile

import "sync"

// editMutex is a mutex that is granted in order of arrival. It is held across network calls, and its waiters block on a
// channel because those of a sync.Mutex would stop the clock of testing/synctest. The zero value is unlocked.
type editMutex struct {
	mu sync.Mutex
	// queue has an element for the holder, and then one for each waiter.
	queue []chan struct{}
}

func (m *editMutex) Lock() {
	var granted chan struct{}
	m.mu.Lock()
	if len(m.queue) > 0 {
		granted = make(chan struct{})
	}
	m.queue = append(m.queue, granted)
	m.mu.Unlock()
	if granted != nil {
		<-granted
	}
}

func (m *editMutex) TryLock() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	isFree := len(m.queue) == 0
	if isFree {
		m.queue = append(m.queue, nil)
	}
	return isFree
}

func (m *editMutex) Unlock() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.queue = append(m.queue[:0], m.queue[1:]...); len(m.queue) > 0 {
		close(m.queue[0])
	}
}
