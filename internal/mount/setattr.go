package mount

import (
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/pointer"
)

// SetAttr implements fuse.RawFileSystem.
func (fs *fileSystem) SetAttr(interrupt <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "setattr", func(r *request) (err error) {
		if err := r.beginChange(); err != nil {
			return err
		}
		var state openfile.State
		attributes := fs.decodeAttributes(input)
		switch size, setsSize := input.GetSize(); {
		case setsSize:
			state, err = r.truncate(input, int64(size))
		case attributes == namespace.Attributes{}:
			state, err = r.readState()
		case r.Inode.IsFile():
			caller, attributes := r.getTimeSetter(attributes)
			state, err = r.Inode.State.file.SetAttributes(r, caller, attributes)
		default:
			state, err = r.editAttributes(attributes.Apply)
		}
		if err != nil {
			return err
		}
		if r.replyWithAttributes(state, out); r.Inode.Kind == nodes.CurrentFile {
			r.Inode.State.file.ReplaceKernelOwner(out.Uid, out.Gid)
			r.Inode.State.file.ReplaceKernelMode(out.Mode)
		}
		if state.HasProvisionalTimes {
			out.SetTimeout(0) // The writer's fstat has to reach the peer.
		}
		return nil
	})
}

func (fs *fileSystem) decodeAttributes(input *fuse.SetAttrIn) namespace.Attributes {
	const bothPresent = fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME_NOW
	now := fs.Tree.Now()
	decodeNumber := func(value uint32, isSet bool) *uint32 {
		if !isSet {
			return nil
		}
		return &value
	}
	decodeTime := func(setFlag, presentFlag uint32, seconds uint64, nanoseconds uint32) *time.Time {
		switch {
		case input.Valid&presentFlag != 0:
			return &now
		case input.Valid&setFlag != 0:
			return new(time.Unix(int64(seconds), int64(nanoseconds)))
		}
		return nil
	}
	return namespace.Attributes{
		Mode: decodeNumber(input.GetMode()), UID: decodeNumber(input.GetUID()), GID: decodeNumber(input.GetGID()),
		AccessTime:      decodeTime(fuse.FATTR_ATIME, fuse.FATTR_ATIME_NOW, input.Atime, input.Atimensec),
		ModifyTime:      decodeTime(fuse.FATTR_MTIME, fuse.FATTR_MTIME_NOW, input.Mtime, input.Mtimensec),
		TimesArePresent: input.Valid&bothPresent == bothPresent,
	}
}

// truncate is a write on a descriptor. By path it is a whole save, because no close will follow.
func (r *request) truncate(input *fuse.SetAttrIn, size int64) (openfile.State, error) {
	if handleID, hasHandle := input.GetFh(); hasHandle {
		handle := r.fs.files.Get(handleID)
		err := handle.Truncate(r, r.getCaller(), size)
		return handle.GetState(), err
	}
	state, err := r.Inode.State.file.TruncateByName(r, r.getCaller(), size, r.newNameGetter(r.Inode))
	if errors.Is(err, openfile.ErrRepeatOpen) {
		return state, syscall.ESTALE
	}
	return state, err
}

// editAttributes commits edit to the request's file or directory.
func (r *request) editAttributes(edit namespace.AttributeEdit) (openfile.State, error) {
	r.OutagePolicy = pointer.WaitInRecentOutage
	if err := checkWritable(r.Inode); err != nil {
		return openfile.State{}, err
	}
	if r.Inode.IsFile() {
		return r.Inode.State.file.EditAttributes(r, r.getCaller(), edit)
	}
	return changeDirectory(r, func(r *request) (openfile.State, error) {
		credentials, err := r.fs.openFiles.GetFencedCredentials(r.getCaller())
		if err != nil {
			return openfile.State{}, err
		}
		node, err := r.fs.Namespace.EditAttributes(r, credentials, r.Inode.Identity, edit)
		return openfile.State{Node: node}, err
	}, nil)
}
