package blockstore

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
)

const (
	// maxSegmentRecords bounds the memory of the active segment's record list, and the scan after a crash.
	maxSegmentRecords = 1 << 17
	// copyLimit is the largest block that is copied next to its header to save a write call.
	copyLimit = 32 << 10
	// maxBufferSize is the size at which the write buffer is flushed.
	maxBufferSize = 256 << 10
	// minPadding and maxPadding bound the zeros that are written ahead of small records.
	minPadding, maxPadding = 16 << 10, 1 << 20
)

var zeros [maxPadding]byte

// writerState is guarded by Store.appendLock.
type writerState struct {
	isClosed          bool
	lastSegmentNumber uint32
	buffer            []byte
	// smallWriteBytes counts the bytes of the small writes since the last large one.
	smallWriteBytes int64
}

// writeRecords assigns offsets to planned and writes it to the active segment, which it returns.
func (s *Store) writeRecords(planned []plannedRecord) (*segment, error) {
	segment, err := s.prepareActiveSegment()
	if err != nil {
		return nil, s.reportWriteError(fmt.Errorf("create a segment in %s: %w", s.config.Directory, err))
	}
	end := segment.end
	for i := range planned {
		planned[i].offset = uint32(end)
		end += planned[i].getSize()
	}
	if err := s.writeEncodedRecords(segment, planned); err != nil {
		// Part of the records may be in the file, so nothing may be written over or after them.
		s.mu.Lock()
		segment.hasFailedRecords = true
		s.mu.Unlock()
		s.sealActiveSegment()
		return nil, s.reportWriteError(fmt.Errorf("write segment %s: %w", segment.getName(), err))
	}
	s.metrics.writtenBytes.Add(float64(end - segment.end))
	fileSize := s.writePadding(segment, end)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.diskBytes += fileSize - segment.fileSize
	s.mu.diskReading.availableBytes -= fileSize - segment.fileSize
	segment.end, segment.fileSize = end, fileSize
	return segment, nil
}

func (s *Store) writeEncodedRecords(segment *segment, planned []plannedRecord) error {
	offset := segment.end
	write := func(data []byte) error {
		_, err := segment.file.WriteAt(data, offset)
		offset += int64(len(data))
		return err
	}
	buffer := s.writer.buffer[:0]
	for i := range planned {
		r := &planned[i]
		buffer = r.appendHeader(buffer, segment.salt)
		isCopied := len(r.data) <= copyLimit || segment.cipher != nil
		if isCopied && len(r.data) > 0 {
			buffer = segment.cipher.AppendEncrypted(buffer, r.data, int64(r.offset)+recordHeaderSize, getTweak(r.hash))
		}
		if !isCopied || len(buffer) >= maxBufferSize || i == len(planned)-1 {
			if err := write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
		if !isCopied {
			if err := write(r.data); err != nil {
				return err
			}
		}
	}
	s.writer.buffer = buffer
	return nil
}

// writePadding extends the file with zeros when a small write has reached its end, and returns the file size. A sync
// of allocated and written space needs no file system journal commit, which halves its latency. The padding grows
// with the run of small writes, so an idle peer has almost none and large writes are not written twice.
func (s *Store) writePadding(segment *segment, end int64) int64 {
	if length := end - segment.end; length > 2*copyLimit {
		s.writer.smallWriteBytes = 0
	} else {
		s.writer.smallWriteBytes += length
	}
	length := min(s.writer.smallWriteBytes, maxPadding, s.config.Capacity/256)
	if end <= segment.fileSize || length < minPadding {
		return max(end, segment.fileSize)
	}
	writtenLength, _ := segment.file.WriteAt(zeros[:length], end) // without the padding, syncs are only slower
	return end + int64(writtenLength)
}

// getSegmentSizeLimitLocked returns the size at which the active segment is sealed. It grows with the store, so that a
// large store has few files and a small one compacts in small steps.
func (s *Store) getSegmentSizeLimitLocked() int64 {
	return min(max(s.mu.liveBytes/8, 16<<20), 256<<20, max(s.config.Capacity/32, 4<<10))
}

// prepareActiveSegment returns the segment to append to. The caller holds appendLock.
func (s *Store) prepareActiveSegment() (*segment, error) {
	s.mu.RLock()
	active := s.mu.active
	isUsable := active != nil && active.syncError == nil && !s.needsEncryption(active) &&
		active.end < s.getSegmentSizeLimitLocked() && len(active.records) < maxSegmentRecords
	s.mu.RUnlock()
	if isUsable {
		return active, nil
	}
	s.sealActiveSegment()

	s.writer.lastSegmentNumber++
	active = newSegment(s.writer.lastSegmentNumber, rand.Uint32())
	active.cipher = s.config.DiskKey.NewCipher()
	name := active.getFileName()
	file, err := s.config.FS.Create(s.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	if _, err = file.WriteAt(encodeFileHeader(formatVersion), 0); err == nil {
		err = atomicfile.SyncDirectory(s.config.FS, s.config.Directory)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close(), s.removeFile(name))
	}
	active.file, active.needsIndexFile = file, true
	active.end, active.fileSize = fileHeaderSize, fileHeaderSize
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.active, s.mu.segments[active.number] = active, active
	s.mu.diskBytes += fileHeaderSize
	return active, nil
}

// sealActiveSegment finishes the pending commits and ends the active segment. The caller holds appendLock.
func (s *Store) sealActiveSegment() {
	s.finishCommits()
	s.mu.Lock()
	defer s.mu.Unlock()
	if active := s.mu.active; active != nil {
		active.end = active.fileSize
		s.mu.active = nil
		s.maintenanceSignal.Notify()
	}
}

// reportDiskError logs and returns err. If the file system is full, it releases the ballast file, so that deletions
// and compaction succeed when they are retried.
func (s *Store) reportDiskError(err error) error {
	s.metrics.diskErrors.Inc()
	s.config.Logger.Error("block store disk failure", "error", err)
	if errkind.Of(err) != errkind.NoSpace {
		s.probeSignal.Notify()
		return err
	}
	return errkind.NoSpace.Errorf("%w", errors.Join(err, s.removeFile(ballastName)))
}
