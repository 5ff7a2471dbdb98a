package policy

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/policy/policypb"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// minFileBytes is the least that a current file counts, so that a quota also stops a flood of empty ones.
	minFileBytes = 512
	// ownBytesLifetime exceeds the time until the record of a quota includes a commit, if that matters.
	ownBytesLifetime = 5 * time.Second

	// The blocks of a refused write stay until the next collection. So after maxRefusalCount refusals of at least
	// minCountedRefusalBytes, the user's writes on this peer are refused at once, until they pause for refusalLifetime.
	maxRefusalCount        = 8
	minCountedRefusalBytes = 256 << 10
	refusalLifetime        = 30 * time.Second
)

// GetFileBytes returns what the current version of a file counts.
func GetFileBytes(root *version.Root) int64 { return max(root.Content.GetStoredBytes(), minFileBytes) }

// Delta changes the usage of one user's files in a directory or, if Parent is not zero, moves or creates the directory.
type Delta struct {
	Directory, Parent          id.Identity
	User                       string
	CurrentBytes, HistoryBytes int64
}

// quotaState adds what this peer knows to the record of a quota. A new record replaces it.
type quotaState struct {
	*policypb.Quota

	mu sync.Mutex
	// ownBytes is the growth by this peer's commits since ownBytesTime.
	ownBytes     int64
	ownBytesTime time.Time
	refusals     map[uint32]refusalRun // by UID
}

type refusalRun struct {
	count    int
	lastTime time.Time
}

// newQuotaState keeps those of the own bytes of previous, which may be nil, that the growth of the record does not explain.
func newQuotaState(quota *policypb.Quota, previous *quotaState) *quotaState {
	q := &quotaState{Quota: quota}
	if previous != nil && quota.UsedBytes >= previous.UsedBytes {
		previous.mu.Lock()
		defer previous.mu.Unlock()
		q.ownBytes, q.ownBytesTime = max(previous.UsedBytes+previous.ownBytes-quota.UsedBytes, 0), previous.ownBytesTime
	}
	return q
}

func (q *quotaState) addOwnBytes(byteCount int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Since(q.ownBytesTime) > ownBytesLifetime {
		q.ownBytes, q.ownBytesTime = 0, time.Now()
	}
	q.ownBytes += byteCount
}

func (q *quotaState) checkSpace(uid uint32, byteCount int64) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	usedBytes := q.UsedBytes
	if q.ownBytes != 0 && time.Since(q.ownBytesTime) <= ownBytesLifetime {
		usedBytes += q.ownBytes
	}
	run := q.refusals[uid]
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
	}
	return errkind.QuotaExceeded.Errorf("quota exceeded: %q uses %s of its %s, history included, and %s", q.Path, formatSize(usedBytes), formatSize(q.LimitBytes), cause)
}

func (t *Table) checkSpace(uid uint32, s scope, byteCount int64) error {
	for _, directory := range s.quotas {
		if err := t.quotas[directory].checkSpace(uid, byteCount); err != nil {
			return err
		}
	}
	return nil
}

func (t *Table) recordRefusal(uid uint32, s scope, byteCount int64) {
	for _, directory := range s.quotas {
		q := t.quotas[directory]
		if byteCount < minCountedRefusalBytes || q.checkSpace(uid, byteCount) == nil {
			continue
		}
		q.mu.Lock()
		run := q.refusals[uid]
		if time.Since(run.lastTime) > refusalLifetime {
			run.count = 0
		}
		if q.refusals == nil {
			q.refusals = map[uint32]refusalRun{}
		}
		q.refusals[uid] = refusalRun{run.count + 1, time.Now()}
		q.mu.Unlock()
	}
}

// checkQuotaDirectory keeps a script that removes or renames its output directory, and creates it again, within its quota.
func (t *Table) checkQuotaDirectory(effect *Effect) error {
	quota := t.quotas[effect.Before.Identity]
	if quota == nil || effect.From == (Entry{}) || effect.After != nil && effect.UID == 0 {
		return nil
	}
	return errkind.NotPermitted.Errorf("%q has a quota, so only root may rename it, and nobody may remove it before `pumalo quota remove`", quota.Path)
}

// getDirectories returns the directories whose usage has the node before and after the effect. Either may be zero.
func (e *Effect) getDirectories() (source, destination id.Identity) {
	if e.Before.Exists() {
		source = cmp.Or(e.From.Directory, e.Before.Root.ParentDirectory, e.Directory)
	}
	return source, cmp.Or(e.To.Directory, source)
}

// charge is the effect of a mutation on usage. A replaced version counts the bytes that its successor does not share.
type charge struct {
	beforeBytes, historyBytes, afterBytes int64
	// addsData is set for a new node or new content. Nothing else is refused within one quota.
	addsData bool
}

func computeCharge(ctx context.Context, versions *version.Store, effect *Effect) (c charge, err error) {
	before, after := effect.Before.Root, effect.After
	c.addsData = before == nil || after != nil && after.Content.Size > 0 && !after.Content.Equal(before.Content)
	if effect.isDirectory() {
		return charge{addsData: before == nil}, nil
	}
	if before != nil && after != nil && (effect.From == Entry{}) != (effect.To == Entry{}) {
		return charge{}, nil // One of several names comes or goes, and the file counts once.
	}
	var next version.Content
	if after != nil {
		c.afterBytes, next = GetFileBytes(after), after.Content
	}
	if before != nil {
		c.beforeBytes = GetFileBytes(before)
		c.historyBytes, err = versions.CountUnsharedBytes(ctx, before.Content, next)
	}
	if errkind.Of(err) == errkind.NotFound || errkind.Of(err) == errkind.Unavailable { // A damaged file can still be replaced.
		c.historyBytes, err = before.Content.GetStoredBytes(), ctx.Err()
	}
	return c, tree.ClassifyBlockError(err)
}

func (v *verdict) appendDeltas(deltas []Delta, effect *Effect) []Delta {
	source, destination := effect.getDirectories()
	if effect.isDirectory() && effect.To != (Entry{}) && source != destination {
		return append(deltas, Delta{Directory: effect.After.Identity, Parent: destination})
	}
	if v.beforeBytes > 0 && !source.IsZero() {
		deltas = append(deltas, Delta{Directory: source, User: effect.Before.Root.Author, CurrentBytes: -v.beforeBytes, HistoryBytes: v.historyBytes})
	}
	if v.afterBytes > 0 && !destination.IsZero() {
		deltas = append(deltas, Delta{Directory: destination, User: effect.User, CurrentBytes: v.afterBytes})
	}
	return deltas
}

// growthList has the growth of each quota that a transaction touches, which are few.
type growthList []quotaGrowth

type quotaGrowth struct {
	quota     id.Identity
	byteCount int64
}

func (l growthList) find(quota id.Identity) int {
	return slices.IndexFunc(l, func(grown quotaGrowth) bool { return grown.quota == quota })
}

func (l growthList) get(quota id.Identity) int64 {
	if position := l.find(quota); position >= 0 {
		return l[position].byteCount
	}
	return 0
}

func (l growthList) add(quotas []id.Identity, byteCount int64) growthList {
	for _, quota := range quotas {
		if position := l.find(quota); position >= 0 {
			l[position].byteCount += byteCount
		} else {
			l = append(l, quotaGrowth{quota, byteCount})
		}
	}
	return l
}

func (v *verdict) addGrowth(growth growthList) growthList {
	return growth.add(v.source.quotas, v.historyBytes-v.beforeBytes).add(v.destination.quotas, v.afterBytes)
}

// checkGrowth refuses a mutation that adds data to a quota, or moves a node into one, unless that fits. The size of a
// directory is not known here, so it moves into any quota that is not full.
func (a *admission) checkGrowth(uid uint32, verdicts []verdict) error {
	growth := make(growthList, 0, 8)
	for index := range verdicts {
		growth = verdicts[index].addGrowth(growth)
	}
	for index := range verdicts {
		v := &verdicts[index]
		for _, quota := range v.destination.quotas {
			if !v.addsData && slices.Contains(v.source.quotas, quota) {
				continue
			}
			byteCount := growth.get(quota)
			if err := a.table.quotas[quota].checkSpace(uid, a.growth.get(quota)+max(byteCount, 1)); err != nil {
				if a.isConfirmed {
					a.table.recordRefusal(uid, v.destination, byteCount)
				}
				return err
			}
		}
	}
	return nil
}
