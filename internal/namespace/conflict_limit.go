package namespace

import (
	"context"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pointer"
)

const (
	// maxConflictsPerUser keeps one user's looping program from filling the ring's record table, which all users need.
	maxConflictsPerUser = 100_000
	// A peer counts a user's records after each conflictsPerCount that it adds, and at the limit each conflictRecountInterval.
	conflictsPerCount       = 256
	conflictRecountInterval = time.Minute
)

// conflictLimiter applies maxConflictsPerUser. The zero value is ready, and safe for concurrent use.
type conflictLimiter struct {
	mu       sync.Mutex
	byPrefix map[string]*conflictTally
}

type conflictTally struct {
	addedCount     int
	refusalEndTime time.Time
}

// admitConflict fails with errkind.TooLarge if the user whose records have keyPrefix is at the limit.
func (l *conflictLimiter) admitConflict(ctx context.Context, ring pointer.Ring, keyPrefix string) error {
	l.mu.Lock()
	if l.byPrefix == nil {
		l.byPrefix = map[string]*conflictTally{}
	}
	if l.byPrefix[keyPrefix] == nil {
		l.byPrefix[keyPrefix] = &conflictTally{}
	}
	tally := l.byPrefix[keyPrefix]
	isRefused := time.Now().Before(tally.refusalEndTime)
	tally.addedCount++
	isCountDue := !isRefused && tally.addedCount > conflictsPerCount
	if isCountDue {
		tally.addedCount = 0
	}
	l.mu.Unlock()
	if isCountDue {
		records, err := ring.ListRecords(ctx, keyPrefix, false)
		if isRefused = err == nil && len(records) >= maxConflictsPerUser; isRefused { // The commit reports an outage.
			l.mu.Lock()
			tally.addedCount, tally.refusalEndTime = conflictsPerCount, time.Now().Add(conflictRecountInterval)
			l.mu.Unlock()
		}
	}
	if isRefused {
		return errkind.TooLarge.Errorf("the user has %d conflicts, which is the limit until the oldest expire", maxConflictsPerUser)
	}
	return nil
}
