package replication

import (
	"context"
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// densitySampleSize is the number of nearest node IDs from which the cluster's size is estimated.
const densitySampleSize = 12

// routeCreation passes buckets along the overlay to their roots, which recruit members for those that have none.
func (s *Service) routeCreation(ctx context.Context, buckets []bucket, onlyInNewCluster bool) error {
	byHop := map[*peer][]bucket{}
	for _, b := range buckets {
		next, _ := s.config.Overlay.GetNextHop(b.getKey())
		hop := s.getPeer(next)
		byHop[hop] = append(byHop[hop], b)
	}
	var group errgroup.Group
	for hop, batch := range byHop {
		group.Go(func() error {
			if hop == s.self {
				return s.createBuckets(ctx, batch, onlyInNewCluster)
			}
			request := &replicationpb.CreateRequest{Buckets: encodeBuckets(batch), OnlyInNewCluster: onlyInNewCluster}
			return s.callPeer(ctx, hop, createMethod, request, &replicationpb.Empty{})
		})
	}
	return group.Wait()
}

func (s *Service) handleCreate(ctx context.Context, _ *rpc.Caller, request *replicationpb.CreateRequest) (*replicationpb.Empty, error) {
	buckets, err := s.layout.decodeBuckets(request.Buckets)
	if err != nil {
		return nil, err
	}
	return &replicationpb.Empty{}, s.routeCreation(ctx, buckets, request.OnlyInNewCluster)
}

// createBuckets recruits members for those of buckets that have none. In a new cluster it does so for every bucket
// of which this peer is the root. In any other, the members of a vacant bucket are probably just restarting, so it
// is created only for a writer.
func (s *Service) createBuckets(ctx context.Context, buckets []bucket, onlyInNewCluster bool) error {
	if onlyInNewCluster && s.holdings.isClusterInitialized() {
		return nil
	}
	if s.placementLock.Acquire(ctx, 1) != nil {
		return newContextError(ctx, "create buckets")
	}
	defer s.placementLock.Release(1)
	// A caller that gives up must not leave a bucket with one member.
	ctx, cancel := context.WithTimeout(s.lifetime, hintLoadTimeout)
	defer cancel()

	vacant, err := s.selectVacant(ctx, buckets)
	if len(vacant) == 0 {
		return err
	}
	candidates := s.sampleCandidates(ctx, candidateSampleSize, []*peer{s.self})
	if count := s.countCopies(mapSlice(candidates, func(c *candidate) *peer { return c.peer })); count < CopyCount {
		return errkind.Unavailable.Errorf("%d peers on distinct machines are reachable, and %d are required", count, CopyCount)
	}
	isInitialized := s.holdings.isClusterInitialized() // the candidates may have reported it
	if !isInitialized {
		vacant, err = s.selectVacant(ctx, filterSlice(s.layout.listBuckets(), func(b bucket) bool {
			_, isRoot := s.config.Overlay.GetNextHop(b.getKey())
			return isRoot
		}))
	} else if onlyInNewCluster {
		return nil
	}
	if len(vacant) == 0 {
		return err
	}
	// One member set for each peer's share of the buckets keeps the number of sets near the number of peers.
	groupCount := (len(vacant)*s.estimatePeerCount()-1)/s.layout.count + 1
	for group := range slices.Chunk(vacant, (len(vacant)-1)/groupCount+1) {
		if err := s.recruitMembers(ctx, recruitment{buckets: group, isNew: true, isRecreated: isInitialized}, candidates); err != nil {
			return err
		}
	}
	return nil
}

// selectVacant returns those of buckets that no member publishes.
func (s *Service) selectVacant(ctx context.Context, buckets []bucket) (vacant []bucket, err error) {
	located, err := s.locateBuckets(ctx, buckets, s.config.Overlay.LocateManyAtRoots)
	for index, locations := range located {
		if countMembers(locations) == 0 {
			vacant = append(vacant, buckets[index])
		}
	}
	return vacant, err
}

// estimatePeerCount derives the size of the cluster from the density of node IDs around this peer's.
func (s *Service) estimatePeerCount() int {
	distances := mapSlice(s.config.Overlay.GetNeighbors(), func(neighbor overlay.Contact) uint64 {
		return binary.BigEndian.Uint64(neighbor.ID[:]) ^ binary.BigEndian.Uint64(s.self.ID[:])
	})
	if len(distances) <= 2*densitySampleSize {
		return len(distances) + 1
	}
	slices.Sort(distances)
	estimate := (densitySampleSize - 1) * math.Exp2(64) / float64(distances[densitySampleSize-1]+1)
	return max(len(distances)+1, int(min(estimate, float64(s.layout.count))))
}
