package localapipb

import "slices"

// A repeated transfer applies to an existing directory the changes that its source has had since the last one. Copying the
// source's permissions instead would reopen a directory that was closed at the destination.

const (
	permissionBits = 0o777
	searchBits     = 0o111
)

// FindDirectory returns the base for the directory of the tree with inodeNumber, or nil.
func (r *FetchRecord) FindDirectory(inodeNumber uint64) *DirectoryBase {
	for _, base := range r.GetDirectories() {
		if base.Directory == inodeNumber {
			return base
		}
	}
	return nil
}

// SetDirectory replaces the base for the same directory of the tree.
func (r *FetchRecord) SetDirectory(base *DirectoryBase) {
	r.Directories = append(slices.DeleteFunc(r.Directories, func(known *DirectoryBase) bool { return known.Directory == base.Directory }), base)
	r.Directories = r.Directories[max(len(r.Directories)-maxDirectoryBases, 0):]
}

// GetPermissions returns those of e.
func (e *TransferEntry) GetPermissions() *Permissions {
	return &Permissions{Mode: e.Mode & 0o7777, Uid: e.Uid, Gid: e.Gid, AclHash: e.hashACLs()}
}

// MergePermissions returns destination with the changes from base to source. If the mode of destination differs from that
// of base, it gains no permission.
func MergePermissions(base, source, destination *Permissions) *Permissions {
	merged := &Permissions{Mode: destination.Mode &^ (base.Mode &^ source.Mode), Uid: destination.Uid, Gid: destination.Gid, AclHash: destination.AclHash}
	addedBits := source.Mode &^ base.Mode
	if (destination.Mode^base.Mode)&permissionBits != 0 {
		addedBits &^= permissionBits
	}
	if merged.Mode |= addedBits; source.Uid != base.Uid {
		merged.Uid = source.Uid
	}
	if source.Gid != base.Gid {
		merged.Gid = source.Gid
	}
	return merged
}

// InferPermissionBase returns the base for an overwriting transfer that has none. The merge then gives destination the owner and
// group of source, and closes it to its group or to others if source is closed to them.
func InferPermissionBase(source, destination *Permissions) *Permissions {
	base := &Permissions{Mode: source.Mode, Uid: destination.Uid, Gid: destination.Gid}
	for _, classBits := range [...]uint32{0o070, 0o007} {
		if source.Mode&classBits&searchBits == 0 {
			base.Mode |= classBits
		}
	}
	return base
}
