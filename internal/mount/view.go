package mount

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// maxObservedCount bounds the identities that a view tracks, and so the ring read that advances it.
const maxObservedCount = 1 << 16

// ViewConfig is what a View has beyond a pinned mount.
type ViewConfig struct {
	// Placeholders are paths that the tree lacks, and at which the view has a directory to mount on.
	Placeholders []string
	// Filler is nil for a view with a mount point.
	Filler Filler
}

// View is the tree of a pinned mount, with a record of what it has shown. One from NewView can change its commit index
// while it is idle (view_advance.go). Its entries have no timeout, so its user calls CheckPermissions regularly. Its
// user also retains the index. See journal/task-views.md.
type View struct {
	ViewConfig
	fs         *fileSystem
	isForTasks bool
	// anchor keeps the kernel's caches between tasks. It is nil for a view with a mount point.
	anchor    *os.File
	fillSlots *semaphore.Weighted

	mu    sync.Mutex
	index id.CommitIndex
	// currentTime is a time at which index was current, or zero.
	currentTime time.Time
	// versions has what the kernel may have cached. identities has its keys in the order of insertion.
	versions     map[id.Identity]id.Version
	identities   []id.Identity
	isOverflowed bool
	// pollingEnd is when the last entry of a pinned mount expires, or zero while no goroutine polls for it.
	pollingEnd time.Time
}

func newPinnedView(fs *fileSystem) *View {
	return &View{fs: fs, fillSlots: semaphore.NewWeighted(maxFillCount), index: fs.PinnedIndex, versions: make(map[id.Identity]id.Version)}
}

func (fs *fileSystem) isTaskView() bool { return fs.view != nil && fs.view.isForTasks }

// NewView serves the tree as of config.PinnedIndex, which was current at currentTime unless that is zero. If
// config.Directory is empty the view has no mount point, and lasts until Release and the end of each OpenMount.
func NewView(config Config, viewConfig ViewConfig, currentTime time.Time) (view *View, err error) {
	config.setDefaults()
	fs := newFileSystem(config)
	v := fs.view
	v.ViewConfig, v.isForTasks, v.currentTime = viewConfig, true, currentTime
	options := newMountOptions(config)
	options.FsName = config.SocketPath
	if fs.kernel = fusechannel.New(fs, options); config.Directory != "" {
		err = fs.kernel.Mount(config.Directory)
	} else {
		v.anchor, err = fs.kernel.MountDetached()
	}
	if err == nil {
		fs.observePurges()
	}
	return v, err
}

// OpenMount returns a new detached mount of a view that has no mount point.
func (v *View) OpenMount() (*os.File, error) { return v.fs.kernel.OpenMount() }

// Release lets the view end with its last mount.
func (v *View) Release() {
	_ = v.anchor.Close() // It may be nil.
}

// Stop makes every call that reaches the peer fail with ENOTCONN.
func (v *View) Stop() { v.fs.kernel.Stop() }

// Done is closed once the view has ended.
func (v *View) Done() <-chan struct{} { return v.fs.kernel.Done() }

// GetIndex returns the commit index that the view shows.
func (v *View) GetIndex() id.CommitIndex {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.index
}

// WasCurrentSince reports whether the view has every commit that was acknowledged before start.
func (v *View) WasCurrentSince(start time.Time) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.currentTime.After(start)
}

// SetCurrentTime records a time at which the view's commit index was current. With zero it may be outdated by now.
func (v *View) SetCurrentTime(currentTime time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.currentTime = currentTime
}

// HasOpenDirectory reports whether any process has a directory of the view open for listing.
func (v *View) HasOpenDirectory() bool { return !v.fs.directories.isEmpty() }

// CanAdvance reports whether the view knows everything that it has shown, and shows nothing but the tree.
func (v *View) CanAdvance() bool { return v.isTracking() && len(v.Placeholders) == 0 }

func (v *View) isTracking() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return !v.isOverflowed
}

// observe records nodes before the kernel gets them. It returns false if the view is no longer at index.
func (v *View) observe(index id.CommitIndex, nodes []tree.Node) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if index != v.index {
		return false
	}
	for _, node := range nodes {
		if _, isKnown := v.versions[node.Identity]; isKnown || !node.Exists() {
			continue
		}
		if v.isOverflowed = len(v.identities) >= maxObservedCount; !v.isOverflowed {
			v.versions[node.Identity], v.identities = node.Pointer.Version, append(v.identities, node.Identity)
		}
	}
	return true
}

// readPast runs read on the tree of the request's past directory. read returns the nodes that the kernel will learn of.
func (r *request) readPast(read func(*tree.Snapshot) ([]tree.Node, error)) error {
	for {
		snapshot := r.inode.view.getSnapshot(r.fs.tree)
		nodes, err := read(snapshot)
		if r.fs.view != nil && r.inode.nodeID == fuse.FUSE_ROOT_ID { // No lookup has found the root.
			root, loadErr := snapshot.Load(r, id.RootIdentity)
			nodes, err = append(nodes, root), cmp.Or(err, loadErr)
		}
		if r.fs.view == nil || r.fs.view.observe(snapshot.GetIndex(), nodes) {
			return err
		}
	}
}

// lookupPlaceholder answers the lookup of a name that the tree lacks, if a task mounts at or below it.
func (r *request) lookupPlaceholder(name string, out *fuse.EntryOut) (isFound bool) {
	if !r.fs.isTaskView() {
		return false
	}
	isFound = r.inode.nodeID == fuse.FUSE_ROOT_ID && name == namespace.ControlDirectoryName ||
		len(r.fs.view.Placeholders) > 0 && leadsToAny(r.fs.inodes.getName(dentry{r.inode, name}).Path, r.fs.view.Placeholders)
	if isFound {
		r.replyWithSyntheticEntry(name, placeholderDirectory, out)
	}
	return isFound
}

// leadsToAny reports whether directory is one of paths, or an ancestor of one.
func leadsToAny(directory string, paths []string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(path+"/", directory+"/") })
}

// cachedInode is an inode of a view with the entry under which the kernel may have it.
type cachedInode struct {
	*inode
	entry dentry // zero for the root
}

// walkCached visits the past inodes of a view, parents first. It skips what is below an inode if visit returns false.
// The table is locked meanwhile.
func (t *inodeTable) walkCached(visit func(cachedInode) bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	walkCachedLocked(cachedInode{inode: t.byNodeID[fuse.FUSE_ROOT_ID]}, visit)
}

func walkCachedLocked(top cachedInode, visit func(cachedInode) bool) {
	if !top.isPast() || !visit(top) {
		return
	}
	for name, children := range top.children {
		for _, child := range children {
			walkCachedLocked(cachedInode{child, dentry{top.inode, name}}, visit)
		}
	}
}

// invalidateEntry drops an entry, and the unused entries below it, from the kernel's cache.
func (v *View) invalidateEntry(entry dentry) error {
	return checkNotification(v.fs.kernel.EntryNotify(entry.parent.nodeID, entry.name))
}

func checkNotification(status fuse.Status) error {
	if status.Ok() || status == fuse.ENOENT { // The kernel has not cached it.
		return nil
	}
	return errors.New("invalidate the kernel's cache: " + status.String())
}
