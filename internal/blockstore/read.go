package blockstore

import (
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// readAttempts keeps a transient read error from discarding a good copy.
	readAttempts = 3
)

// Get returns a block that it has verified against its hash. It fails with errkind.NotFound, or with errkind.Corrupt
// after it has quarantined the block, which is then absent.
func (s *Store) Get(hash id.Hash) ([]byte, error) {
	entry, segment, err := s.acquireSegment(hash)
	if err != nil {
		return nil, err
	}
	defer segment.release()
	stored := make([]byte, recordHeaderSize+entry.Size)
	data := stored[recordHeaderSize:]
	for range readAttempts {
		var length int
		if length, err = segment.file.ReadAt(stored, int64(entry.offset)); length < len(stored) {
			continue
		}
		if id.HashBlock(data) == hash {
			if _, isValid := decodeHeader(stored, segment.salt, entry.offset); !isValid {
				s.rewriteBlock(segment, entry, data)
			}
			return data, nil
		}
		err = errors.New("the data does not match the hash")
	}
	err = errkind.Corrupt.Errorf("read block %s at offset %d of segment %s: %w", hash, entry.offset, segment.getName(), err)
	s.quarantineBlock(entry, data, err)
	return nil, err
}

// ReadUnverified fills buffer with the bytes of a block from offset. The caller must verify them, and call Get if they
// are wrong or unreadable, which quarantines a corrupt block.
func (s *Store) ReadUnverified(hash id.Hash, buffer []byte, offset int) error {
	entry, segment, err := s.acquireSegment(hash)
	if err != nil {
		return err
	}
	defer segment.release()
	if length, err := segment.file.ReadAt(buffer, int64(entry.offset)+recordHeaderSize+int64(offset)); length < len(buffer) {
		return err
	}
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

// rewriteBlock appends an intact block whose record header is damaged, since a scan of its segment would skip it.
func (s *Store) rewriteBlock(source *segment, entry indexEntry, data []byte) {
	err := s.replaceRecords(source, []plannedRecord{{record: entry.getRecord(), data: data}})
	s.config.Logger.Warn("rewrote a block with a damaged record header", "block", entry.Hash, "segment", source.getName(), "error", err)
}

// Contains reports whether a block is stored.
func (s *Store) Contains(hash id.Hash) bool {
	_, isStored := s.Stat(hash)
	return isStored
}
