package blockcache

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
)

// The writer appends its queue once that has batchSize bytes, or after writeDelay.
const (
	batchSize  = 4 << 20
	writeDelay = 250 * time.Millisecond
)

// A backlog is written as up to maxConcurrentBatches batches at once. Each goes to a segment of its own, because a file system
// serializes the writes that extend one file.
const maxConcurrentBatches = 8

// batch is one append to a segment.
type batch struct {
	writer *segmentWriter
	blocks []queuedBlock
	size   int64 // in both files together
	err    error
}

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
		d.rememberSkippedBlocks(limit)
		count, batches := d.planBatches(blocks, limit)
		if err := d.writeBatches(batches, limit); err != nil {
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

// planBatches divides the first count of blocks into batches, each for another segment.
func (d *diskTier) planBatches(blocks []queuedBlock, limit spaceLimit) (count int, batches []*batch) {
	addBatch := func(writer *segmentWriter, blocks []queuedBlock) {
		if len(blocks) > 0 {
			_, size := measureBatch(blocks, math.MaxInt64)
			batches = append(batches, &batch{writer: writer, blocks: blocks, size: size})
		}
	}
	var probation []queuedBlock
	for index := 0; count < len(blocks) && index < limit.getBatchCount(); index++ {
		length, _ := measureBatch(blocks[count:], min(batchSize, limit.getSegmentSize()/4))
		protected, returned := d.splitByAdmission(blocks[count:count+length], limit)
		addBatch(&d.protected[len(batches)], protected)
		count, probation = count+length, append(probation, returned...)
	}
	addBatch(&d.probation, probation)
	return count, batches
}

// writeBatches returns no error if batches only do not fit.
func (d *diskTier) writeBatches(batches []*batch, limit spaceLimit) (err error) {
	defer d.removeEvictedFiles()
	var size int64
	for _, b := range batches {
		size += b.size
	}
	if !d.evictSegments(0, limit) || size > limit.byteCount || !d.evictSegments(size, limit) {
		for _, b := range batches {
			failWarmBlocks(b.blocks, errkind.NoSpace.Errorf("it has space for %d bytes, and needs %d", max(limit.byteCount, 0), size))
		}
		return nil
	}
	if slices.ContainsFunc(batches, func(b *batch) bool { return b.writer.dataFile != nil && !d.hasDataFile(b.writer.number) }) {
		d.forgetRemovedSegments()
	}
	for _, b := range batches {
		if b.writer.dataFile != nil {
			continue
		}
		if b.err = d.createSegment(b.writer); b.err != nil {
			d.removeSegmentFiles(b.writer.number)
		}
	}
	var removal sync.WaitGroup
	if len(d.evictedNumbers) > 0 { // Removing a segment takes about as long as writing the batches.
		removal.Go(d.removeEvictedFiles)
	}
	goroutine.RunInParallel(batches, func(b *batch) {
		if b.err == nil {
			b.err = d.appendBlocks(b.writer, b.blocks, b.size)
		}
	})
	removal.Wait()
	for _, b := range batches {
		if err = cmp.Or(err, b.err); b.err != nil || b.writer.dataSize >= limit.getSegmentSize() {
			d.closeSegment(b.writer)
		}
	}
	return err
}

// releaseBlocks frees the queue's space and its references to blocks that were written or discarded.
func (d *diskTier) releaseBlocks(blocks []queuedBlock) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, block := range blocks {
		delete(d.mu.queuedData, block.key)
		block.buffer.Release()
		d.queuedBytes.Add(-block.getQueuedSize())
	}
	clear(blocks)
}

// appendBlocks appends blocks, which take size bytes in both files together, to the segment of writer.
func (d *diskTier) appendBlocks(writer *segmentWriter, blocks []queuedBlock, size int64) error {
	var entries []indexEntry
	defer func() { d.addEntries(writer.number, writer.isProbation, size, entries) }() // a failed write may have taken the space too
	offset := writer.dataSize
	var indexData []byte
	for _, block := range blocks {
		location := location{writer.number, uint32(writer.dataSize), uint32(len(block.data))}
		indexData = appendIndexEntry(indexData, indexEntry{block.key, location})
		writer.dataSize += int64(len(block.data))
	}
	if err := d.writeData(writer, blocks, offset, writer.dataSize-offset); err != nil {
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
	d.setCipher(writer.number, d.config.DiskKey.NewCipher())
	if err := d.config.FS.MkdirAll(d.config.Directory, 0o700); err != nil {
		return err
	}
	if writer.dataFile, err = d.config.FS.Create(d.getPath(writer.number, dataSuffix), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	writer.indexFile, err = d.config.FS.Create(d.getPath(writer.number, indexSuffix), vfs.WriteCategoryUnspecified)
	return err
}

// writeData writes blocks, which have size bytes, at offset of the data file of writer.
func (d *diskTier) writeData(writer *segmentWriter, blocks []queuedBlock, offset, size int64) error {
	file, cipher := writer.dataFile, d.getCipher(writer.number)
	// A probation segment is usually removed before the kernel would write it to the disk.
	if !writer.isProbation && d.direct.tryWrite(file, cipher, blocks, offset, size, &d.queuedBytes) {
		return nil
	}
	// The block data is shared with readers, and vfs.File.Write may modify its argument, unlike WriteAt.
	buffer := bufio.NewWriterSize(io.NewOffsetWriter(file, offset), int(min(size, 64<<10)))
	var encrypted []byte
	for _, block := range blocks {
		if cipher != nil {
			encrypted = cipher.AppendEncrypted(encrypted[:0], block.data, offset, uint64(block.key))
			block.data, offset = encrypted, offset+int64(len(encrypted))
		}
		_, _ = buffer.Write(block.data) // Flush returns the error
	}
	return buffer.Flush()
}

func (d *diskTier) closeSegments() {
	for _, writer := range d.listWriters() {
		d.closeSegment(writer)
	}
}

func (d *diskTier) listWriters() []*segmentWriter {
	writers := []*segmentWriter{&d.probation}
	for index := range d.protected {
		writers = append(writers, &d.protected[index])
	}
	return writers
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
