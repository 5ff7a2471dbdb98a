package taskview

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/mount/pinned"
	"github.com/pumalo/pumalo/internal/taskview/launch"
)

// advanceTimeout bounds the wait for changed directories, which the task may not need. It then gets a new view.
const advanceTimeout = 250 * time.Millisecond

// startKey names the starts that wait for each other. One with --at needs no ring majority, so it waits for none that does.
type startKey struct {
	uid     uint32
	hasWhen bool
}

// start is the choice of a view for one task.
type start struct {
	*pool
	unpin       func() // of the target, until a view takes the pin over
	key         startKey
	arrivalTime time.Time
	// target is the tree for the task. Its index is zero until the ring has named the current one.
	target             pinned.Comparison
	placeholders       []string
	acceptsViewNumbers bool
	// outcome is the label of the start's metric.
	outcome string
}

// startTask returns the mounts of a task, which the caller closes.
func (p *pool) startTask(ctx context.Context, caller *unix.Ucred, request launch.Request) (reply launch.Reply, err error) {
	s := start{pool: p, key: startKey{caller.Uid, request.When != ""}, arrivalTime: time.Now(), acceptsViewNumbers: request.AcceptsViewNumbers}
	if s.key.hasWhen {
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
	if err == nil { // Marking the task's mount makes the kernel ask for the root, and a thread of the peer must not wait long for the peer.
		_, err = s.template.Namespace.Tree.At(s.target.Index).Load(ctx, id.RootIdentity)
	}
	if err == nil && s.key.hasWhen {
		s.unpin, err = s.template.Namespace.PinPastIndex(s.target.Index)
	}
	defer func() {
		if s.unpin != nil {
			s.unpin()
		}
	}()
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

// reuseView completes the target. It returns a reserved view that shows the target, or nil.
func (s *start) reuseView(ctx context.Context) (*view, error) {
	if err := s.checkLimit(); err != nil {
		return nil, err
	}
	s.outcome = "shared"
	if !s.key.hasWhen { // A start that arrived later has already asked the ring.
		if v := s.reserveView(func(v *view) bool { return v.WasCurrentSince(s.arrivalTime) }); v != nil {
			s.target.Index = v.GetIndex()
			return v, nil
		}
	}
	v := s.reserveView(s.showsTarget)
	if v == nil {
		var err error
		if v, err = s.prepareView(ctx); v == nil {
			return nil, err
		}
	}
	v.SetCurrentTime(s.target.CurrentTime)
	if err := s.applyPermissions(ctx, v); err != nil { // A new view has cached nothing that it must drop.
		s.releaseView(v)
		return nil, nil
	}
	return v, nil
}

// prepareView asks the ring. It prefers a view that then proves to show the target, and else advances an idle one.
func (s *start) prepareView(ctx context.Context) (_ *view, err error) {
	idle := s.reserveView(func(v *view) bool {
		return (!v.isInUse || v.scanned != nil && !v.hasCopy) && v.CanAdvance() && v.CanAdvanceTo(s.target.Index) && len(s.placeholders) == 0
	})
	if idle == nil {
		if err := s.readCurrentIndex(ctx); err != nil {
			return nil, err
		}
		return s.reserveView(s.showsTarget), nil
	}
	if s.target, err = idle.Compare(ctx, s.target.Index); err != nil {
		s.releaseView(idle)
		return nil, err
	}
	if shared := s.reserveView(s.showsTarget); shared != nil {
		s.releaseView(idle)
		return shared, nil
	}
	if !s.waitUntilUnused(ctx, idle) {
		s.releaseView(idle)
		return s.reserveView(s.showsTarget), nil
	}
	ctx, cancel := context.WithTimeout(ctx, advanceTimeout)
	defer cancel()
	if s.outcome = "advanced"; idle.Advance(ctx, s.target) == nil {
		return idle, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.removeViewLocked(idle)
	return nil, nil
}

// waitUntilUnused waits for the scan of the reserved view v, if one is running, and reports whether v may advance.
func (s *start) waitUntilUnused(ctx context.Context, v *view) bool {
	s.mu.Lock()
	scanned := v.scanned
	s.mu.Unlock()
	if scanned != nil {
		select {
		case <-scanned:
		case <-ctx.Done():
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return !v.isInUse && v.CanAdvance()
}

// readCurrentIndex sets the target unless WHEN has.
func (s *start) readCurrentIndex(ctx context.Context) error {
	if s.key.hasWhen {
		return nil
	}
	source, currentTime := s.template.Namespace.Tree, time.Now()
	pointers, index, err := source.Ring.Read(ctx, []id.Identity{id.RootIdentity})
	if err == nil {
		s.target = pinned.Comparison{Index: index, CurrentTime: currentTime}
		source.RememberAt(index, id.RootIdentity, pointers[0])
	}
	return err
}

// applyPermissions makes the reserved view v drop what users could no longer read at the task's arrival. A current tree
// has nothing of that kind.
func (s *start) applyPermissions(ctx context.Context, v *view) error {
	s.mu.Lock()
	needsCheck, checkTime := s.key.hasWhen && v.fileCheckTime.Before(s.arrivalTime), time.Now()
	s.mu.Unlock()
	if !needsCheck {
		checkTime = s.arrivalTime
	} else if err := s.checkPermissions(ctx, v, nil, true); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	v.recordFileCheck(checkTime)
	return nil
}

func (s *start) checkLimit() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refreshLocked()
	taskCount := 0
	for _, v := range s.views {
		if v.uid == s.key.uid && v.isInUse {
			taskCount += max(len(v.tasks), 1)
		}
	}
	if taskCount >= maxTasksPerUser {
		return errkind.Overloaded.Errorf("uid %d has %d tasks, and the limit is %d", s.key.uid, taskCount, maxTasksPerUser)
	}
	return nil
}

// showsTarget is false while the target has no index.
func (s *start) showsTarget(v *view) bool {
	return v.GetIndex() == s.target.Index && slices.Equal(v.Placeholders, s.placeholders)
}

// reserveView returns the user's most recently used view that matches, or nil.
func (s *start) reserveView(matches func(*view) bool) *view {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range s.views {
		if v.uid == s.key.uid && !v.isStaged && !v.isReserved && !v.PredatesACLs() && (s.acceptsViewNumbers || v.HasLiveDirectoryNumbers()) && matches(v) {
			v.isReserved = true
			return v
		}
	}
	return nil
}

func (s *start) releaseView(v *view) {
	s.mu.Lock()
	defer s.mu.Unlock()
	v.isReserved = false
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
	v.scanned, v.hasCopy = nil, false
	if v.tasks, v.isInUse = append(v.tasks, t), true; s.key.hasWhen { // Its tree may be about to expire.
		v.updatePin(func(id.CommitIndex) (unpin func()) {
			unpin, s.unpin = s.unpin, nil
			return unpin
		})
	}
	v.SaveOwner(pinned.Owner{UID: v.uid, WritePaths: v.listWritePaths()})
	s.starts.WithLabelValues(s.outcome).Inc()
	return reply, nil
}

func (s *start) createViewLocked() (v *view, stagingDirectory string, err error) {
	config, viewConfig := s.template, pinned.ViewConfig{Placeholders: s.placeholders}
	if s.isStaging {
		if config.Directory, err = createStagingDirectory(config.SocketPath); err != nil {
			return nil, "", err
		}
	} else {
		viewConfig.Filler = &s.filler
		go s.startFiller()
		for _, other := range s.views {
			if s.acceptsViewNumbers && other.uid == s.key.uid && !other.isReserved && other.CanAddSibling(s.target.Index) {
				viewConfig.Sibling = other.View
				break
			}
		}
	}
	created, err := pinned.NewView(config, s.target.Index, viewConfig, s.target.CurrentTime)
	if err != nil {
		_ = os.Remove(config.Directory) // It may be empty.
		return nil, "", err
	}
	v = &view{View: created, uid: s.key.uid, isStaged: s.isStaging, creationTime: s.arrivalTime, fileCheckTime: s.arrivalTime}
	s.outcome = "new"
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
	process, err := unix.PidfdOpen(int(caller.Pid), unix.PIDFD_NONBLOCK)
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
	if err == nil {
		v.id, err = getViewID(reply.View, v.GetDirectory())
	}
	if err != nil {
		_, _, _ = t.process.Close(), reply.Sentinel.Close(), reply.View.Close() // The mounts may be nil.
		return launch.Reply{}, err
	}
	go s.refreshAfterExit(t.process)
	return reply, nil
}
