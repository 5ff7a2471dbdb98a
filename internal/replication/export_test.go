package replication

import (
	"context"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
)

// FetchMethod lets a test replace the method's handler.
var FetchMethod = fetchMethod

// HandOverBucket runs a handover of the bucket of hash, whatever its members are.
func (s *Service) HandOverBucket(ctx context.Context, hash id.Hash, successors []overlay.Contact) error {
	return s.handOverBucket(ctx, s.layout.getBucket(hash), mapSlice(successors, s.getPeer))
}

// AddUpstream acts as if a holder had named contact.
func (s *Service) AddUpstream(contact overlay.Contact) {
	s.upstreams.addPeer(s.getPeer(contact), s.getUptime())
}
