package fetch

import (
	"cmp"
	"context"

	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/taskstats"
)

func newPeerSource(peer *peers.Peer) taskstats.Source {
	return taskstats.Source{Kind: taskstats.KindPeer, PeerName: peer.Name}
}

// recordReads reports finished reads to the call of ctx, if `pumalo run --stats` records that. Only file content has a scope.
func (c *Client) recordReads(ctx context.Context, reads ...pendingRead) {
	call := c.TaskStatistics.FindCall(ctx)
	if call == nil {
		return
	}
	for _, read := range reads {
		block := taskstats.BlockRead{Hash: read.request.Hash, IsAwaited: len(read.loads) > 0}
		if read.scope != nil {
			block.ContentBytes = cmp.Or(read.request.CountBytes(), 1)
		}
		call.AddBlock(block)
	}
}
