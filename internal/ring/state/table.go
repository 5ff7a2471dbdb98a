package state

import (
	"hash/maphash"
	"math/bits"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	shardCount   = 256
	minSlotCount = 8
	slotSize     = int(unsafe.Sizeof(historyRow{})) // one cache line
	hugePageSize = 2 << 20
)

var tableSeed = maphash.MakeSeed()

// pointerTable maps identities to current pointers. It is sharded by an identity's first byte, so that growing it pauses
// commits only briefly; different shards may be changed concurrently. The zero value is empty.
//
// Large shards are in huge pages outside the Go heap. Compared with a map, the garbage collector does not double their
// memory, and a killed process frees them quickly, which it must do before its sockets close (journal/ring-state.md).
type pointerTable [shardCount]tableShard

// tableShard is a hash table with linear probing. A slot whose commit index is zero is empty.
type tableShard struct {
	slots   []historyRow
	mapping []byte // holds slots, unless they are on the heap
	count   int
}

func (t *pointerTable) get(identity id.Identity) pointer.Pointer {
	shard := &t[identity[0]]
	if shard.count == 0 {
		return pointer.Pointer{}
	}
	return shard.slots[shard.findSlot(identity)].Pointer
}

// put returns the index of the pointer that row replaces, or zero.
func (t *pointerTable) put(row historyRow) (previousIndex id.CommitIndex) {
	shard := &t[row.identity[0]]
	// The shards fill at the same rate. Different limits keep them from all growing at once.
	maxLoad := 0.65 + 0.2*float64(row.identity[0])/shardCount
	if float64(shard.count) >= maxLoad*float64(len(shard.slots)) {
		shard.grow()
	}
	slot := &shard.slots[shard.findSlot(row.identity)]
	if slot.Index == 0 {
		shard.count++
	}
	previousIndex, *slot = slot.Index, row
	return previousIndex
}

// remove deletes an identity that is in the table.
func (t *pointerTable) remove(identity id.Identity) {
	shard := &t[identity[0]]
	slotCount, emptyIndex := len(shard.slots), shard.findSlot(identity)
	for i := (emptyIndex + 1) % slotCount; shard.slots[i].Index != 0; i = (i + 1) % slotCount {
		// A later row of the run moves back if its probe sequence passes the empty slot.
		if (i-shard.getFirstSlot(shard.slots[i].identity)+slotCount)%slotCount >= (i-emptyIndex+slotCount)%slotCount {
			shard.slots[emptyIndex], emptyIndex = shard.slots[i], i
		}
	}
	shard.slots[emptyIndex] = historyRow{}
	shard.count--
}

func (t *pointerTable) countRows() (count int) {
	for i := range t {
		count += t[i].count
	}
	return count
}

// release frees the table's memory and leaves it empty.
func (t *pointerTable) release() {
	for i := range t {
		t[i].release()
	}
}

func (s *tableShard) getFirstSlot(identity id.Identity) int {
	index, _ := bits.Mul64(maphash.Comparable(tableSeed, identity), uint64(len(s.slots)))
	return int(index)
}

// findSlot returns the index of identity's slot, or of the empty slot where it belongs.
func (s *tableShard) findSlot(identity id.Identity) int {
	i := s.getFirstSlot(identity)
	for s.slots[i].Index != 0 && s.slots[i].identity != identity {
		if i++; i == len(s.slots) {
			i = 0
		}
	}
	return i
}

func (s *tableShard) grow() {
	grown := allocateShard(max(minSlotCount, len(s.slots)*3/2))
	for _, row := range s.slots {
		if row.Index != 0 {
			grown.slots[grown.findSlot(row.identity)] = row
		}
	}
	grown.count = s.count
	s.release()
	*s = grown
}

func allocateShard(slotCount int) tableShard {
	if slotCount*slotSize < hugePageSize/2 {
		return tableShard{slots: make([]historyRow, slotCount)}
	}
	size := (slotCount*slotSize + hugePageSize - 1) / hugePageSize * hugePageSize
	mapping, err := unix.Mmap(-1, 0, size+hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return tableShard{slots: make([]historyRow, slotCount)}
	}
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // without huge pages the table is only slower
	alignedOffset := -uintptr(unsafe.Pointer(&mapping[0])) % hugePageSize
	return tableShard{slots: unsafe.Slice((*historyRow)(unsafe.Pointer(&mapping[alignedOffset])), size/slotSize), mapping: mapping}
}

func (s *tableShard) release() {
	if s.mapping != nil {
		_ = unix.Munmap(s.mapping) // fails only for a range that is not mapped
	}
	*s = tableShard{}
}
