package blockcache

import (
	"errors"
	"io/fs"
	"syscall"
	"time"
)

const (
	// spaceCheckInterval is how soon an idle disk tier notices that others need its space, or have removed its files.
	spaceCheckInterval = 2 * time.Second
	// The disk tier leaves a tenth of its file system free, and at most maxReservedBytes.
	maxReservedBytes = 20 << 30
	// Without Config.DiskBytes it takes half of the rest, or minDefaultBytes if that is more.
	minDefaultBytes = 10 << 30
	maxSegmentSize  = 64 << 20

	// The index takes about 50 bytes of memory for each block. So that a crawl of tiny blocks cannot grow it to gigabytes,
	// it holds one block for each diskBytesPerBlock of Config.DiskBytes and at least minBlockLimit, or else defaultBlockLimit.
	diskBytesPerBlock = 8 << 10
	minBlockLimit     = 1 << 16
	defaultBlockLimit = 3 << 19
)

// spaceLimit is what the disk tier may hold at one time. byteCount is negative if the file system lacks more than the tier has.
type spaceLimit struct{ byteCount, blockCount int64 }

// getSegmentSize returns the size at which a segment is closed.
func (l spaceLimit) getSegmentSize() int64 { return min(l.byteCount/32, maxSegmentSize) }

// getBatchCount returns how many protected segments may be written at once. They mix blocks of different ages, so they are at
// most an eighth of the tier.
func (l spaceLimit) getBatchCount() int {
	return int(min(max(l.byteCount/maxSegmentSize/8, 1), maxConcurrentBatches))
}

func (d *diskTier) readSpaceLimit() spaceLimit {
	limit := spaceLimit{d.config.DiskBytes, max(d.config.DiskBytes/diskBytesPerBlock, minBlockLimit)}
	if d.config.DiskBytes == 0 {
		limit = spaceLimit{minDefaultBytes, defaultBlockLimit}
	}
	if usage, err := d.config.FS.GetDiskUsage(d.config.Directory); err == nil {
		usableBytes := d.getSize() + int64(usage.AvailBytes) - int64(min(usage.TotalBytes/10, maxReservedBytes))
		if d.config.DiskBytes == 0 {
			limit.byteCount = max(limit.byteCount, usableBytes/2)
		}
		limit.byteCount = min(limit.byteCount, usableBytes)
	}
	return limit
}

// checkSpace runs on the writer while the tier is not empty.
func (d *diskTier) checkSpace() {
	if oldest, _, _ := d.findOldestSegments(); oldest.size == 0 || !d.hasDataFile(oldest.number) {
		d.forgetRemovedSegments()
	}
	d.evictSegments(0, d.readSpaceLimit())
	d.removeEvictedFiles()
}

func (d *diskTier) hasDataFile(number uint32) bool {
	_, err := d.config.FS.Stat(d.getPath(number, dataSuffix))
	return err == nil
}

// forgetRemovedSegments drops the segments whose data file something else has removed, so that their blocks are written again.
func (d *diskTier) forgetRemovedSegments() {
	names, err := d.config.FS.List(d.config.Directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return
	}
	isPresent := make(map[uint32]bool, len(names)/2)
	for _, name := range names {
		if number, suffix, isSegment := parseSegmentName(name); isSegment && suffix == dataSuffix {
			isPresent[number] = true
		}
	}
	for _, number := range d.listSegments() {
		if !isPresent[number] {
			d.forgetSegment(number)
			d.removeSegmentFiles(number)
		}
	}
}
