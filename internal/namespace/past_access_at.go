package namespace

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
)

// GetPastAccessAt is GetPastAccess with the tree at index for today's, whose nodes load returns. It takes no lease.
func (n *Namespace) GetPastAccessAt(ctx context.Context, credentials *Credentials, index id.CommitIndex,
	load func(context.Context, []id.Identity) ([]tree.Node, error), entries []*PastEntry,
) ([]PastAccess, error) {
	evaluation := n.newPastEvaluation(credentials, newestTree{load: load, lastKnownIndex: index})
	accesses, err := evaluation.listAccesses(ctx, entries)
	return accesses, tree.ClassifyBlockError(err)
}
