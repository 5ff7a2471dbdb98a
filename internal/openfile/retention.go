package openfile

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/filelock"
)

// The end of a lock cannot publish the writes of its holder's other threads, which may be unfinished. So it returns, but other
// workstations get the lock only once those are saved. This workstation's processes see them in the shared pages.

// lockRetentionTimeout is how long after the end of a lock such a save may begin.
const lockRetentionTimeout = 2 * time.Second

// lockRetention is the period, at most one for each change set, for which the set keeps ended locks. It needs editMu.
type lockRetention struct {
	// initialGuards are the locks that were held at the first write. A file that was begun earlier is no work of theirs.
	initialGuards []*heldLock
	hasWrite      bool
	// period is nil until the first of those locks ends.
	period context.Context
	cancel context.CancelFunc
}

// recordWrite ends a running period, because the set was not finished at the end of the lock.
func (r *lockRetention) recordWrite(guards []*heldLock) {
	if r.end(); !r.hasWrite {
		r.initialGuards, r.hasWrite = guards, true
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
	_ = visitGuardedFiles(files, func(f *File) error {
		for _, changes := range f.changeSets {
			retention := &changes.retention
			if !slices.Contains(retention.initialGuards, held) || (!changes.hasMappedWrites && !containsAny(changes.writerIDs, processIDs)) ||
				changes.isAbandoned || changes.handle.failure != nil || changes.handle.isDiscardingWrites() {
				continue
			}
			if retention.period == nil {
				retention.period, retention.cancel = context.WithTimeout(t.lifetime, lockRetentionTimeout)
			}
			if retention.period.Err() == nil {
				periods[retention.period] = f.group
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
	go func() {
		defer release()
		for period, group := range periods {
			<-period.Done()
			group.editMu.Lock()
			group.editMu.Unlock() //nolint:staticcheck // This waits for a save that has begun.
		}
	}()
}
