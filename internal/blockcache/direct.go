package blockcache

import (
	"errors"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/encryption"
)

const (
	directAlignment = 4096
	minDirectSize   = 1 << 20
	maxDirectSize   = batchSize + 1<<20 // A batch ends with the block that passes batchSize.

	// A direct write that leaves more than directWriter.maxQueuedBytes in the queue was too slow. The page cache then takes the
	// writes for directPauseFactor times its duration, which bounds the share of time that a slow disk can cost.
	directPauseFactor = 20
)

type directBuffer [maxDirectSize + directAlignment]byte

// directWriter writes large batches with O_DIRECT while the disk keeps up. The mount's page cache already holds what a
// program has read, and a second copy costs up to 4 CPU-seconds per GiB on a virtual machine (journal/cpu-per-byte.md).
// It is safe for concurrent use.
type directWriter struct {
	maxQueuedBytes int64
	resumeTime     atomic.Pointer[time.Time] // nil before the first pause
}

var directBuffers blockbuffer.FreeList[directBuffer]

// tryWrite writes blocks, which have size bytes, at offset. After false the caller must write all of them.
func (w *directWriter) tryWrite(file vfs.File, cipher *encryption.Cipher, blocks []queuedBlock, offset, size int64, queuedBytes *atomic.Int64) bool {
	startTime, resumeTime := time.Now(), w.resumeTime.Load()
	if size < minDirectSize || size > maxDirectSize || resumeTime != nil && startTime.Before(*resumeTime) || file.Fd() == vfs.InvalidFd {
		return false
	}
	buffer := directBuffers.Get()
	if buffer == nil {
		buffer = new(directBuffer)
	}
	defer directBuffers.Put(buffer)
	err := writeDirect(file, buffer.joinBlocks(cipher, blocks, offset), offset)
	if err != nil || queuedBytes.Load() > w.maxQueuedBytes {
		w.resumeTime.Store(new(time.Now().Add(directPauseFactor * time.Since(startTime))))
	}
	return err == nil
}

// joinBlocks copies blocks to an address that equals offset modulo directAlignment.
func (buffer *directBuffer) joinBlocks(cipher *encryption.Cipher, blocks []queuedBlock, offset int64) []byte {
	data := buffer[(uintptr(offset)-uintptr(unsafe.Pointer(buffer)))%directAlignment:][:0]
	for _, block := range blocks {
		data = cipher.AppendEncrypted(data, block.data, offset+int64(len(data)), uint64(block.key))
	}
	return data
}

// writeDirect sends only the partial pages at both ends through the page cache. It fails on a file system without O_DIRECT.
func writeDirect(file vfs.File, data []byte, offset int64) error {
	start := -offset & (directAlignment - 1)
	end := start + (int64(len(data))-start)&^(directAlignment-1)
	writeRange := func(start, end int64, flags int) error {
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
		if err == nil {
			_, err = file.WriteAt(data[start:end], offset+start)
		}
		return err
	}
	// The last call also runs after an error, because it clears the flag.
	return errors.Join(writeRange(0, start, 0), writeRange(start, end, unix.O_DIRECT), writeRange(end, int64(len(data)), 0))
}
