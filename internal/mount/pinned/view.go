package pinned

import (
	"os"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/mount/treefs"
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
	record    journal.Record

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

// NewView serves the tree as of index, which was current at currentTime unless that is zero. If
// config.Directory is empty the view has no mount point, and lasts until Release and the end of each OpenMount.
func NewView(config treefs.Config, index id.CommitIndex, viewConfig ViewConfig, currentTime time.Time) (v *View, err error) {
	v = newView(config, index, config.SocketPath)
	v.ViewConfig, v.isForTasks, v.currentTime = viewConfig, true, currentTime
	fs := v.fs
	if err := fs.startJournal(); err != nil {
		return nil, err
	}
	if config.Directory != "" {
		err = fs.Kernel.Mount(config.Directory)
	} else {
		v.anchor, err = fs.Kernel.MountDetached()
	}
	if err == nil {
		fs.ObservePurges()
	}
	return v, err
}

// OpenMount returns a new detached mount of a view that has no mount point.
func (v *View) OpenMount() (*os.File, error) { return v.fs.Kernel.OpenMount() }

// Release lets the view end with its last mount.
func (v *View) Release() {
	_ = v.anchor.Close() // It may be nil.
}

// Stop makes every call that reaches the peer fail with ENOTCONN.
func (v *View) Stop() { v.fs.Kernel.Stop() }

// Done is closed once the view has ended.
func (v *View) Done() <-chan struct{} { return v.fs.Kernel.Done() }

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
func (v *View) HasOpenDirectory() bool { return !v.fs.directories.IsEmpty() }

// CanAdvance reports whether the view knows everything that it has shown, and shows nothing but the tree.
func (v *View) CanAdvance() bool { return v.isTracking() && len(v.Placeholders) == 0 }

func (v *View) isTracking() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return !v.isOverflowed
}

// Observe implements nodes.MovingTree.
func (v *View) Observe(index id.CommitIndex, shown []tree.Node) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	if index != v.index {
		return false
	}
	for _, node := range shown {
		if _, isKnown := v.versions[node.Identity]; isKnown || !node.Exists() {
			continue
		}
		if v.isOverflowed = len(v.identities) >= maxObservedCount; !v.isOverflowed {
			v.versions[node.Identity], v.identities = node.Pointer.Version, append(v.identities, node.Identity)
		}
	}
	return true
}

// cachedInode is an inode of a view with the entry under which the kernel may have it.
type cachedInode struct {
	*inode
	entry dentry // zero for the root
}

// walkCached visits the past inodes of a view, parents first. It skips what is below an inode if visit returns false.
// The table is locked meanwhile.
func (t *inodeTable) walkCached(visit func(cachedInode) bool) {
	t.Lock()
	defer t.Unlock()
	walkCachedLocked(cachedInode{inode: t.Get(fuse.FUSE_ROOT_ID)}, visit)
}

func walkCachedLocked(top cachedInode, visit func(cachedInode) bool) {
	if !top.IsPast() || !visit(top) {
		return
	}
	for entry, child := range top.IterateChildrenLocked() {
		walkCachedLocked(cachedInode{child, entry}, visit)
	}
}

// invalidateEntry drops an entry, and the unused entries below it, from the kernel's cache.
func (v *View) invalidateEntry(entry dentry) error {
	return treefs.CheckNotification(v.fs.Kernel.EntryNotify(entry.Parent.ID, entry.Name))
}
