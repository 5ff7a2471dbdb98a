package localapipb

import (
	"encoding/binary"
	"slices"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// The mode of an entry lacks the bits that its ACL denies to some user, so a receiver that does not store ACLs widens no access.

// HasACLs reports whether the entry has an ACL that its mode does not express.
func (e *TransferEntry) HasACLs() bool {
	return acl.ACL(e.AccessAcl).IsExtended() || len(e.DefaultAcl) > 0
}

// SetACL gives the entry the ACL under name. The entry has its mode and owner already.
func (e *TransferEntry) SetACL(name string, value acl.ACL) {
	if name == acl.DefaultName {
		e.DefaultAcl = value
		return
	}
	e.AclDeniedMode |= acl.Permissions{Mode: e.Mode | e.AclDeniedMode, UID: e.Uid, ACL: value}.FindDeniedMode()
	e.Mode, e.AccessAcl = e.Mode&^e.AclDeniedMode, value
}

// hashACLs returns zero unless the entry HasACLs.
func (e *TransferEntry) hashACLs() uint64 {
	if !e.HasACLs() {
		return 0
	}
	accessACL := acl.ACL(e.AccessAcl)
	if !accessACL.IsExtended() {
		accessACL = nil
	}
	hash := id.HashBlock(slices.Concat(accessACL, []byte{0xff}, e.DefaultAcl))
	return binary.BigEndian.Uint64(hash[:]) | 1
}

// NeedsSourceACLs reports whether a directory is to take the ACLs and the permission bits of its source, because those ACLs have
// changed since base. Unless the transfer overwrites, it fails if the permissions of destination have changed too.
func NeedsSourceACLs(base, source, destination *Permissions, overwrites bool) (bool, error) {
	switch {
	case source.AclHash == base.AclHash || source.AclHash == 0 && destination.AclHash == 0:
		return false, nil
	case overwrites || destination.AclHash == source.AclHash || destination.AclHash == base.AclHash && (destination.Mode^base.Mode)&permissionBits == 0:
		return true, nil
	}
	return false, errkind.Stale.Errorf("the ACL of the directory has changed, and its destination has other permissions than at the last transfer")
}
