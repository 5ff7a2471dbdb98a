package policy

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/policy/policypb"
)

const (
	// These are the least times from one correction of a quota to the next for an open or a write, and for any after a failed one.
	correctionInterval, correctionRetryDelay = 250 * time.Millisecond, 10 * time.Second

	// The blocks of a refused write stay in its conflict or until the next collection. So after maxRefusalCount refusals of at least
	// minCountedRefusalBytes, the user's writes on this peer are refused at once, until they pause for refusalLifetime.
	maxRefusalCount        = 8
	minCountedRefusalBytes = 256 << 10
	refusalLifetime        = 30 * time.Second
)

// GetTolerance returns by how many bytes the record of quota may differ from the accountant's figure.
func GetTolerance(quota *policypb.Quota) int64 { return max(quota.LimitBytes-quota.UsedBytes, 0) / 4 }

// quotaState adds what this peer knows to the record of a quota. A new record replaces it.
type quotaState struct {
	*policypb.Quota
	*localUsage // Its mutex guards the other fields.

	// correction is nil until the accountant has answered about this record.
	correction *correction
	// correctionTime is the end of the last correction.
	correctionTime time.Time
	refusals       map[uint32]refusalRun // by UID
}

// correction is the accountant's figure with the record's charges, and the value of sentBytes that it includes.
type correction struct{ usedBytes, sentBytes int64 }

type refusalRun struct {
	count    int
	lastTime time.Time
}

// newQuotaState takes ownership of quota, which is the value of a record with that revision.
func newQuotaState(quota *policypb.Quota, revision id.CommitIndex, local *localUsage) *quotaState {
	for _, charge := range quota.Charges {
		charge.CommitIndex = cmp.Or(charge.CommitIndex, uint64(revision))
	}
	return &quotaState{Quota: quota, localUsage: local}
}

// splitUsedBytesLocked returns the best known figure, and the growth by this peer that it may lack.
func (q *quotaState) splitUsedBytesLocked() (knownBytes, ownBytes int64) {
	if q.correction != nil {
		return q.correction.usedBytes, max(q.sentBytes-q.correction.sentBytes, 0)
	}
	return q.UsedBytes, max(q.sentBytes-q.chargedBytes, 0)
}

func (q *quotaState) getUsedBytesLocked() int64 {
	knownBytes, ownBytes := q.splitUsedBytesLocked()
	return knownBytes + ownBytes
}

// isNearLimit reports whether the error of the record, with as much again for unreported changes, can decide if byteCount fits.
func (q *quotaState) isNearLimit(byteCount int64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return byteCount <= q.LimitBytes && byteCount > q.LimitBytes-q.getUsedBytesLocked()-2*GetTolerance(q.Quota)
}

// correctUsage reports this peer's commits and asks the accountant, unless the last correction is younger than maxAge. It reports
// whether the record is too high by more than its tolerance.
func (q *quotaState) correctUsage(ctx context.Context, e *Enforcer, maxAge time.Duration) (isOutdated bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Since(q.correctionTime) < maxAge || time.Since(q.failureTime) < correctionRetryDelay {
		return false
	}
	reportedBytes := q.sentBytes - q.inFlightBytes
	q.mu.Unlock()
	usage, isKnown := e.readUsage(ctx, UsageQuery{Directory: id.Identity(q.Directory), Charges: q.Charges})
	q.mu.Lock()
	if q.correctionTime = time.Now(); !isKnown {
		q.failureTime = q.correctionTime
		return false
	}
	q.correction = &correction{usage.getTotalBytes(), reportedBytes}
	return q.UsedBytes-usage.getTotalBytes() > GetTolerance(q.Quota)
}

// announceUsage makes the next decision of every peer include this one's commits, if the accountant answers.
func (q *quotaState) announceUsage(ctx context.Context, e *Enforcer) {
	if q.correctUsage(ctx, e, 0) {
		e.readUsage(ctx, UsageQuery{Directory: id.Identity(q.Directory), UpdatesRecords: true})
	}
}

// checkSpace fails unless byteCount fits. hidesSize is for a count that includes directories which the user may not list.
func (q *quotaState) checkSpace(uid uint32, byteCount int64, hidesSize bool) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	usedBytes, run := q.getUsedBytesLocked(), q.refusals[uid]
	isLooping := run.count >= maxRefusalCount && time.Since(run.lastTime) <= refusalLifetime
	if isLooping {
		q.refusals[uid] = refusalRun{run.count, time.Now()}
	} else if byteCount <= q.LimitBytes-usedBytes {
		return nil
	}
	formatSize := func(size int64) string { return humanize.IBytes(uint64(max(size, 0))) }
	cause := "this needs " + formatSize(byteCount) + " more"
	if isLooping {
		cause = "writes that do not fit keep being retried; stop them for " + refusalLifetime.String()
	} else if hidesSize {
		cause = "the moved directory with its history does not fit"
	}
	details := fmt.Sprintf("uses %s of its %s, history included, and %s", formatSize(usedBytes), formatSize(q.LimitBytes), cause)
	return &refusal{
		error: errkind.QuotaExceeded.Errorf("quota exceeded: this does not fit the quota of a directory that you may not list"),
		quota: q.Quota, details: details,
	}
}

func (q *quotaState) recordRefusal(uid uint32, byteCount int64) {
	if byteCount < minCountedRefusalBytes || q.checkSpace(uid, byteCount, false) == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	run := q.refusals[uid]
	if time.Since(run.lastTime) > refusalLifetime {
		run.count = 0
	}
	if q.refusals == nil {
		q.refusals = map[uint32]refusalRun{}
	}
	q.refusals[uid] = refusalRun{run.count + 1, time.Now()}
}
