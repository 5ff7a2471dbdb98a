package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/process"
)

// readState returns what the request's inode shows: a file's own version, or the current one of a directory.
func (r *request) readState() (openfile.State, error) {
	if r.Inode.Kind == nodes.CurrentFile {
		return r.getFileState(r.Inode)
	}
	return r.ReadStoredState()
}

// GetAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetAttr(interrupt <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if status := fs.waitForOwnChange(interrupt, &input.InHeader); !status.Ok() {
		return status
	}
	return fs.serve(interrupt, &input.InHeader, "getattr", func(r *request) error {
		if r.Inode.IsSynthetic() {
			out.Attr = getSyntheticAttributes(r.Inode)
			return nil
		}
		if r.Inode.Kind == nodes.CurrentDirectory {
			return r.getDirectoryAttributes(out)
		}
		if r.Inode.IsPast() {
			return r.ReplyWithPastAttributes(out)
		}
		state, err := r.getCurrentFileState(input)
		if err == nil && input.Flags()&fuse.FUSE_GETATTR_FH == 0 {
			state, err = r.getBindMountState(state)
		}
		if err == nil {
			if r.Inode.State.file.DropPadding(state.Size); input.Flags()&fuse.FUSE_GETATTR_FH == 0 {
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
	file, threadID := r.Inode.State.file, r.Caller.Pid
	if !file.IsOpen() || state.HasUnsavedContent || !process.ReadPathCall(threadID, process.ReadSystemCall(threadID)).IsStat ||
		!(workstation{r.fs}).UsesBindMount(threadID, r.fs.inodes.GetPath(r.Inode)) {
		return state, nil
	}
	current, err := r.readCurrentNode()
	if err != nil || !current.Exists() || current.Root.Sequence <= state.Node.Root.Sequence {
		return state, err
	}
	if status := r.fs.Kernel.InodeNotify(r.Inode.ID, -1, 0); !status.Ok() {
		return state, errkind.Stale.Errorf("an older version of the file is open through the same bind mount")
	}
	return openfile.NewState(current), nil
}

// replyWithAttributes answers with the state of the request's current file or directory.
func (r *request) replyWithAttributes(state openfile.State, out *fuse.AttrOut) {
	if r.Inode.Kind == nodes.CurrentFile {
		out.Attr = treefs.NewAttributes(state, state.InodeNumber)
		out.SetTimeout(r.Inode.State.attributes.recordReply(state, r.Inode.State.file.IsOpen()))
		return
	}
	out.Attr = treefs.NewAttributes(state, r.Inode.Identity.InodeNumber())
	r.Inode.State.lastAttributes.Store(new(out.Attr))
}

// Readlink implements fuse.RawFileSystem.
func (fs *fileSystem) Readlink(interrupt <-chan struct{}, header *fuse.InHeader) (target []byte, status fuse.Status) {
	status = fs.serve(interrupt, header, "readlink", func(r *request) (err error) {
		if r.Inode.Kind == nodes.TimeLink {
			target = []byte(formatIndex(r.Inode.View))
			return nil
		}
		target, err = r.ReadLinkTarget(r.readState)
		return err
	})
	return target, status
}
