package mount

import (
	"fmt"
	"slices"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mounttable"
	"github.com/pumalo/pumalo/internal/namespace"
)

// GetXAttr implements fuse.RawFileSystem. The kernel's own queries for capabilities and ACLs cost no network call.
func (fs *fileSystem) GetXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string, buffer []byte) (uint32, fuse.Status) {
	return fs.serveBytes(interrupt, header, "getxattr", buffer, func(r *request) ([]byte, error) {
		if name == mounttable.CommitIndexAttribute && fs.isPinned() {
			return fmt.Append(nil, uint64(fs.view.GetIndex())), nil
		}
		if !namespace.IsStoredXattr(name) || r.inode.isSynthetic() {
			return nil, errkind.NoAttribute
		}
		if err := r.checkPastAccess(r.inode, namespace.AccessRead); err != nil {
			return nil, err
		}
		state, err := r.readState()
		if err != nil {
			return nil, err
		}
		return namespace.GetXattr(r.getCredentials(), state.Node.Root, name)
	})
}

// ListXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) ListXAttr(interrupt <-chan struct{}, header *fuse.InHeader, buffer []byte) (uint32, fuse.Status) {
	return fs.serveBytes(interrupt, header, "listxattr", buffer, func(r *request) (list []byte, err error) {
		if r.inode.isSynthetic() {
			return nil, nil
		}
		state, err := r.readState()
		if err != nil {
			return nil, err
		}
		for _, name := range namespace.ListXattrs(r.getCredentials(), state.Node.Root) {
			list = append(append(list, name...), 0)
		}
		return list, nil
	})
}

// serveBytes copies the result of read into buffer. If it does not fit, the status is ERANGE, with the required size.
func (fs *fileSystem) serveBytes(interrupt <-chan struct{}, header *fuse.InHeader, operation string, buffer []byte, read func(*request) ([]byte, error)) (uint32, fuse.Status) {
	var result []byte
	status := fs.serve(interrupt, header, operation, func(r *request) (err error) {
		if result, err = read(r); copy(buffer, result) < len(result) {
			return syscall.ERANGE
		}
		return err
	})
	return uint32(len(result)), status
}

// SetXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) SetXAttr(interrupt <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "setxattr", func(r *request) error {
		_, err := r.editAttributes(namespace.SetXattr(name, slices.Clone(value), namespace.XattrMode(input.Flags)))
		return err
	})
}

// RemoveXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) RemoveXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.serve(interrupt, header, "removexattr", func(r *request) error {
		_, err := r.editAttributes(namespace.RemoveXattr(name))
		return err
	})
}
