package fetch

import (
	"context"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// fetchFromNeighbor requests fetches from another reader, and reports whether all are finished. What it lacks proves nothing.
// message goes with the request, and may be nil.
func (c *Client) fetchFromNeighbor(source *peers.Peer, fetches []*fetch, message *replicationpb.SwarmMessage) bool {
	ctx, cancel := context.WithTimeout(c.Lifetime, RequestTimeout)
	defer cancel()
	for remaining := fetches; len(remaining) > 0; message = nil {
		remaining = selectUnfinished(c.requestFromNeighbor(ctx, source, remaining, message))
	}
	return len(selectUnfinished(fetches)) == 0
}

// requestFromNeighbor makes one request, and returns the fetches that must be requested again.
func (c *Client) requestFromNeighbor(ctx context.Context, source *peers.Peer, fetches []*fetch, message *replicationpb.SwarmMessage) (deferred []*fetch) {
	request := replicationpb.NewFetchRequest(sliceutil.Map(fetches, func(f *fetch) blockslice.Request { return f.Request }), replicationpb.ModeNeighbor)
	request.SwarmMessage, request.Reader = message, c.Peers.Self.Encoded
	var scope rpc.ResponseScope
	defer scope.Close()
	response, err := c.callFetch(ctx, source, request, &scope)
	if err != nil {
		return nil
	}
	c.swarm.postMessage(response.SwarmMessage)
	for index, f := range fetches {
		result := response.Results[index]
		switch answer := blockslice.NewAnswer(f.Request, result.Data, result.Proof).InBuffer(scope.GetBuffer()); {
		case result.IsDeferred:
			deferred = append(deferred, f)
		case !result.IsFound:
			c.metrics.neighborMisses.Inc()
		case c.verifySlice(source, f.Hash, answer):
			c.metrics.neighborHits.Inc()
			c.metrics.neighborBytes.Add(float64(answer.GetEncodedSize()))
			c.finishFromPeers(f, newPeerSource(source), answer, purgefence.DecodeToken(response.PurgeToken))
		}
	}
	return deferred
}
