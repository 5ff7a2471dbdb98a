package acl

import (
	"bytes"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/version"
)

func searchXattr(root *version.Root, name string) (position int, isFound bool) {
	return slices.BinarySearchFunc(root.Xattrs, name, func(xattr version.Xattr, name string) int { return strings.Compare(xattr.Name, name) })
}

// GetStored returns the ACL that root stores under name. It does not require sorted attributes.
func GetStored(root *version.Root, name string) ACL {
	for _, xattr := range root.Xattrs {
		if xattr.Name == name {
			return xattr.Value
		}
	}
	return nil
}

// Get returns the ACL of root under name, as getxattr(2) does.
func Get(root *version.Root, name string) ACL {
	if name == AccessName {
		return GetStored(root, name).WithMode(root.Mode)
	}
	return GetStored(root, name)
}

// HasAny reports whether root has an access ACL or a default ACL.
func HasAny(root *version.Root) bool {
	return slices.ContainsFunc(root.Xattrs, func(xattr version.Xattr) bool { return IsName(xattr.Name) })
}

// ListNames returns the names under which root has an ACL.
func ListNames(root *version.Root) (names []string) {
	for _, xattr := range root.Xattrs {
		if IsName(xattr.Name) {
			names = append(names, xattr.Name)
		}
	}
	return names
}

// Store gives root the ACL under name, or removes it if stored is empty. It leaves the mode as it is.
func Store(root *version.Root, name string, stored ACL) {
	if name == AccessName && stored.IsExtended() {
		stored = stored.WithMode(0)
	} else if name == AccessName {
		stored = nil
	}
	position, isFound := searchXattr(root, name)
	following := root.Xattrs[position:]
	if isFound {
		following = following[1:]
	}
	if len(stored) > 0 {
		root.Xattrs = slices.Concat(root.Xattrs[:position], []version.Xattr{{Name: name, Value: stored}}, following)
	} else if isFound {
		root.Xattrs = slices.Concat(root.Xattrs[:position], following)
	}
}

// Set is Store, except that an access ACL also sets the permission bits of the mode.
func Set(root *version.Root, name string, value ACL) {
	if Store(root, name, value); name == AccessName && len(value) > 0 {
		root.Mode = root.Mode&^permissionBits | value.GetMode()
	}
}

// Inherit applies the default ACL of directory, if it has one, to the new root. The umask does not apply then, so
// umaskClearedMode has the requested bits that it has cleared in the mode of root.
func Inherit(root, directory *version.Root, umaskClearedMode uint32) {
	inherited := GetStored(directory, DefaultName)
	if len(inherited) == 0 || root.Kind == version.KindSymlink {
		return
	}
	root.Mode = (root.Mode | umaskClearedMode&permissionBits) &^ (permissionBits &^ inherited.GetMode())
	if Store(root, AccessName, inherited); root.Kind == version.KindDirectory {
		Store(root, DefaultName, inherited)
	}
}

// Copy gives root the ACLs of source, and removes any other.
func Copy(root, source *version.Root) {
	Store(root, AccessName, GetStored(source, AccessName))
	Store(root, DefaultName, GetStored(source, DefaultName))
}

// HasSamePermissions reports whether first and second have the same owner, group, mode and ACLs.
func HasSamePermissions(first, second *version.Root) bool {
	return first.Mode == second.Mode && first.UID == second.UID && first.GID == second.GID && HasSameACLs(first, second)
}

// HasSameACLs reports whether first and second store the same ACLs.
func HasSameACLs(first, second *version.Root) bool {
	return bytes.Equal(GetStored(first, AccessName), GetStored(second, AccessName)) && bytes.Equal(GetStored(first, DefaultName), GetStored(second, DefaultName))
}
