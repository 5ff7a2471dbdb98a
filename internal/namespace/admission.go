package namespace

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/policy"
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

// SetDirectory names the directory through which the caller has found the files that it modifies next. Their usage is
// charged to it if they record no parent, as hard links and files from before format level 2 do not.
func (c *Change) SetDirectory(directory id.Identity) { c.directory = directory }

// admit is the last check of every mutation, on whichever peer drafts it. It precedes the mutation's first draft.
func (c *Change) admit(ctx context.Context, effects ...effect) error {
	described := make([]policy.Effect, len(effects))
	for index, e := range effects {
		described[index] = policy.Effect{
			UID: c.credentials.UID, User: c.author.User, Before: e.before, After: e.after, Directory: c.directory,
			From: policy.Entry{Directory: e.from.Parent.Identity, Name: e.from.Name}, To: policy.Entry{Directory: e.to.Parent.Identity, Name: e.to.Name},
		}
	}
	return c.namespace.Policy.Admit(ctx, c.drafts, described)
}
