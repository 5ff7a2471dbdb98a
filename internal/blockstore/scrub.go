package blockstore

import (
	"crypto/rand"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// maxFirstScrubDelay lets a workstation that restarts every day scrub too.
	maxFirstScrubDelay = 10 * time.Minute
	// minScrubCost is what a small block counts against the rate limit, for its seek.
	minScrubCost = 32 << 10
)

// runScrub verifies every block periodically, and after a read error. Each pass starts at a random hash, so that interrupted passes together
// cover the whole store without a stored cursor.
func (s *Store) runScrub() {
	for delay := min(s.config.ScrubInterval, maxFirstScrubDelay); s.scrubSignal.WaitWithTimeout(s.lifetime, delay); delay = s.config.ScrubInterval {
		var start id.Hash
		rand.Read(start[:])
		s.scrubRange(start, lastHash)
		s.scrubRange(id.Hash{}, start)
	}
}

func (s *Store) scrubRange(first, last id.Hash) {
	var cost int64
	for entry := range s.index.iterateRange(first, last) {
		if s.lifetime.Err() != nil || s.GetDiskFailure() != nil {
			return
		}
		_ = s.Verify(entry.Hash) // it records and logs any damage
		cost += max(int64(entry.Size), minScrubCost)
		if cost >= s.config.ScrubBytesPerSecond {
			goroutine.Sleep(s.lifetime, time.Duration(cost)*time.Second/time.Duration(s.config.ScrubBytesPerSecond))
			cost = 0
		}
	}
}
