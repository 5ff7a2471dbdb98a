package blockstore

import (
	"errors"
	"math/bits"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"

	"github.com/pumalo/pumalo/internal/errkind"
)

// Usage describes the space of a Store.
type Usage struct {
	BlockCount int64
	LiveBytes  int64 // the data of the stored blocks
	DiskBytes  int64 // the segment files, with their garbage
	Capacity   int64
	FreeBytes  int64 // how many more bytes of data blocks fit into both the capacity and the file system
}

// admissionClass is the number of sixteenths of the capacity that a block must leave unused. So data blocks are
// refused first, then small blocks, which are mostly metadata, and the reserve last. Stamps, deletions and compaction
// are never refused, and can exceed the capacity by about one segment.
type admissionClass int64

const (
	reserveClass admissionClass = iota
	smallClass
	dataClass
)

const (
	smallBlockLimit = 32 << 10
	// diskReadingLifetime is how long the file system's free space is extrapolated from the store's own writes.
	diskReadingLifetime = 100 * time.Millisecond
	// unknownDiskBytes stands for the size of a file system that does not report one.
	unknownDiskBytes = 2 << 40
	ballastName      = "ballast"
)

func classifyBlock(block Block) admissionClass {
	switch {
	case block.UseReserve:
		return reserveClass
	case len(block.Data) <= smallBlockLimit:
		return smallClass
	}
	return dataClass
}

type diskReading struct {
	totalBytes, availableBytes int64
	expiry                     time.Time
}

// getSpareBytes returns the file system's free space beyond what a block of class must leave.
func (r diskReading) getSpareBytes(class admissionClass) int64 {
	minimumFreeBytes := min(r.totalBytes/20, 10<<30)
	return r.availableBytes - minimumFreeBytes*int64(class)/int64(dataClass)
}

func (s *Store) readDisk() diskReading {
	s.mu.RLock()
	reading := s.mu.diskReading
	s.mu.RUnlock()
	if time.Now().Before(reading.expiry) {
		return reading
	}
	reading = diskReading{totalBytes: unknownDiskBytes, availableBytes: unknownDiskBytes, expiry: time.Now().Add(diskReadingLifetime)}
	if usage, err := s.config.FS.GetDiskUsage(s.config.Directory); err == nil {
		reading.totalBytes, reading.availableBytes = int64(usage.TotalBytes), int64(usage.AvailBytes)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.diskReading = reading
	return reading
}

func (s *Store) getCapacityLimit(class admissionClass) int64 {
	return s.config.Capacity - s.config.Capacity/16*int64(class)
}

// GetUsage returns the store's current use of space.
func (s *Store) GetUsage() Usage {
	spareBytes := s.readDisk().getSpareBytes(dataClass)
	s.mu.RLock()
	defer s.mu.RUnlock()
	return Usage{
		BlockCount: s.mu.blockCount,
		LiveBytes:  s.mu.liveBytes,
		DiskBytes:  s.mu.diskBytes,
		Capacity:   s.config.Capacity,
		FreeBytes:  max(0, min(spareBytes, s.getCapacityLimit(dataClass)-s.mu.diskBytes)),
	}
}

// CountBlocks returns Usage.BlockCount and Usage.LiveBytes. Unlike GetUsage it never waits for the disk.
func (s *Store) CountBlocks() (blockCount, liveBytes int64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.mu.blockCount, s.mu.liveBytes
}

// CheckSpace fails with errkind.NoSpace if a Put of blocks with the sizes of entries would.
func (s *Store) CheckSpace(entries []Entry) error {
	class, newBytes := smallClass, int64(0)
	for _, entry := range entries {
		if newBytes += recordHeaderSize + int64(entry.Size); entry.Size > smallBlockLimit {
			class = dataClass
		}
	}
	return s.checkSpace(class, newBytes)
}

// checkSpace fails with errkind.NoSpace unless newBytes more bytes of class fit.
func (s *Store) checkSpace(class admissionClass, newBytes int64) error {
	reading := s.readDisk()
	if class == reserveClass && newBytes > reading.getSpareBytes(class) {
		reading = s.releaseBallast()
	}
	s.mu.RLock()
	diskBytes := s.mu.diskBytes
	s.mu.RUnlock()
	format := func(size int64) string { return humanize.IBytes(uint64(max(size, 0))) }
	var err error
	if diskBytes+newBytes > s.getCapacityLimit(class) {
		err = errkind.NoSpace.Errorf("the block store is full: it uses %s of its capacity of %s, and has no space for %s more",
			format(diskBytes), format(s.config.Capacity), format(newBytes))
	} else if spareBytes := reading.getSpareBytes(class); newBytes > spareBytes {
		err = errkind.NoSpace.Errorf("the block store's file system is full: %s are free, and the store leaves %s for other programs",
			format(reading.availableBytes), format(reading.availableBytes-spareBytes))
	}
	if err != nil {
		s.maintenanceSignal.Notify()
	}
	return err
}

// releaseBallast makes space for the blocks of a removal on a file system that other programs have filled.
func (s *Store) releaseBallast() diskReading {
	if err := s.removeFile(ballastName); err != nil {
		s.config.Logger.Warn("cannot remove the ballast file", "error", err)
	}
	s.mu.Lock()
	s.mu.diskReading.expiry = time.Time{}
	s.mu.Unlock()
	return s.readDisk()
}

// resizeBallast keeps an allocated file of up to an eighth of the store, at most 128 MiB. Another program can fill
// the file system completely, and reclaiming space takes space; reportDiskError or releaseBallast then removes the file.
func (s *Store) resizeBallast() error {
	const minBallastSize, maxBallastSize = 1 << 20, 128 << 20
	usage := s.GetUsage()
	size := min(int64(1)<<bits.Len64(uint64(usage.LiveBytes))/16, maxBallastSize)
	if size < minBallastSize {
		return s.removeFile(ballastName)
	}
	path := s.getPath(ballastName)
	if info, err := s.config.FS.Stat(path); err == nil && info.Size() == size || s.readDisk().getSpareBytes(dataClass) < size {
		return nil
	}
	file, err := s.config.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// Preallocate does not change the file's size; the last byte records it.
	if err = file.Preallocate(0, size); err == nil {
		_, err = file.WriteAt(zeros[:1], size-1)
	}
	return errors.Join(err, file.Close())
}
