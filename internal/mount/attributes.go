package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// preferredIOSize is st_blksize, the buffer size of stdio. A larger one would make its sparse reads fetch more.
	preferredIOSize = 64 << 10
	sectorSize      = 512
	directorySize   = 4096
)

func newAttributes(state openfile.State, inodeNumber uint64) fuse.Attr {
	root := state.Node.Root
	attributes := fuse.Attr{
		Ino: inodeNumber, Size: uint64(state.Size), Mode: root.Kind.GetTypeBits() | root.Mode, Nlink: root.LinkCount,
		Owner: fuse.Owner{Uid: root.UID, Gid: root.GID}, Rdev: uint32(root.Device), Blksize: preferredIOSize,
	}
	allocatedBytes := root.Content.GetAllocatedBytes()
	accessTime, modifyTime, changeTime := root.AccessTime, root.ModifyTime, root.ChangeTime
	if state.HasUnsavedContent {
		allocatedBytes = state.Size
		accessTime, modifyTime, changeTime = overrideTime(accessTime, state.AccessTime), overrideTime(modifyTime, state.ModifyTime), overrideTime(changeTime, state.ChangeTime)
	}
	if state.MayBeMapped {
		allocatedBytes = max(allocatedBytes, min(state.Size, 1)) // tar does not read a file without blocks.
	}
	if root.Kind == version.KindDirectory {
		attributes.Size = directorySize
	}
	if state.IsUnlinked || state.RemovalIndex != 0 {
		attributes.Nlink = 0
	}
	attributes.Blocks = (uint64(allocatedBytes) + sectorSize - 1) / sectorSize
	attributes.SetTimes(&accessTime, &modifyTime, &changeTime)
	return attributes
}

func overrideTime(committed, uncommitted time.Time) time.Time {
	if uncommitted.IsZero() {
		return committed
	}
	return uncommitted
}

// readState returns what the request's inode shows: a file's own version, or the current one of a directory.
func (r *request) readState() (state openfile.State, err error) {
	if r.inode.isFile() {
		return r.getFileState(r.inode)
	}
	err = r.readDirectory(func(_ *tree.Snapshot, directory tree.Node) error {
		if !directory.Exists() {
			return errkind.NotFound
		}
		state = openfile.NewState(directory)
		return nil
	})
	return state, err
}

// GetAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetAttr(interrupt <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if status := fs.waitForOwnChange(interrupt, &input.InHeader); !status.Ok() {
		return status
	}
	return fs.serve(interrupt, &input.InHeader, "getattr", func(r *request) error {
		if r.inode.isSynthetic() {
			out.Attr = r.inode.getSyntheticAttributes()
			return nil
		}
		if r.inode.kind == currentDirectory {
			return r.getDirectoryAttributes(out)
		}
		readState := r.readState
		if r.inode.kind == currentFile {
			readState = func() (openfile.State, error) { return r.getCurrentFileState(input) }
		}
		state, err := readState()
		if err == nil && r.inode.kind == currentFile && input.Flags()&fuse.FUSE_GETATTR_FH == 0 {
			state, err = r.getBindMountState(state)
		}
		if err == nil && r.inode.kind == currentFile {
			if r.inode.file.DropPadding(state.Size); input.Flags()&fuse.FUSE_GETATTR_FH == 0 {
				r.waitForKernelSize(state.Size, state.InodeNumber)
			}
		}
		if err == nil {
			r.replyWithAttributes(state, out)
		}
		if state.HasProvisionalTimes && input.Flags()&fuse.FUSE_GETATTR_FH == 0 {
			out.SetTimeout(0) // The writer's fstat has to reach the peer.
		}
		return err
	})
}

// getBindMountState returns the current state for a stat that has reached an open file through a bind mount, or else state.
// The inode has one size, which belongs to the descriptors. The kernel passes a reply on to stat without caching it, if a
// notification has come since the request.
func (r *request) getBindMountState(state openfile.State) (openfile.State, error) {
	file, threadID := r.inode.file, r.caller.Pid
	if !file.IsOpen() || state.HasUnsavedContent || !process.ReadPathCall(threadID, process.ReadSystemCall(threadID)).IsStat ||
		!(workstation{r.fs}).UsesBindMount(threadID, r.fs.inodes.getPath(r.inode)) {
		return state, nil
	}
	current, err := r.readCurrentNode()
	if err != nil || !current.Exists() || current.Root.Sequence <= state.Node.Root.Sequence {
		return state, err
	}
	if status := r.fs.kernel.InodeNotify(r.inode.nodeID, -1, 0); !status.Ok() {
		return state, errkind.Stale.Errorf("an older version of the file is open through the same bind mount")
	}
	return openfile.NewState(current), nil
}

func (r *request) replyWithAttributes(state openfile.State, out *fuse.AttrOut) {
	inodeNumber := r.inode.identity.InodeNumber()
	switch {
	case r.inode.kind == currentFile:
		inodeNumber = state.InodeNumber
		out.SetTimeout(r.inode.attributes.recordReply(state, r.inode.file.IsOpen()))
	case r.inode.kind != currentDirectory:
		inodeNumber = r.fs.getPastInodeNumber(state.Node, r.inode.view)
		out.SetTimeout(unlimitedTimeout)
	}
	out.Attr = newAttributes(state, inodeNumber)
	r.inode.past.adjustAttributes(&out.Attr)
	if r.inode.kind == currentDirectory {
		r.inode.lastAttributes.Store(new(out.Attr))
	}
}

// Readlink implements fuse.RawFileSystem.
func (fs *fileSystem) Readlink(interrupt <-chan struct{}, header *fuse.InHeader) (target []byte, status fuse.Status) {
	status = fs.serve(interrupt, header, "readlink", func(r *request) error {
		if target = []byte(r.inode.getLinkTarget()); len(target) > 0 {
			return nil
		}
		state, err := r.getFileState(r.inode)
		if err == nil {
			target, _ = state.Node.Root.Content.GetInline()
		}
		return err
	})
	return target, status
}
