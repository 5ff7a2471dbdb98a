package blockcache

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/errkind"
)

// The writer appends its queue once that has batchSize bytes, or after writeDelay.
const (
	batchSize  = 4 << 20
	writeDelay = 250 * time.Millisecond
)

// segmentWriter is the state of a segment that is being written.
type segmentWriter struct {
	isProbation         bool
	number              uint32
	dataFile, indexFile vfs.File // nil between segments
	dataSize            int64
}

func (d *diskTier) runWriter(ctx context.Context) {
	defer close(d.stopped)
	defer d.closeSegments()
	var delay, check <-chan time.Time
	for {
		if check == nil && d.getSize() > 0 {
			check = time.After(spaceCheckInterval)
		}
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
		case <-check:
			check = nil
			d.checkSpace()
		case run := <-d.requests:
			d.writeQueue()
			run()
		case <-ctx.Done():
			for d.queuedBytes.Load() > 0 { // An eviction can queue blocks.
				d.writeQueue()
			}
			return
		}
	}
}

func (d *diskTier) writeQueue() {
	d.mu.Lock()
	blocks := d.mu.queue
	d.mu.queue = nil
	d.mu.Unlock()
	for len(blocks) > 0 {
		limit := d.readSpaceLimit()
		count, _ := measureBatch(blocks, min(batchSize, limit.getSegmentSize()/4))
		protected, probation := d.splitByAdmission(blocks[:count], limit)
		if err := errors.Join(d.writeBatch(&d.protected, protected, limit), d.writeBatch(&d.probation, probation, limit)); err != nil {
			d.config.Logger.Warn("cannot write to the disk cache", "error", err)
			count = len(blocks)
			failWarmBlocks(blocks, err)
		}
		d.releaseBlocks(blocks[:count])
		blocks = blocks[count:]
	}
}

// measureBatch returns how many of blocks first reach maxSize, and their size in both files together.
func measureBatch(blocks []queuedBlock, maxSize int64) (count int, size int64) {
	for ; count < len(blocks) && (count == 0 || size < maxSize); count++ {
		size += int64(len(blocks[count].data)) + indexEntrySize
	}
	return count, size
}

// writeBatch returns no error if blocks only do not fit.
func (d *diskTier) writeBatch(writer *segmentWriter, blocks []queuedBlock, limit spaceLimit) error {
	if len(blocks) == 0 {
		return nil
	}
	_, size := measureBatch(blocks, math.MaxInt64)
	if !d.evictSegments(0, limit) || size > limit.byteCount || !d.evictSegments(size, limit) {
		failWarmBlocks(blocks, errkind.NoSpace.Errorf("it has space for %d bytes, and needs %d", max(limit.byteCount, 0), size))
		return nil
	}
	if writer.dataFile != nil && !d.hasDataFile(writer.number) {
		d.forgetRemovedSegments()
	}
	err := d.appendBlocks(writer, blocks, size)
	if err != nil || writer.dataSize >= limit.getSegmentSize() {
		d.closeSegment(writer)
	}
	return err
}

// releaseBlocks frees the queue's space and its references to blocks that were written or discarded.
func (d *diskTier) releaseBlocks(blocks []queuedBlock) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, block := range blocks {
		delete(d.mu.queuedData, block.key)
		d.queuedBytes.Add(-block.getQueuedSize())
	}
	clear(blocks)
}

// appendBlocks appends blocks, which take size bytes in both files together, to the segment of writer.
func (d *diskTier) appendBlocks(writer *segmentWriter, blocks []queuedBlock, size int64) (err error) {
	if writer.dataFile == nil {
		if err := d.createSegment(writer); err != nil {
			d.removeSegmentFiles(writer.number)
			return err
		}
	}
	var entries []indexEntry
	defer func() { d.addEntries(writer.number, writer.isProbation, size, entries) }() // a failed write may have taken the space too
	offset := writer.dataSize
	var indexData []byte
	for _, block := range blocks {
		location := location{writer.number, uint32(writer.dataSize), uint32(len(block.data))}
		indexData = appendIndexEntry(indexData, indexEntry{block.key, location})
		writer.dataSize += int64(len(block.data))
	}
	if err := d.writeData(writer.dataFile, blocks, offset, writer.dataSize-offset); err != nil {
		return err
	}
	if _, err := writer.indexFile.Write(bytes.Clone(indexData)); err != nil {
		return err
	}
	entries = decodeIndex(indexData, writer.number, writer.dataSize)
	return nil
}

// createSegment also creates the directory, which a user may have removed to free space.
func (d *diskTier) createSegment(writer *segmentWriter) (err error) {
	d.lastNumber++
	writer.number = d.lastNumber
	if err := d.config.FS.MkdirAll(d.config.Directory, 0o700); err != nil {
		return err
	}
	if writer.dataFile, err = d.config.FS.Create(d.getPath(writer.number, dataSuffix), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	writer.indexFile, err = d.config.FS.Create(d.getPath(writer.number, indexSuffix), vfs.WriteCategoryUnspecified)
	return err
}

// writeData writes blocks, which have size bytes, at offset of file.
func (d *diskTier) writeData(file vfs.File, blocks []queuedBlock, offset, size int64) error {
	if d.direct.tryWrite(file, blocks, offset, size, &d.queuedBytes) {
		return nil
	}
	// The block data is shared with readers, and vfs.File.Write may modify its argument, unlike WriteAt.
	buffer := bufio.NewWriterSize(io.NewOffsetWriter(file, offset), int(min(size, 64<<10)))
	for _, block := range blocks {
		_, _ = buffer.Write(block.data) // Flush returns the error
	}
	return buffer.Flush()
}

func (d *diskTier) closeSegments() {
	d.closeSegment(&d.protected)
	d.closeSegment(&d.probation)
}

func (d *diskTier) closeSegment(writer *segmentWriter) {
	var err error
	for _, file := range []vfs.File{writer.dataFile, writer.indexFile} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	if err != nil {
		d.config.Logger.Warn("cannot close a cache segment", "error", err)
	}
	*writer = segmentWriter{isProbation: writer.isProbation}
}
