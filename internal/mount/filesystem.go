package mount

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/boundedcache"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/profile"
)

// fileSystem implements fuse.RawFileSystem.
type fileSystem struct {
	treefs.FileSystem[inodeState]
	LiveConfig

	inodes      inodeTable
	changes     changeTable
	lastLookups *boundedcache.Cache[uint32, *atomic.Pointer[recentLookups]] // by thread ID
	failedMoves *boundedcache.Cache[uint32, failedMove]                     // by thread ID
	renameMoves *boundedcache.Cache[uint32, *inode]                         // by thread ID, the directory that a rename has tried to move
	openFiles   *openfile.Table

	threadMounts     *boundedcache.Cache[uint32, *threadMounts] // by thread ID
	symlinkFollowers *symlinkFollowers
	changeLookups    changeLookups

	files       nodes.HandleTable[openfile.Handle]
	pastFiles   nodes.HandleTable[pastHandle]
	directories nodes.HandleTable[directoryHandle]

	partialAppendBytes *semaphore.Weighted

	// movers has the ID of each thread that is in lookUpMovedDirectory.
	movers sync.Map
	// sizeRefreshers has the ID of each thread that is in refreshSize.
	sizeRefreshers sync.Map

	smbClients       smbTable
	watches          watchState
	interruptedCalls interruptedCalls
	canSuspend       bool
}

func newFileSystem(config treefs.Config, liveConfig LiveConfig) *fileSystem {
	fs := &fileSystem{
		LiveConfig:         liveConfig,
		failedMoves:        boundedcache.New[uint32, failedMove](treefs.MaxCachedThreads),
		renameMoves:        boundedcache.New[uint32, *inode](treefs.MaxCachedThreads),
		lastLookups:        boundedcache.New[uint32, *atomic.Pointer[recentLookups]](treefs.MaxCachedThreads),
		threadMounts:       boundedcache.New[uint32, *threadMounts](treefs.MaxCachedThreads),
		symlinkFollowers:   new(symlinkFollowers),
		partialAppendBytes: semaphore.NewWeighted(maxPartialAppendBytes),
		canSuspend:         hasSleepStates(cmp.Or(liveConfig.SleepStatesPath, "/sys/power/state")),
	}
	fs.Initialize(config, liveConfig.Metrics)
	fs.Inodes, fs.GetPastInodeNumber = &fs.inodes.Table, treefs.GetDistinctInodeNumber
	fs.StartPredictions(profile.RecorderConfig{}, liveConfig.Metrics)
	root := &inode{Kind: nodes.CurrentDirectory, Identity: id.RootIdentity}
	fs.inodes.initialize(root)
	fs.changes.initialize()
	// The kernel could not keep the entries of a READDIRPLUS, because files have no entry timeout. ExplicitDataCacheControl
	// stays off: a lock can move a file to a shorter version, and read would keep using the old size.
	options := config.NewMountOptions()
	options.EnableLocks, options.DisableReadDirPlus = true, true
	fs.Kernel = fusechannel.New(notifyingFileSystem{fs}, options)
	root.State.lastAttributes.Store(new(newUnknownDirectoryAttributes(root.Identity.InodeNumber())))
	return fs
}

// stop keeps the unsaved writes at an orderly stop. The channel already refuses every request except WRITE.
func (fs *fileSystem) stop(ctx context.Context) error {
	defer time.AfterFunc(stopGracePeriod, fs.EndLifetime).Stop()
	return fs.openFiles.Stop(ctx)
}

// serve runs handle for one request and translates its error.
func (fs *fileSystem) serve(interrupt <-chan struct{}, header *fuse.InHeader, operation string, handle func(*request) error) fuse.Status {
	r := &request{fs: fs}
	if !fs.Begin(&r.Request, interrupt, header, operation) {
		return fuse.Status(syscall.ESTALE)
	}
	err := r.checkInterruptedChange()
	if err == nil {
		err = r.ClassifyCancellation(handle(r))
	}
	if errkind.Of(err) == errkind.Canceled {
		err = r.interruptOwnChange(err)
	}
	r.Finish()
	if err != nil && isStale(err) {
		r.recordStaleAnswer()
	}
	return r.ReportError(err)
}

// serveSave is serve for a request that writes or publishes data.
func (fs *fileSystem) serveSave(interrupt <-chan struct{}, header *fuse.InHeader, operation string, save func(*request) error) fuse.Status {
	return fs.serve(interrupt, header, operation, func(r *request) error {
		r.OutagePolicy = pointer.WaitInAnyOutage
		return save(r)
	})
}

// StatFs implements fuse.RawFileSystem.
func (fs *fileSystem) StatFs(interrupt <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return fs.serve(interrupt, header, "statfs", func(r *request) error { return r.ReadCapacity(out) })
}
