package placement

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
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
	*peers.Peer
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

func (p *Placer) handleGetLoad(context.Context, *rpc.Caller, *replicationpb.Empty) (*replicationpb.Load, error) {
	return p.getLoad(), nil
}

// sampleNeighbors returns up to count random overlay neighbors, in as many zones and on as many machines as possible.
func (p *Placer) sampleNeighbors(count int) []*peers.Peer {
	neighbors := p.Overlay.GetNeighbors()
	var inNewZone, onNewMachine, others, down []*peers.Peer
	hasZone, hasMachine := map[string]bool{}, map[string]bool{}
	for _, index := range rand.Perm(len(neighbors)) {
		neighbor := p.Peers.GetPeer(neighbors[index])
		switch {
		case p.Peers.IsDown(neighbor):
			down = append(down, neighbor)
			continue
		case !hasZone[neighbor.Zone]:
			inNewZone = append(inNewZone, neighbor)
		case !hasMachine[neighbor.Machine]:
			onNewMachine = append(onNewMachine, neighbor)
		default:
			others = append(others, neighbor)
		}
		hasZone[neighbor.Zone], hasMachine[neighbor.Machine] = true, true
	}
	return slices.Concat(inNewZone, onNewMachine, others, down)[:min(count, len(neighbors))]
}

// sampleCandidates returns the loads of included and of some neighbors, without those that cannot take buckets.
func (p *Placer) sampleCandidates(ctx context.Context, neighborCount int, included []*peers.Peer) []*candidate {
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	sampled := p.sampleNeighbors(neighborCount)
	for _, other := range included {
		if !slices.Contains(sampled, other) {
			sampled = append(sampled, other)
		}
	}
	candidates := sliceutil.Map(sampled, func(other *peers.Peer) *candidate { return &candidate{Peer: other} })
	goroutine.RunInParallel(candidates, func(c *candidate) {
		if c.Peer == p.Peers.Self {
			c.load = p.getLoad()
		} else if load := new(replicationpb.Load); p.Peers.CallPeer(ctx, c.Peer, replicationpb.GetLoadMethod, &replicationpb.Empty{}, load) == nil {
			c.load = load
			c.IsAlwaysOn.Store(load.IsAlwaysOn)
			p.Holdings.ObserveInitialization(load.IsClusterInitialized)
		}
	})
	return sliceutil.Filter(candidates, func(c *candidate) bool {
		return c.load != nil && !c.load.IsDraining && int(c.load.BucketBits) == p.Layout.Bits
	})
}
