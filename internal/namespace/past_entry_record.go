package namespace

import "github.com/pumalo/pumalo/internal/keeper/journal"

// aclFlag, in the coded mode, states that an ACL follows the group.
const aclFlag = 1 << 12

// CodeFields codes the entry, without its Parent, for a mount's journal.
func (e *PastEntry) CodeFields(c *journal.Codec) {
	c.CodeStrings(&e.Name)
	c.CodeArray(e.identity[:])
	journal.CodeIntegers(c, &e.kind)
	mode := e.permissions.Mode
	if len(e.permissions.ACL) > 0 {
		mode |= aclFlag
	}
	if journal.CodeIntegers(c, &mode, &e.permissions.UID, &e.permissions.GID); c.IsDecoding() {
		e.permissions.Mode = mode &^ aclFlag
	}
	if mode&aclFlag != 0 {
		c.CodeBytes((*[]byte)(&e.permissions.ACL))
	}
}
