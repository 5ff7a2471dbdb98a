package mount

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/profile"
	"github.com/pumalo/pumalo/internal/tree"
)

// fileSystem implements fuse.RawFileSystem.
type fileSystem struct {
	fuse.RawFileSystem // answers ENOSYS
	Config

	// lifetime ends the requests that still wait when the peer stops.
	lifetime    context.Context
	endLifetime context.CancelFunc

	tree        *tree.Tree
	kernel      *fusechannel.Channel
	inodes      inodeTable
	changes     changeTable
	threads     *otter.Cache[fuse.Caller, *thread]
	lastLookups *otter.Cache[uint32, *foundEntry] // by thread ID
	failedMoves *otter.Cache[uint32, failedMove]  // by thread ID
	renameMoves *otter.Cache[uint32, *inode]      // by thread ID, the directory that a rename has tried to move
	openFiles   *openfile.Table                   // nil on a pinned mount
	accesses    *profile.Recorder
	view        *View // only on a pinned mount

	files       handleTable[openfile.Handle]
	pastFiles   handleTable[pastHandle]
	directories handleTable[directoryHandle]

	partialAppendBytes *semaphore.Weighted

	failures *prometheus.CounterVec

	// movers has the ID of each thread that is in lookUpMovedDirectory.
	movers sync.Map
	// sizeRefreshers has the ID of each thread that is in refreshSize.
	sizeRefreshers sync.Map

	watches         watchState
	exitMonitorOnce sync.Once
	canSuspend      bool
}

func newFileSystem(config Config) *fileSystem {
	fs := &fileSystem{
		RawFileSystem: fuse.NewDefaultRawFileSystem(), Config: config, tree: config.Namespace.Tree,
		threads:            otter.Must(&otter.Options[fuse.Caller, *thread]{MaximumSize: maxCachedThreads}),
		failedMoves:        otter.Must(&otter.Options[uint32, failedMove]{MaximumSize: maxCachedThreads}),
		renameMoves:        otter.Must(&otter.Options[uint32, *inode]{MaximumSize: maxCachedThreads}),
		lastLookups:        otter.Must(&otter.Options[uint32, *foundEntry]{MaximumSize: maxCachedThreads}),
		partialAppendBytes: semaphore.NewWeighted(maxPartialAppendBytes),
		canSuspend:         hasSleepStates(config.SleepStatesPath),
	}
	fs.lifetime, fs.endLifetime = context.WithCancel(context.Background())
	root := &inode{kind: currentDirectory, identity: id.RootIdentity}
	registerer := config.Metrics
	var recorderConfig profile.RecorderConfig
	if fs.isPinned() {
		recorderConfig.GetIndex = func() id.CommitIndex { return fs.view.GetIndex() }
		// A peer may have any number of pinned mounts, whose metrics would collide.
		fs.view = newPinnedView(fs)
		recorderConfig.OnPrefetch = fs.view.startFill
		root.kind, root.view, registerer = pastDirectory, pastView{moving: fs.view}, nil
	}
	fs.accesses = config.Profiles.NewRecorder(recorderConfig)
	fs.inodes.initialize(root)
	fs.changes.initialize()
	root.lastAttributes.Store(new(newUnknownDirectoryAttributes(root.identity.InodeNumber())))
	fs.failures = promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "pumalo_mount_failures_total", Help: "Calls on the mount that failed with EIO, ENOSPC or ESTALE.",
	}, []string{"errno"})
	return fs
}

// stop keeps the unsaved writes at an orderly stop. The channel already refuses every request except WRITE.
func (fs *fileSystem) stop(ctx context.Context) error {
	if fs.isPinned() {
		return nil
	}
	defer time.AfterFunc(stopGracePeriod, fs.endLifetime).Stop()
	return fs.openFiles.Stop(ctx)
}

func (fs *fileSystem) String() string { return "pumalo" }

func (fs *fileSystem) isPinned() bool { return fs.PinnedIndex != 0 }

// serve runs handle for one request and translates its error. A bare errno is a deliberate answer to the kernel.
func (fs *fileSystem) serve(interrupt <-chan struct{}, header *fuse.InHeader, operation string, handle func(*request) error) fuse.Status {
	r := &request{fs: fs, operation: operation, caller: header.Caller, interrupt: interrupt, deadline: time.Now().Add(fs.Timeout)}
	if r.inode = fs.inodes.get(header.NodeId); r.inode == nil {
		return fuse.Status(syscall.ESTALE)
	}
	err := handle(r)
	// EINTR is only for a caller that received a signal.
	if errkind.Of(err) == errkind.Canceled && (r.Err() == nil || fs.lifetime.Err() != nil) {
		err = errkind.Unavailable.Errorf("the peer is stopping: %w", err)
	}
	if errkind.Of(err) == errkind.Canceled {
		err = r.interruptOwnChange(err)
	}
	if fs.isPinned() && errkind.Of(err) == errkind.Expired { // ENOENT would state that the file did not exist
		err = errkind.Unavailable.Errorf("the pin of commit index %d expired while the ring was unreachable: %w", fs.view.GetIndex(), err)
	} else if fs.isPinned() && errors.Is(err, tree.ErrUnknownIndex) {
		err = errkind.Unavailable.Errorf("the pinned tree is gone: %w", err)
	}
	r.finish()
	if err != nil && isStale(err) {
		r.recordStaleAnswer()
	}
	if errno, isErrno := err.(syscall.Errno); isErrno { //nolint:errorlint // A wrapped errno belongs to a socket or disk.
		return fuse.Status(errno)
	}
	errno := errkind.Of(err).Errno()
	if errno == syscall.EIO || errno == syscall.ENOSPC || errno == syscall.ESTALE {
		fs.failures.WithLabelValues(unix.ErrnoName(errno)).Inc()
		fs.Logger.Warn("a call on the mount failed", "operation", operation, "path", fs.inodes.getPath(r.inode), "uid", header.Uid, "error", err)
	} else if errno == syscall.EDQUOT || errno == syscall.EACCES && errkind.Of(err) == errkind.CheckedOut {
		fs.Logger.Info("a call on the mount was refused", "operation", operation, "uid", header.Uid, "error", err)
	}
	return fuse.Status(errno)
}

// serveSave is serve for a request that writes or publishes data.
func (fs *fileSystem) serveSave(interrupt <-chan struct{}, header *fuse.InHeader, operation string, save func(*request) error) fuse.Status {
	return fs.serve(interrupt, header, operation, func(r *request) error {
		r.outagePolicy = pointer.WaitInAnyOutage
		return save(r)
	})
}

// recordActivity counts the request for `pumalo top`.
func (r *request) recordActivity(operation activity.Operation, byteCount int) {
	if recorder := r.fs.Activity; recorder.IsRecording() {
		recorder.Record(operation, r.fs.inodes.getPath(r.inode), int64(byteCount))
	}
}
