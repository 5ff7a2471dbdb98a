package bulk

import (
	"context"
	"slices"
	"strings"
	"syscall"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	ownerAccess           = 0o700
	groupAndOthersAccess  = 0o077
	groupRead, othersRead = 0o040, 0o004
	setIDBits             = syscall.S_ISUID | syscall.S_ISGID
)

// setFileAttributes gives root as many of the attributes of template as the caller could set after writing it.
func (a *application) setFileAttributes(root *version.Root, parent tree.Node, template *version.Root) {
	if a.Credentials.IsOwnerOrRoot(root) {
		root.AccessTime, root.ModifyTime = template.AccessTime, template.ModifyTime
		a.setPermissions(root, parent, template)
	} else {
		root.ModifyTime = a.change.GetTime()
		root.Mode &^= setIDBits
		a.copyXattrs(root, template)
	}
}

// setPermissions copies the owner, group, mode, ACLs and extended attributes of template to root, which the caller owns. Only
// root sets the owner. For other users, the group of a set-group-ID parent takes precedence over a local file's, unless they are in
// that and it is not their primary group. parent does not exist if its group is not to apply.
func (a *application) setPermissions(root *version.Root, parent tree.Node, template *version.Root) {
	mode := template.Mode
	acl.Copy(root, template)
	inheritsGroup := parent.Exists() && parent.Root.Mode&syscall.S_ISGID != 0 && template.Identity.IsZero() && !a.Credentials.IsRoot()
	if inheritsGroup && root.Kind == version.KindDirectory {
		mode |= syscall.S_ISGID
	}
	switch {
	case a.Credentials.IsRoot():
		root.UID, root.GID = template.UID, template.GID
	case !inheritsGroup || template.GID != a.Credentials.GID && slices.Contains(a.Credentials.Groups, template.GID):
		// A group that the caller is not in stays unset, and its permission must not pass to another.
		isUnset := (namespace.Attributes{GID: &template.GID}).Apply(a.Credentials, root) != nil
		if stored := acl.GetStored(root, acl.AccessName); isUnset && len(stored) > 0 {
			acl.Store(root, acl.AccessName, stored.LimitOwningGroup(mode))
		} else if isUnset && mode&groupRead != 0 && mode&othersRead == 0 {
			mode &^= 0o070
		}
	}
	if root.UID != template.UID {
		mode &^= syscall.S_ISUID
	}
	if root.GID != template.GID && root.Kind != version.KindDirectory {
		mode &^= syscall.S_ISGID
	}
	_ = namespace.Attributes{Mode: &mode}.Apply(a.Credentials, root) // the owner may always set the mode
	a.copyXattrs(root, template)
}

// copyXattrs replaces the extended attributes of root that the caller can see with those of template.
func (a *application) copyXattrs(root, template *version.Root) {

	if len(root.Xattrs)+len(template.Xattrs) == 0 {
		return
	}
	replacedNames, copiedNames := namespace.ListXattrs(a.Credentials, root), namespace.ListXattrs(a.Credentials, template)
	root.Xattrs = sortXattrs(slices.Concat(
		selectXattrs(root, func(name string) bool { return !slices.Contains(replacedNames, name) }),
		selectXattrs(template, func(name string) bool { return slices.Contains(copiedNames, name) })))
}

func selectXattrs(root *version.Root, isSelected func(name string) bool) []version.Xattr {
	return slices.DeleteFunc(slices.Clone(root.Xattrs), func(xattr version.Xattr) bool { return !isSelected(xattr.Name) })
}

func sortXattrs(xattrs []version.Xattr) []version.Xattr {
	slices.SortFunc(xattrs, func(a, b version.Xattr) int { return strings.Compare(a.Name, b.Name) })
	return xattrs
}

// hasPermissions reports whether setPermissions would leave root as it is.
func (a *application) hasPermissions(root *version.Root, parent tree.Node, template *version.Root) bool {
	edited := *root
	a.setPermissions(&edited, parent, template)
	return edited.HasSameAttributes(root)
}

// needsOwner reports whether a restore of template must change a mode, group or ACL that only the owner of root can.
func (a *application) needsOwner(root, template *version.Root) bool {
	changedBits := root.Mode ^ template.Mode
	if root.Kind != version.KindDirectory {
		changedBits &^= setIDBits
	}
	return !template.Identity.IsZero() && !a.Credentials.IsOwnerOrRoot(root) && (changedBits != 0 || root.GID != template.GID || !acl.HasSameACLs(root, template))
}

// checkDirectoryRestore refuses a restore of template if the caller cannot give directory its attributes.
func (a *application) checkDirectoryRestore(directory, template *version.Root) error {
	switch {
	case template.Identity.IsZero() || a.Credentials.IsOwnerOrRoot(directory):
	case a.needsOwner(directory, template):
		return errkind.NotPermitted.Errorf("only the owner can restore the mode, group or ACL of this directory; restore its entries instead")
	case !a.hasXattrs(directory, template) && (directory.Mode&syscall.S_ISVTX != 0 || a.Credentials.CheckAccess(directory, namespace.AccessWrite) != nil):
		return errkind.NotPermitted.Errorf("the caller may not restore the extended attributes of this directory; restore its entries instead")
	}
	return nil
}

// hasXattrs reports whether copyXattrs would leave root as it is.
func (a *application) hasXattrs(root, template *version.Root) bool {
	edited := *root
	a.copyXattrs(&edited, template)
	return edited.HasSameAttributes(root)
}

// isUnchanged reports whether current needs no new version to match template, which is not a directory. It is false
// for a file that the caller cannot read, whose content the answer would otherwise disclose.
func (a *application) isUnchanged(ctx context.Context, parent tree.Node, template *version.Root, current tree.Node) bool {
	root := current.Root
	if !current.Exists() || a.Credentials.CheckAccess(root, namespace.AccessRead) != nil {
		return false
	}
	if a.Credentials.IsOwnerOrRoot(root) && (!root.ModifyTime.Equal(template.ModifyTime) || !a.hasPermissions(root, parent, template)) {
		return false
	}
	if !a.hasXattrs(root, template) {
		return false
	}
	hasSameContent, err := a.Namespace.Tree.Versions.HasSameContent(ctx, root, template)
	return hasSameContent && err == nil // a version with a missing block is replaced
}

// planDirectoryEdit returns the function that sets the attributes of directory, or nil if they stay.
func (a *application) planDirectoryEdit(parent tree.Node, entry *Entry, directory tree.Node, isNew bool) func(*version.Root) {
	template, isIncomplete := entry.Template, entry.IsIncomplete
	wasIncomplete := hasIncompleteMark(directory.Root)
	switch {
	case !a.Credentials.IsOwnerOrRoot(directory.Root):
		if !isIncomplete && !template.Identity.IsZero() && !a.hasXattrs(directory.Root, template) {
			return func(root *version.Root) { a.copyXattrs(root, template) }
		}
	case wasIncomplete && isIncomplete:
	case isNew || wasIncomplete:
		return func(root *version.Root) {
			// A repeated import must be able to add what this one leaves out.
			if isIncomplete || a.hasLeftOutEntry[directory.Identity] && template.Mode&ownerAccess != ownerAccess {
				if isNew {
					root.Xattrs = sortXattrs(append(slices.Clip(root.Xattrs), version.Xattr{Name: namespace.IncompleteXattrName}))
				}
				return
			}
			root.Xattrs = selectXattrs(root, func(name string) bool { return name != namespace.IncompleteXattrName })
			a.setFileAttributes(root, parent, template)
		}
	case !isIncomplete && !template.Identity.IsZero() && !a.hasPermissions(directory.Root, parent, template):
		return func(root *version.Root) { a.setPermissions(root, parent, template) }
	case entry.MergePermissions != nil:
		merged := *directory.Root
		if a.mergePermissions(&merged, entry); !merged.HasSameAttributes(directory.Root) {
			return func(root *version.Root) { a.mergePermissions(root, entry) }
		}
	}
	return nil
}

// mergePermissions applies entry.MergePermissions to a directory that the caller owns. That can still add the entries of a later batch.
func (a *application) mergePermissions(directory *version.Root, entry *Entry) {
	result, err := entry.MergePermissions(directory)
	if err != nil { // checkPermissionMerge has refused the entry.
		return
	}
	merged := *result
	if entry.IsIncomplete {
		merged.Mode |= directory.Mode & ownerAccess
	}
	if !merged.HasSameAttributes(directory) {
		a.setPermissions(directory, tree.Node{}, &merged)
	}
}

// checkPermissionMerge refuses to add entries to a directory that the caller cannot close as its source was closed.
func (a *application) checkPermissionMerge(directory *version.Root, entry *Entry) error {
	if entry.MergePermissions == nil {
		return nil
	}
	merged, err := entry.MergePermissions(directory)
	if err != nil || a.Credentials.IsOwnerOrRoot(directory) {
		return err
	}
	if !acl.HasSameACLs(merged, directory) && acl.FindLostAccess(acl.GetPermissions(directory), acl.GetPermissions(merged)) != 0 {
		return errkind.NotPermitted.Errorf("the ACL of the local directory grants less than before, and only the owner can restrict the destination")
	}
	if directory.Mode&^merged.Mode&groupAndOthersAccess != 0 {
		return errkind.NotPermitted.Errorf("the local directory has mode %#o, and only the owner can restrict the destination's mode %#o", entry.Template.Mode, directory.Mode)
	}
	return nil
}

func hasIncompleteMark(directory *version.Root) bool {
	return slices.ContainsFunc(directory.Xattrs, func(xattr version.Xattr) bool { return xattr.Name == namespace.IncompleteXattrName })
}
