package blockstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// quarantineSlots is the number of corrupt blocks whose bytes are kept for diagnosis.
	quarantineSlots      = 16
	quarantineNameFormat = "quarantine-%02d"
	// maxQuarantinedCount limits the result of ListQuarantined.
	maxQuarantinedCount = 1024
)

// quarantineBlock deletes the copy that corruptEntry locates, and keeps its bytes in a quarantine file.
func (s *Store) quarantineBlock(corruptEntry indexEntry, data []byte, cause error) {
	if s.quarantineLock.acquire(s.lifetime) != nil {
		return
	}
	defer s.quarantineLock.release()
	hash := corruptEntry.Hash
	deletedCount, err := s.deleteEntries(s.lifetime, []id.Hash{hash}, func(entry indexEntry) bool {
		return entry.segment == corruptEntry.segment && entry.offset == corruptEntry.offset
	})
	if deletedCount == 0 {
		return // another reader has quarantined this copy, or the store is closing
	}
	name := fmt.Sprintf(quarantineNameFormat, rand.IntN(quarantineSlots))
	err = errors.Join(err, atomicfile.WriteUnsynced(s.config.FS, s.getPath(name), append(hash[:], data...)))
	s.metrics.corruptBlocks.Inc()
	s.mu.Lock()
	s.mu.quarantined = append(s.mu.quarantined[max(0, len(s.mu.quarantined)+1-maxQuarantinedCount):], corruptEntry.Entry)
	s.mu.Unlock()
	s.config.Logger.Error("quarantined a block", "file", name, "error", errors.Join(cause, err))
}

// ListQuarantined returns the blocks that were quarantined since Open, and have not been stored again.
func (s *Store) ListQuarantined() []Entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.quarantined = slices.DeleteFunc(s.mu.quarantined, func(entry Entry) bool { return s.Contains(entry.Hash) })
	return slices.Clone(s.mu.quarantined)
}

// ForgetQuarantined empties the list of ListQuarantined.
func (s *Store) ForgetQuarantined() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.quarantined = nil
}
