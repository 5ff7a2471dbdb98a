package prefetch

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/id"
)

// One user's entries take 640 KiB for each 10 GiB of full blocks, and at most 4 MiB.
const maxHistoryUserCount, maxHistoryEntryCount = 16, 1 << 18

// History has the blocks of each user's latest successful prefetches. It ignores evictions, because the time at which
// a block is evicted depends on other users' reads of it. The zero value is ready for concurrent use.
type History struct {
	mu    sync.Mutex
	users []userHistory // newest first
}

type userHistory struct {
	uid     uint32
	entries []historyEntry // newest first
}

// historyKey abbreviates a hash. A collision only lowers a count.
type historyKey uint64

type historyEntry struct {
	key        historyKey
	cacheBytes int64
}

func getHistoryKey(hash id.Hash) historyKey { return historyKey(binary.LittleEndian.Uint64(hash[:])) }

func collectKeys(entries []historyEntry) map[historyKey]bool {
	keys := make(map[historyKey]bool, len(entries))
	for _, entry := range entries {
		keys[entry.key] = true
	}
	return keys
}

func (h *History) getEntriesLocked(uid uint32) []historyEntry {
	for _, user := range h.users {
		if user.uid == uid {
			return user.entries
		}
	}
	return nil
}

func (h *History) getKeys(uid uint32) map[historyKey]bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return collectKeys(h.getEntriesLocked(uid))
}

// addEntries forgets the user's oldest entries beyond capacityBytes.
func (h *History) addEntries(uid uint32, added []historyEntry, capacityBytes int64) {
	entries, isAdded := slices.Clone(added), collectKeys(added)
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, entry := range h.getEntriesLocked(uid) {
		if !isAdded[entry.key] {
			entries = append(entries, entry)
		}
	}
	for index, entry := range entries {
		if capacityBytes -= entry.cacheBytes; capacityBytes < 0 || index == maxHistoryEntryCount {
			entries = slices.Clone(entries[:index])
			break
		}
	}
	others := slices.DeleteFunc(h.users, func(user userHistory) bool { return user.uid == uid })
	h.users = append([]userHistory{{uid, entries}}, others[:min(len(others), maxHistoryUserCount-1)]...)
}
