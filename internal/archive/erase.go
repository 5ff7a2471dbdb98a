package archive

import (
	"context"

	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/blockstore"
)

func describeEncodedCopy(h fragment.Header) blockstore.Entry {
	return blockstore.Entry{Hash: h.Hash, Size: h.BlockSize, Epoch: h.Epoch}
}

// VisitFragments calls visit, for each fragment on this peer, with the copy that it encodes.
func (s *Service) VisitFragments(visit func(blockstore.Entry)) error {
	return s.peer.fragments.VisitHeaders(func(h fragment.Header) { visit(describeEncodedCopy(h)) })
}

// DeleteFragments deletes this peer's fragments of the copies that isGarbage accepts. Unlike RemoveGarbage, it depends on no
// other peer.
func (s *Service) DeleteFragments(isGarbage func(blockstore.Entry) bool) error {
	return s.peer.fragments.DeleteMatching(func(h fragment.Header) bool { return isGarbage(describeEncodedCopy(h)) })
}

// EraseDeletedFragments is fragmentstore.Store.EraseDeleted.
func (s *Service) EraseDeletedFragments(ctx context.Context, isRepeated bool) error {
	return s.peer.fragments.EraseDeleted(ctx, isRepeated)
}

// CountRemovedSegments is fragmentstore.Store.CountRemovedSegments.
func (s *Service) CountRemovedSegments() uint64 { return s.peer.fragments.CountRemovedSegments() }
