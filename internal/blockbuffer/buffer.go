// Package blockbuffer reuses the memory of blocks and of the messages that carry them (journal/block-buffers.md).
//
// A Buffer is reference-counted, and returns to a pool with its last reference. Releasing is optional: a Buffer with a
// reference that is never released is ordinary garbage-collected memory. So only code that uses a Scope, or calls
// Release, can use memory after its reuse. In tests such memory is overwritten at once.
package blockbuffer

import (
	"math/bits"
	"os"
	"sync/atomic"
)

const (
	// blockClassSize fits a data block with the header of its record or message. Larger classes are its multiples.
	blockClassSize = 264 << 10
	// The smaller classes are powers of two.
	minClassShift, maxClassShift = 12, 17
	smallClassCount              = maxClassShift - minClassShift + 1
	// maxPooledSize fits a full response to a fetch.
	maxPooledSize = 5 * blockClassSize

	// PoisonVariable names the environment variable that, if it is not empty, has a process overwrite each released Buffer.
	PoisonVariable = "PUMALO_TEST_POISON_BUFFERS"
	poisonByte     = 0xdb
)

var (
	pools       [smallClassCount + maxPooledSize/blockClassSize]FreeList[[]byte]
	isPoisoning atomic.Bool
)

func init() { isPoisoning.Store(os.Getenv(PoisonVariable) != "") }

// EnablePoisoning has this process overwrite each released Buffer.
func EnablePoisoning() { isPoisoning.Store(true) }

// Buffer is one use of pooled memory. Only the memory is reused, so a stale *Buffer never refers to another use.
// The nil *Buffer stands for garbage-collected memory, on which all methods succeed without effect.
type Buffer struct {
	memory         *[]byte
	referenceCount atomic.Int64
}

func getSizeClass(size int) (poolIndex, classSize int) {
	if shift := max(bits.Len(uint(size-1)), minClassShift); shift <= maxClassShift {
		return shift - minClassShift, 1 << shift
	}
	blockCount := (size + blockClassSize - 1) / blockClassSize
	return smallClassCount + blockCount - 1, blockCount * blockClassSize
}

// Allocate returns size bytes with arbitrary content, and their Buffer, to which the caller has the only reference.
func Allocate(size int) ([]byte, *Buffer) {
	if size == 0 || size > maxPooledSize {
		return make([]byte, size), nil
	}
	poolIndex, classSize := getSizeClass(size)
	memory := pools[poolIndex].Get()
	if memory == nil {
		memory = new(make([]byte, classSize))
	}
	b := &Buffer{memory: memory}
	b.referenceCount.Store(1)
	return (*memory)[:size:size], b
}

// IsEfficient reports whether size bytes use at least 7/8 of the memory that Allocate returns for them.
func IsEfficient(size int) bool {
	_, classSize := getSizeClass(size)
	return size >= classSize/8*7
}

// IsFilledBy reports whether size bytes use at least 7/8 of the memory of b, which is not nil.
func (b *Buffer) IsFilledBy(size int) bool { return size >= len(*b.memory)/8*7 }

// Retain adds a reference. It reports false if the last one has been released, after which the bytes must not be used.
func (b *Buffer) Retain() bool {
	if b == nil {
		return true
	}
	for {
		count := b.referenceCount.Load()
		if count <= 0 || b.referenceCount.CompareAndSwap(count, count+1) {
			return count > 0
		}
	}
}

// Release ends a reference that Allocate or Retain has returned.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch count := b.referenceCount.Add(-1); {
	case count < 0:
		panic("blockbuffer: a Buffer was released more often than retained")
	case count == 0:
		memory := *b.memory
		if isPoisoning.Load() {
			for memory[0], count = poisonByte, 1; int(count) < len(memory); count *= 2 {
				copy(memory[count:], memory[:count])
			}
		}
		poolIndex, _ := getSizeClass(len(memory))
		pools[poolIndex].Put(b.memory)
	}
}
