// Package pinned serves the tree as of one commit index, read-only: as a user's pinned mount, or as the view of a task.
//
// Such a tree never changes, so the kernel keeps its entries, attributes and pages, and opens files without a request.
// Today's permissions still apply to it (view_permissions.go).
package pinned

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/semaphore"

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
	// isPolled is set while the kernel may keep the inode's entry for so long that View.CheckPermissions must cover it.
	isPolled atomic.Bool
}

type inodeTable struct{ nodes.Table[inodeState] }

// fileSystem implements fuse.RawFileSystem.
type fileSystem struct {
	treefs.FileSystem[inodeState]
	view        *View
	inodes      inodeTable
	directories nodes.HandleTable[treefs.Listing]
}

// request is one FUSE request on a pinned mount.
type request struct {
	treefs.Request[inodeState]
	fs *fileSystem
}

// newView returns a view that is not mounted yet. source is its name in the mount table.
func newView(config treefs.Config, index id.CommitIndex, source string) *View {
	fs := new(fileSystem)
	fs.view = &View{fs: fs, fillSlots: semaphore.NewWeighted(maxFillCount), index: index, versions: make(map[id.Identity]id.Version)}
	fs.Initialize(config, nil) // A peer may have any number of pinned mounts, whose metrics would collide.
	fs.inodes.Initialize(&inode{Kind: nodes.PastDirectory, Identity: id.RootIdentity, View: nodes.PastView{Moving: fs.view}})
	fs.Inodes = &fs.inodes.Table
	fs.StartPredictions(profile.RecorderConfig{GetIndex: fs.view.GetIndex, OnPrefetch: fs.view.startFill}, nil)
	fs.GetPastInodeNumber = func(node tree.Node, _ nodes.PastView) uint64 { return node.Identity.InodeNumber() }
	options := config.NewMountOptions()
	options.Options, options.FsName, options.ExplicitDataCacheControl = append(options.Options, "ro"), source, true
	fs.Kernel = fusechannel.New(fs, options)
	return fs.view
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
	view = newView(config.Config, config.Index, fmt.Sprintf("%s@%d", config.SocketPath, config.Index))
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
	r := &request{fs: fs}
	if !fs.Begin(&r.Request, interrupt, header, operation) {
		return fuse.Status(syscall.ESTALE)
	}
	err := r.ClassifyCancellation(handle(r))
	if errkind.Of(err) == errkind.Expired { // ENOENT would state that the file did not exist
		err = errkind.Unavailable.Errorf("the pin of commit index %d expired while the ring was unreachable: %w", fs.view.GetIndex(), err)
	} else if errors.Is(err, tree.ErrUnknownIndex) {
		err = errkind.Unavailable.Errorf("the pinned tree is gone: %w", err)
	}
	r.Finish()
	return r.ReportError(err)
}

// Forget implements fuse.RawFileSystem.
func (fs *fileSystem) Forget(nodeID, lookupCount uint64) {
	fs.inodes.Lock()
	defer fs.inodes.Unlock()
	fs.inodes.ForgetLocked(fs.inodes.Get(nodeID), lookupCount)
}

// StatFs implements fuse.RawFileSystem.
func (fs *fileSystem) StatFs(interrupt <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return fs.serve(interrupt, header, "statfs", func(r *request) error { return r.ReadCapacity(out) })
}
