package blockcache

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The writer appends its queue once that has batchSize bytes, or after writeDelay.
const (
	batchSize  = 4 << 20
	writeDelay = 250 * time.Millisecond
)

// The disk tier's index takes about 50 bytes of memory for each block. It holds one block for each diskBytesPerBlock of
// the tier's size, and at least minBlockLimit, so that a crawl of tiny blocks cannot grow it to gigabytes.
const (
	diskBytesPerBlock = 8 << 10
	minBlockLimit     = 1 << 16
)

// segmentWriter is the state of the segment that is being written. Only the writer goroutine uses it.
type segmentWriter struct {
	number              uint32
	dataFile, indexFile vfs.File // nil between segments
	dataSize            int64
}

func (d *diskTier) runWriter(ctx context.Context) {
	defer close(d.stopped)
	defer d.closeSegment()
	var delay <-chan time.Time
	for {
		select {
		case <-d.queueSignal:
			if d.queuedBytes.Load() >= batchSize {
				d.writeQueue()
			} else if delay == nil {
				delay = time.After(writeDelay)
			}
		case <-delay:
			delay = nil
			d.writeQueue()
		case run := <-d.requests:
			d.writeQueue()
			run()
		case <-ctx.Done():
			d.writeQueue()
			return
		}
	}
}

func (d *diskTier) getSegmentSizeLimit() int64 { return min(d.config.DiskBytes/16, 64<<20) }

func (d *diskTier) writeQueue() {
	d.mu.Lock()
	blocks := d.mu.queue
	d.mu.queue = nil
	d.mu.Unlock()

	for len(blocks) > 0 {
		if d.writer.dataSize >= d.getSegmentSizeLimit() {
			d.closeSegment()
		}
		var count int
		var size int64
		for ; count < len(blocks) && (count == 0 || size < batchSize && d.writer.dataSize+size < d.getSegmentSizeLimit()); count++ {
			size += int64(len(blocks[count].data)) + indexEntrySize
		}
		if size <= d.config.DiskBytes && d.evictSegments(size) {
			if err := d.appendBlocks(blocks[:count], size); err != nil {
				d.config.Logger.Warn("cannot write to the disk cache", "error", err)
				d.closeSegment()
				count = len(blocks)
			}
		}
		d.releaseBlocks(blocks[:count])
		blocks = blocks[count:]
	}
}

// releaseBlocks frees the queue's space and its references to blocks that were written or discarded.
func (d *diskTier) releaseBlocks(blocks []queuedBlock) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, block := range blocks {
		delete(d.mu.queuedData, block.hash)
		d.queuedBytes.Add(-int64(len(block.data)) - entryOverhead)
	}
	clear(blocks)
}

// appendBlocks appends blocks, which take size bytes in both files together, to the newest segment.
func (d *diskTier) appendBlocks(blocks []queuedBlock, size int64) (err error) {
	writer := &d.writer
	if writer.dataFile == nil {
		writer.number++
	}
	var entries []indexEntry
	defer func() { d.addEntries(writer.number, size, entries) }() // a failed write may have taken the space too
	if writer.dataFile == nil {
		if writer.dataFile, err = d.config.FS.Create(d.getPath(writer.number, dataSuffix), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if writer.indexFile, err = d.config.FS.Create(d.getPath(writer.number, indexSuffix), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
	}
	offset := writer.dataSize
	var indexData []byte
	for _, block := range blocks {
		location := location{writer.number, uint32(writer.dataSize), uint32(len(block.data))}
		indexData = appendIndexEntry(indexData, indexEntry{getKey(block.hash), location})
		writer.dataSize += int64(len(block.data))
	}
	if err := d.writeData(blocks, offset, writer.dataSize-offset); err != nil {
		return err
	}
	if _, err := writer.indexFile.Write(bytes.Clone(indexData)); err != nil {
		return err
	}
	entries = decodeIndex(indexData, writer.number, writer.dataSize)
	return nil
}

// writeData writes blocks, which have size bytes, at offset of the newest data file.
func (d *diskTier) writeData(blocks []queuedBlock, offset, size int64) error {
	if d.direct.tryWrite(d.writer.dataFile, blocks, offset, size, &d.queuedBytes) {
		return nil
	}
	// The block data is shared with readers, and vfs.File.Write may modify its argument, unlike WriteAt.
	buffer := bufio.NewWriterSize(io.NewOffsetWriter(d.writer.dataFile, offset), int(min(size, 64<<10)))
	for _, block := range blocks {
		_, _ = buffer.Write(block.data) // Flush returns the error
	}
	return buffer.Flush()
}

func (d *diskTier) closeSegment() {
	var err error
	for _, file := range []vfs.File{d.writer.dataFile, d.writer.indexFile} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	if err != nil {
		d.config.Logger.Warn("cannot close a cache segment", "error", err)
	}
	d.writer = segmentWriter{number: d.writer.number}
}

// evictSegments removes the oldest segments until newBytes more fit, and reports whether they do.
func (d *diskTier) evictSegments(newBytes int64) bool {
	limit := d.config.DiskBytes
	if usage, err := d.config.FS.GetDiskUsage(d.config.Directory); err == nil {
		limit = min(limit, d.getSize()+int64(usage.AvailBytes)-int64(min(usage.TotalBytes/10, 20<<30)))
	}
	for d.getSize()+newBytes > limit || d.countBlocks() >= max(d.config.DiskBytes/diskBytesPerBlock, minBlockLimit) {
		victim, isEvicted := d.forgetOldestSegment()
		if !isEvicted {
			return false
		}
		if victim == d.writer.number {
			d.closeSegment()
		}
		d.removeSegmentFiles(victim)
	}
	return true
}

func (d *diskTier) forgetOldestSegment() (number uint32, exists bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if len(d.mu.segments) == 0 {
		return 0, false
	}
	victim := d.mu.segments[0]
	d.mu.segments[0] = diskSegment{}
	d.mu.segments = d.mu.segments[1:]
	d.mu.size -= victim.size
	for _, key := range victim.keys {
		if d.mu.locations[key].segment == victim.number {
			delete(d.mu.locations, key)
		}
	}
	return victim.number, true
}
