package blockcache

import (
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/id"
)

const (
	smallBlockLimit = 32 << 10
	// entryOverhead approximates the memory of a memoryEntry and its map node.
	entryOverhead = 200
	// maxCredit is the number of passes through its queue that an entry can earn by hits.
	maxCredit = 3
)

// memoryTier evicts by CLOCK, so a hit only reads a lock-free map and, until the entry has full credit, writes one
// word. Small and large blocks have separate queues, each entitled to half of the capacity, so that streaming one large
// file does not evict the metadata and small files of a shot. There is no admission filter: a prefetched block must
// stay until its reader arrives.
type memoryTier struct {
	capacity int64
	entries  sync.Map // id.Hash to *memoryEntry

	mu           sync.Mutex
	small, large clockQueue
}

type memoryEntry struct {
	hash   id.Hash
	data   []byte
	credit atomic.Int32
	next   *memoryEntry
}

func (e *memoryEntry) getSize() int64 { return int64(len(e.data)) + entryOverhead }

type clockQueue struct {
	head, tail *memoryEntry
	size       int64
}

func (q *clockQueue) push(entry *memoryEntry) {
	if q.head == nil {
		q.head = entry
	} else {
		q.tail.next = entry
	}
	q.tail = entry
	q.size += entry.getSize()
}

func (q *clockQueue) pop() *memoryEntry {
	entry := q.head
	if q.head, entry.next = entry.next, nil; q.head == nil {
		q.tail = nil
	}
	q.size -= entry.getSize()
	return entry
}

func (m *memoryTier) get(hash id.Hash) ([]byte, bool) {
	value, isCached := m.entries.Load(hash)
	if !isCached {
		return nil, false
	}
	entry := value.(*memoryEntry)
	if credit := entry.credit.Load(); credit < maxCredit {
		entry.credit.Store(credit + 1)
	}
	return entry.data, true
}

func (m *memoryTier) put(hash id.Hash, data []byte) {
	entry := &memoryEntry{hash: hash, data: data}
	if entry.getSize() > m.capacity {
		return
	}
	// An unread entry starts with the credit of a block that was read through once, so that read-ahead is not evicted
	// before the blocks that its reader has passed.
	entry.credit.Store(maxCredit - 1)
	if _, isCached := m.entries.LoadOrStore(hash, entry); isCached {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.small.size+m.large.size+entry.getSize() > m.capacity {
		queue := &m.large
		if m.small.size > m.capacity/2 || m.large.head == nil {
			queue = &m.small
		}
		if victim := queue.pop(); victim.credit.Add(-1) >= 0 {
			queue.push(victim)
		} else {
			m.entries.Delete(victim.hash)
		}
	}
	if len(data) <= smallBlockLimit {
		m.small.push(entry)
	} else {
		m.large.push(entry)
	}
}

func (m *memoryTier) getSize() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.small.size + m.large.size
}
