package pinned

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/mounttable"
	"github.com/pumalo/pumalo/internal/profile"
	"github.com/pumalo/pumalo/internal/tree"
)

// maxObservedCount bounds the identities that a view tracks, and so the ring read that advances it. A feature film's shot
// has about 70,000.
const maxObservedCount = 1 << 18

// ViewConfig is what a View has beyond a pinned mount.
type ViewConfig struct {
	// Placeholders are paths that the tree lacks, and at which the view has a directory to mount on.
	Placeholders []string
	// Filler and Sibling are nil for a view with a mount point. The view shares the file system of Sibling, unless that is nil.
	Filler  Filler
	Sibling *View
}

// View is the tree of a pinned mount, with a record of what it has shown. One from NewView can change its commit index
// while it is idle (view_advance.go). Its entries have no timeout, so its user calls CheckPermissions regularly. Its
// user also retains the index. See journal/task-views.md.
type View struct {
	Placeholders []string
	fs           *fileSystem
	// predictions is a copy of the treefs.FileSystem of fs, with the view's own profiles and readahead.
	predictions treefs.FileSystem[inodeState]
	root        *inode
	// number distinguishes the views of fs, and mask has that bit.
	number                          int
	mask                            uint64
	openDirectoryCount, polledCount atomic.Int64
	// anchor is the root of a shared view. It keeps the kernel's caches between tasks.
	anchor    *os.File
	fillSlots *semaphore.Weighted
	record    journal.Record

	mu    sync.Mutex
	index id.CommitIndex
	// currentTime is a time at which index was current, or zero.
	currentTime time.Time
	// versions has what the kernel may have cached. identities has its keys in the order of insertion, and directories some of them.
	versions                map[id.Identity]id.Version
	identities, directories []id.Identity
	isOverflowed            bool
	tracking                changeTracking
	// pollingEnd is when the last entry of a pinned mount expires, or zero while no goroutine polls for it.
	pollingEnd time.Time
}

// NewView serves the tree as of index, which was current at currentTime unless that is zero. If
// config.Directory is empty the view has no mount point, and lasts until Release and the end of each OpenMount.
func NewView(config treefs.Config, index id.CommitIndex, viewConfig ViewConfig, currentTime time.Time) (v *View, err error) {
	if config.Directory == "" {
		return newSharedView(config, index, viewConfig, currentTime)
	}
	v = newSoleView(config, index, config.SocketPath)
	v.Placeholders, v.fs.isForTasks, v.currentTime = viewConfig.Placeholders, true, currentTime
	if err := v.fs.startJournal(); err != nil {
		return nil, err
	}
	if err = v.fs.Kernel.Mount(config.Directory); err == nil {
		v.fs.ObservePurges()
	}
	return v, err
}

func newViewRoot() *inode { return &inode{Kind: nodes.PastDirectory, Identity: id.RootIdentity} }

// newView makes root, which is in the table and which the kernel does not use yet, that of a new view.
func (fs *fileSystem) newView(root *inode, number int, index id.CommitIndex) *View {
	v := &View{
		fs: fs, predictions: fs.FileSystem, root: root, number: number, mask: 1 << number,
		fillSlots: semaphore.NewWeighted(maxFillCount), index: index, versions: make(map[id.Identity]id.Version),
	}
	v.predictions.StartPredictions(profile.RecorderConfig{GetIndex: v.GetIndex, OnPrefetch: v.startFill}, nil)
	// The journal keeps InodeSalt, by which the next process finds the view of each directory.
	root.View = nodes.PastView{Moving: v, InodeSalt: uint64(number) << mounttable.ViewNumberShift}
	return v
}

// Stop makes every call that reaches the peer fail with ENOTCONN.
func (v *View) Stop() { v.fs.Kernel.Stop() }

// Done is closed once the view's file system has ended.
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
func (v *View) HasOpenDirectory() bool { return v.openDirectoryCount.Load() > 0 }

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
			v.addObservationLocked(node.Identity, node.Pointer.Version, node.IsDirectory())
		}
	}
	return true
}

func (v *View) addObservationLocked(identity id.Identity, shown id.Version, isDirectory bool) {
	if v.versions[identity], v.identities = shown, append(v.identities, identity); isDirectory {
		v.directories = append(v.directories, identity)
	}
}

// cachedInode is an inode of a view with the entry under which the kernel may have it.
type cachedInode struct {
	*inode
	entry dentry // zero for the root
}

// walkCached visits the past inodes of a view, parents first. It skips what is below an inode if visit returns false.
// The table is locked meanwhile.
func (v *View) walkCached(visit func(cachedInode) bool) {
	v.fs.inodes.Lock()
	defer v.fs.inodes.Unlock()
	walkCachedLocked(cachedInode{inode: v.root}, visit)
}

func listChildrenLocked(directory *inode) (children []cachedInode) {
	for entry, child := range directory.IterateChildrenLocked() {
		children = append(children, cachedInode{child, entry})
	}
	return children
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
