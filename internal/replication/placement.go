package replication

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// candidateSampleSize is the number of overlay neighbors among which a member is chosen.
	candidateSampleSize = 12

	loadTimeout   = time.Second
	assignTimeout = 10 * time.Second

	// A peer that has just started counts as newPeerPenalty more loaded than one that has run for stableUptime.
	newPeerPenalty = 0.2
	stableUptime   = time.Hour
)

// candidate is a peer that could become a member.
type candidate struct {
	*peer
	load *replicationpb.Load // nil once it has failed
}

// getUsableBytes returns how many bytes of blocks a peer could store in total.
func getUsableBytes(load *replicationpb.Load) float64 {
	return float64(load.LiveBytes + load.FreeBytes + 1)
}

// getCost ranks c for addedCount more buckets: the share of its space that it would then use, up to a constant.
func (c *candidate) getCost(addedCount int) float64 {
	penalty := newPeerPenalty * max(0, 1-float64(c.load.UptimeSeconds)/stableUptime.Seconds())
	return float64(int(c.load.BucketCount)+addedCount) / getUsableBytes(c.load) * (1 + penalty)
}

func (s *Service) getLoad() *replicationpb.Load {
	usage := s.config.Store.GetUsage()
	counts, isDraining := s.holdings.getStateCounts()
	return &replicationpb.Load{
		Contact: s.self.encoded, BucketCount: uint32(counts[stateJoining] + counts[stateComplete]), BucketBits: uint32(s.layout.bits),
		BlockCount: usage.BlockCount, LiveBytes: usage.LiveBytes, FreeBytes: usage.FreeBytes, CapacityBytes: usage.Capacity,
		UptimeSeconds: int64(s.getUptime().Seconds()), IsDraining: isDraining, IsClusterInitialized: s.holdings.isClusterInitialized(),
		IsCatchingUp: counts[stateJoining] > 0,
	}
}

func (s *Service) handleGetLoad(context.Context, *rpc.Caller, *replicationpb.Empty) (*replicationpb.Load, error) {
	return s.getLoad(), nil
}

// sampleNeighbors returns up to count random overlay neighbors, in as many zones and on as many machines as possible.
func (s *Service) sampleNeighbors(count int) []*peer {
	neighbors := s.config.Overlay.GetNeighbors()
	var inNewZone, onNewMachine, others []*peer
	hasZone, hasMachine := map[string]bool{}, map[string]bool{}
	for _, index := range rand.Perm(len(neighbors)) {
		neighbor := s.getPeer(neighbors[index])
		switch {
		case !hasZone[neighbor.Zone]:
			inNewZone = append(inNewZone, neighbor)
		case !hasMachine[neighbor.Machine]:
			onNewMachine = append(onNewMachine, neighbor)
		default:
			others = append(others, neighbor)
		}
		hasZone[neighbor.Zone], hasMachine[neighbor.Machine] = true, true
	}
	return slices.Concat(inNewZone, onNewMachine, others)[:min(count, len(neighbors))]
}

// sampleCandidates returns the loads of included and of some neighbors, without those that cannot take buckets.
func (s *Service) sampleCandidates(ctx context.Context, neighborCount int, included []*peer) []*candidate {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	sampled := slices.DeleteFunc(s.sampleNeighbors(neighborCount), func(p *peer) bool { return slices.Contains(included, p) })
	candidates := mapSlice(append(sampled, included...), func(p *peer) *candidate { return &candidate{peer: p} })
	goroutine.RunInParallel(candidates, func(c *candidate) {
		if c.peer == s.self {
			c.load = s.getLoad()
		} else if load := new(replicationpb.Load); s.callPeer(ctx, c.peer, getLoadMethod, &replicationpb.Empty{}, load) == nil {
			c.load = load
			s.holdings.observeInitialization(load.IsClusterInitialized)
		}
	})
	return filterSlice(candidates, func(c *candidate) bool {
		return c.load != nil && !c.load.IsDraining && int(c.load.BucketBits) == s.layout.bits
	})
}

// recruitment describes buckets that have the same members, and too few.
type recruitment struct {
	buckets       []bucket
	members       []*peer // the reachable members that stay
	replacesSelf  bool    // this peer is a member, and leaves
	requiredBytes int64
	isNew         bool // no member is reachable
	isRecreated   bool // isNew, and there have been members before
}

func (r *recruitment) addBucket(b bucket, byteCount int64) {
	r.buckets = append(r.buckets, b)
	r.requiredBytes += byteCount
}

// halve drops the upper half of the buckets. All members of a group halve it alike.
func (r *recruitment) halve() {
	count := (len(r.buckets) + 1) / 2
	r.requiredBytes = r.requiredBytes * int64(count) / int64(len(r.buckets))
	r.buckets = r.buckets[:count]
}

// recruitMembers adds members from candidates until there are CopyCount, and updates the candidates' loads.
func (s *Service) recruitMembers(ctx context.Context, r recruitment, candidates []*candidate) error {
	for s.countCopies(r.members) < CopyCount {
		chosen := s.chooseCandidate(r, candidates)
		if chosen == nil {
			return errkind.Unavailable.Errorf("bucket %d has %d of %d members, and no other reachable machine has %d bytes free",
				r.buckets[0], len(r.members), CopyCount, r.requiredBytes)
		}
		if s.assignBuckets(ctx, r, chosen) {
			r.members = append(slices.Clip(r.members), chosen.peer)
		}
	}
	return nil
}

// chooseCandidate returns the least loaded eligible candidate, in a zone without a member if there is one.
func (s *Service) chooseCandidate(r recruitment, candidates []*candidate) *candidate {
	eligible := filterSlice(candidates, func(c *candidate) bool {
		return c.load != nil && !c.load.IsDraining && c.load.FreeBytes >= r.requiredBytes &&
			s.isIndependent(c.peer, r.members) && (!r.replacesSelf || c.peer != s.self)
	})
	if len(eligible) == 0 {
		return nil
	}
	return slices.MinFunc(eligible, func(a, b *candidate) int {
		return cmp.Or(countInZone(r.members, a.Zone)-countInZone(r.members, b.Zone), cmp.Compare(a.getCost(len(r.buckets)), b.getCost(len(r.buckets))))
	})
}

// countInZone returns how many of members are in zone. A peer without a zone shares it with no other.
func countInZone(members []*peer, zone string) int {
	return len(filterSlice(members, func(member *peer) bool { return zone != "" && member.Zone == zone }))
}

// assignBuckets asks chosen to become a member. It refuses if its load has grown since it was sampled, so that
// concurrent recruiters do not all choose the same peer.
func (s *Service) assignBuckets(ctx context.Context, r recruitment, chosen *candidate) bool {
	ctx, cancel := context.WithTimeout(ctx, assignTimeout)
	defer cancel()
	request := &replicationpb.AssignRequest{
		Target: chosen.ID[:], Buckets: encodeBuckets(r.buckets),
		Members:        mapSlice(r.members, func(member *peer) *replicationpb.Contact { return member.encoded }),
		MaxBucketCount: chosen.load.BucketCount, IsNew: r.isNew, IsRecreated: r.isRecreated,
	}
	if r.replacesSelf {
		request.Members = append(request.Members, s.self.encoded)
	}
	s.changeReplacedState(r, stateComplete, stateLeaving) // first, or chosen would resign as a surplus
	response := &replicationpb.AssignResponse{}
	var err error
	if chosen.peer == s.self {
		response, err = s.handleAssign(ctx, nil, request)
	} else {
		err = s.callPeer(ctx, chosen.peer, assignMethod, request, response)
	}
	if err != nil {
		response = &replicationpb.AssignResponse{}
	}
	if chosen.load = response.Load; !response.IsAccepted {
		s.changeReplacedState(r, stateLeaving, stateComplete)
	} else if chosen.peer != s.self {
		s.holdings.addPartner(r.buckets, chosen.peer)
	}
	return response.IsAccepted
}

// changeReplacedState changes this peer's state of the buckets, if r replaces it.
func (s *Service) changeReplacedState(r recruitment, from, to bucketState) {
	if r.replacesSelf {
		for _, b := range r.buckets {
			s.holdings.changeState(b, from, to)
		}
	}
}

func (s *Service) handleAssign(ctx context.Context, _ *rpc.Caller, request *replicationpb.AssignRequest) (*replicationpb.AssignResponse, error) {
	if err := s.checkTarget(request.Target); err != nil {
		return nil, err
	}
	buckets, err := s.layout.decodeBuckets(request.Buckets)
	if err != nil {
		return nil, err
	}
	partners := make([]*peer, len(request.Members))
	for index, member := range request.Members {
		if partners[index], err = s.decodePeer(member); err != nil {
			return nil, err
		}
	}
	state := stateJoining
	if request.IsNew {
		state = stateComplete
	}
	isAccepted := s.holdings.joinBuckets(buckets, state, request.IsNew && !request.IsRecreated, partners, int(request.MaxBucketCount))
	if isAccepted {
		err = s.syncPublications(ctx, buckets)
	}
	return &replicationpb.AssignResponse{IsAccepted: isAccepted, Load: s.getLoad()}, err
}
