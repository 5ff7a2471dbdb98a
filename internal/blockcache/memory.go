package blockcache

import (
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/pumalo/pumalo/internal/blockbuffer"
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
	// maxDeliveredBytes limits the blocks that stay in memory only for other peers. It is a second of a crowd's reading at
	// 500 Mbit/s. Readers that are further behind are served from the disk.
	maxDeliveredBytes = 64 << 20
)

// entryOrigin tells why a block enters the memory tier.
type entryOrigin uint8

const (
	originFirstRead entryOrigin = iota
	// originReread is a local read from the disk tier, which shows that the kernel's page cache does not keep the block.
	originReread
	// originServing is another peer's read from the disk tier.
	originServing
)

// memoryTier evicts by CLOCK, so a hit only reads a lock-free map and, until the entry has full credit, writes one
// word. Small and large blocks have separate queues, each entitled to half of the capacity, so that streaming one large
// file does not evict the metadata and small files of a shot.
//
// A prefetched block must stay until its reader arrives. So there is no admission filter, and hits earn no credit until
// a third of the capacity has been inserted after the entry: else the blocks that a sequential reader has passed would
// outlive its read-ahead.
//
// A large block that the kernel's page cache and the local disk both have moves to a short third queue. So a stream reuses
// a little memory instead of touching the whole capacity (journal/block-buffers.md).
type memoryTier struct {
	capacity int64
	entries  sync.Map // id.Hash to *memoryEntry
	_        cpu.CacheLinePad
	// insertedBytes counts all bytes ever inserted, and is the clock that an entry's age is measured by.
	insertedBytes atomic.Int64

	mu                      sync.Mutex
	small, large, delivered clockQueue
}

type memoryEntry struct {
	hash            id.Hash
	content         atomic.Pointer[blockslice.Slice] // grows, under memoryTier.mu, until it is whole; has a reference to its Buffer
	credit          atomic.Int32
	origin          entryOrigin
	deliveredLeaves atomic.Uint64
	previous, next  *memoryEntry
	queue           *clockQueue // nil once the entry is evicted
	// creditThreshold is the value of insertedBytes from which hits earn credit.
	creditThreshold int64
}

func getEntrySize(content *blockslice.Slice) int64 {
	return max(int64(content.GetEncodedSize())+entryOverhead, minEntrySize)
}

func (e *memoryEntry) getSize() int64 { return getEntrySize(e.content.Load()) }

// addDeliveredLeaves reports whether leaves complete the delivery of a whole block at its first read.
func (e *memoryEntry) addDeliveredLeaves(leaves blockslice.LeafSet) bool {
	content := e.content.Load()
	previous := blockslice.LeafSet(e.deliveredLeaves.Or(uint64(leaves)))
	return e.origin == originFirstRead && content.IsWhole() && !previous.Contains(content.Leaves) && (previous | leaves).Contains(content.Leaves)
}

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
	entry.previous, entry.queue, q.tail = q.tail, q, entry
	q.size += entry.getSize()
}

func (q *clockQueue) remove(entry *memoryEntry) *memoryEntry {
	if entry.previous == nil {
		q.head = entry.next
	} else {
		entry.previous.next = entry.next
	}
	if entry.next == nil {
		q.tail = entry.previous
	} else {
		entry.next.previous = entry.previous
	}
	entry.previous, entry.next, entry.queue = nil, nil, nil
	q.size -= entry.getSize()
	return entry
}

// peek is get without counting a hit.
func (m *memoryTier) peek(hash id.Hash) *memoryEntry {
	value, _ := m.entries.Load(hash)
	entry, _ := value.(*memoryEntry)
	return entry
}

// get returns a slice whose Buffer the caller must retain before it uses the bytes.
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

// put merges content with the cached slice of its block, and returns the result for the duration of scope. The caller has
// a reference to the Buffer of content, which only a whole block may have.
func (m *memoryTier) put(hash id.Hash, content blockslice.Slice, origin entryOrigin, scope *blockbuffer.Scope) blockslice.Slice {
	if getEntrySize(&content) > m.capacity {
		return content
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if entry := m.peek(hash); entry != nil {
		if cached := *entry.content.Load(); cached.IsWhole() {
			scope.Retain(cached.Buffer)
			return cached
		}
		content = blockslice.Merge(content, *entry.content.Load())
		content.Buffer.Retain()
		growth := getEntrySize(&content) - entry.getSize()
		entry.content.Store(&content)
		entry.queue.size += growth
		m.insertedBytes.Add(growth)
		m.evictEntriesLocked(0)
		return content
	}
	entry, queue := &memoryEntry{hash: hash, origin: origin, creditThreshold: m.insertedBytes.Load() + m.capacity/3}, &m.large
	if content.BlockSize <= smallBlockLimit {
		queue = &m.small
	} else if origin == originServing && content.IsWhole() {
		queue = &m.delivered
	}
	content.Buffer.Retain()
	entry.content.Store(&content)
	m.insertedBytes.Add(entry.getSize())
	m.evictEntriesLocked(entry.getSize())
	m.entries.Store(hash, entry)
	queue.push(entry)
	return content
}

func (m *memoryTier) moveToDelivered(entry *memoryEntry) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.peek(entry.hash) == entry { // It may have been evicted, or the tier cleared.
		m.delivered.push(entry.queue.remove(entry))
		m.evictEntriesLocked(0)
	}
}

func (m *memoryTier) evictEntriesLocked(newBytes int64) {
	for m.delivered.size > min(maxDeliveredBytes, m.capacity/8) {
		m.deleteEntry(m.delivered.remove(m.delivered.head))
	}
	for m.getSizeLocked()+newBytes > m.capacity {
		queue := &m.large
		if m.small.size > m.capacity/2 || m.large.head == nil {
			queue = &m.small
		}
		if queue.head == nil {
			queue = &m.delivered
		}
		if victim := queue.remove(queue.head); victim.credit.Add(-1) >= 0 {
			queue.push(victim)
		} else {
			m.deleteEntry(victim)
		}
	}
}

// deleteEntry takes an entry that has left its queue.
func (m *memoryTier) deleteEntry(entry *memoryEntry) {
	m.entries.Delete(entry.hash)
	entry.content.Load().Buffer.Release()
}

func (m *memoryTier) getSize() int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.getSizeLocked()
}

func (m *memoryTier) getSizeLocked() int64 { return m.small.size + m.large.size + m.delivered.size }
