package policy

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/policy/policypb"
)

// ListQuotasAbove returns the quotas of a directory and of its ancestors, by directory.
func (e *Enforcer) ListQuotasAbove(ctx context.Context, directory id.Identity) (map[id.Identity]*policypb.Quota, error) {
	table := e.getRecentTable(ctx)
	if len(table.quotas) == 0 {
		return nil, nil
	}
	found, err := table.layout.findScope(ctx, e.tree, directory)
	quotas := make(map[id.Identity]*policypb.Quota, len(found.quotas))
	for _, identity := range found.quotas {
		quotas[identity] = table.quotas[identity].Quota
	}
	return quotas, err
}
