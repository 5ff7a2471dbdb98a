package mount

import (
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/namespace"
)

// An inotify watch belongs to one kernel inode, and a save goes through another one while the old version is open. FUSE has
// no notification that raises an event, so a thread of the daemon makes the calls of a save on the watched inode. It reaches
// the inode through a name in .pumalo that only this thread can look up, and its calls change nothing. See
// journal/kernel-caching.md.

const (
	watchedFileName = "watched"
	// notifierHandleID is an ID that no nodes.HandleTable uses.
	notifierHandleID = 0
)

// watchState is the notification in progress.
type watchState struct {
	mu sync.Mutex
	// threadID is the notifying thread, and nodeID the inode that its lookups find. Each is zero while there is none.
	threadID atomic.Uint32
	nodeID   atomic.Uint64
}

// NotifyWatches raises IN_MODIFY and IN_CLOSE_WRITE. Its calls fail if the kernel has forgotten the inode, which then has no watch.
func (w workstation) NotifyWatches(fileID uint64) {
	watches, path := &w.fs.watches, filepath.Join(w.fs.Directory, namespace.ControlDirectoryName, watchedFileName)
	watches.mu.Lock()
	defer watches.mu.Unlock()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	watches.threadID.Store(uint32(unix.Gettid()))
	defer watches.threadID.Store(0)

	watches.nodeID.Store(fileID)
	_ = unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {Nsec: unix.UTIME_NOW}}, unix.AT_SYMLINK_NOFOLLOW)
	if descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_CLOEXEC|unix.O_NOFOLLOW|unix.O_NONBLOCK, 0); err == nil {
		_ = unix.Close(descriptor)
	}
	watches.nodeID.Store(0)
	_ = unix.Lstat(path, new(unix.Stat_t)) // The failed lookup drops the entry, which would keep the inode in memory.
}

// notifyingFileSystem answers the requests of NotifyWatches, and passes on all others.
type notifyingFileSystem struct{ *fileSystem }

func (fs notifyingFileSystem) isNotifier(header *fuse.InHeader) bool {
	return header.Pid != 0 && header.Pid == fs.watches.threadID.Load()
}

func (fs notifyingFileSystem) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	if !fs.isNotifier(header) || name != watchedFileName {
		return fs.fileSystem.Lookup(interrupt, header, name, out)
	}
	watched := fs.inodes.Get(fs.watches.nodeID.Load())
	if watched == nil || !fs.inodes.retain(watched) {
		return fuse.ENOENT
	}
	return fs.serve(nil, header, "lookup", func(r *request) error {
		state, err := r.getFileState(watched)
		if err != nil {
			fs.Forget(watched.ID, 1)
			return err
		}
		out.NodeId, out.Attr = watched.ID, treefs.NewAttributes(state, state.InodeNumber)
		return nil
	})
}

func (fs notifyingFileSystem) SetAttr(interrupt <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	if fs.isNotifier(&input.InHeader) {
		input.Valid = 0
	}
	return fs.fileSystem.SetAttr(interrupt, input, out)
}

func (fs notifyingFileSystem) Open(interrupt <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if !fs.isNotifier(&input.InHeader) {
		return fs.fileSystem.Open(interrupt, input, out)
	}
	out.Fh, out.OpenFlags = notifierHandleID, fuse.FOPEN_KEEP_CACHE|fuse.FOPEN_NOFLUSH
	return fuse.OK
}

func (fs notifyingFileSystem) Flush(interrupt <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	if input.Fh == notifierHandleID { // Linux ignores FOPEN_NOFLUSH before 5.16.
		return fuse.OK
	}
	return fs.fileSystem.Flush(interrupt, input)
}

func (fs notifyingFileSystem) Release(interrupt <-chan struct{}, input *fuse.ReleaseIn) {
	if input.Fh != notifierHandleID {
		fs.fileSystem.Release(interrupt, input)
	}
}
