package treefs

import (
	"errors"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/tree"
)

// The kernel applies ACLs only on a connection that has negotiated them. On any other it would take the mask for the group's
// permissions, so such a mount shows no file that has an ACL. See journal/acls.md.

// ErrMountPredatesACLs is the refusal of such a mount.
var ErrMountPredatesACLs = errors.New("the mount is older than the cluster's use of ACLs, and refuses files that have one; " +
	"stop and start the peer (a reload keeps the mount), or repeat `pumalo mount` or `pumalo run`")

// IsEnforceable reports whether the kernel would apply all permissions of node, which may not exist.
func (fs *FileSystem[State]) IsEnforceable(node tree.Node) bool {
	return !node.Exists() || fs.Kernel.EnforcesACLs() || !acl.HasAny(node.Root)
}

// CheckEnforceable precedes a reply with the attributes of node.
func (r *Request[State]) CheckEnforceable(node tree.Node) error {
	if r.fs.IsEnforceable(node) {
		return nil
	}
	r.fs.Namespace.ACLs.RecordEnabled()
	return errkind.AccessDenied.Errorf("%w", ErrMountPredatesACLs)
}

// CheckACLChange precedes the SETXATTR of an ACL. Programs that copy files try a minimal ACL before chmod, which costs no network call.
func (r *Request[State]) CheckACLChange(name string, value []byte) error {
	switch {
	case r.fs.Kernel.EnforcesACLs():
		return nil
	case name == acl.AccessName && !acl.ACL(value).IsExtended():
		return acl.ErrDisabled
	}
	if isEnabled, _ := r.fs.Namespace.ACLs.ReadEnabled(r); isEnabled { // An outage changes only the message.
		return errkind.Unsupported.Errorf("%w", ErrMountPredatesACLs)
	}
	return acl.ErrDisabled
}
