package replication

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/holdings"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// Archive is the erasure-coded store behind the whole copies.
type Archive interface {
	// Reconstruct returns verified blocks, and nil for each that it cannot decode. It returns within 5 seconds.
	Reconstruct(ctx context.Context, hashes []id.Hash) [][]byte
	// IsActive reports whether new blocks are archived. It must not block.
	IsActive() bool
	// IsShortage reports whether many of the usual peers are absent, as at night. It must not block.
	IsShortage() bool
}

// noArchive is the Archive of a Service that has not been given one.
type noArchive struct{}

func (noArchive) Reconstruct(context.Context, []id.Hash) [][]byte { return nil }
func (noArchive) IsActive() bool                                  { return false }
func (noArchive) IsShortage() bool                                { return false }

// SetArchive makes reads fall back to archive, and lets repair rely on it.
func (s *Service) SetArchive(archive Archive) { s.archive.Store(&archive) }

func (s *Service) getArchive() Archive { return *s.archive.Load() }

// BucketMembers is a bucket of which this peer is a complete member.
type BucketMembers struct {
	Bucket uint32
	// Members are the complete members that the last survey reached, this peer included.
	Members []overlay.Contact
}

// ListCompleteBuckets makes no call. It omits a bucket until a survey has found this peer complete.
func (s *Service) ListCompleteBuckets() []BucketMembers {
	var listed []BucketMembers
	for _, b := range s.holdings.SelectBuckets(func(held *holdings.Holding) bool { return held.State.IsComplete() }) {
		if members := s.holdings.GetHolding(b).CompleteMembers; slices.Contains(members, s.peers.Self) {
			listed = append(listed, BucketMembers{uint32(b), sliceutil.Map(members, func(member *peers.Peer) overlay.Contact { return member.Contact })})
		}
	}
	return listed
}

// RecreateUnreachableBuckets calls [clusterstatus.Reporter.RecreateUnreachableBuckets].
func (s *Service) RecreateUnreachableBuckets(ctx context.Context) (recreatedCount int, err error) {
	return s.reporter.RecreateUnreachableBuckets(ctx)
}

// IsAlwaysOn reports whether this peer is declared or observed to stay on.
func (s *Service) IsAlwaysOn() bool { return s.peers.Self.IsAlwaysOn.Load() }
