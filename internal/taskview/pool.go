package taskview

import (
	"context"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/mount/pinned"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/taskview/filler"
)

const (
	// maxTasksPerUser also bounds the views in use, since each task may need its own.
	maxTasksPerUser = 1024
	// maxIdleViewCount and idleTimeout bound the memory of views that have no task.
	maxIdleViewCount = 8
	idleTimeout      = 10 * time.Minute
	// maxViewAge keeps the shots of earlier jobs from adding to the cost of each advance.
	maxViewAge = time.Hour
)

// pool has the views of one peer.
type pool struct {
	template                 treefs.Config
	getWatcher               func() (mountWatcher, error)
	filler                   filler.Process
	starts                   *prometheus.CounterVec
	checks, polledIdentities prometheus.Counter

	lifetime context.Context
	cancel   context.CancelFunc

	mu    sync.Mutex
	views []*view
	// startSlots serialize the starts of each key, so that simultaneous tasks share a view and its ring read.
	startSlots    map[startKey]chan struct{}
	isMaintaining bool
	// isStaging is set if views cannot have several detached mounts.
	isStaging bool
}

func newPool(config Config) *pool {
	p := &pool{template: config.Mount, getWatcher: sync.OnceValues(newMountWatcher), startSlots: make(map[startKey]chan struct{}),
		isStaging: os.Geteuid() != 0}
	p.lifetime, p.cancel = context.WithCancel(context.Background())
	metrics := promauto.With(config.Metrics)
	p.starts = metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "pumalo_task_starts_total", Help: "Tasks of `pumalo run`, by whether their view was new, advanced or shared.",
	}, []string{"view"})
	p.checks = metrics.NewCounter(prometheus.CounterOpts{Name: "pumalo_task_permission_checks_total", Help: "Checks of a view against today's permissions."})
	p.polledIdentities = metrics.NewCounter(prometheus.CounterOpts{
		Name: "pumalo_task_polled_identities_total", Help: "Files and directories that those checks have read from the ring or evaluated.",
	})
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "pumalo_task_views", Help: "Views of `pumalo run`, idle ones included."},
		func() float64 { return p.countViews(func(*view) bool { return true }) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "pumalo_task_pins", Help: "Views that retain their tree for a running task."},
		func() float64 { return p.countViews(func(v *view) bool { return v.pinnedIndex != 0 }) })
	p.mu.Lock()
	defer p.mu.Unlock()
	for resumed, owner := range config.ResumedViews { // Like a staged view, each ends with its mounts and takes no further task.
		v := &view{View: resumed, uid: owner.UID, isStaged: true, isInUse: true, tasks: []*task{{writePaths: owner.WritePaths}}}
		v.updatePin(p.template.Namespace.PinIndex)
		p.addViewLocked(v)
	}
	return p
}

func (p *pool) countViews(matches func(*view) bool) (viewCount float64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, v := range p.views {
		if matches(v) {
			viewCount++
		}
	}
	return viewCount
}

func (p *pool) close() {
	p.cancel()
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, v := range p.views {
		v.Stop()
	}
}

func (p *pool) startFiller() {
	if err := p.filler.Start(); err != nil {
		p.template.Logger.Warn("starting the process that fills views failed", "error", err)
	}
}

func (p *pool) addViewLocked(v *view) {
	if p.views = append(p.views, v); !p.isMaintaining {
		p.isMaintaining = true
		go p.runMaintenance()
	}
}

func (p *pool) removeViewLocked(v *view) {
	p.views = slices.DeleteFunc(p.views, func(other *view) bool { return other == v })
	v.updatePin(nil)
	go v.Release() // The kernel frees its caches meanwhile.
}

// moveMark makes the task that has the mount original last as long as the mount replacement.
func (p *pool) moveMark(original, replacement *os.File) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.isStaging {
		return nil
	}
	watcher, err := p.getWatcher()
	if err != nil {
		return err
	}
	originalMark, err := watcher.watchMount(original)
	for _, v := range p.views {
		for _, t := range v.tasks {
			if err == nil && t.marks[1] == originalMark {
				t.marks[1], err = watcher.watchMount(replacement)
			}
		}
	}
	return err
}

// refreshAfterExit lets the scan for copies of a view overlap the start of the next task's process.
func (p *pool) refreshAfterExit(pidfd *os.File) {
	if raw, err := pidfd.SyscallConn(); err == nil && raw.Read(func(uintptr) bool { return hasExited(pidfd) }) == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.refreshLocked()
	}
}

// startScanLocked ends the use of views, which have no task, unless something has outlasted the tasks' own mounts: a container
// that has bound a directory of the view, or a descriptor from one. listViews reads all of /proc, so it runs without p.mu.
func (p *pool) startScanLocked(views []*view, listViews func() map[string]bool) {
	scanned := make(chan struct{})
	for _, v := range views {
		if v.scanned = scanned; !v.hasCopy {
			v.lastUseTime = time.Now()
		}
	}
	go func() {
		defer close(scanned)
		viewIDs := listViews()
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, v := range views {
			if v.scanned == scanned { // Otherwise a task has started meanwhile.
				v.hasCopy = viewIDs[v.id] || v.HasOpenDirectory()
				v.scanned, v.isInUse, v.lastUseTime = nil, v.hasCopy, time.Now()
			}
		}
	}()
}

// runMaintenance lasts while there are views. A tree that was current a moment ago needs no pin yet, so short tasks
// cost the ring no commit.
func (p *pool) runMaintenance() {
	for isRunning := true; isRunning && goroutine.Sleep(p.lifetime, pinned.DirectoryCheckInterval); {
		p.mu.Lock()
		p.refreshLocked()
		var due []*view
		for _, v := range p.views {
			if v.isReserved {
				continue
			}
			if v.updatePin(p.template.Namespace.PinIndex); v.isInUse && !v.isChecking {
				v.isChecking, due = true, append(due, v)
			}
		}
		if len(due) > 0 {
			go p.checkViews(due)
		}
		p.isMaintaining = len(p.views) > 0
		isRunning = p.isMaintaining
		p.mu.Unlock()
	}
}

// refreshLocked removes the tasks that have ended and the surplus views, and sorts the views by their last use, newest first.
func (p *pool) refreshLocked() {
	var marks map[mountMark]bool
	if !p.isStaging && len(p.views) > 0 {
		watcher, err := p.getWatcher()
		if err == nil {
			marks, err = watcher.listMarks()
		}
		if err != nil {
			p.template.Logger.Warn("listing the mounts of tasks failed", "error", err)
			return
		}
	}
	var unused []*view
	for _, v := range p.views {
		if v.removeEndedTasks(marks); v.isStaged {
			v.isInUse = len(v.tasks) > 0
		} else if v.isInUse && len(v.tasks) == 0 && v.scanned == nil && !v.HasOpenDirectory() {
			unused = append(unused, v)
		}
	}
	if len(unused) > 0 {
		p.startScanLocked(unused, listMountedViews)
	}
	slices.SortStableFunc(p.views, func(a, b *view) int { return b.lastUseTime.Compare(a.lastUseTime) })
	idleCount := 0
	for _, v := range slices.Clone(p.views) {
		if !v.isIdle() {
			continue
		}
		if idleCount++; v.isStaged || idleCount > maxIdleViewCount || time.Since(v.lastUseTime) > idleTimeout || time.Since(v.creationTime) > maxViewAge {
			p.removeViewLocked(v)
		}
	}
}
