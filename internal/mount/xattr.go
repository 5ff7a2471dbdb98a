package mount

import (
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/namespace"
)

// GetXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) GetXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string, buffer []byte) (uint32, fuse.Status) {
	var value []byte
	status := fs.serve(interrupt, header, "getxattr", func(r *request) (err error) {
		if name == acl.AccessName && r.Inode.Kind == nodes.CurrentDirectory && fs.Kernel.EnforcesACLs() {
			value, err = r.readDirectoryACL()
		} else {
			value, err = r.GetXattr(name, r.readState)
		}
		return err
	})
	return treefs.ReplyWithBytes(buffer, value, status)
}

// ListXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) ListXAttr(interrupt <-chan struct{}, header *fuse.InHeader, buffer []byte) (uint32, fuse.Status) {
	var list []byte
	status := fs.serve(interrupt, header, "listxattr", func(r *request) (err error) {
		list, err = r.ListXattrs(r.readState)
		return err
	})
	return treefs.ReplyWithBytes(buffer, list, status)
}

// SetXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) SetXAttr(interrupt <-chan struct{}, input *fuse.SetXAttrIn, name string, value []byte) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "setxattr", func(r *request) error {
		if acl.IsName(name) {
			if err := r.CheckACLChange(name, value); err != nil {
				return err
			}
		}
		_, err := r.editAttributes(namespace.SetXattr(name, slices.Clone(value), namespace.XattrMode(input.Flags)))
		return err
	})
}

// RemoveXAttr implements fuse.RawFileSystem.
func (fs *fileSystem) RemoveXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.serve(interrupt, header, "removexattr", func(r *request) error {
		if acl.IsName(name) && !fs.Kernel.EnforcesACLs() {
			return errkind.NoAttribute
		}
		_, err := r.editAttributes(namespace.RemoveXattr(name))
		return err
	})
}
