package mount

import (
	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/tree"
)

// The kernel drops its copy of an ACL before each GETATTR and at each invalidation, and asks for it when a user other than the
// owner next needs it. So that copy lasts as long as the directory's attributes, under the same lease.

// readDirectoryACL answers the GETXATTR of a current directory's access ACL. That follows a GETATTR, and needs only the lease on
// the permissions.
func (r *request) readDirectoryACL() (value acl.ACL, err error) {
	var directory tree.Node
	if !r.Inode.IsRoot() || !getSentPermissions(r.Inode).isUnconfirmed {
		err = r.ReadDirectory(func(snapshot *tree.Snapshot, current tree.Node) error {
			snapshot.LimitToNames(current)
			directory = current
			return nil
		})
	}
	switch sent := getSentPermissions(r.Inode); {
	case err != nil && (!r.Inode.IsRoot() || errkind.Of(err) != errkind.Unavailable):
		return nil, err
	case err != nil || !directory.Exists(): // The kernel has the last attributes too.
		value = sent.ACL.WithMode(sent.Mode)
	default:
		if value = acl.Get(directory.Root, acl.AccessName); len(value) == 0 && len(sent.ACL) > 0 && sent.Mode != directory.Root.Mode {
			value = acl.NewMinimal(directory.Root.Mode) // The kernel's mode still has the mask of the removed ACL.
		}
	}
	if len(value) == 0 {
		return nil, errkind.NoAttribute
	}
	return value, nil
}
