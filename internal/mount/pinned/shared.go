package pinned

import (
	"cmp"
	"errors"
	"os"
	"path"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/mounttable"
	"github.com/pumalo/pumalo/internal/namespace"
)

// The kernel shares pages only within one file system. So views without a mount point are directories of a shared file system,
// and a task gets a mount of its view's directory. Each view has its own directories and entries. A file that has one version at
// one path in several views is one inode. See journal/shared-views.md.

// maxViewsPerFileSystem is the width of inodeState.pollingViews. Numbers are not reused, because a view can outlast its Release.
const maxViewsPerFileSystem = 64

// sharedViews has the views of a shared file system that are not released.
type sharedViews struct {
	sync.Mutex
	byName     map[string]*View
	nextNumber int
}

func newSharedRoot() *inode { return &inode{Kind: nodes.PastTreesDirectory} }

func (fs *fileSystem) isShared() bool { return fs.inodes.Get(fuse.FUSE_ROOT_ID).IsSynthetic() }

func newSharedView(config treefs.Config, index id.CommitIndex, viewConfig ViewConfig, currentTime time.Time) (*View, error) {
	fs, mount, err := openSharedFileSystem(config, viewConfig)
	if err != nil {
		return nil, err
	}
	defer mount.Close()
	v := fs.addView(index)
	v.mu.Lock()
	v.Placeholders, v.currentTime = viewConfig.Placeholders, currentTime
	v.mu.Unlock()
	anchor, err := unix.Openat(int(mount.Fd()), "."+v.GetDirectory(), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		v.Release()
		return nil, &os.PathError{Op: "open", Path: v.GetDirectory(), Err: err}
	}
	v.anchor = os.NewFile(uintptr(anchor), v.GetDirectory())
	return v, nil
}

// openSharedFileSystem returns that of viewConfig.Sibling, or else a new one, with a detached mount of its root.
func openSharedFileSystem(config treefs.Config, viewConfig ViewConfig) (fs *fileSystem, mount *os.File, err error) {
	if viewConfig.Sibling != nil {
		mount, err = viewConfig.Sibling.fs.Kernel.OpenMount()
		return viewConfig.Sibling.fs, mount, err
	}
	fs = newFileSystem(config, config.SocketPath, newSharedRoot())
	fs.isForTasks, fs.filler, fs.shared.byName = true, viewConfig.Filler, map[string]*View{}
	if err := fs.startJournal(); err != nil {
		return nil, nil, err
	}
	if mount, err = fs.Kernel.MountDetached(); err == nil {
		fs.ObservePurges()
	}
	return fs, mount, err
}

func (fs *fileSystem) addView(index id.CommitIndex) *View {
	fs.shared.Lock()
	defer fs.shared.Unlock()
	v := fs.newView(newViewRoot(), fs.shared.nextNumber, index)
	if v.number == 0 {
		fs.baseIndex.Store(uint64(index))
	}
	fs.shared.nextNumber++
	fs.shared.byName[v.getName()] = v
	fs.inodes.Lock()
	defer fs.inodes.Unlock()
	fs.inodes.AddLocked(v.root).SaveRecordLocked() // It has no entry, so that paths start at it.
	return v
}

// CanAddSibling reports whether the view, which is neither released nor advancing, may be the ViewConfig.Sibling of a view at index.
func (v *View) CanAddSibling(index id.CommitIndex) bool {
	v.fs.shared.Lock()
	defer v.fs.shared.Unlock()
	return v.anchor != nil && !v.PredatesACLs() && v.fs.shared.nextNumber < maxViewsPerFileSystem && index >= v.fs.getBaseIndex()
}

// GetDirectory returns the path of a shared view in its file system.
func (v *View) GetDirectory() string { return mounttable.ViewDirectoryPrefix + strconv.Itoa(v.number) }

func (v *View) getName() string { return path.Base(v.GetDirectory()) }

// OpenMount returns a new detached mount of a shared view.
func (v *View) OpenMount() (*os.File, error) { return v.fs.Kernel.OpenDirectoryMount(v.GetDirectory()) }

// lookupViewDirectory answers a lookup on the path of a view.
func (r *request) lookupViewDirectory(name string, out *fuse.EntryOut) error {
	if r.Inode.IsRoot() && name == namespace.ControlDirectoryName {
		r.ReplyWithSyntheticEntry(name, nodes.ControlDirectory, out)
		return nil
	}
	r.fs.shared.Lock()
	v := r.fs.shared.byName[name]
	r.fs.shared.Unlock()
	if r.Inode.Kind != nodes.ControlDirectory || v == nil || !r.fs.inodes.Retain(v.root) {
		return errkind.NotFound
	}
	// These attributes expire at once, like those that the kernel gives the root of a mount.
	out.NodeId, out.Attr = v.root.ID, fuse.Attr{Ino: id.RootIdentity.InodeNumber() ^ v.root.View.InodeSalt, Mode: syscall.S_IFDIR, Nlink: 1}
	out.SetEntryTimeout(treefs.UnlimitedTimeout)
	return nil
}

// Release drops what the kernel has cached only for a shared view, and lets the file system end with its last view and mount.
func (v *View) Release() {
	fs := v.fs
	fs.shared.Lock()
	isShown := fs.shared.byName[v.getName()] == v
	delete(fs.shared.byName, v.getName())
	fs.shared.Unlock()
	if !isShown {
		return
	}
	fs.Kernel.Journal.Delete(&v.record)
	fs.inodes.Lock()
	children := listChildrenLocked(v.root)
	fs.inodes.Unlock()
	// An invalidation locks the entry's directory until the pages below it are freed, and new views need that of the root's entry.
	var err error
	for _, child := range children {
		err = cmp.Or(err, v.invalidateEntry(child.entry))
	}
	if parent := fs.inodes.FindChild(fs.inodes.Get(fuse.FUSE_ROOT_ID).NewEntry(namespace.ControlDirectoryName)); parent != nil {
		err = cmp.Or(err, v.invalidateEntry(parent.NewEntry(v.getName())))
	}
	if err = errors.Join(err, v.anchor.Close()); err != nil {
		fs.Logger.Debug("dropping the caches of a view failed", "error", err)
	}
}
