package treefs

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/openfile"
)

// GetXattr answers a GETXATTR of the inode whose state readState returns. The kernel's own queries for capabilities
// cost no network call.
func (r *Request[State]) GetXattr(name string, readState func() (openfile.State, error)) ([]byte, error) {
	if acl.IsName(name) && r.fs.Kernel.EnforcesACLs() && !r.Inode.IsSynthetic() {
		return readACL(name, readState)
	}
	if !namespace.IsStoredXattr(name) || r.Inode.IsSynthetic() {
		return nil, errkind.NoAttribute
	}
	if err := r.CheckPastAccess(r.Inode, namespace.AccessRead); err != nil {
		return nil, err
	}
	state, err := readState()
	if err != nil {
		return nil, err
	}
	return namespace.GetXattr(r.GetCredentials(), state.Node.Root, name)
}

// readACL needs no permission, as a stat does not.
func readACL(name string, readState func() (openfile.State, error)) ([]byte, error) {
	state, err := readState()
	if err != nil {
		return nil, err
	}
	if value := acl.Get(state.Node.Root, name); len(value) > 0 {
		return value, nil
	}
	return nil, errkind.NoAttribute
}

// ListXattrs is GetXattr for a LISTXATTR.
func (r *Request[State]) ListXattrs(readState func() (openfile.State, error)) (list []byte, err error) {
	if r.Inode.IsSynthetic() {
		return nil, nil
	}
	state, err := readState()
	if err != nil {
		return nil, err
	}
	for _, name := range append(acl.ListNames(state.Node.Root), namespace.ListXattrs(r.GetCredentials(), state.Node.Root)...) {
		list = append(append(list, name...), 0)
	}
	return list, nil
}

// ReplyWithBytes copies the result of a request that has ended with status into buffer. If it does not fit, the status is
// ERANGE, with the required size.
func ReplyWithBytes(buffer, result []byte, status fuse.Status) (uint32, fuse.Status) {
	if copy(buffer, result) < len(result) {
		status = fuse.ERANGE
	}
	return uint32(len(result)), status
}
