package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/namespace"
)

// SetAttr implements fuse.RawFileSystem.
func (fs *fileSystem) SetAttr(interrupt <-chan struct{}, input *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "setattr", func(r *request) (err error) {
		if err := r.inode.checkWritable(); err != nil {
			return err
		}
		r.recordActivity(activity.Change, 0)
		var state namespace.FileState
		attributes := fs.decodeAttributes(input)
		switch size, setsSize := input.GetSize(); {
		case setsSize:
			if err := r.truncate(input, int64(size)); err != nil {
				return err
			}
			state, err = r.readState()
		case attributes == namespace.Attributes{}:
			state, err = r.readState()
		case r.inode.isFile():
			state, err = r.useFile(func(handle *fileHandle) error { return handle.file.SetAttributes(r, r.getCredentials(), attributes) })
		default:
			state, err = r.editAttributes(attributes.Apply)
		}
		if err == nil {
			r.replyWithAttributes(state, out)
		}
		return err
	})
}

func (fs *fileSystem) decodeAttributes(input *fuse.SetAttrIn) namespace.Attributes {
	const bothPresent = fuse.FATTR_ATIME_NOW | fuse.FATTR_MTIME_NOW
	now := fs.tree.Now()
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
func (r *request) truncate(input *fuse.SetAttrIn, size int64) error {
	if handleID, hasHandle := input.GetFh(); hasHandle {
		handle := r.fs.files.get(handleID)
		defer handle.changeCount.Add(1)
		return handle.file.Truncate(r, r.noteWriter(handle), size)
	}
	_, err := r.useFile(func(handle *fileHandle) error {
		node := handle.file.GetState().Node
		if err := r.getCredentials().CheckAccess(node.Root, namespace.AccessWrite); err != nil {
			return err
		}
		if err := r.checkBaseOnOpen(handle, node, openIntent{writes: true, truncates: true}); err != nil {
			return err
		}
		if err := handle.file.Truncate(r, handle.writer, size); err != nil {
			return err
		}
		return r.save(handle)
	})
	return err
}

// editAttributes commits edit to the request's file or directory.
func (r *request) editAttributes(edit namespace.AttributeEdit) (namespace.FileState, error) {
	if err := r.inode.checkWritable(); err != nil {
		return namespace.FileState{}, err
	}
	if r.inode.isFile() {
		return r.useFile(func(handle *fileHandle) error { return handle.file.EditAttributes(r, r.getCredentials(), edit) })
	}
	node, err := r.fs.Namespace.EditAttributes(r, r.getCredentials(), r.inode.identity, edit)
	return namespace.FileState{Node: node}, err
}

// useFile opens the request's file for the duration of use, and returns its state afterwards.
func (r *request) useFile(use func(*fileHandle) error) (namespace.FileState, error) {
	r.inode.openMu.Lock()
	defer r.inode.openMu.Unlock()
	state, err := r.getFileState(r.inode)
	if err != nil {
		return state, err
	}
	handle := r.newFileHandle(r.inode, true)
	r.fs.addHandle(handle, state.Node)
	defer r.fs.removeHandle(handle)
	err = use(handle)
	return handle.file.GetState(), err
}
