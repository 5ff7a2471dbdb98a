package namespace

import (
	"context"

	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// effect is what a mutation is about to do to one file or directory.
type effect struct {
	// before does not exist if the node is new.
	before tree.Node
	// after is nil if the node is deleted. Its link count, parent and stamps may not be final.
	after *version.Root
	// from is the entry that the node loses, and to the one that it gains. Either may be zero.
	from, to Location
}

// admit is the last check of every mutation, on whichever peer drafts it. It precedes the mutation's first draft.
func (c *Change) admit(_ context.Context, _ ...effect) error { return nil }
