package namespace

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// IncompleteXattrName marks a directory that a transfer has created and must still give its permissions. No user can see or
// set an attribute with this prefix, and a chmod or chown removes it.
const IncompleteXattrName = "pumalo.incomplete"

// AttributeEdit checks permissions against root and then changes its attributes. It does not modify slices in place.
type AttributeEdit func(credentials *Credentials, root *version.Root) error

// Attributes is a change of mode, owner or times. Nil fields stay as they are.
type Attributes struct {
	Mode, UID, GID         *uint32
	AccessTime, ModifyTime *time.Time
	// TimesArePresent states that the times are both the present, which write permission suffices to set.
	TimesArePresent bool
}

// EditAttributes applies edit to the current version of identity. It is reapplied after a concurrent change, and
// is never stale.
func (n *Namespace) EditAttributes(ctx context.Context, credentials *Credentials, identity id.Identity, edit AttributeEdit) (tree.Node, error) {
	change, _, err := n.Update(ctx, credentials, func(change *Change) error {
		node, err := change.Load(ctx, identity)
		if err != nil {
			return err
		}
		if !node.Exists() {
			return errkind.NotFound
		}
		return change.Modify(ctx, node, edit)
	})
	if err != nil {
		return tree.Node{}, err
	}
	return change.GetResult(identity), nil
}

// Apply is the AttributeEdit of chown, chmod and utimensat.
func (a Attributes) Apply(credentials *Credentials, root *version.Root) error {
	if err := a.check(credentials, root); err != nil {
		return err
	}
	if position, isFound := searchXattr(root, IncompleteXattrName); isFound && (a.Mode != nil || a.UID != nil || a.GID != nil) {
		root.Xattrs = slices.Delete(slices.Clone(root.Xattrs), position, position+1)
	}
	if (a.UID != nil || a.GID != nil) && root.Kind != version.KindDirectory {
		credentials.clearSetID(root) // It depends on the previous group.
	}
	if a.UID != nil {
		root.UID = *a.UID
	}
	if a.GID != nil {
		root.GID = *a.GID
	}
	if a.Mode != nil {
		root.Mode = *a.Mode & 0o7777
		if !credentials.IsRoot() && !credentials.isInGroup(root.GID) {
			root.Mode &^= modeSetGID
		}
	}
	if a.AccessTime != nil {
		root.AccessTime = *a.AccessTime
	}
	if a.ModifyTime != nil {
		root.ModifyTime = *a.ModifyTime
	}
	return nil
}

func (a Attributes) check(credentials *Credentials, root *version.Root) error {
	if credentials.IsRoot() {
		return nil
	}
	if credentials.UID == root.UID {
		if (a.UID != nil && *a.UID != root.UID) || (a.GID != nil && *a.GID != root.GID && !credentials.isInGroup(*a.GID)) {
			return errkind.NotPermitted
		}
		return nil
	}
	setsTimes := a.AccessTime != nil || a.ModifyTime != nil
	if a.Mode != nil || a.UID != nil || a.GID != nil || (setsTimes && !a.TimesArePresent) {
		return errkind.NotPermitted
	}
	if setsTimes {
		return credentials.CheckAccess(root, AccessWrite)
	}
	return nil
}
