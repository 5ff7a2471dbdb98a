package taskview

import (
	"cmp"
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/taskview/launch"
)

// advanceTimeout bounds the wait for changed directories, which the task may not need. It then gets a new view.
const advanceTimeout = 250 * time.Millisecond

// start is the choice of a view for one task.
type start struct {
	*pool
	key         viewKey
	arrivalTime time.Time
	// target is the tree for the task. Its index is zero until the ring has named the current one.
	target       mount.Comparison
	placeholders []string
	// outcome is the label of the start's metric.
	outcome string
}

// startTask returns the mounts of a task, which the caller closes.
func (p *pool) startTask(ctx context.Context, caller *unix.Ucred, request launch.Request) (reply launch.Reply, err error) {
	s := start{pool: p, key: viewKey{caller.Uid, request.When != ""}, arrivalTime: time.Now()}
	if s.key.isFixed {
		if err := s.resolveWhen(ctx, request); err != nil {
			return reply, err
		}
	}
	p.mu.Lock()
	if p.startSlots[s.key] == nil {
		p.startSlots[s.key] = make(chan struct{}, 1)
	}
	slot := p.startSlots[s.key]
	p.mu.Unlock()
	select {
	case slot <- struct{}{}:
		defer func() { <-slot }()
	case <-ctx.Done():
		return reply, errkind.Unavailable.Errorf("the start of an earlier task is still waiting for the ring: %w", ctx.Err())
	}
	v, err := s.reuseView(ctx)
	if err == nil {
		err = s.loadRoot(ctx, v)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err != nil {
		if v != nil {
			v.isReserved = false
		}
		return reply, err
	}
	return s.addTaskLocked(v, caller, &task{writePaths: request.WritePaths})
}

// loadRoot caches the root directory of v, or of the target if v is nil. Marking the task's mount makes the kernel ask
// for it, and a thread of the peer must not wait long for the peer.
func (s *start) loadRoot(ctx context.Context, v *view) error {
	source := s.template.Namespace.Tree
	if v != nil {
		s.target.Index = v.GetIndex()
	} else if s.target.Index == 0 {
		s.target.CurrentTime = time.Now()
		pointers, index, err := source.Ring.Read(ctx, []id.Identity{id.RootIdentity})
		if err != nil {
			return err
		}
		s.target.Index = index
		source.RememberAt(index, id.RootIdentity, pointers[0])
	}
	_, err := source.At(s.target.Index).Load(ctx, id.RootIdentity)
	return err
}

// resolveWhen sets the target, and the placeholders for the write paths that it lacks.
func (s *start) resolveWhen(ctx context.Context, request launch.Request) error {
	snapshot, err := s.template.Namespace.Tree.OpenResolved(s.template.ResolveWhen(ctx, request.When))
	if err != nil {
		return err
	}
	if s.target.Index = snapshot.GetIndex(); snapshot.IsLagging() {
		return errkind.Unavailable.Errorf("this peer has seen commits that no reachable ring member has; use the older tree at @%d", s.target.Index)
	} else if s.target.Index == 0 {
		return errkind.NotFound.Errorf("WHEN %q precedes the first commit", request.When)
	}
	root, err := snapshot.Load(ctx, id.RootIdentity)
	for _, path := range request.WritePaths {
		node := root
		for name := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
			if err == nil && name != "" && node.IsDirectory() {
				node, err = snapshot.Lookup(ctx, node, name)
			}
		}
		if !node.Exists() {
			s.placeholders = append(s.placeholders, path)
		}
	}
	return err
}

// reuseView returns a reserved view that shows the target, or nil.
func (s *start) reuseView(ctx context.Context) (*view, error) {
	v, isIdle, isReady, err := s.reserveView()
	if v == nil {
		return nil, err
	}
	s.outcome = "shared"
	if isIdle {
		s.outcome = "advanced"
	}
	if isReady && !isIdle {
		return v, nil
	}
	isUsable := isReady
	if !isReady {
		if s.target, err = v.Compare(ctx, s.target.Index); err == nil && isIdle {
			isUsable = advanceView(ctx, v, s.target)
		} else if err == nil {
			isUsable = v.Share(ctx, s.target)
		}
	}
	if isUsable && s.key.isFixed { // Nobody has checked the permissions of an idle view.
		isUsable = s.checkPermissions(ctx, v, true) == nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if isUsable {
		v.key, v.isOutdated, v.fileCheckTime = s.key, false, s.arrivalTime
		return v, nil
	}
	if v.isReserved, v.isOutdated = false, err == nil; isIdle && err == nil {
		s.removeViewLocked(v)
	}
	return nil, err
}

// reserveView prefers a view that already shows the target, then an idle one, which can always advance.
func (s *start) reserveView() (chosen *view, isIdle, isReady bool, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refreshLocked()
	var ready, idle, busy *view
	viewCount, taskCount := 0, 0
	for _, v := range s.views {
		if v.key.uid != s.key.uid {
			continue
		}
		if viewCount, taskCount = viewCount+1, taskCount+len(v.tasks); v.isStaged || v.isReserved {
			continue
		}
		canAdvance := v.CanAdvance() && len(s.placeholders) == 0
		switch {
		case s.isReady(v):
			ready = v
		case idle == nil && v.isIdle() && canAdvance:
			idle = v
		case busy == nil && v.key == s.key && !s.key.isFixed && !v.isOutdated && canAdvance:
			busy = v
		}
	}
	if chosen = cmp.Or(ready, idle, busy); taskCount >= maxTasksPerUser || viewCount >= maxViewsPerUser && ready == nil && idle == nil {
		return nil, false, false, errkind.Overloaded.Errorf("uid %d has %d tasks in %d views, and the limits are %d and %d",
			s.key.uid, taskCount, viewCount, maxTasksPerUser, maxViewsPerUser)
	}
	if chosen == nil {
		return nil, false, false, nil
	}
	isIdle, chosen.isReserved = chosen.isIdle(), true
	return chosen, isIdle, chosen == ready, nil
}

func advanceView(ctx context.Context, v *view, target mount.Comparison) (isAdvanced bool) {
	ctx, cancel := context.WithTimeout(ctx, advanceTimeout)
	defer cancel()
	return v.Advance(ctx, target) == nil
}

// isReady reports whether v shows the target, and will for as long as the task needs that.
func (s *start) isReady(v *view) bool {
	if s.key.isFixed {
		return (v.key.isFixed || v.isIdle()) && v.GetIndex() == s.target.Index && slices.Equal(v.Placeholders, s.placeholders)
	}
	return v.key == s.key && v.WasCurrentSince(s.arrivalTime)
}

// addTaskLocked adds t to the reserved view v, or to a new one if v is nil.
func (s *start) addTaskLocked(v *view, caller *unix.Ucred, t *task) (reply launch.Reply, err error) {
	isNew := v == nil
	if isNew {
		if v, reply.StagingDirectory, err = s.createViewLocked(); err != nil {
			return reply, err
		}
	}
	if v.isReserved, v.lastUseTime = false, time.Now(); !v.isStaged {
		reply, err = s.mountTaskLocked(v, caller, t)
	}
	if isNew && !v.isStaged && len(s.views) == 1 && (errors.Is(err, unix.EINVAL) || errors.Is(err, unix.ENOSYS)) {
		s.template.Logger.Warn("tasks will not share views, which needs Linux 5.15 with fanotify", "error", err)
		s.removeViewLocked(v)
		s.isStaging = true
		return s.addTaskLocked(nil, caller, t)
	}
	if err != nil {
		return reply, err
	}
	if v.tasks = append(v.tasks, t); s.key.isFixed { // Its tree may be about to expire.
		v.updatePin(s.template.Namespace.PinIndex)
	}
	s.starts.WithLabelValues(s.outcome).Inc()
	return reply, nil
}

func (s *start) createViewLocked() (v *view, stagingDirectory string, err error) {
	config, viewConfig := s.template, mount.ViewConfig{Placeholders: s.placeholders}
	if config.PinnedIndex = s.target.Index; s.isStaging {
		if config.Directory, err = createStagingDirectory(config.SocketPath); err != nil {
			return nil, "", err
		}
	} else {
		viewConfig.Filler = &s.filler
		go s.startFiller()
	}
	created, err := mount.NewView(config, viewConfig, s.target.CurrentTime)
	if err != nil {
		_ = os.Remove(config.Directory) // It may be empty.
		return nil, "", err
	}
	v, s.outcome = &view{View: created, key: s.key, isStaged: s.isStaging, creationTime: s.arrivalTime, fileCheckTime: s.arrivalTime}, "new"
	s.addViewLocked(v)
	return v, config.Directory, nil
}

// mountTaskLocked creates the mounts of t, and starts to watch them and its process. The view's own mount covers every
// descriptor and mapping. The sentinel, an empty file system below it, covers copies of the mount namespace.
func (s *start) mountTaskLocked(v *view, caller *unix.Ucred, t *task) (reply launch.Reply, err error) {
	watcher, err := s.getWatcher()
	if err != nil {
		return reply, err
	}
	process, err := unix.PidfdOpen(int(caller.Pid), 0)
	if err != nil {
		return reply, errkind.NotPermitted.Errorf("the caller must be in the peer's PID namespace: pidfd_open: %v", err) // Its EINVAL must not match.
	}
	t.process = os.NewFile(uintptr(process), "pidfd")
	if reply.Sentinel, err = fusechannel.CreateDetachedMount("tmpfs", "source=pumalo-task", "mode=0", "ro"); err == nil {
		t.marks[0], err = watcher.watchFileSystem(reply.Sentinel)
	}
	if err == nil {
		reply.View, err = v.OpenMount()
	}
	if err == nil {
		t.marks[1], err = watcher.watchMount(reply.View)
	}
	if err != nil {
		_, _, _ = t.process.Close(), reply.Sentinel.Close(), reply.View.Close() // The mounts may be nil.
		return launch.Reply{}, err
	}
	return reply, nil
}
