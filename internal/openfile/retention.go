package openfile

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/filelock"
)

// The end of a lock cannot publish the writes of its holder's other threads, which may be unfinished. So it returns, but other
// workstations get the lock only once those are saved. This workstation's processes see them in the shared pages,
// but wait for a rewrite of a whole file, because the next one would get other pages.

// lockRetentionTimeout is how long after the end of a lock such a save may begin.
const lockRetentionTimeout = 2 * time.Second

// lockRetention is the period, at most one for each writer of a change set, for which the set keeps ended locks. It needs editMu.
type lockRetention struct {
	// initialGuards are the locks that were held at the first write. A file that was begun earlier is no work of theirs.
	initialGuards []*heldLock
	hasWrite      bool
	// period is nil until the first of those locks ends.
	period context.Context
	cancel context.CancelFunc
}

// retainedRewrite is a period for which the local lockers of some bytes wait too, except the processes that have written.
type retainedRewrite struct {
	period    context.Context
	group     *fileGroup
	isFlock   bool
	released  byteRange
	writerIDs []uint32
}

// recordWrite ends a running period, because the set was not finished at the end of the lock. A new writer, such as the
// next local holder, begins again.
func (r *lockRetention) recordWrite(guards []*heldLock, isNewWriter bool) {
	if r.end(); !r.hasWrite || isNewWriter {
		*r = lockRetention{initialGuards: guards, hasWrite: true}
	}
}

func (r *lockRetention) end() {
	if r.cancel != nil {
		r.cancel()
	}
}

// retainLock precedes the release of the given bytes of held, and follows the saves that this makes. It retains them for
// the sets in files that the given processes have begun under held. The caller holds no mutex.
func (t *Table) retainLock(held *heldLock, released byteRange, files []*File, processIDs []uint32) {
	if t.isDatabaseLock(held) {
		return
	}
	periods := map[context.Context]*fileGroup{}
	var rewrites []*retainedRewrite
	_ = visitGuardedFiles(files, func(f *File) error {
		for _, changes := range f.changeSets {
			retention := &changes.retention
			if (!changes.hasMappedWrites && !containsAny(changes.writerIDs, processIDs)) ||
				changes.isAbandoned || changes.handle.failure != nil || changes.handle.isDiscardingWrites() {
				continue
			}
			if f.addUnsavedMarker(changes, held); !slices.Contains(retention.initialGuards, held) {
				continue
			}
			if retention.period == nil {
				retention.period, retention.cancel = context.WithTimeout(t.lifetime, lockRetentionTimeout)
			}
			if retention.period.Err() != nil {
				continue
			}
			if periods[retention.period] = f.group; changes.isWhole() {
				rewrites = append(rewrites, &retainedRewrite{retention.period, f.group, held.owner.isFlock, released, processIDs})
			}
		}
		return nil
	})
	if len(periods) == 0 {
		return
	}
	release := t.Namespace.Locks.RetainLocks(held.identity, filelock.Lock{
		Owner: held.owner.id, IsFlock: held.owner.isFlock, Start: uint64(released.start), End: uint64(released.end - 1),
	})
	t.mu.Lock()
	t.retainedRewrites[held.identity] = append(t.retainedRewrites[held.identity], rewrites...)
	t.mu.Unlock()
	go func() {
		for period, group := range periods {
			group.waitForRetention(period)
		}
		release()
		t.mu.Lock()
		defer t.mu.Unlock()
		remaining := slices.DeleteFunc(t.retainedRewrites[held.identity], func(other *retainedRewrite) bool { return slices.Contains(rewrites, other) })
		if t.retainedRewrites[held.identity] = remaining; len(remaining) == 0 {
			delete(t.retainedRewrites, held.identity)
		}
	}()
}

// waitForRetention waits for the end of period, and for a save that has begun by then.
func (g *fileGroup) waitForRetention(period context.Context) {
	<-period.Done()
	g.editMu.Lock()
	g.editMu.Unlock() //nolint:staticcheck // The critical section is empty on purpose.
}

// waitForRetainedRewrites follows the grant of a lock. The caller holds no mutex.
func (r *LockRequest) waitForRetainedRewrites() {
	f := r.handle.file
	f.table.mu.Lock()
	rewrites := slices.Clone(f.table.retainedRewrites[f.GetIdentity()])
	f.table.mu.Unlock()
	start, end := getRange(r.lock)
	for _, rewrite := range rewrites {
		if rewrite.isFlock == r.lock.IsFlock && start < rewrite.released.end && rewrite.released.start < end && !slices.Contains(rewrite.writerIDs, r.locker.id) {
			rewrite.group.waitForRetention(rewrite.period)
		}
	}
}
