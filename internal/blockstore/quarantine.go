package blockstore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// quarantineSlots is the number of corrupt blocks whose bytes are kept for diagnosis.
	quarantineSlots      = 16
	quarantineNameFormat = "quarantine-%02d"
	// quarantineListName has the result of ListQuarantined, in the format of an index file.
	quarantineListName = "quarantined"
	// maxQuarantinedCount limits the result of ListQuarantined.
	maxQuarantinedCount = 1024
)

// quarantineBlock deletes the copy that corruptEntry locates, and keeps its bytes in a quarantine file unless the store is encrypted.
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
	var name string
	if !s.config.DiskKey.IsSet() {
		name = fmt.Sprintf(quarantineNameFormat, rand.IntN(quarantineSlots))
		err = errors.Join(err, atomicfile.WriteUnsynced(s.config.FS, s.getPath(name), append(hash[:], data...)))
	}
	s.metrics.corruptBlocks.Inc()
	s.mu.Lock()
	if len(s.mu.quarantined) < maxQuarantinedCount && !s.Contains(hash) {
		s.mu.quarantined[hash], s.mu.isQuarantineListDirty = corruptEntry.Entry, true
	}
	s.mu.Unlock()
	s.config.Logger.Error("quarantined a block", "file", name, "error", errors.Join(cause, err, s.writeQuarantineList()))
}

// ListQuarantined returns the blocks that were quarantined, also before Open, and have not been stored again.
func (s *Store) ListQuarantined() []Entry {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.Collect(maps.Values(s.mu.quarantined))
}

// ForgetQuarantined removes the entries that isSelected accepts from the list of ListQuarantined. isSelected must not block.
func (s *Store) ForgetQuarantined(isSelected func(Entry) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for hash, entry := range s.mu.quarantined {
		if isSelected(entry) {
			s.forgetQuarantinedLocked(hash)
		}
	}
}

func (s *Store) forgetQuarantinedLocked(hash id.Hash) {
	delete(s.mu.quarantined, hash)
	s.mu.isQuarantineListDirty = true
	s.maintenanceSignal.Notify()
}

// loadQuarantineList runs after recovery, before the store is shared.
func (s *Store) loadQuarantineList() {
	s.mu.quarantined = map[id.Hash]Entry{}
	data, err := atomicfile.ReadFile(s.config.FS, s.getPath(quarantineListName))
	var records []record
	if err == nil {
		records, err = decodeIndexFile(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.config.Logger.Warn("ignoring the list of quarantined blocks", "error", err)
	}
	for _, r := range records {
		if s.Contains(r.hash) {
			s.mu.isQuarantineListDirty = true
		} else {
			s.mu.quarantined[r.hash] = Entry{Hash: r.hash, Size: r.argument, Epoch: r.epoch}
		}
	}
}

func (s *Store) saveQuarantineList(ctx context.Context) error {
	if err := s.quarantineLock.acquire(ctx); err != nil {
		return err
	}
	defer s.quarantineLock.release()
	return s.writeQuarantineList()
}

// writeQuarantineList writes the list if it has changed. The caller holds quarantineLock.
func (s *Store) writeQuarantineList() error {
	s.mu.Lock()
	isDirty := s.mu.isQuarantineListDirty
	s.mu.isQuarantineListDirty = false
	s.mu.Unlock()
	if !isDirty {
		return nil
	}
	var records []record
	for _, entry := range s.ListQuarantined() {
		records = append(records, record{kind: blockRecord, hash: entry.Hash, argument: entry.Size, epoch: entry.Epoch})
	}
	err := atomicfile.ReplaceFile(s.config.FS, s.getPath(quarantineListName), encodeIndexFile(records))
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.mu.isQuarantineListDirty = true
		s.maintenanceSignal.Notify()
	}
	return err
}
