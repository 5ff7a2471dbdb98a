package blockcache

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	smallBlockLimit = 32 << 10
	// entryOverhead approximates the memory of a memoryEntry and its map node.
	entryOverhead = 256
	// minEntrySize limits the number of entries, each of which Go's garbage collector must trace. Smaller blocks are
	// mostly version roots, which are also cached in decoded form (journal/large-tree.md).
	minEntrySize = 2 << 10
	// maxCredit is the number of passes through its queue that an entry can earn by hits.
	maxCredit = 3
)

// memoryTier evicts by CLOCK, so a hit only reads a lock-free map and, until the entry has full credit, writes one
// word. Small and large blocks have separate queues, each entitled to half of the capacity, so that streaming one large
// file does not evict the metadata and small files of a shot.
//
// A prefetched block must stay until its reader arrives. So there is no admission filter, and hits earn no credit until
// a third of the capacity has been inserted after the entry: else the blocks that a sequential reader has passed would
// outlive its read-ahead.
type memoryTier struct {
	capacity int64
	entries  sync.Map // id.Hash to *memoryEntry
	_        cpu.CacheLinePad
	// insertedBytes counts all bytes ever inserted, and is the clock that an entry's age is measured by.
	insertedBytes atomic.Int64

	mu           sync.Mutex
	small, large clockQueue
}

type memoryEntry struct {
	hash    id.Hash
	content atomic.Pointer[blockslice.Slice] // grows, under memoryTier.mu, until it is whole
	credit  atomic.Int32
	next    *memoryEntry
	queue   *clockQueue
	// creditThreshold is the value of insertedBytes from which hits earn credit.
	creditThreshold int64
}

func getEntrySize(content *blockslice.Slice) int64 {
	return max(int64(content.GetEncodedSize())+entryOverhead, minEntrySize)
}

func (e *memoryEntry) getSize() int64 { return getEntrySize(e.content.Load()) }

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

// peek is get without counting a hit.
func (m *memoryTier) peek(hash id.Hash) *memoryEntry {
	value, _ := m.entries.Load(hash)
	entry, _ := value.(*memoryEntry)
	return entry
}

func (m *memoryTier) get(hash id.Hash) (blockslice.Slice, bool) {
	entry := m.peek(hash)
	if entry == nil {
		return blockslice.Slice{}, false
	}
	if credit := entry.credit.Load(); credit < maxCredit && m.insertedBytes.Load() >= entry.creditThreshold {
		entry.credit.Store(credit + 1)
	}
	return *entry.content.Load(), true
}

// put merges content with the cached slice of its block, and returns the result.
func (m *memoryTier) put(hash id.Hash, content blockslice.Slice) blockslice.Slice {
	if getEntrySize(&content) > m.capacity {
		return content
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if entry := m.peek(hash); entry != nil {
		content = blockslice.Merge(content, *entry.content.Load())
		growth := getEntrySize(&content) - entry.getSize()
		entry.content.Store(&content)
		entry.queue.size += growth
		m.insertedBytes.Add(growth)
		m.evictEntriesLocked(0)
		return content
	}
	entry := &memoryEntry{hash: hash, queue: &m.large, creditThreshold: m.insertedBytes.Load() + m.capacity/3}
	if content.BlockSize <= smallBlockLimit {
		entry.queue = &m.small
	}
	entry.content.Store(&content)
	m.insertedBytes.Add(entry.getSize())
	m.evictEntriesLocked(entry.getSize())
	m.entries.Store(hash, entry)
	entry.queue.push(entry)
	return content
}

func (m *memoryTier) evictEntriesLocked(newBytes int64) {
	for m.small.size+m.large.size+newBytes > m.capacity {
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
}

func (m *memoryTier) getSize() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.small.size + m.large.size
}
