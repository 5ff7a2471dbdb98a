package ringclient

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Members of a replaced ring that do not reach the restored one keep serving. A peer that has only their addresses learns of
// the restored ring from other peers.

const (
	maxPolledNeighbors = 9
	// minAgreeingNeighbors is the number of peers that a save needs. Fewer, which may have met a trial of a backup, move no other.
	minAgreeingNeighbors = 3
)

// ServeMembership registers the handler that other peers' PollNeighbors calls.
func (c *Client) ServeMembership() {
	rpc.Handle(c.config.Transport, ringpb.MethodProbePeer, func(_ context.Context, _ *rpc.Caller, request *ringpb.ProbeRequest) (*ringpb.ProbeResponse, error) {
		if membership := c.describeRing(); membership.GetVersion() > request.MembershipVersion {
			return &ringpb.ProbeResponse{Membership: membership}, nil
		}
		return &ringpb.ProbeResponse{}, nil
	})
}

// describeRing returns the membership. Until a member has answered, it returns Config.KnownRing with members that have only addresses.
func (c *Client) describeRing() *ringpb.Membership {
	if membership := c.discovery.membership.Load(); membership != nil {
		return membership
	}
	known := &ringpb.Membership{ClusterId: c.config.KnownRing.GetClusterId(), Version: c.config.KnownRing.GetVersion()}
	for _, address := range c.discovery.getAddresses() {
		known.Members = append(known.Members, &ringpb.Member{Address: address})
	}
	return known
}

func hasMemberIDs(membership *ringpb.Membership) bool {
	return len(membership.GetMembers()) > 0 && membership.Members[0].Id != 0
}

// PollNeighbors asks a sample of the peers at addresses for their ring. If most of the sample use one that has replaced this
// client's, the client proceeds as if it had met that ring.
func (c *Client) PollNeighbors(ctx context.Context, addresses []string) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	addresses = slices.Clone(addresses)
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	addresses = addresses[:min(len(addresses), maxPolledNeighbors)]
	own, answers := c.discovery.membership.Load(), make(chan *ringpb.Membership, len(addresses))
	for _, address := range addresses {
		go func() {
			var response ringpb.ProbeResponse
			if c.config.Transport.Call(ctx, address, ringpb.MethodProbePeer, &ringpb.ProbeRequest{MembershipVersion: own.GetVersion()}, &response) != nil {
				answers <- nil
				return
			}
			answers <- response.Membership
		}()
	}
	var newest *ringpb.Membership
	missingCount := max(len(addresses)/2+1, minAgreeingNeighbors)
	for pendingCount := len(addresses); missingCount > 0; pendingCount-- {
		if pendingCount < missingCount {
			return
		}
		if answer := <-answers; answer.Supersedes(own) && answer.Supersedes(c.config.KnownRing) {
			if missingCount--; answer.Version > newest.GetVersion() || answer.Version == newest.Version && hasMemberIDs(answer) {
				newest = answer
			}
		}
	}
	c.config.Logger.Info("most neighbors use a restored ring that this peer has not met", "addresses", newest.ListAddresses())
	if hasMemberIDs(newest) {
		c.observeMembership(newest)
	} else if c.config.OnRingFound != nil && c.config.OnRingReplaced != nil { // The next client starts with that ring as its KnownRing.
		c.config.OnRingFound(newest)
		c.discovery.mutex.Lock()
		c.closeForRingLocked(newest)
		c.discovery.mutex.Unlock()
		c.notifyAddresses()
		c.config.OnRingReplaced()
	}
}
