package namespace

import (
	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/version"
)

// OnlyAddsAccess reports whether after differs from before only in its owner and mode, neither has a set-ID bit, and nobody
// loses access.
func OnlyAddsAccess(before *version.Root, after version.Root) bool {
	const ownerBits, setIDBits = 0o700, 0o6000
	lostAccess := acl.FindLostAccess(acl.GetPermissions(before), acl.GetPermissions(&after)) | before.Mode&^after.Mode&ownerBits
	hasSetID := (before.Mode|after.Mode)&setIDBits != 0
	after.Mode, after.UID, after.GID = before.Mode, before.UID, before.GID
	return lostAccess == 0 && !hasSetID && after.HasSameAttributes(before) && acl.HasSameACLs(before, &after) &&
		after.ModifyTime.Equal(before.ModifyTime) && after.AccessTime.Equal(before.AccessTime)
}

// NewEarlierEdit returns the change of owner and mode from base to next, which credentials have made earlier. It never fails.
// A field that someone else has changed since keeps that value, and a file that credentials may no longer change keeps all.
func NewEarlierEdit(credentials *Credentials, base, next *version.Root) AttributeEdit {
	getEdit := func(current, base, next uint32) *uint32 {
		if current != base || next == base {
			return nil
		}
		return &next
	}
	return func(_ *Credentials, root *version.Root) error {
		edits := Attributes{Mode: getEdit(root.Mode, base.Mode, next.Mode), UID: getEdit(root.UID, base.UID, next.UID), GID: getEdit(root.GID, base.GID, next.GID)}
		_ = edits.Apply(credentials, root)
		return nil
	}
}
