package blockcache

import (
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
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// MaxQueuedBytes limits the blocks that wait to be written to the disk tier.
const MaxQueuedBytes = 64 << 20

// diskTier is a log of segments that evicts its oldest segment. A hit in the oldest quarter of a full tier appends
// the block again, which approximates LRU with sequential writes only.
type diskTier struct {
	config       Config
	skippedBytes prometheus.Counter

	mu struct {
		sync.RWMutex
		locations map[key]location
		segments  []diskSegment // oldest first; changed only by the writer
		size      int64

		queue      []queuedBlock
		queuedData map[id.Hash][]byte // the queue and the batch that is being written
		isClosed   bool
	}

	queuedBytes atomic.Int64 // of queuedData; changed under mu
	queueSignal chan struct{}
	requests    chan func()
	stop        context.CancelFunc
	stopped     chan struct{}
	writer      segmentWriter
	direct      directWriter
}

type diskSegment struct {
	number uint32
	size   int64 // of both files
	keys   []key
}

type queuedBlock struct {
	hash id.Hash
	data []byte
}

func openDiskTier(config Config, skippedBytes prometheus.Counter) (*diskTier, error) {
	d := &diskTier{
		config:       config,
		skippedBytes: skippedBytes,
		queueSignal:  make(chan struct{}, 1),
		requests:     make(chan func()),
		stopped:      make(chan struct{}),
	}
	d.mu.locations = map[key]location{}
	d.mu.queuedData = map[id.Hash][]byte{}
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
		numbers = append(numbers, number)
	}
	slices.Sort(numbers)
	for _, number := range slices.Compact(numbers) {
		d.writer.number = number
		if err := d.loadSegment(number); err != nil {
			config.Logger.Warn("discarding a cache segment", "segment", number, "error", err)
			d.removeSegmentFiles(number)
		}
	}
	d.evictSegments(0)
	ctx, stop := context.WithCancel(context.Background())
	d.stop = stop
	go d.runWriter(ctx)
	return d, nil
}

func parseSegmentName(name string) (number uint32, suffix string, isSegment bool) {
	numberText, extension, _ := strings.Cut(name, ".")
	parsed, err := strconv.ParseUint(numberText, 10, 32)
	return uint32(parsed), "." + extension, err == nil
}

func (d *diskTier) getPath(segment uint32, suffix string) string {
	return d.config.FS.PathJoin(d.config.Directory, fmt.Sprintf("%010d%s", segment, suffix))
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
	d.addEntries(number, dataInfo.Size()+int64(len(data)), decodeIndex(data, number, dataInfo.Size()))
	return nil
}

// addEntries records that the newest segment, which may be a new one, has grown by size bytes with entries.
func (d *diskTier) addEntries(number uint32, size int64, entries []indexEntry) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if count := len(d.mu.segments); count == 0 || d.mu.segments[count-1].number != number {
		d.mu.segments = append(d.mu.segments, diskSegment{number: number})
	}
	segment := &d.mu.segments[len(d.mu.segments)-1]
	segment.size += size
	d.mu.size += size
	for _, entry := range entries {
		d.mu.locations[entry.key] = entry.location
		segment.keys = append(segment.keys, entry.key)
	}
}

func (d *diskTier) removeSegmentFiles(number uint32) {
	for _, suffix := range []string{indexSuffix, dataSuffix} {
		if err := d.config.FS.Remove(d.getPath(number, suffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			d.config.Logger.Warn("cannot remove a cache file", "error", err)
		}
	}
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
	_, isQueued := d.mu.queuedData[hash]
	return isOnDisk || isQueued
}

// get returns the data that is stored under hash, if verify accepts it.
func (d *diskTier) get(hash id.Hash, verify func(data []byte) bool) ([]byte, bool) {
	d.mu.RLock()
	data, isQueued := d.mu.queuedData[hash]
	location, isOnDisk := d.mu.locations[getKey(hash)]
	isNearEviction := isOnDisk && d.mu.size > d.config.DiskBytes/4*3 && location.segment <= d.mu.segments[len(d.mu.segments)/4].number
	d.mu.RUnlock()
	if isQueued || !isOnDisk {
		return data, isQueued && verify(data)
	}
	data, err := d.readBlock(location)
	isIntact := err == nil && verify(data)
	if isIntact && !isNearEviction {
		return data, true
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.mu.locations[getKey(hash)] != location: // It was evicted or cleared meanwhile.
	case isIntact:
		d.enqueueLocked(hash, data)
	default:
		delete(d.mu.locations, getKey(hash))
	}
	if !isIntact {
		return nil, false
	}
	return data, true
}

// readBlock opens the data file for each read, so eviction needs no coordination with readers.
func (d *diskTier) readBlock(location location) ([]byte, error) {
	file, err := d.config.FS.Open(d.getPath(location.segment, dataSuffix))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, location.size)
	if length, err := file.ReadAt(data, int64(location.offset)); length < len(data) {
		return nil, err
	}
	return data, nil
}

func (d *diskTier) put(hash id.Hash, data []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if _, isOnDisk := d.mu.locations[getKey(hash)]; !isOnDisk {
		d.enqueueLocked(hash, data)
	}
}

func (d *diskTier) enqueueLocked(hash id.Hash, data []byte) {
	if _, isQueued := d.mu.queuedData[hash]; isQueued || d.mu.isClosed {
		return
	}
	size := int64(len(data)) + entryOverhead
	if d.queuedBytes.Load()+size > MaxQueuedBytes {
		d.skippedBytes.Add(float64(len(data)))
		return
	}
	d.mu.queue = append(d.mu.queue, queuedBlock{hash, data})
	d.mu.queuedData[hash] = data
	if d.queuedBytes.Add(size) >= batchSize || len(d.mu.queue) == 1 {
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
