package blockstore

import (
	"bytes"
	"errors"
	"io"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// readAttempts keeps a transient read error from failing a read.
const readAttempts = 3

// Get returns a block that it has verified against its hash. It fails with errkind.NotFound; with errkind.Corrupt after
// it has quarantined the block, which is then absent; or with errkind.Unavailable after an I/O error. Such a copy may be
// intact, so it stays, but is unreadable (see unreadable.go).
func (s *Store) Get(hash id.Hash) ([]byte, error) {
	data, _, err := s.Borrow(hash, nil)
	return data, err
}

// Borrow is Get for the duration of scope. It also returns the Buffer of the block.
func (s *Store) Borrow(hash id.Hash, scope *blockbuffer.Scope) ([]byte, *blockbuffer.Buffer, error) {
	entry, segment, err := s.acquireSegment(hash)
	if err != nil {
		return nil, nil, err
	}
	defer segment.release()
	stored, buffer := scope.Allocate(int(recordHeaderSize + entry.Size))
	data, err := s.readRecordInto(stored, segment.file, segment, entry)
	if errors.Is(err, errkind.Corrupt) { // only the disk's bytes justify a deletion
		buffer = nil
		data, err = s.readBlock(atomicfile.NewDirectReader(segment.file), segment, entry)
	}
	data, err = s.finishRead(entry, data, err)
	return data, buffer, err
}

// Verify reads a block from the disk, bypassing the page cache, and fails as Get does. If only the page cache has the
// intact block, Verify stores it again and still reports the damage.
func (s *Store) Verify(hash id.Hash) error {
	entry, segment, err := s.acquireSegment(hash)
	if err != nil {
		return err
	}
	defer segment.release()
	data, err := s.readBlock(atomicfile.NewDirectReader(segment.file), segment, entry)
	if err != nil {
		if cached, cacheErr := s.readBlock(segment.file, segment, entry); cacheErr == nil && s.rewriteBlock(segment, entry, cached, err) == nil {
			return err
		}
	}
	_, err = s.finishRead(entry, data, err)
	return err
}

// RepairCopy replaces the stored copy of a block with data, which the caller has verified, unless the disk has it intact.
// It does nothing if the block is not stored.
func (s *Store) RepairCopy(hash id.Hash, data []byte) error {
	if !s.Contains(hash) {
		return nil
	}
	entry, segment, err := s.acquireSegment(hash)
	if errors.Is(err, errkind.NotFound) {
		return nil
	} else if err != nil {
		return err
	}
	defer segment.release()
	if _, err := s.readBlock(atomicfile.NewDirectReader(segment.file), segment, entry); err != nil {
		return s.rewriteBlock(segment, entry, data, err)
	}
	s.setUnreadable(entry, false)
	return nil
}

// readBlock reads entry through reader. With errkind.Corrupt it also returns the damaged bytes.
func (s *Store) readBlock(reader io.ReaderAt, segment *segment, entry indexEntry) (data []byte, err error) {
	return s.readRecordInto(make([]byte, recordHeaderSize+entry.Size), reader, segment, entry)
}

// readRecordInto is readBlock with stored, of the record's size, as its memory.
func (s *Store) readRecordInto(stored []byte, reader io.ReaderAt, segment *segment, entry indexEntry) (data []byte, err error) {
	data = stored[recordHeaderSize:]
	var kind errkind.Kind
	for range readAttempts {
		var length int
		length, err = reader.ReadAt(stored, int64(entry.offset))
		segment.cipher.Decrypt(data, int64(entry.offset)+recordHeaderSize, getTweak(entry.Hash))
		switch {
		case length < len(stored) && errors.Is(err, io.EOF):
			kind = errkind.Corrupt
		case length < len(stored):
			kind = errkind.Unavailable
		case id.HashBlock(data) != entry.Hash:
			kind, err = errkind.Corrupt, errors.New("the data does not match the hash")
		default:
			if _, isValid := decodeHeader(stored, segment.salt, entry.offset); !isValid {
				// A scan of the segment would skip the block. The next read tries again.
				_ = s.rewriteBlock(segment, entry, bytes.Clone(data), errors.New("the record header is damaged"))
			}
			return data, nil
		}
	}
	return data, kind.Errorf("read block %s at offset %d of segment %s: %w", entry.Hash, entry.offset, segment.getName(), err)
}

// finishRead records the result of readBlock, and returns that of Get.
func (s *Store) finishRead(entry indexEntry, data []byte, err error) ([]byte, error) {
	if errors.Is(err, errkind.Corrupt) {
		s.quarantineBlock(entry, data, err)
		return nil, err
	}
	if s.setUnreadable(entry, err != nil); err != nil {
		return nil, s.reportDiskError(err)
	}
	return data, nil
}

// ReadUnverified fills buffer with the bytes of a block from offset. The caller must verify them, and call Get if they
// are wrong or unreadable, which quarantines a corrupt block.
func (s *Store) ReadUnverified(hash id.Hash, buffer []byte, offset int) error {
	entry, segment, err := s.acquireSegment(hash)
	if err != nil {
		return err
	}
	defer segment.release()
	fileOffset := int64(entry.offset) + recordHeaderSize + int64(offset)
	if length, err := segment.file.ReadAt(buffer, fileOffset); length < len(buffer) {
		return err
	}
	segment.cipher.Decrypt(buffer, fileOffset, getTweak(hash))
	return nil
}

// acquireSegment returns a block's entry and a reference to its segment.
func (s *Store) acquireSegment(hash id.Hash) (indexEntry, *segment, error) {
	for {
		entry, isStored := s.index.get(hash)
		if !isStored {
			return entry, nil, errkind.NotFound.Errorf("block %s is not in the store", hash)
		}
		s.mu.RLock()
		segment, isClosed := s.mu.segments[entry.segment], s.mu.segments == nil
		if segment != nil {
			segment.references.Add(1)
		}
		s.mu.RUnlock()
		if isClosed {
			return entry, nil, errClosed
		}
		if segment != nil {
			return entry, segment, nil
		}
		// Compaction moved the block and removed the segment after the index lookup.
	}
}

// rewriteBlock appends data in place of the damaged record of entry, and has compaction empty the record's segment.
func (s *Store) rewriteBlock(source *segment, entry indexEntry, data []byte, cause error) error {
	err := s.replaceRecords(source, []plannedRecord{{record: entry.getRecord(), data: data}})
	s.config.Logger.Warn("rewrote a damaged block", "block", entry.Hash, "segment", source.getName(), "cause", cause, "error", err)
	s.mu.Lock()
	defer s.mu.Unlock()
	source.hasStrayCopies = source.hasStrayCopies || err == nil
	s.maintenanceSignal.Notify()
	return err
}

// Contains reports whether a block is stored.
func (s *Store) Contains(hash id.Hash) bool {
	_, isStored := s.Stat(hash)
	return isStored
}
