package namespace

import (
	"bytes"
	"os"
	"slices"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Credentials identify the user on whose behalf an operation runs. UID 0 passes every permission check.
type Credentials struct {
	UID, GID uint32
	Groups   []uint32
	User     string // the name that versions record as their author
	// LockSession, if set, makes every change with these credentials fail with filelock.ErrSessionLost once it has expired.
	LockSession *filelock.Session
	// PathConditions apply to each path that is resolved with these credentials.
	PathConditions []PathCondition
}

// NewCredentials returns the credentials of a local user. One without an account is named by the decimal UID.
func NewCredentials(uid, gid uint32, groups []uint32) *Credentials {
	return &Credentials{UID: uid, GID: gid, Groups: groups, User: getUserName(uid)}
}

// Access is a set of permission bits, with the values of access(2).
type Access uint32

// The kinds of access.
const (
	AccessExecute Access = 1 << iota // search, for a directory
	AccessWrite
	AccessRead
)

const (
	modeSetUID       = 0o4000
	modeSetGID       = 0o2000
	modeSticky       = 0o1000
	modeGroupExecute = 0o010
	modeAnyExecute   = 0o111
)

// IsRoot reports whether the credentials are the superuser's.
func (c *Credentials) IsRoot() bool { return c.UID == 0 }

func (c *Credentials) isInGroup(gid uint32) bool {
	return c.GID == gid || slices.Contains(c.Groups, gid)
}

// IsOwnerOrRoot reports whether the credentials may change the attributes of root.
func (c *Credentials) IsOwnerOrRoot(root *version.Root) bool { return c.IsRoot() || c.UID == root.UID }

// CheckAccess fails with errkind.AccessDenied unless the mode and the ACL of root grant every bit of access.
func (c *Credentials) CheckAccess(root *version.Root, access Access) error {
	var isGranted bool
	if c.IsRoot() {
		isGranted = access&AccessExecute == 0 || root.Kind == version.KindDirectory || root.Mode&modeAnyExecute != 0
	} else {
		isGranted = acl.GetPermissions(root).Grants(c.UID, c.isInGroup, uint32(access))
	}
	if !isGranted {
		return errkind.AccessDenied
	}
	return nil
}

// CanObtainReadAccess reports whether the credentials may read root, or may change its mode so that they can.
func (c *Credentials) CanObtainReadAccess(root *version.Root) bool {
	return c.IsOwnerOrRoot(root) || c.CheckAccess(root, AccessRead) == nil
}

// GrantsWiderAccess reports whether root may grant access, a single bit, to a user to whom limit denies it. The owner of root
// counts as a member of its group.
func GrantsWiderAccess(root, limit *version.Root, access Access) bool {
	if granted, limited := acl.GetPermissions(root), acl.GetPermissions(limit); len(granted.ACL)+len(limited.ACL) > 0 {
		if root.GID == limit.GID && bytes.Equal(granted.ACL, limited.ACL) && limit.Mode>>3&uint32(access) != 0 {
			granted.UID = limit.UID // Two users' files with one inherited ACL are equivalent.
		}
		return Access(acl.FindLostAccess(granted, limited))&access != 0
	}
	groupBit, othersBit := uint32(access)<<3, uint32(access)
	if limit.Mode&groupBit != 0 && limit.Mode&othersBit != 0 {
		return false
	}
	isSameGroup := root.GID == limit.GID
	if root.Mode&othersBit != 0 && (limit.Mode&othersBit == 0 || !isSameGroup) {
		return true
	}
	if isSameGroup && limit.Mode&groupBit != 0 {
		return false
	}
	return root.Mode&groupBit != 0 || (root.UID != limit.UID && root.UID != 0)
}

// CheckDirectory fails unless directory is an existing directory that grants access.
func (c *Credentials) CheckDirectory(directory tree.Node, access Access) error {
	if err := tree.RequireDirectory(directory); err != nil {
		return err
	}
	return c.CheckAccess(directory.Root, access)
}

// CheckRemoval fails unless the credentials may remove or rename the entry of child in directory.
func (c *Credentials) CheckRemoval(directory, child tree.Node) error {
	if err := c.CheckDirectory(directory, AccessWrite|AccessExecute); err != nil {
		return err
	}
	if directory.Root.Mode&modeSticky != 0 && !c.IsOwnerOrRoot(directory.Root) && !c.IsOwnerOrRoot(child.Root) {
		return errkind.NotPermitted
	}
	return nil
}

// IsProtectedFile reports whether fs.protected_regular can refuse an open with O_CREAT of file by the user uid.
func IsProtectedFile(directory, file tree.Node, uid uint32) bool {
	return directory.Root.Mode&modeSticky != 0 && file.Root.UID != uid && file.Root.UID != directory.Root.UID
}

// isProtectedSymlink reports whether fs.protected_symlinks keeps the user, root too, from following symlink in directory.
func (c *Credentials) isProtectedSymlink(directory, symlink tree.Node) bool {
	const shared = modeSticky | uint32(AccessWrite)
	return directory.Root.Mode&shared == shared && symlink.Root.UID != c.UID && symlink.Root.UID != directory.Root.UID
}

// protectsSymlinks reads this machine's fs.protected_symlinks, which the kernel applies on a mount.
var protectsSymlinks = func() bool {
	value, _ := os.ReadFile("/proc/sys/fs/protected_symlinks")
	return bytes.HasPrefix(value, []byte("1"))
}

// InitializeOwnership sets the owner, group, link count and parent of root, which is new in directory, and applies
// the rules of a set-group-ID directory and the directory's default ACL. umaskClearedMode is as in acl.Inherit.
func (c *Credentials) InitializeOwnership(root *version.Root, directory tree.Node, umaskClearedMode uint32) {
	root.UID, root.GID, root.LinkCount = c.UID, c.GID, 1
	acl.Inherit(root, directory.Root, umaskClearedMode)
	isDirectory := root.Kind == version.KindDirectory
	if isDirectory {
		root.LinkCount, root.ParentDirectory = 2, directory.Identity
	}
	if directory.Root.Mode&modeSetGID == 0 {
		return
	}
	root.GID = directory.Root.GID
	if isDirectory {
		root.Mode |= modeSetGID
	} else if root.Mode&modeGroupExecute != 0 && !c.IsRoot() && !c.isInGroup(root.GID) {
		root.Mode &^= modeSetGID
	}
}

// clearSetID removes the privileges that a write or a change of owner revokes.
func (c *Credentials) clearSetID(root *version.Root) {
	root.Mode &^= modeSetUID
	if root.Mode&modeGroupExecute != 0 || !c.IsRoot() && !c.isInGroup(root.GID) {
		root.Mode &^= modeSetGID
	}
}

// IsAdministrator reports whether uid is root or the peer's own user, who can read the peer's key anyway.
func IsAdministrator(uid uint32) bool { return uid == 0 || int(uid) == os.Geteuid() }
