package namespace

import "github.com/pumalo/pumalo/internal/keeper/journal"

// CodeFields codes the entry, without its Parent, for a mount's journal.
func (e *PastEntry) CodeFields(c *journal.Codec) {
	c.CodeStrings(&e.Name)
	c.CodeArray(e.identity[:])
	journal.CodeIntegers(c, &e.kind)
	journal.CodeIntegers(c, &e.mode, &e.uid, &e.gid)
}
