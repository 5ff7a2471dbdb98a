package taskview

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/pinned"
)

// view is a pinned.View with its tasks. Its fields are guarded by pool.mu.
type view struct {
	*pinned.View
	// uid owns the view. Users share none, because before Linux 6.2 the denial of one user's lookup detaches the other's
	// mounts below that name.
	uid uint32
	// id is that of mounttable.SplitViewRoot, or empty if the view is staged.
	id string
	// isStaged marks a view that has one task, and ends with it.
	isStaged bool
	tasks    []*task
	// isReserved is set while a starting task advances the view or is being added to it.
	isReserved bool
	// isInUse is set from a task's start until nothing can reach the view. Its commit index does not change meanwhile.
	isInUse bool
	// scanned is nil, or is closed at the end of a running scan for copies of the view's mounts. hasCopy is set if the last scan since
	// the last task found one.
	scanned chan struct{}
	hasCopy bool
	// lastUseTime is when a task last started or ended.
	lastUseTime, creationTime time.Time

	pinnedIndex id.CommitIndex
	unpin       func()

	isChecking    bool
	fileCheckTime time.Time
}

// task is one command. It lasts while the command runs, or any process can still reach its mounts.
type task struct {
	writePaths []string
	process    *os.File // a pidfd; nil in a staged view
	marks      [2]mountMark
}

func (v *view) isIdle() bool { return !v.isInUse && !v.isReserved }

// removeEndedTasks takes the marks that remain.
func (v *view) removeEndedTasks(marks map[mountMark]bool) {
	v.tasks = slices.DeleteFunc(v.tasks, func(t *task) bool {
		if v.isStaged {
			select {
			case <-v.Done():
				return true
			default:
				return false
			}
		}
		if marks[t.marks[0]] || marks[t.marks[1]] || !hasExited(t.process) {
			return false
		}
		_ = t.process.Close()
		return true
	})
}

// updatePin retains the view's tree exactly while it is in use.
func (v *view) updatePin(pinIndex func(id.CommitIndex) func()) {
	var index id.CommitIndex
	if v.isInUse {
		index = v.GetIndex()
	}
	if index == v.pinnedIndex {
		return
	}
	if v.pinnedIndex != 0 {
		v.unpin()
	}
	if v.pinnedIndex = index; index != 0 {
		v.unpin = pinIndex(index)
	}
}

// checkViews applies today's permissions to what views have cached. One read of the change feed serves them all.
func (p *pool) checkViews(views []*view) {
	start, tracked := time.Now(), make([]*pinned.View, len(views))
	for index, v := range views {
		tracked[index] = v.View
	}
	changes := pinned.ReadChanges(p.lifetime, p.template.Namespace.Tree.Ring, tracked)
	goroutine.RunInParallel(views, func(v *view) {
		ctx, cancel := context.WithTimeout(p.lifetime, pinned.PermissionCheckTimeout)
		defer cancel()
		p.mu.Lock()
		includesFiles := start.Sub(v.fileCheckTime) >= v.GetFileCheckInterval()
		p.mu.Unlock()
		err := p.checkPermissions(ctx, v, changes, includesFiles)
		if err != nil && p.lifetime.Err() == nil {
			p.template.Logger.Warn("checking the permissions of a task's view failed", "uid", v.uid, "error", err)
		}
		p.mu.Lock()
		defer p.mu.Unlock()
		if v.isChecking = false; includesFiles && err == nil {
			v.recordFileCheck(start)
		}
	})
}

// recordFileCheck records that the view has cached no entry to which a user had lost access by checkTime.
func (v *view) recordFileCheck(checkTime time.Time) {
	if checkTime.After(v.fileCheckTime) {
		v.fileCheckTime = checkTime
	}
}

func (p *pool) checkPermissions(ctx context.Context, v *view, changes *pinned.Changes, includesFiles bool) error {
	defer func() {
		p.polledIdentities.Add(float64(v.TakePolledCount()))
		p.checks.Inc()
	}()
	return v.CheckPermissions(ctx, changes, includesFiles, func() []string {
		p.mu.Lock()
		defer p.mu.Unlock()
		return v.listWritePaths()
	})
}

func (v *view) listWritePaths() (writePaths []string) {
	for _, t := range v.tasks {
		writePaths = append(writePaths, t.writePaths...)
	}
	return writePaths
}
