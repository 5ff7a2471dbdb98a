package replication

import (
	"context"
	"fmt"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
)

const drainPollInterval = 200 * time.Millisecond

// ErrNotDrained refuses the start of a peer without storage that still stores data of the cluster.
var ErrNotDrained = errkind.Invalid.Errorf("`storage = false` needs a drained peer: start it without that setting, run `pumalo peer drain`, and then set it again")

// Drain moves every block of this peer to others, and returns once it holds none. The peer then accepts no block
// until it restarts. If Drain fails, the peer returns to normal service.
func (s *Service) Drain(ctx context.Context) error {
	if err := s.checkDrainable(ctx); err != nil {
		return err
	}
	s.holdings.SetDraining(true)
	for {
		counts, _ := s.holdings.GetStateCounts()
		heldCount := s.layout.Count - counts[bucket.None]
		if heldCount == 0 {
			return s.holdings.SyncPublications(ctx, s.layout.ListBuckets())
		}
		if err := s.config.Store.GetDiskFailure(); err != nil {
			s.holdings.SetDraining(false)
			return fmt.Errorf("drain peer %s, which still holds %d buckets: %w", s.peers.Self.Name, heldCount, err)
		}
		if !goroutine.Sleep(ctx, drainPollInterval) {
			s.holdings.SetDraining(false)
			return errkind.NewContextError(ctx, fmt.Sprintf("drain peer %s, which still holds %d buckets", s.peers.Self.Name, heldCount))
		}
	}
}

// refuseStorage makes this peer decline every block and bucket, as a drained one does. It fails if the peer still has some.
func (s *Service) refuseStorage() error {
	counts, _ := s.holdings.GetStateCounts()
	if heldCount := s.layout.Count - counts[bucket.None]; heldCount > 0 {
		blockCount, _ := s.config.Store.CountBlocks()
		return fmt.Errorf("peer %s holds %d buckets with %d blocks: %w", s.peers.Self.Name, heldCount, blockCount, ErrNotDrained)
	}
	s.holdings.SetDraining(true)
	return nil
}

// checkDrainable refuses a drain that could never finish.
func (s *Service) checkDrainable(ctx context.Context) error {
	status, err := s.GetClusterStatus(ctx)
	if err != nil || status.BucketCount == 0 {
		return err
	}
	var others []*peers.Peer
	var freeBytes int64
	for _, other := range status.Peers {
		if other.Contact.ID != s.peers.Self.ID && !other.IsDraining && other.DiskError == "" {
			others, freeBytes = append(others, s.peers.GetPeer(other.Contact)), freeBytes+other.FreeBytes
		}
	}
	if count := s.peers.CountCopies(others); count < CopyCount {
		return errkind.Unavailable.Errorf("cannot drain peer %s: %d other machines are reachable, and %d are required; add a peer first",
			s.peers.Self.Name, count, CopyCount)
	}
	if liveBytes := s.config.Store.GetUsage().LiveBytes; freeBytes < liveBytes {
		return errkind.NoSpace.Errorf("cannot drain peer %s: it stores %d bytes, and the other peers have %d bytes free", s.peers.Self.Name, liveBytes, freeBytes)
	}
	return nil
}
