package placement

import (
	"cmp"
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// Recruitment describes buckets that have the same members, and too few.
type Recruitment struct {
	Buckets       []bucket.Number
	Members       []*peers.Peer // the reachable members that stay
	ReplacesSelf  bool          // this peer is a member, and leaves
	RequiredBytes int64
	ExtraBytes    int64 // a recruit needs this much free space beyond RequiredBytes, however many buckets it takes
	// ExpectsAbsentMembers limits the recruitment to a second copy, and to the always-on copies that are lacking.
	ExpectsAbsentMembers bool

	isNew       bool // no member is reachable
	isRecreated bool // isNew, and there have been members before
}

// AddBucket adds b, of which this peer has byteCount bytes.
func (r *Recruitment) AddBucket(b bucket.Number, byteCount int64) {
	r.Buckets = append(r.Buckets, b)
	r.RequiredBytes += byteCount
}

// halve drops the upper half of the buckets. All members of a group halve it alike.
func (r *Recruitment) halve() {
	count := (len(r.Buckets) + 1) / 2
	r.RequiredBytes = r.RequiredBytes * int64(count) / int64(len(r.Buckets))
	r.Buckets = r.Buckets[:count]
}

// needsMember reports whether r must recruit another member.
func (p *Placer) needsMember(r Recruitment, candidates []*candidate) bool {
	count := p.Peers.CountCopies(r.Members)
	if r.ExpectsAbsentMembers && count > 1 {
		return p.Peers.LacksAlwaysOnCopy(r.Members) && len(p.selectAlwaysOnCandidates(r, candidates)) > 0
	}
	return count < bucket.CopyCount
}

// recruitMembers adds members from candidates while r needs one, and updates the candidates' loads.
func (p *Placer) recruitMembers(ctx context.Context, r Recruitment, candidates []*candidate) error {
	for p.needsMember(r, candidates) {
		chosen := p.chooseCandidate(r, candidates)
		if chosen == nil {
			return errkind.Unavailable.Errorf("bucket %d has %d of %d members, and no other reachable machine has %d bytes free",
				r.Buckets[0], len(r.Members), bucket.CopyCount, r.RequiredBytes)
		}
		if p.assignBuckets(ctx, r, chosen) {
			r.Members = append(slices.Clip(r.Members), chosen.Peer)
		}
	}
	return nil
}

// chooseCandidate returns the least loaded eligible candidate. It prefers an always-on peer if r lacks one, and then a
// zone without a member.
func (p *Placer) chooseCandidate(r Recruitment, candidates []*candidate) *candidate {
	eligible := sliceutil.Filter(candidates, func(c *candidate) bool {
		return c.load != nil && !c.load.IsDraining && c.load.FreeBytes >= r.RequiredBytes+r.ExtraBytes &&
			p.Peers.IsIndependent(c.Peer, r.Members) && (!r.ReplacesSelf || c.Peer != p.Peers.Self)
	})
	if len(eligible) == 0 {
		return nil
	}
	if alwaysOn := p.selectAlwaysOnCandidates(r, eligible); len(alwaysOn) > 0 && p.Peers.LacksAlwaysOnCopy(r.Members) {
		// Rather than put all copies into one zone, take any peer of another. RunAlwaysOnLoop then replaces an older member.
		isInOtherZone := func(c *candidate) bool { return countInZone(r.Members, c.Zone) < bucket.CopyCount-1 }
		if r.ExpectsAbsentMembers || slices.ContainsFunc(alwaysOn, isInOtherZone) || !slices.ContainsFunc(eligible, isInOtherZone) {
			eligible = alwaysOn
		}
	}
	return slices.MinFunc(eligible, func(a, b *candidate) int {
		return cmp.Or(countInZone(r.Members, a.Zone)-countInZone(r.Members, b.Zone), cmp.Compare(a.getCost(len(r.Buckets)), b.getCost(len(r.Buckets))))
	})
}

// countInZone returns how many of members are in zone. A peer without a zone shares it with no other.
func countInZone(members []*peers.Peer, zone string) int {
	return len(sliceutil.Filter(members, func(member *peers.Peer) bool { return zone != "" && member.Zone == zone }))
}

// assignBuckets asks chosen to become a member. It refuses if its load has grown since it was sampled, so that
// concurrent recruiters do not all choose the same peer.
func (p *Placer) assignBuckets(ctx context.Context, r Recruitment, chosen *candidate) bool {
	ctx, cancel := context.WithTimeout(ctx, assignTimeout)
	defer cancel()
	request := &replicationpb.AssignRequest{
		Target: chosen.ID[:], Buckets: bucket.EncodeNumbers(r.Buckets),
		Members:        sliceutil.Map(r.Members, func(member *peers.Peer) *replicationpb.Contact { return member.Encoded }),
		MaxBucketCount: chosen.load.BucketCount, IsNew: r.isNew, IsRecreated: r.isRecreated,
	}
	if r.ReplacesSelf {
		request.Members = append(request.Members, p.Peers.Self.Encoded)
	}
	p.changeReplacedState(r, bucket.Complete, bucket.Leaving) // first, or chosen would resign as a surplus
	response := &replicationpb.AssignResponse{}
	var err error
	if chosen.Peer == p.Peers.Self {
		response, err = p.handleAssign(ctx, nil, request)
	} else {
		err = p.Peers.CallPeer(ctx, chosen.Peer, replicationpb.AssignMethod, request, response)
	}
	if err != nil {
		response = &replicationpb.AssignResponse{}
	}
	if chosen.load = response.Load; !response.IsAccepted {
		p.changeReplacedState(r, bucket.Leaving, bucket.Complete)
	} else if chosen.Peer != p.Peers.Self {
		p.Holdings.AddPartner(r.Buckets, chosen.Peer)
	}
	return response.IsAccepted
}

// changeReplacedState changes this peer's state of the buckets, if r replaces it.
func (p *Placer) changeReplacedState(r Recruitment, from, to bucket.State) {
	if r.ReplacesSelf {
		for _, b := range r.Buckets {
			p.Holdings.ChangeState(b, from, to)
		}
	}
}

func (p *Placer) handleAssign(ctx context.Context, _ *rpc.Caller, request *replicationpb.AssignRequest) (*replicationpb.AssignResponse, error) {
	if err := p.Peers.CheckTarget(request.Target); err != nil {
		return nil, err
	}
	buckets, err := p.Layout.DecodeNumbers(request.Buckets)
	if err != nil {
		return nil, err
	}
	partners := make([]*peers.Peer, len(request.Members))
	for index, member := range request.Members {
		if partners[index], err = p.Peers.DecodePeer(member); err != nil {
			return nil, err
		}
	}
	state := bucket.Joining
	if request.IsNew {
		state = bucket.Complete
	}
	isAccepted := p.Holdings.JoinBuckets(buckets, state, request.IsNew && !request.IsRecreated, partners, int(request.MaxBucketCount))
	if isAccepted {
		err = p.Holdings.SyncPublications(ctx, buckets)
	}
	return &replicationpb.AssignResponse{IsAccepted: isAccepted, Load: p.getLoad()}, err
}

// RunRecruitments gives each of recruitments the members that it needs, as far as peers with space are found.
func (p *Placer) RunRecruitments(recruitments []*Recruitment) {
	if len(recruitments) == 0 {
		return
	}
	included := p.sampleUnderloadedPeers()
	if slices.ContainsFunc(recruitments, func(r *Recruitment) bool { return p.Peers.LacksAlwaysOnCopy(r.Members) }) {
		included = append(included, p.sampleAlwaysOnPeers(p.Lifetime)...)
	}
	candidates := p.sampleCandidates(p.Lifetime, candidateSampleSize, included)
	for _, r := range recruitments {
		// The buckets stay together, which keeps the number of member sets constant, unless no peer has space for all.
		for len(r.Buckets) > 1 && p.needsMember(*r, candidates) && p.chooseCandidate(*r, candidates) == nil {
			r.halve()
		}
		if r.ExpectsAbsentMembers && !p.needsMember(*r, candidates) {
			continue
		}
		if err := p.recruitMembers(p.Lifetime, *r, candidates); err != nil {
			p.recruitmentWarning.Do(func() { p.Logger.Warn("cannot recruit a bucket member", "error", err) })
			continue
		}
		p.Logger.Info("recruited bucket members", "buckets", len(r.Buckets), "bytes", r.RequiredBytes)
		p.changeReplacedState(*r, bucket.Complete, bucket.Leaving) // a surplus member leaves without an assignment
	}
}
