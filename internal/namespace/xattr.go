package namespace

import (
	"bytes"
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/version"
)

// Extended attributes exist in the user and trusted namespaces, and as POSIX ACLs. Security labels are refused, because
// storing one that is not enforced would misstate who has access.
const (
	userXattrPrefix    = "user."
	trustedXattrPrefix = "trusted."
)

// XattrMode selects what SetXattr requires of the previous value, with the values of setxattr(2)'s flags.
type XattrMode uint32

// The modes of SetXattr.
const (
	XattrCreateOrReplace XattrMode = iota
	XattrCreate
	XattrReplace
)

// IsStoredXattr reports whether name is in the user or the trusted namespace.
func IsStoredXattr(name string) bool {
	return strings.HasPrefix(name, userXattrPrefix) || strings.HasPrefix(name, trustedXattrPrefix)
}

// GetXattr returns the value of an extended attribute.
func GetXattr(credentials *Credentials, root *version.Root, name string) ([]byte, error) {
	if !isXattrVisible(credentials, name) {
		return nil, errkind.NoAttribute
	}
	if err := credentials.CheckAccess(root, AccessRead); err != nil {
		return nil, err
	}
	value, isFound := findXattr(root, name)
	if !isFound {
		return nil, errkind.NoAttribute
	}
	return value, nil
}

// ListXattrs returns the names of the extended attributes that credentials may see, apart from ACLs.
func ListXattrs(credentials *Credentials, root *version.Root) (names []string) {
	for _, xattr := range root.Xattrs {
		if isXattrVisible(credentials, xattr.Name) {
			names = append(names, xattr.Name)
		}
	}
	return names
}

// SetXattr returns the edit that sets an extended attribute.
func SetXattr(name string, value []byte, mode XattrMode) AttributeEdit {
	if acl.IsName(name) {
		return setACL(name, value)
	}
	xattr := version.Xattr{Name: name, Value: bytes.Clone(value)}
	return func(credentials *Credentials, root *version.Root) error {
		if err := checkXattrWrite(credentials, root, name); err != nil {
			return err
		}
		position, isFound := searchXattr(root, name)
		xattrs := slices.Clone(root.Xattrs)
		switch {
		case isFound && mode == XattrCreate:
			return errkind.Exists
		case isFound:
			xattrs[position] = xattr
		case mode == XattrReplace:
			return errkind.NoAttribute
		default:
			xattrs = slices.Insert(xattrs, position, xattr)
		}
		if err := checkXattrSize(xattrs); err != nil {
			return err
		}
		root.Xattrs = xattrs
		return nil
	}
}

func checkXattrSize(xattrs []version.Xattr) error {
	size := 0
	for _, xattr := range xattrs {
		size += len(xattr.Name) + len(xattr.Value)
	}
	if size > version.MaxXattrBytes {
		return errkind.NoSpace.Errorf("extended attributes would take %d bytes; the limit is %d", size, version.MaxXattrBytes)
	}
	return nil
}

// setACL returns the edit that sets the ACL under name, or removes it if value has no entries.
func setACL(name string, value []byte) AttributeEdit {
	parsed, parseErr := acl.Parse(value)
	return func(credentials *Credentials, root *version.Root) error {
		switch isMisplaced := name == acl.DefaultName && root.Kind != version.KindDirectory; {
		case parseErr != nil:
			return parseErr
		case root.Kind == version.KindSymlink:
			return errkind.Unsupported.Errorf("a symlink has no ACL")
		case isMisplaced && len(parsed) > 0:
			return errkind.AccessDenied.Errorf("only a directory has a default ACL")
		case isMisplaced:
			return nil
		case !credentials.IsOwnerOrRoot(root):
			return errkind.NotPermitted
		}
		edited := *root
		acl.Set(&edited, name, parsed)
		if name == acl.AccessName && len(parsed) > 0 {
			_ = Attributes{Mode: &edited.Mode}.Apply(credentials, &edited) // The owner may always set the mode.
		}
		if err := checkXattrSize(edited.Xattrs); err != nil {
			return err
		}
		*root = edited
		return nil
	}
}

// RemoveXattr returns the edit that removes an extended attribute.
func RemoveXattr(name string) AttributeEdit {
	if acl.IsName(name) {
		return setACL(name, nil)
	}
	return func(credentials *Credentials, root *version.Root) error {
		if !IsStoredXattr(name) {
			return errkind.NoAttribute
		}
		if err := checkXattrWrite(credentials, root, name); err != nil {
			return err
		}
		position, isFound := searchXattr(root, name)
		if !isFound {
			return errkind.NoAttribute
		}
		root.Xattrs = slices.Delete(slices.Clone(root.Xattrs), position, position+1)
		return nil
	}
}

func isXattrVisible(credentials *Credentials, name string) bool {
	return strings.HasPrefix(name, userXattrPrefix) || (credentials.IsRoot() && strings.HasPrefix(name, trustedXattrPrefix))
}

func checkXattrWrite(credentials *Credentials, root *version.Root, name string) error {
	switch {
	case !IsStoredXattr(name):
		return errkind.Unsupported.Errorf("extended attribute %q is outside the user and trusted namespaces", name)
	case !isXattrVisible(credentials, name):
		return errkind.NotPermitted
	case root.Kind == version.KindDirectory && root.Mode&modeSticky != 0 && !credentials.IsOwnerOrRoot(root):
		return errkind.NotPermitted
	}
	return credentials.CheckAccess(root, AccessWrite)
}

func searchXattr(root *version.Root, name string) (position int, isFound bool) {
	return slices.BinarySearchFunc(root.Xattrs, name, func(xattr version.Xattr, name string) int { return strings.Compare(xattr.Name, name) })
}

func findXattr(root *version.Root, name string) ([]byte, bool) {
	if position, isFound := searchXattr(root, name); isFound {
		return root.Xattrs[position].Value, true
	}
	return nil, false
}
