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

const maxPolledNeighbors = 9

// ServeMembership registers the handler that other peers' PollNeighbors calls.
func (c *Client) ServeMembership() {
	rpc.Handle(c.config.Transport, ringpb.MethodProbePeer, func(_ context.Context, _ *rpc.Caller, request *ringpb.ProbeRequest) (*ringpb.ProbeResponse, error) {
		if membership := c.discovery.membership.Load(); membership.GetVersion() > request.MembershipVersion {
			return &ringpb.ProbeResponse{Membership: membership}, nil
		}
		return &ringpb.ProbeResponse{}, nil
	})
}

// PollNeighbors asks a sample of the peers at addresses for their ring. If most of the sample use one that has replaced this
// client's, the client proceeds as if it had met that ring. A single peer that has met a trial of a backup thus moves no cluster.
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
	missingCount := len(addresses)/2 + 1
	for pendingCount := len(addresses); missingCount > 0; pendingCount-- {
		if pendingCount < missingCount {
			return
		}
		if answer := <-answers; answer.Supersedes(own) && answer.Supersedes(c.config.KnownRing) {
			if missingCount--; answer.Version > newest.GetVersion() {
				newest = answer
			}
		}
	}
	c.config.Logger.Info("most neighbors use a restored ring that this peer has not met", "addresses", newest.ListAddresses())
	c.observeMembership(newest)
}
