package node

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Members of a replaced ring that do not reach the restored one keep serving, so only other peers can tell a peer that it
// uses the wrong ring. A few of them prove nothing, because they may have met a trial of a backup. So a peer stops only if
// most enrolled peers have met a newer ring, and it neither follows them nor saves what they say.

const (
	knownRingTopic = "node.known-ring"

	ringCheckInterval   = 30 * time.Second
	maxPolledNeighbors  = 9
	neighborPollTimeout = 3 * time.Second
	ringSurveyTimeout   = 10 * time.Second
)

// serveKnownRing tells other peers of the newest restored ring that this one has met.
func (p *peer) serveKnownRing() {
	rpc.Handle(p.endpoint, ringpb.MethodGetKnownRing, func(context.Context, *rpc.Caller, *ringpb.Empty) (*ringpb.Membership, error) {
		return p.addresses.getKnownRing(), nil
	})
	p.overlay.HandleMulticast(knownRingTopic, func(context.Context, []byte) []byte {
		reply, _ := p.addresses.getKnownRing().MarshalVT() // generated marshalers do not fail
		return reply
	})
}

// checkRingIsCurrent fails if most peers that this peer's ring has enrolled have met a ring that replaces it. It waits for
// the ring, up to the peer's timeout, only if most running peers have.
func (p *peer) checkRingIsCurrent(ctx context.Context) error {
	if !p.hasNeighborOnNewerRing(ctx) {
		return nil
	}
	surveyContext, cancel := context.WithTimeout(ctx, ringSurveyTimeout)
	survey, _ := p.overlay.Multicast(surveyContext, knownRingTopic, nil) // A missing reply counts against the newer ring.
	cancel()
	if len(p.listPeersOnNewerRing(survey.Replies)) <= survey.ReachedCount/2 {
		return nil
	}
	ctx, cancel = context.WithTimeout(ctx, cmp.Or(time.Duration(p.config.Peer.Timeout), namespace.DefaultTimeout))
	defer cancel()
	enrolledNames, _ := enrollment.PeerRegistry{Ring: p.ring}.ListPeerNames(ctx) // Without a majority, the next check decides.
	// That call may have been this peer's first contact with the newer ring.
	names := slices.DeleteFunc(p.listPeersOnNewerRing(survey.Replies), func(name string) bool { return !slices.Contains(enrolledNames, name) })
	if len(names) <= len(enrolledNames)/2 {
		return nil
	}
	return errkind.Invalid.Errorf("%d of the %d enrolled peers, such as %s, use a restored ring that replaces the one at %v: add a member of "+
		"the restored ring to ring_members. To use the older ring instead, stop those peers and delete addresses.json from their credentials",
		len(names), len(enrolledNames), names[0], p.addresses.getRingAddresses())
}

// hasNeighborOnNewerRing asks a sample of the neighbors, which saves a multicast in a cluster with one ring.
func (p *peer) hasNeighborOnNewerRing(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, neighborPollTimeout)
	defer cancel()
	neighbors := slices.Clone(p.overlay.GetNeighbors())
	rand.Shuffle(len(neighbors), func(i, j int) { neighbors[i], neighbors[j] = neighbors[j], neighbors[i] })
	neighbors = neighbors[:min(len(neighbors), maxPolledNeighbors)]
	answers := make(chan bool, len(neighbors))
	for _, neighbor := range neighbors {
		go func() {
			var known ringpb.Membership
			answers <- p.endpoint.Call(ctx, neighbor.Address, ringpb.MethodGetKnownRing, &ringpb.Empty{}, &known) == nil && known.Supersedes(p.addresses.getKnownRing())
		}()
	}
	for range min(len(neighbors), len(neighbors)/2+1) { // A silent minority delays no start.
		if <-answers {
			return true
		}
	}
	return false
}

// listPeersOnNewerRing returns the distinct names of the peers whose reply supersedes this peer's ring.
func (p *peer) listPeersOnNewerRing(replies []overlay.Reply) (names []string) {
	own := p.addresses.getKnownRing()
	for _, reply := range replies {
		if known := new(ringpb.Membership); known.UnmarshalVT(reply.Payload) == nil && known.Supersedes(own) {
			names = append(names, reply.Contact.Name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}
