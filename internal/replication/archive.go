package replication

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/holdings"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/replication/repair"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// Archive is the erasure-coded store behind the whole copies.
type Archive interface {
	// ReconstructWithTokens returns verified blocks, and nil for each that it cannot decode. It returns within 5 seconds.
	ReconstructWithTokens(ctx context.Context, hashes []id.Hash) ([][]byte, []purgefence.Token)
	repair.Archive
}

// noArchive is the Archive of a Service that has not been given one.
type noArchive struct{}

func (noArchive) ReconstructWithTokens(context.Context, []id.Hash) ([][]byte, []purgefence.Token) {
	return nil, nil
}
func (noArchive) IsActive() bool           { return false }
func (noArchive) ExpectsAbsentPeers() bool { return false }

// SetArchive makes reads fall back to archive, and lets repair rely on it.
func (s *Service) SetArchive(archive Archive) { s.archive.Store(&archive) }

func (s *Service) getArchive() Archive { return *s.archive.Load() }

// BucketMembers is a bucket that this peer holds, as the last survey found it.
type BucketMembers struct {
	Bucket     uint32
	ByteCount  int64
	IsMember   bool
	IsComplete bool // this peer is among Members
	// Members are those of holdings.SurveyResult.CompleteMembers. Partners are all reachable members but this peer.
	Members, Partners []overlay.Contact
	AlwaysOnMembers   []overlay.ID // those of Members that are always on
}

// ListHeldBuckets makes no call.
func (s *Service) ListHeldBuckets() []BucketMembers {
	getContact := func(member *peers.Peer) overlay.Contact { return member.Contact }
	return sliceutil.Map(s.holdings.SelectBuckets(func(held *holdings.Holding) bool { return held.State != bucket.None }), func(b bucket.Number) BucketMembers {
		held := s.holdings.GetHolding(b)
		alwaysOn := sliceutil.Filter(held.CompleteMembers, func(member *peers.Peer) bool { return member.IsAlwaysOn.Load() })
		return BucketMembers{
			AlwaysOnMembers: sliceutil.Map(alwaysOn, func(member *peers.Peer) overlay.ID { return member.ID }),

			Bucket: uint32(b), ByteCount: held.ByteCount,
			IsMember: held.State.IsMember(), IsComplete: held.State.IsComplete() && slices.Contains(held.CompleteMembers, s.peers.Self),
			Members:  sliceutil.Map(held.CompleteMembers, getContact),
			Partners: sliceutil.Map(sliceutil.Filter(held.Members, func(member *peers.Peer) bool { return member != s.peers.Self }), getContact),
		}
	})
}

// WaitForSubstitutions calls [holdings.Table.WaitForSubstitutions].
func (s *Service) WaitForSubstitutions(ctx context.Context) (buckets []uint32, isRunning bool) {
	numbers, isRunning := s.holdings.WaitForSubstitutions(ctx)
	return bucket.EncodeNumbers(numbers), isRunning
}

// RecreateUnreachableBuckets calls [clusterstatus.Reporter.RecreateUnreachableBuckets].
func (s *Service) RecreateUnreachableBuckets(ctx context.Context) (recreatedCount int, err error) {
	return s.reporter.RecreateUnreachableBuckets(ctx)
}

// IsAlwaysOn reports whether this peer is declared or observed to stay on.
func (s *Service) IsAlwaysOn() bool { return s.peers.Self.IsAlwaysOn.Load() }
