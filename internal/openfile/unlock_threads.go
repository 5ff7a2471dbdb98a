package openfile

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
)

// A process with several threads may end a lock while another thread is halfway through an unrelated file. The writes of the
// releasing thread are finished. For any others, and where threads do not identify tasks, the release waits: another task
// goes on to write, sync or close its file, whereas the releasing task cannot.

const (
	// idleWritePeriod is how long a file must get no write while the other threads sleep. It counts polls, so that a pause of
	// the peer does not use it up, and is runningThreadFactor times longer while one of them runs or waits for a CPU.
	idleWritePeriod       = time.Second
	runningThreadFactor   = 5
	maxThreadPollInterval = 50 * time.Millisecond
	// maxThreadWait limits the wait for a process that is stopped, or is blocked in a call on the file.
	maxThreadWait     = 10 * time.Second
	maxGuardedThreads = 256
	// anyEditCount marks a set that is finished whatever other threads add to it.
	anyEditCount = -1
)

// ThreadActivity is what the threads of a process are doing.
type ThreadActivity struct {
	// IsRunning reports a thread that is not asleep, and IsStopped a stop by a signal.
	IsRunning, IsStopped bool
	// InodeNumbers are those of the descriptors on which threads are blocked.
	InodeNumbers []uint64
}

// finishedChanges has the editCount of each set that a process with several threads is taken to have finished.
type finishedChanges map[*changeSet]int

// contains needs the editMu of changes.
func (f finishedChanges) contains(changes *changeSet) bool {
	editCount, isListed := f[changes]
	return isListed && (editCount == changes.editCount || editCount == anyEditCount)
}

// guardedThread has written under lock.
type guardedThread struct {
	lock     *heldLock
	threadID uint32
}

// recordThread needs editMu.
func (c *changeSet) recordThread(guards []*heldLock, threadID uint32) {
	for _, lock := range guards {
		c.guardedThreads = appendMissing(c.guardedThreads, guardedThread{lock, threadID})
	}
	c.guardedThreads = c.guardedThreads[max(0, len(c.guardedThreads)-maxGuardedThreads):]
}

// findWriters reports whether the process has written to the set, and whether its thread has under held. The kernel does not
// name the writer of a mapping, for which the opener stands. The caller holds editMu.
func (c *changeSet) findWriters(held *heldLock, processID, threadID uint32) (hasProcess, hasThread bool) {
	if slices.Contains(c.writerIDs, processID) {
		return true, slices.Contains(c.guardedThreads, guardedThread{held, threadID})
	}
	hasProcess = c.hasMappedWrites && c.handle.file.hasHandle(func(handle *Handle) bool {
		hasThread = handle.openerThreadID == threadID
		return handle.isMapped && handle.opener.id == processID
	})
	return hasProcess, hasProcess && hasThread
}

// waitForDelayedReleases keeps a lock from being refused for one whose close has returned. The caller holds no mutex.
func (f *File) waitForDelayedReleases() {
	var closed []*Handle
	f.table.mu.Lock()
	for _, lock := range f.group.locks {
		if lock.isDelayed {
			closed = append(closed, lock.handle)
		}
	}
	f.table.mu.Unlock()
	if len(closed) > 0 {
		waitForHandles(closed, maxThreadWait)
	}
}

// addFinishedChanges adds the sets of files that the process has finished when its thread releaserID ends held. What another
// thread began before the lock is a task of its own, and so is its rewrite with O_TRUNC if threads identify tasks. The caller holds no mutex.
func (t *Table) addFinishedChanges(ctx context.Context, finished finishedChanges, held *heldLock, files []*File, processID, releaserID uint32) {
	uncertain := finishedChanges{}
	isMultiplexed := sync.OnceValue(func() bool { return t.System.MultiplexesThreads(processID) })
	_ = visitGuardedFiles(files, func(f *File) error {
		for _, changes := range f.changeSets {
			isWriter, isOfReleaser := changes.findWriters(held, processID, releaserID)
			switch {
			case !isWriter || changes.isAbandoned || !slices.Contains(changes.guards, held) || f.GetIdentity() == held.identity:
			case isOfReleaser && !isMultiplexed():
				finished[changes] = anyEditCount
			case !isOfReleaser && (!slices.Contains(changes.initialGuards, held) || (changes.handle.isReplacing() && !isMultiplexed())):
			case changes.handle.guardIdentity == held.identity:
				finished[changes] = changes.editCount
			default:
				uncertain[changes] = changes.editCount
			}
		}
		return nil
	})
	t.waitForOtherThreads(ctx, uncertain, held, files, processID, releaserID)
	maps.Copy(finished, uncertain)
}

// waitForOtherThreads leaves in uncertain only the sets that no thread of the process has used for idleWritePeriod.
func (t *Table) waitForOtherThreads(ctx context.Context, uncertain finishedChanges, held *heldLock, files []*File, processID, releaserID uint32) {
	if len(uncertain) == 0 {
		return
	}
	t.mu.Lock()
	held.isDelayed = held.isReleasing
	t.mu.Unlock()
	timeout := maxThreadWait
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline)/2) // The saves and the unlock need the rest.
	}
	var inodeNumbers []uint64
	dropUsedChanges := func() {
		unused := finishedChanges{}
		inodeNumbers = nil
		_ = visitGuardedFiles(files, func(f *File) error {
			state, _ := f.getView()
			for _, changes := range f.changeSets {
				if uncertain.contains(changes) && !changes.isAbandoned {
					unused[changes], inodeNumbers = changes.editCount, append(inodeNumbers, state.InodeNumber)
				}
			}
			return nil
		})
		clear(uncertain)
		maps.Copy(uncertain, unused)
	}
	var idleDuration time.Duration
	for interval := time.Millisecond; idleDuration < idleWritePeriod && timeout > 0; interval = min(2*interval, maxThreadPollInterval) {
		timeout -= interval
		if !goroutine.Sleep(ctx, interval) {
			clear(uncertain)
		}
		if dropUsedChanges(); len(uncertain) == 0 {
			return
		}
		switch activity, err := t.System.ReadThreadActivity(processID, releaserID); {
		case err != nil:
			clear(uncertain) // The closes of its exit have decided.
			return
		case activity.IsStopped, slices.ContainsFunc(activity.InodeNumbers, func(number uint64) bool { return slices.Contains(inodeNumbers, number) }):
			idleDuration = 0
		case activity.IsRunning:
			idleDuration += interval / runningThreadFactor
		default:
			idleDuration += interval
		}
	}
	if idleDuration == 0 {
		clear(uncertain)
		return
	}
	t.writeBackMappings(held, processID)
	dropUsedChanges()
	_ = visitGuardedFiles(files, func(f *File) error {
		for _, changes := range f.changeSets {
			if uncertain.contains(changes) {
				changes.handle.guardIdentity = held.identity
			}
		}
		return nil
	})
}
