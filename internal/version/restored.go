package version

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/id"
)

// This file has the marks that the restore of a backup leaves in the history. See docs/formats/backup-destination.md.

const (
	// RestoreXattrName is the hidden attribute of the directory of an unfinished restore.
	RestoreXattrName = "pumalo.restore"
	// pastPermissionsXattrName has the mode and the UID that a directory has when it is read as a part of a past tree.
	pastPermissionsXattrName = RestoreXattrName + ".past"
	pastPermissionsSize      = 8
	// displacedIdentitySuffix ends the identity of the directory in which a restore keeps the entries that its next tree lacks.
	displacedIdentitySuffix = "DISPLACE"
)

// AddXattr inserts an extended attribute that r does not have. It modifies no slice that r shares.
func (r *Root) AddXattr(name string, value []byte) {
	position, _ := slices.BinarySearchFunc(r.Xattrs, name, func(xattr Xattr, name string) int { return strings.Compare(xattr.Name, name) })
	r.Xattrs = slices.Concat(r.Xattrs[:position], []Xattr{{name, value}}, r.Xattrs[position:])
}

// SetPastPermissions sets the mode and the UID of the result of GetPastRoot. r is a directory.
func (r *Root) SetPastPermissions(mode, uid uint32) {
	r.AddXattr(pastPermissionsXattrName, binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, mode), uid))
}

// GetPastRoot returns r as a past tree shows it, which is r itself unless SetPastPermissions was called. r may be nil.
func (r *Root) GetPastRoot() *Root {
	if r == nil || r.Kind != KindDirectory {
		return r
	}
	for _, xattr := range r.Xattrs {
		if xattr.Name == pastPermissionsXattrName && len(xattr.Value) == pastPermissionsSize {
			past := *r
			past.Mode, past.UID = binary.BigEndian.Uint32(xattr.Value), binary.BigEndian.Uint32(xattr.Value[4:])
			past.DropRestoreXattrs()
			return &past
		}
	}
	return r
}

// DropRestoreXattrs removes the attributes of an unfinished restore. It modifies no slice that r shares.
func (r *Root) DropRestoreXattrs() {
	r.Xattrs = slices.DeleteFunc(slices.Clone(r.Xattrs), func(xattr Xattr) bool { return strings.HasPrefix(xattr.Name, RestoreXattrName) })
}

// NewDisplacedIdentity returns the identity of a restore's directory of displaced entries. It has the inode number of random.
func NewDisplacedIdentity(random id.Identity) id.Identity {
	copy(random[len(random)-len(displacedIdentitySuffix):], displacedIdentitySuffix)
	return random
}

// IsDisplaced reports whether r has a name in a directory whose identity is from NewDisplacedIdentity.
func (r *Root) IsDisplaced() bool {
	isDisplaced := func(link Link) bool { return link.Directory == NewDisplacedIdentity(link.Directory) }
	return isDisplaced(Link{Directory: r.ParentDirectory}) || slices.ContainsFunc(r.Links, isDisplaced)
}
