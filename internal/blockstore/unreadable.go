package blockstore

import "github.com/pumalo/pumalo/internal/id"

// A copy whose last read failed with an I/O error is unreadable. It stays in the store, because the error may pass and
// the copy may be the last, but Confirm denies it until a read succeeds or RepairCopy replaces it.

// setUnreadable has no effect if the copy of entry has been moved or deleted.
func (s *Store) setUnreadable(entry indexEntry, isUnreadable bool) {
	if s.isUnreadable(entry.Hash) == isUnreadable {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if current, _ := s.index.get(entry.Hash); current.segment != entry.segment || current.offset != entry.offset {
		return
	}
	if !isUnreadable {
		delete(s.mu.unreadable, entry.Hash)
		return
	}
	s.mu.unreadable[entry.Hash] = false
	s.scrubSignal.Notify() // a disk rarely damages just one block
}

func (s *Store) isUnreadable(hash id.Hash) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	_, isUnreadable := s.mu.unreadable[hash]
	return isUnreadable
}

// ListUnreadable returns up to maxCount arbitrary unreadable copies that are not lost.
func (s *Store) ListUnreadable(maxCount int) (entries []Entry) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for hash, isLost := range s.mu.unreadable {
		if len(entries) == maxCount {
			break
		}
		if entry, isStored := s.Stat(hash); isStored && !isLost {
			entries = append(entries, entry)
		}
	}
	return entries
}

// MarkUnreadableLost declares the unreadable copies lost until the next start. It deletes nothing.
func (s *Store) MarkUnreadableLost() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for hash := range s.mu.unreadable {
		s.mu.unreadable[hash] = true
	}
}

// IsLost reports whether MarkUnreadableLost has covered the copy of a block, and it is still unreadable.
func (s *Store) IsLost(hash id.Hash) bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.mu.unreadable[hash]
}
