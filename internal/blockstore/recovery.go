package blockstore

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// recoverSegments builds the index by replaying every segment in log order. It runs before the store is shared.
func (s *Store) recoverSegments() error {
	names, err := s.config.FS.List(s.config.Directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		plainName, _ := encryption.CutLabel(name)
		baseName, isSegment := strings.CutSuffix(plainName, segmentSuffix)
		if !isSegment {
			continue
		}
		var number, salt uint32
		if _, err := fmt.Sscanf(baseName, "%d-%x", &number, &salt); err != nil || number <= s.writer.lastSegmentNumber ||
			baseName != fmt.Sprintf(segmentNameFormat, number, salt) {
			return errkind.Corrupt.Errorf("segment file name %q is malformed or repeats a number: move the file out of the directory", name)
		}
		s.writer.lastSegmentNumber = number
		recovered := newSegment(number, salt)
		if recovered.cipher, err = s.config.DiskKey.OpenCipher(name); err != nil {
			return err
		}
		if err := s.recoverSegment(recovered); err != nil {
			return fmt.Errorf("segment %s: %w", name, err)
		}
	}
	for entry := range s.index.iterateRange(id.Hash{}, lastHash) {
		s.accountEntryLocked(entry, 1)
	}
	// A killed process may have left a creation or removal that is visible but not durable.
	return atomicfile.SyncDirectory(s.config.FS, s.config.Directory)
}

func (s *Store) recoverSegment(segment *segment) (err error) {
	segment.file, err = s.config.FS.OpenReadWrite(s.getPath(segment.getFileName()), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.mu.segments[segment.number] = segment
	info, err := segment.file.Stat()
	if err != nil {
		return err
	}
	segment.fileSize, segment.end = info.Size(), info.Size()
	s.mu.diskBytes += info.Size()
	records, wasScanned, err := s.readRecords(segment, info.Size())
	if err != nil {
		return err
	}
	if wasScanned {
		segment.records, segment.needsIndexFile = records, true
	}
	s.replayRecords(segment, records)
	return nil
}

// readRecords lists the records of a sealed segment from its index file, or else by a scan of the segment.
func (s *Store) readRecords(segment *segment, fileSize int64) (records []record, wasScanned bool, err error) {
	data, err := atomicfile.ReadFile(s.config.FS, s.getPath(segment.getName()+indexSuffix))
	if err == nil {
		records, err = decodeIndexFile(data)
	}
	if errors.Is(err, errkind.Unsupported) {
		return nil, false, err
	}
	if err == nil {
		isTruncated := func(r record) bool { return r.kind == blockRecord && int64(r.offset)+r.getSize() > fileSize }
		return slices.DeleteFunc(records, isTruncated), false, nil
	}
	// An index file lists only synced records. A scan must not find any that are only in the page cache.
	if err := atomicfile.SyncAndEvict(segment.file); err != nil {
		return nil, false, err
	}
	records, damagedBytes, err := scanSegment(io.NewSectionReader(segment.file, 0, fileSize), segment.salt, segment.cipher)
	if damagedBytes > 0 {
		s.config.Logger.Warn("skipped torn or corrupt records", "segment", segment.getName(), "damaged_bytes", damagedBytes)
	}
	return records, true, err
}

// replayRecords applies a segment's records to the index. Each worker owns some index shards, which keeps the
// records of one block in order.
func (s *Store) replayRecords(segment *segment, records []record) {
	const recordsPerWorker, maxWorkerCount = 4096, 16
	workerCount := min(runtime.GOMAXPROCS(0), maxWorkerCount, len(records)/recordsPerWorker+1)
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() {
			for i := range records {
				r := &records[i]
				if int(r.hash[0])%workerCount != worker {
					continue
				}
				before, after := s.index.apply(r, segment.number)
				isReplaced := r.kind == blockRecord && before.segment != 0
				isDeletedIndirectly := r.kind == deletionRecord && before != after && before.segment != r.argument
				if isReplaced || isDeletedIndirectly {
					s.mu.Lock()
					s.mu.segments[before.segment].hasStrayCopies = true
					s.mu.Unlock()
				}
			}
		})
	}
	workers.Wait()
	for i := range records {
		s.accountDeletionLocked(segment, &records[i])
	}
}

// writeIndexFiles writes the index file of each sealed segment that lacks one. The files are not synced: one that a
// power loss tears fails its checksum and is rebuilt.
func (s *Store) writeIndexFiles() error {
	s.mu.RLock()
	var segments []*segment
	for _, number := range slices.Sorted(maps.Keys(s.mu.segments)) {
		if segment := s.mu.segments[number]; segment.needsIndexFile && !segment.hasFailedRecords && segment != s.mu.active {
			segments = append(segments, segment)
		}
	}
	s.mu.RUnlock()
	for _, segment := range segments {
		if err := atomicfile.WriteUnsynced(s.config.FS, s.getPath(segment.getName()+indexSuffix), encodeIndexFile(segment.records)); err != nil {
			return fmt.Errorf("write the index file of segment %s: %w", segment.getName(), err)
		}
		s.mu.Lock()
		segment.records, segment.needsIndexFile = nil, false
		s.mu.Unlock()
	}
	return nil
}
