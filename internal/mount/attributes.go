package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// preferredIOSize is st_blksize, the buffer size of stdio. A larger one would make its sparse reads fetch more.
	preferredIOSize = 64 << 10
	sectorSize      = 512
	directorySize   = 4096
)

func newAttributes(state namespace.FileState, inodeNumber uint64) fuse.Attr {
	root := state.Node.Root
	attributes := fuse.Attr{
		Ino: inodeNumber, Size: uint64(state.Size), Mode: root.Kind.GetTypeBits() | root.Mode, Nlink: root.LinkCount,
		Owner: fuse.Owner{Uid: root.UID, Gid: root.GID}, Rdev: uint32(root.Device), Blksize: preferredIOSize,
	}
	allocatedBytes := root.Content.GetAllocatedBytes()
	accessTime, modifyTime, changeTime := root.AccessTime, root.ModifyTime, root.ChangeTime
	if state.IsDirty || state.IsPrivate {
		allocatedBytes = state.Size
		accessTime, modifyTime, changeTime = overrideTime(accessTime, state.AccessTime), overrideTime(modifyTime, state.ModifyTime), overrideTime(changeTime, state.ChangeTime)
	}
	if root.Kind == version.KindDirectory {
		attributes.Size = directorySize
	}
	if state.IsUnlinked {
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
func (r *request) readState() (state namespace.FileState, err error) {
	if r.inode.isFile() {
		return r.getFileState(r.inode)
	}
	err = r.readDirectory("", func(_ *tree.Snapshot, directory tree.Node) error {
		if !directory.Exists() {
			return errkind.NotFound
		}
		state = newFileState(directory)
		return nil
	})
	return state, err
}

// isRootWithoutRing reports that err keeps the mount's root from being read. The root must still resolve, because
// .pumalo is reached through it.
func (r *request) isRootWithoutRing(err error) bool {
	return r.inode.isCurrentRoot() && errkind.Of(err) == errkind.Unavailable
}

// GetAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetAttr(interrupt <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "getattr", func(r *request) error {
		if r.inode.isSynthetic() {
			out.Attr = r.inode.getSyntheticAttributes()
			return nil
		}
		state, err := r.readState()
		switch {
		case err == nil:
			r.replyWithAttributes(state, out)
		case r.isRootWithoutRing(err):
			out.Attr = *fs.rootAttributes.Load()
		case r.inode.kind == currentDirectory && errkind.Of(err) == errkind.NotFound:
			// Only a descriptor or working directory still reaches a removed directory.
			out.Attr = newSyntheticAttributes(r.inode.identity.InodeNumber())
			out.Nlink = 0
		default:
			return err
		}
		return nil
	})
}

func (r *request) replyWithAttributes(state namespace.FileState, out *fuse.AttrOut) {
	inodeNumber := r.inode.identity.InodeNumber()
	if r.inode.checkWritable() != nil {
		inodeNumber = r.fs.getPastInodeNumber(state.Node, r.inode.view)
	}
	out.Attr = newAttributes(state, inodeNumber)
	r.inode.past.adjustAttributes(&out.Attr)
	if r.inode.kind != currentDirectory {
		out.SetTimeout(unlimitedTimeout)
	}
	if r.inode.isCurrentRoot() {
		r.fs.rootAttributes.Store(new(out.Attr))
	}
}

// Access implements fuse.RawFileSystem.
func (fs *fileSystem) Access(interrupt <-chan struct{}, input *fuse.AccessIn) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "access", func(r *request) error {
		access := namespace.Access(input.Mask)
		if err := r.inode.checkWritable(); err != nil && access&namespace.AccessWrite != 0 {
			return err
		}
		if r.inode.isSynthetic() {
			return nil
		}
		if err := r.checkPastAccess(r.inode, access); err != nil {
			return err
		}
		state, err := r.readState()
		if err == nil {
			return r.getCredentials().CheckAccess(state.Node.Root, access)
		}
		if r.isRootWithoutRing(err) && access&^namespace.AccessExecute == 0 {
			return nil
		}
		return err
	})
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
