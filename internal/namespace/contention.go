package namespace

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// A peer that changes a directory without pause always has its current version, so it wins every swap and never sees
// the contention, while the batcher starves. It therefore asks the batcher now and then. See journal/save-path.md.

// operationsPerContentionPoll is the mean number of directly committed operations for each such request.
const operationsPerContentionPoll = 8

var getContentionMethod = &rpc.Method{ID: 402, Name: "namespace.GetContention", Callers: rpc.RolePeer, MaxRequestSize: 64, Inline: true}

// sampleContention follows an operation that this peer committed itself. It does not wait.
func (n *Namespace) sampleContention(directory id.Identity) {
	if rand.IntN(operationsPerContentionPoll) != 0 {
		return
	}
	n.background.Go(func() {
		ctx, cancel := context.WithTimeout(n.lifetime, forwardTimeout)
		defer cancel()
		address := n.findBatcher(ctx, directory)
		if address == "" { // It timed out, possibly because it was starved.
			address = n.locateBatcher(ctx, directory)
		}
		if address == "" || address == n.Transport.Address() {
			return
		}
		var reply namespacepb.ContentionReply
		if n.Transport.Call(ctx, address, getContentionMethod, &namespacepb.ContentionRequest{Directory: directory[:]}, &reply) == nil && reply.IsContended {
			n.batchers.Set(directory, peerObservation{peer: address, time: time.Now()})
			n.batches.markContended(directory)
		}
	})
}

func (n *Namespace) handleContentionRequest(_ context.Context, _ *rpc.Caller, request *namespacepb.ContentionRequest) (*namespacepb.ContentionReply, error) {
	directory, err := id.IdentityFromBytes(request.Directory)
	requestID, _ := getRequestID(request)
	_, hasRequest := n.forwardedRequests.Load(requestID)
	return &namespacepb.ContentionReply{IsContended: n.batches.isContended(directory), IsAdvancing: hasRequest && n.batches.isAdvancing(directory)}, err
}
