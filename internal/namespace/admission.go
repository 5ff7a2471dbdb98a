package namespace

import (
	"context"

	"github.com/pumalo/pumalo/internal/acl"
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
// charged to it if they do not record all of their directories.
func (c *Change) SetDirectory(directory id.Identity) { c.directory = directory }

// MarkAsRestore states that the change repeats retained versions, whose bytes count as history already.
func (c *Change) MarkAsRestore() { c.isRestore = true }

// SetContent gives root, in a mutation, the content of template. A restore records where that came from.
func (c *Change) SetContent(root, template *version.Root) {
	isChanged := !root.Content.Equal(template.Content)
	if root.Content = template.Content; isChanged && c.isRestore && c.namespace.Tree.RecordsLinks() {
		root.Origin = template.GetOrigin()
	}
}

// GetUID implements policy.Caller.
func (c *Credentials) GetUID() uint32 { return c.UID }

// GetDirectoryAccess implements policy.Caller.
func (c *Credentials) GetDirectoryAccess(directory *version.Root) (canSearch, canList bool) {
	return c.CheckAccess(directory, AccessExecute) == nil, c.CheckAccess(directory, AccessExecute|AccessRead) == nil
}

// admit is the last check of every mutation, on whichever peer drafts it. It precedes the mutation's first draft.
func (c *Change) admit(ctx context.Context, effects ...effect) error {
	if c.isPrediction {
		return nil
	}
	described := make([]policy.Effect, len(effects))
	for index, e := range effects {
		if e.after != nil && acl.HasAny(e.after) && (!e.before.Exists() || !acl.HasAny(e.before.Root)) {
			if err := c.namespace.ACLs.RequireEnabled(ctx); err != nil {
				return err
			}
		}
		described[index] = policy.Effect{
			UID: c.credentials.UID, User: c.author.User, Before: e.before, After: e.after, Directory: c.directory, IsRestore: c.isRestore,
			From: policy.Entry{Directory: e.from.Parent.Identity, Name: e.from.Name}, To: policy.Entry{Directory: e.to.Parent.Identity, Name: e.to.Name},
		}
	}
	return c.namespace.Policy.Admit(ctx, c.credentials, c.drafts, described)
}
