package bulk

import (
	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// addImplicitACLs returns template, which derives from that of entry, with the ACLs that target is to have. An earlier version, and a
// source with an ACL, state theirs. Any other source leaves those of an existing file as they are, and a new file inherits the
// default ACL of its directory, unless the source's own directory has one. That default ACL also bounds the bits that the mode gains.
func addImplicitACLs(template *version.Root, entry *Entry, parent, current tree.Node) *version.Root {
	if !entry.Template.Identity.IsZero() || acl.HasAny(entry.Template) || template.Kind == version.KindSymlink {
		return template
	}
	isExisting := current.Exists() && !current.IsLost() && current.Root.Kind == template.Kind
	inherits := !entry.hasSourceDefaultACL && parent.Identity != current.Identity && len(acl.GetStored(parent.Root, acl.DefaultName)) > 0
	if !inherits && (!isExisting || !acl.HasAny(current.Root)) {
		return template
	}
	completed := *template
	if inherits {
		acl.Inherit(&completed, parent.Root, 0)
	}
	if isExisting {
		completed.Mode |= template.Mode & current.Root.Mode
		acl.Copy(&completed, current.Root)
	}
	return &completed
}
