package repository

import (
	"hash/maphash"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	keySize          = 16
	initialSlotCount = 1 << 12
)

// blockKey is the start of a block's hash. Readers check the whole hash.
type blockKey [keySize]byte

func getKey(hash id.Hash) blockKey { return blockKey(hash[:]) }

// segmentLocation names a segment. pack is an index of Index.packs.
type segmentLocation struct{ pack, offset, length uint32 }

// Flag is a bit that an Index keeps for each block.
type Flag uint16

// The flags.
const (
	flagOccupied Flag = 1 << iota
	flagStored        // the slot has a location
	flagClaimed       // a Writer of this run stores the block
	flagCorrupt
	// FlagLive keeps the block in a Sweep.
	FlagLive
	// FlagComplete is for a walk, which has found everything below the block.
	FlagComplete
)

type slot struct {
	key     blockKey
	segment segmentLocation
	ordinal uint16
	flags   Flag
}

// table is a hash table with linear probing. It is mapped from a deleted temporary file, so that the kernel can evict it, and a
// destination of any size needs no more memory than a small one. It is not safe for concurrent use.
type table struct {
	seed      maphash.Seed
	mapping   []byte
	slots     []slot
	usedCount int
}

func newTable(slotCount int) (_ *table, err error) {
	defer func() {
		if err != nil {
			err = errkind.Internal.Errorf("create the block index in %q, which TMPDIR selects: %w", os.TempDir(), err)
		}
	}()
	file, err := os.CreateTemp("", "pumalo-backup-index-")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return nil, err
	}
	size := slotCount * int(unsafe.Sizeof(slot{}))
	if err := unix.Fallocate(int(file.Fd()), 0, 0, int64(size)); err != nil { // A full disk would otherwise raise SIGBUS.
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return &table{seed: maphash.MakeSeed(), mapping: mapping, slots: unsafe.Slice((*slot)(unsafe.Pointer(&mapping[0])), slotCount)}, nil
}

func (t *table) close() { _ = unix.Munmap(t.mapping) } // It fails only for an invalid range.

// findSlot returns the slot of key, or else an unoccupied one. The result is valid until the next reserve.
func (t *table) findSlot(key blockKey) *slot {
	for position := maphash.Comparable(t.seed, key) % uint64(len(t.slots)); ; position++ {
		if position == uint64(len(t.slots)) {
			position = 0
		}
		if found := &t.slots[position]; found.flags == 0 || found.key == key {
			return found
		}
	}
}

// addSlot is findSlot, except that it occupies the slot. The caller has reserved it.
func (t *table) addSlot(key blockKey) *slot {
	found := t.findSlot(key)
	if found.flags == 0 {
		found.key, found.flags = key, flagOccupied
		t.usedCount++
	}
	return found
}

// reserve makes space for addedCount more keys, at a load of at most 80%.
func (t *table) reserve(addedCount int) error {
	requiredCount := (t.usedCount + addedCount) * 5 / 4
	if requiredCount < len(t.slots) {
		return nil
	}
	grown, err := newTable(max(requiredCount+1, 2*len(t.slots)))
	if err != nil {
		return err
	}
	for _, moved := range t.slots {
		if moved.flags != 0 {
			*grown.addSlot(moved.key) = moved
		}
	}
	t.close()
	*t = *grown
	return nil
}
