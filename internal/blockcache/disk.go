package blockcache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// MinQueueCapacity is the least that may wait to be written to the disk tier. Half of the memory tier's size may, because
// the queue shares its blocks with that tier.
const MinQueueCapacity = 64 << 20

func (c Config) getQueueCapacity() int64 { return max(MinQueueCapacity, c.MemoryBytes/2) }

// diskTier is a set of append-only segments (eviction.go), which one goroutine writes (writer.go).
type diskTier struct {
	config       Config
	skippedBytes prometheus.Counter

	mu struct {
		sync.RWMutex
		locations map[key]location
		segments  map[uint32]*segment // added and removed only by the writer
		size      int64
		clock     useTime

		queue      []queuedBlock
		queuedData map[key][]byte // the queue and the batch that is being written
		// skipped has the blocks that the full queue has refused, until the writer adds them to its ghosts.
		skipped  segment
		isClosed bool
	}
	queuedBytes atomic.Int64
	ciphers     sync.Map // from the number of an encrypted segment to its *encryption.Cipher

	queueSignal chan struct{}
	requests    chan func()
	stop        context.CancelFunc
	stopped     chan struct{}

	direct directWriter

	// Only the writer goroutine uses these.
	evictedNumbers []uint32
	lastNumber     uint32
	protected      [maxConcurrentBatches]segmentWriter
	probation      segmentWriter
	ghosts         ghostTable
}

type queuedBlock struct {
	key    key
	data   []byte
	buffer *blockbuffer.Buffer // of data; the queue has a reference
	// warmErr, if not nil, marks a block of Cache.Warm, and receives the failure to write it.
	warmErr *error
}

func openDiskTier(config Config, skippedBytes prometheus.Counter) (*diskTier, error) {
	d := &diskTier{
		config:       config,
		skippedBytes: skippedBytes,
		queueSignal:  make(chan struct{}, 1),
		requests:     make(chan func()),
		stopped:      make(chan struct{}),
		// The rest of the queue takes what arrives during one slow write.
		direct: directWriter{maxQueuedBytes: min(config.getQueueCapacity()/2, config.getQueueCapacity()-3*MinQueueCapacity/4)},
	}
	d.mu.locations = map[key]location{}
	d.mu.segments, d.mu.queuedData, d.probation.isProbation = map[uint32]*segment{}, map[key][]byte{}, true
	if err := config.FS.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	names, err := config.FS.List(config.Directory)
	if err != nil {
		return nil, err
	}
	var numbers []uint32
	for _, name := range names {
		number, suffix, isSegment := parseSegmentName(name)
		if !isSegment {
			continue
		}
		if suffix != dataSuffix && suffix != indexSuffix {
			return nil, errkind.Unsupported.Errorf("file %q has an unknown format version: empty the directory, which holds only cached copies", name)
		}
		cipher, err := config.DiskKey.OpenCipher(name)
		if err != nil {
			return nil, err
		}
		d.setCipher(number, cipher)
		numbers = append(numbers, number)
	}
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		d.lastNumber = number
		if err := d.loadSegment(number); err != nil {
			config.Logger.Warn("discarding a cache segment", "segment", number, "error", err)
			d.removeSegmentFiles(number)
		}
	}
	d.evictSegments(0, d.readSpaceLimit())
	d.removeEvictedFiles()
	ctx, stop := context.WithCancel(context.Background())
	d.stop = stop
	go d.runWriter(ctx)
	return d, nil
}

func parseSegmentName(name string) (number uint32, suffix string, isSegment bool) {
	plainName, _ := encryption.CutLabel(name)
	numberText, extension, _ := strings.Cut(plainName, ".")
	parsed, err := strconv.ParseUint(numberText, 10, 32)
	return uint32(parsed), "." + extension, err == nil
}

func (d *diskTier) getPath(segment uint32, suffix string) string {
	return d.config.FS.PathJoin(d.config.Directory, fmt.Sprintf("%010d%s%s", segment, d.getCipher(segment).GetLabel(), suffix))
}

func (d *diskTier) loadSegment(number uint32) error {
	dataInfo, err := d.config.FS.Stat(d.getPath(number, dataSuffix))
	if err != nil {
		return err
	}
	data, err := atomicfile.ReadFile(d.config.FS, d.getPath(number, indexSuffix))
	if err != nil {
		return err
	}
	if len(data) == 0 {
		return errors.New("its index is empty")
	}
	d.addEntries(number, false, dataInfo.Size()+int64(len(data)), decodeIndex(data, number, dataInfo.Size()))
	return nil
}

// addEntries records that a segment, which may be a new one, has grown by size bytes with entries.
func (d *diskTier) addEntries(number uint32, isProbation bool, size int64, entries []indexEntry) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s := d.mu.segments[number]
	if s == nil {
		s = &segment{number: number, isProbation: isProbation}
		d.mu.segments[number] = s
		d.mu.clock++
	}
	s.useTime = d.mu.clock
	s.size += size
	d.mu.size += size
	for _, entry := range entries {
		d.mu.locations[entry.key] = entry.location
		s.keys = append(s.keys, entry.key)
	}
}

func (d *diskTier) removeSegmentFiles(number uint32) {
	for _, suffix := range []string{indexSuffix, dataSuffix} {
		if err := d.config.FS.Remove(d.getPath(number, suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.config.Logger.Warn("cannot remove a cache file", "error", err)
		}
	}
	d.ciphers.Delete(number)
}

func (d *diskTier) getSize() int64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.mu.size
}

func (d *diskTier) countBlocks() int64 {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return int64(len(d.mu.locations))
}

func (d *diskTier) contains(hash id.Hash) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	_, isOnDisk := d.mu.locations[getKey(hash)]
	_, isQueued := d.mu.queuedData[getKey(hash)]
	return isOnDisk || isQueued
}

// get returns the data that is stored under hash, if verify accepts it. It is valid for the duration of scope.
func (d *diskTier) get(hash id.Hash, scope *blockbuffer.Scope, origin entryOrigin, verify func(data []byte) bool) ([]byte, *blockbuffer.Buffer, bool) {
	d.mu.RLock()
	data, isQueued := d.mu.queuedData[getKey(hash)]
	data = bytes.Clone(data) // The writer may release it.
	location, isOnDisk := d.mu.locations[getKey(hash)]
	countsHit := isOnDisk && d.countsHitsLocked(location.segment)
	d.mu.RUnlock()
	if isQueued || !isOnDisk {
		return data, nil, isQueued && verify(data)
	}
	data, buffer, err := d.readBlock(indexEntry{getKey(hash), location}, scope, origin)
	isIntact := err == nil && verify(data)
	if isIntact && !countsHit {
		return data, buffer, true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.mu.locations[getKey(hash)] != location: // It was evicted or cleared meanwhile.
	case isIntact:
		d.recordHitLocked(getKey(hash), location)
	default:
		delete(d.mu.locations, getKey(hash))
	}
	if !isIntact {
		return nil, nil, false
	}
	return data, buffer, true
}

// readStoredBytes opens the data file for each read, so eviction needs no coordination with readers.
func (d *diskTier) readStoredBytes(location location, scope *blockbuffer.Scope, origin entryOrigin) ([]byte, *blockbuffer.Buffer, error) {
	file, err := d.config.FS.Open(d.getPath(location.segment, dataSuffix))
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	if origin == originServing && location.size > smallBlockLimit {
		if data, buffer, isRead := readDirect(file, location, scope); isRead {
			return data, buffer, nil
		}
	}
	data, buffer := scope.Allocate(int(location.size))
	if length, err := file.ReadAt(data, int64(location.offset)); length < len(data) {
		return nil, nil, err
	}
	return data, buffer, nil
}

// put queues data. The caller has a reference to its buffer.
func (d *diskTier) put(hash id.Hash, data []byte, buffer *blockbuffer.Buffer) {
	d.mu.Lock()
	defer d.mu.Unlock()
	block := queuedBlock{key: getKey(hash), data: data, buffer: buffer}
	_, isOnDisk := d.mu.locations[block.key]
	switch _, isQueued := d.mu.queuedData[block.key]; {
	case isOnDisk, isQueued, d.mu.isClosed:
	case d.queuedBytes.Load()+block.getQueuedSize() > d.config.getQueueCapacity():
		d.skippedBytes.Add(float64(len(data)))
		if skipped := &d.mu.skipped; len(skipped.keys) < maxGhostCount {
			skipped.keys, skipped.size, skipped.useTime = append(skipped.keys, block.key), skipped.size+int64(len(data)), d.mu.clock
		}
	default:
		buffer.Retain()
		d.enqueueLocked(block)
	}
}

func (b queuedBlock) getQueuedSize() int64 { return int64(len(b.data)) + entryOverhead }

func (d *diskTier) enqueueLocked(block queuedBlock) {
	d.mu.queue, d.mu.queuedData[block.key] = append(d.mu.queue, block), block.data
	if d.queuedBytes.Add(block.getQueuedSize()) >= batchSize || len(d.mu.queue) == 1 {
		select {
		case d.queueSignal <- struct{}{}:
		default:
		}
	}
}

// runOnWriter has the writer goroutine write its queue and then call run.
func (d *diskTier) runOnWriter(ctx context.Context, run func()) error {
	done := make(chan struct{})
	for requests := d.requests; ; requests = nil {
		select {
		case requests <- func() { run(); close(done) }:
		case <-done:
			return nil
		case <-d.stopped:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (d *diskTier) close() {
	d.mu.Lock()
	d.mu.isClosed = true
	d.mu.Unlock()
	d.stop()
	<-d.stopped
}
