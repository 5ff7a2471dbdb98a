package bulk

import (
	"cmp"
	"slices"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/version"
)

// keptAttributes are the attributes that a local file does not bring to the file that it replaces: those that its author
// has not changed, and those that any new local file gets.
type keptAttributes struct {
	mode, owner, group bool
	// seenXattrs, if not nil, has the extended attributes from which the local ones derive. Only the differences apply.
	seenXattrs *version.Root
	// aclBase is nil unless the local file has an access ACL. Only the entries that differ from these permissions apply.
	aclBase *acl.Permissions
}

// FetchedAttributes are those that a fetch has given local files instead of their versions'.
type FetchedAttributes struct {
	// Mode, which may be nil, has the permissions of this file.
	Mode          *uint32
	Modes, Groups []FetchedValue
	// ACLHashes has acl.ACL.HashEntries of the ACLs that copies have from their local directory, or from the files that they replaced.
	ACLHashes []uint64
	// UIDs are the users who have fetched, and GIDs their primary groups.
	UIDs, GIDs  []uint32
	LacksXattrs bool
}

// FetchedValue is the attribute of a version, and that of its copy.
type FetchedValue struct{ Tree, Local uint32 }

// findKeptAttributes compares local with seen, the version from which it derives.
func findKeptAttributes(credentials *namespace.Credentials, local, seen *version.Root, fetched FetchedAttributes) keptAttributes {
	if local.Kind != seen.Kind {
		return keptAttributes{}
	}
	seenXattrs := seen
	if len(local.Xattrs) == len(acl.ListNames(local)) || fetched.LacksXattrs { // A missing attribute is no change.
		seenXattrs = &version.Root{Xattrs: selectXattrs(seen, func(name string) bool {
			return slices.ContainsFunc(local.Xattrs, func(xattr version.Xattr) bool { return xattr.Name == name })
		})}
	}
	isUsersCopy := slices.Contains(fetched.UIDs, local.UID)
	return keptAttributes{
		mode: local.Mode == seen.Mode || (isUsersCopy || !credentials.IsRoot()) && local.Mode == seen.Mode&^setIDBits ||
			fetched.Mode != nil && local.Mode == *fetched.Mode || slices.Contains(fetched.Modes, FetchedValue{seen.Mode &^ setIDBits, local.Mode}),
		owner: local.UID == seen.UID || local.UID == credentials.UID || isUsersCopy,
		group: local.GID == seen.GID || local.GID == credentials.GID || isUsersCopy && slices.Contains(fetched.GIDs, local.GID) ||
			slices.Contains(fetched.Groups, FetchedValue{seen.GID, local.GID}) ||
			!credentials.IsRoot() && !slices.Contains(credentials.Groups, seen.GID) && seen.GID != credentials.GID,
		seenXattrs: seenXattrs, aclBase: findACLBase(local, seen, fetched),
	}
}

// findACLBase returns the permissions that local had when it was fetched, or nil if it has no access ACL.
func findACLBase(local, seen *version.Root, fetched FetchedAttributes) *acl.Permissions {
	localACL, base := acl.GetStored(local, acl.AccessName), acl.GetPermissions(seen)
	if len(localACL) == 0 {
		return nil
	}
	if slices.Contains(fetched.ACLHashes, localACL.HashEntries()) {
		base.ACL, base.Mode = localACL, *cmp.Or(fetched.Mode, &local.Mode)
	}
	return &base
}

// mergeInto returns template with the kept attributes of current.
func (k keptAttributes) mergeInto(template, current *version.Root) *version.Root {
	if k == (keptAttributes{}) || current.IsLost {
		return template
	}
	merged := *template
	if k.mode {
		merged.Mode = current.Mode
	}
	if k.owner {
		merged.UID = current.UID
	}
	if k.group {
		merged.GID = current.GID
	}
	if k.seenXattrs != nil {
		isChanged := func(name string) bool {
			isNamed := func(other string) bool { return other == name }
			return !(&version.Root{Xattrs: selectXattrs(template, isNamed)}).HasSameAttributes(&version.Root{Xattrs: selectXattrs(k.seenXattrs, isNamed)})
		}
		merged.Xattrs = sortXattrs(slices.Concat(selectXattrs(template, isChanged), selectXattrs(current, func(name string) bool { return !isChanged(name) })))
	}
	if k.aclBase != nil {
		local := acl.GetPermissions(template)
		if k.mode {
			local.Mode = k.aclBase.Mode
		}
		acl.Set(&merged, acl.AccessName, acl.Merge(*k.aclBase, local, acl.GetPermissions(current)))
	}
	return &merged
}

// revokeSetID returns merged without the set-ID bits that local lacks, as a write removes them.
func revokeSetID(merged, local *version.Root) *version.Root {
	revoked := *merged
	revoked.Mode &^= setIDBits &^ local.Mode
	return &revoked
}
