package openfile

import (
	"slices"
	"sync"
	"time"
)

// slowCommitDelay is how long readers wait for a commit before they read past it.
const slowCommitDelay = time.Second

// editMutex is a mutex that is granted in order of arrival. It is held across network calls, and its waiters block on a
// channel because those of a sync.Mutex would stop the clock of testing/synctest. The zero value is unlocked.
type editMutex struct {
	mu sync.Mutex
	// queue has an element for the holder, and then one for each waiter.
	queue []chan struct{}
	// isShared is set while the holder lets readers in, and sharingStarted, if not nil, is closed when it does.
	isShared       bool
	sharingStarted chan struct{}
	readers        sync.WaitGroup
	// beforeUnlock, if not nil, is called by each holder.
	beforeUnlock func()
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
	if m.beforeUnlock != nil {
		m.beforeUnlock()
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.queue = slices.Delete(m.queue, 0, 1); len(m.queue) > 0 {
		close(m.queue[0])
	}
}

// lockOrShare is Lock, unless the holder lets readers in first. Such a reader must change nothing that m guards.
func (m *editMutex) lockOrShare() (isExclusive bool, unlock func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if len(m.queue) == 0 {
		m.queue = append(m.queue, nil)
		return true, m.Unlock
	}
	granted := make(chan struct{})
	for m.queue = append(m.queue, granted); m.queue[0] != granted; {
		if m.isShared {
			m.queue = slices.DeleteFunc(m.queue, func(waiter chan struct{}) bool { return waiter == granted })
			m.readers.Add(1)
			return false, m.readers.Done
		}
		if m.sharingStarted == nil {
			m.sharingStarted = make(chan struct{})
		}
		sharingStarted := m.sharingStarted
		m.mu.Unlock()
		select {
		case <-granted:
		case <-sharingStarted:
		}
		m.mu.Lock()
	}
	return true, m.Unlock
}

// shareAfter lets readers in from delay on. The holder changes no view until it has called end, which waits for them.
func (m *editMutex) shareAfter(delay time.Duration) (end func()) {
	hasEnded := false
	timer := time.AfterFunc(delay, func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		if hasEnded {
			return
		}
		if m.isShared = true; m.sharingStarted != nil {
			close(m.sharingStarted)
			m.sharingStarted = nil
		}
	})
	return func() {
		timer.Stop()
		m.mu.Lock()
		hasEnded, m.isShared = true, false
		m.mu.Unlock()
		m.readers.Wait()
	}
}
