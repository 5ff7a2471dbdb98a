package tree

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/pumalo/pumalo/internal/id"
)

const (
	seenIndexSlotCount = 1 << 13
	seenIndexSlotSize  = 8
	// seenIndexHeader ends with the format version. See docs/formats/seen-indexes.md.
	seenIndexHeader   = "PUMALSI\x01"
	seenIndexFileSize = len(seenIndexHeader) + seenIndexSlotCount*seenIndexSlotSize
)

// SeenIndexes has an upper bound of the commit index at which a peer has seen each identity change. The zero value is an
// empty table without a file.
type SeenIndexes struct {
	slots [seenIndexSlotCount]atomic.Uint64

	mutex sync.Mutex // guards file and the stores to slots
	// file lets the table outlive the peer's process. The peer's clients do not outlive a boot, so it is never synced.
	file   *os.File
	logger *slog.Logger
}

// OpenSeenIndexes loads the table that an earlier process has left at path, and writes each change there. It logs a
// failure of the file, and continues in memory.
func OpenSeenIndexes(path string, logger *slog.Logger) *SeenIndexes {
	s := &SeenIndexes{logger: logger}
	if err := s.openFile(path); err != nil {
		s.abandonFile(err)
	}
	return s
}

func (s *SeenIndexes) openFile(path string) (err error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if s.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o600); err != nil {
		return err
	}
	content := make([]byte, seenIndexFileSize)
	if _, err := io.ReadFull(s.file, content); err != nil || !bytes.HasPrefix(content, []byte(seenIndexHeader)) {
		clear(content)
		copy(content, seenIndexHeader)
		_, err := s.file.WriteAt(content, 0) // allocates every slot, in case the file system fills up
		return err
	}
	for slot := range s.slots {
		s.slots[slot].Store(binary.LittleEndian.Uint64(content[getSlotOffset(slot):]))
	}
	return nil
}

func (s *SeenIndexes) abandonFile(err error) {
	s.logger.Warn("cannot save the seen commit indexes, so last-known may return an older version after a restart", "error", err)
	if s.file != nil {
		_ = s.file.Close() // The first error has been logged.
		s.file = nil
	}
}

// Close closes the file. The table stays usable.
func (s *SeenIndexes) Close() (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file != nil {
		err, s.file = s.file.Close(), nil
	}
	return err
}

// GetMaximum returns the highest commit index in the table.
func (s *SeenIndexes) GetMaximum() (maximum id.CommitIndex) {
	for slot := range s.slots {
		maximum = max(maximum, id.CommitIndex(s.slots[slot].Load()))
	}
	return maximum
}

// SetMaximum lowers every commit index above maximum to it.
func (s *SeenIndexes) SetMaximum(maximum id.CommitIndex) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for slot := range s.slots {
		if s.slots[slot].Load() > uint64(maximum) {
			s.storeLocked(slot, maximum)
		}
	}
}

func (s *SeenIndexes) getIndex(identity id.Identity) id.CommitIndex {
	return id.CommitIndex(s.slots[getSlot(identity)].Load())
}

func (s *SeenIndexes) raiseIndex(identity id.Identity, index id.CommitIndex) {
	if s.getIndex(identity) >= index {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getIndex(identity) < index {
		s.storeLocked(getSlot(identity), index)
	}
}

// storeLocked writes the file first, because raiseIndex returns without the mutex once the slot has index.
func (s *SeenIndexes) storeLocked(slot int, index id.CommitIndex) {
	if s.file != nil {
		if _, err := s.file.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(index)), int64(getSlotOffset(slot))); err != nil {
			s.abandonFile(err)
		}
	}
	s.slots[slot].Store(uint64(index))
}

func getSlot(identity id.Identity) int { return int(identity.InodeNumber() % seenIndexSlotCount) }

func getSlotOffset(slot int) int { return len(seenIndexHeader) + slot*seenIndexSlotSize }
