// Package pinned serves the tree as of one commit index, read-only: as a user's pinned mount, or as the view of a task.
//
// Such a tree never changes, so the kernel keeps its entries, attributes and pages, and opens files without a request.
// Today's permissions still apply to it (view_permissions.go).
package pinned

import (
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/profile"
	"github.com/pumalo/pumalo/internal/tree"
)

type (
	inode  = nodes.Inode[inodeState]
	dentry = nodes.Entry[inodeState]
)

// inodeState is what an inode of a pinned mount has beyond one of the live mount.
type inodeState struct {
	// readRanges are the first reads of a file in a task's view. The lock of inodeTable guards them.
	readRanges []profile.Range
	// pollingViews has the View.mask of each view in which the kernel may keep the inode's entry for so long that
	// View.CheckPermissions must cover it.
	pollingViews atomic.Uint64
}

type inodeTable struct{ nodes.Table[inodeState] }

// fileSystem implements fuse.RawFileSystem. Its root is that of its only view, unless it is shared (shared.go).
type fileSystem struct {
	treefs.FileSystem[inodeState]
	isForTasks bool
	// filler is nil unless the file system is shared.
	filler      Filler
	inodes      inodeTable
	directories nodes.HandleTable[treefs.Listing]
	shared      sharedViews
	// baseIndex is the newest commit index whose files have the inode numbers of the live mount (inode_numbers.go).
	baseIndex atomic.Uint64
}

// request is one FUSE request on a pinned mount.
type request struct {
	treefs.Request[inodeState]
	fs *fileSystem
	// view is nil above the views of a shared file system, and for a file that no view has an entry for.
	view *View
	// lookupName is empty unless the request is a lookup.
	lookupName string
}

// newFileSystem returns a file system that is not mounted yet. source is its name in the mount table.
func newFileSystem(config treefs.Config, source string, root *inode) *fileSystem {
	fs := new(fileSystem)
	fs.Initialize(config, nil) // A peer may have any number of pinned mounts, whose metrics would collide.
	fs.inodes.Initialize(root)
	fs.Inodes = &fs.inodes.Table
	fs.StartPredictions(profile.RecorderConfig{}, nil)
	fs.GetPastInodeNumber = fs.getInodeNumber
	fs.baseIndex.Store(math.MaxUint64)
	options := config.NewMountOptions()
	options.Options, options.FsName, options.ExplicitDataCacheControl = append(options.Options, "ro"), source, true
	fs.Kernel = fusechannel.New(fs, options)
	return fs
}

// newSoleView returns a view with a file system of its own.
func newSoleView(config treefs.Config, index id.CommitIndex, source string) *View {
	root := newViewRoot()
	return newFileSystem(config, source, root).newView(root, 0, index)
}

// startJournal precedes a new mount.
func (fs *fileSystem) startJournal() error {
	err := fs.Kernel.UseKeeper(fs.Keeper)
	fs.inodes.UseJournal(fs.Kernel.Journal)
	return err
}

// Config describes a user's pinned mount.
type Config struct {
	treefs.Config
	Index id.CommitIndex
	// IsRestored marks a mount of an earlier process. It is served even if its tree has expired, so that it can be unmounted.
	IsRestored bool
}

// Mount shows the tree as of config.Index, and retains it until the mount has ended. replaceDeadMount is mount.ReplaceDeadMount.
func Mount(config Config, replaceDeadMount func(directory string, mountAt func(path string) error) error) (view *View, err error) {
	var unpin func()
	if config.IsRestored {
		unpin = config.Namespace.PinIndex(config.Index)
	} else if unpin, err = config.Namespace.PinPastIndex(config.Index); err != nil {
		return nil, err
	}
	view = newSoleView(config.Config, config.Index, fmt.Sprintf("%s@%d", config.SocketPath, config.Index))
	if err = view.fs.startJournal(); err == nil {
		err = replaceDeadMount(config.Directory, view.fs.Kernel.Mount)
	}
	if err != nil {
		unpin()
		return nil, err
	}
	view.fs.ObservePurges()
	go func() {
		<-view.Done()
		unpin()
	}()
	return view, nil
}

// serve runs handle for one request and translates its error.
func (fs *fileSystem) serve(interrupt <-chan struct{}, header *fuse.InHeader, operation string, handle func(*request) error) fuse.Status {
	served := fs.inodes.Get(header.NodeId)
	r := &request{fs: fs, view: fs.inodes.findView(served)}
	if !r.getPredictions().Begin(&r.Request, interrupt, header, operation) || r.view == nil && served.Kind == nodes.PastDirectory {
		return fuse.Status(syscall.ESTALE)
	}
	r.beginStatistics()
	err := r.ClassifyCancellation(handle(r))
	r.finishStatistics()
	if errkind.Of(err) == errkind.Expired { // ENOENT would state that the file did not exist
		err = errkind.Unavailable.Errorf("the pin of commit index %d expired while the ring was unreachable: %w", r.getIndex(), err)
	} else if errors.Is(err, tree.ErrUnknownIndex) {
		err = errkind.Unavailable.Errorf("the pinned tree is gone: %w", err)
	}
	r.Finish()
	return r.ReportError(err)
}

// getPredictions returns the file system whose predictions belong to the request's view.
func (r *request) getPredictions() *treefs.FileSystem[inodeState] {
	if r.view == nil {
		return &r.fs.FileSystem
	}
	return &r.view.predictions
}

func (r *request) getIndex() id.CommitIndex {
	if r.view == nil {
		return 0
	}
	return r.view.GetIndex()
}

// findView returns the view of member, which may be nil. That of a shared file is the one that has looked it up last.
func (t *inodeTable) findView(member *inode) *View {
	for ; member != nil; member = t.GetEntry(member).Parent {
		if view, hasView := member.View.Moving.(*View); hasView {
			return view
		}
	}
	return nil
}

// Forget implements fuse.RawFileSystem.
func (fs *fileSystem) Forget(nodeID, lookupCount uint64) {
	fs.inodes.Lock()
	defer fs.inodes.Unlock()
	forgotten := fs.inodes.Get(nodeID)
	if !fs.inodes.ForgetLocked(forgotten, lookupCount) {
		return
	}
	for _, child := range listChildrenLocked(forgotten) { // Another view keeps these files.
		child.entry.UnlinkLocked(child.inode)
		child.SaveRecordLocked()
	}
}

// StatFs implements fuse.RawFileSystem.
func (fs *fileSystem) StatFs(interrupt <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return fs.serve(interrupt, header, "statfs", func(r *request) error { return r.ReadCapacity(out) })
}
