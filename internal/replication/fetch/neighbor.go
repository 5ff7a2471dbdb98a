package fetch

import (
	"context"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// fetchFromNeighbor requests fetches from another reader, and reports whether all are finished. What it lacks proves nothing.
// message goes with the request, and may be nil.
func (c *Client) fetchFromNeighbor(source *peers.Peer, fetches []*fetch, message *replicationpb.SwarmMessage) bool {
	ctx, cancel := context.WithTimeout(c.Lifetime, RequestTimeout)
	defer cancel()
	for remaining := fetches; len(remaining) > 0; message = nil {
		request := replicationpb.NewFetchRequest(sliceutil.Map(remaining, func(f *fetch) blockslice.Request { return f.Request }), replicationpb.ModeNeighbor)
		request.SwarmMessage, request.Reader = message, c.Peers.Self.Encoded
		response, err := c.callFetch(ctx, source, request)
		if err != nil {
			break
		}
		if response.SwarmMessage != nil {
			_, _ = c.swarm.handleMessage(ctx, nil, response.SwarmMessage) // It may be lost.
		}
		var deferred []*fetch
		for index, f := range remaining {
			result := response.Results[index]
			switch answer := blockslice.NewAnswer(f.Request, result.Data, result.Proof); {
			case result.IsDeferred:
				deferred = append(deferred, f)
			case !result.IsFound:
				c.metrics.neighborMisses.Inc()
			case c.verifySlice(source, f.Hash, answer):
				c.metrics.neighborHits.Inc()
				c.metrics.neighborBytes.Add(float64(answer.GetEncodedSize()))
				c.finishFromPeers(f, answer, purgefence.DecodeToken(response.PurgeToken))
			}
		}
		remaining = selectUnfinished(deferred)
	}
	return len(selectUnfinished(fetches)) == 0
}
