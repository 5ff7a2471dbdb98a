package replication

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// HandOverBucket runs a handover of the bucket of hash, whatever its members are.
func (s *Service) HandOverBucket(ctx context.Context, hash id.Hash, successors []overlay.Contact) error {
	return s.copier.HandOverBucket(ctx, s.layout.GetBucket(hash), sliceutil.Map(successors, s.peers.GetPeer))
}
