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
//
// A peer that arrives in a directory which another has just changed asks too, and waits for the answer: a direct commit
// would probably conflict, or else make a whole batch conflict.

const (
	// operationsPerContentionPoll is the mean number of directly committed operations for each such request.
	operationsPerContentionPoll = 8
	// recentChangeAge is the age up to which another peer's change suggests contention.
	recentChangeAge = 250 * time.Millisecond
	// arrivalPollTimeout bounds the delay of an operation whose directory has a silent batcher.
	arrivalPollTimeout = 250 * time.Millisecond
)

var getContentionMethod = &rpc.Method{ID: 402, Name: "namespace.GetContention", Callers: rpc.RolePeer, MaxRequestSize: 64, Inline: true}

// sampleContention follows an operation that this peer committed itself. It does not wait.
func (n *Namespace) sampleContention(directory id.Identity) {
	if rand.IntN(operationsPerContentionPoll) == 0 {
		n.background.Go(func() { n.pollContention(n.lifetime, directory, forwardTimeout) })
	}
}

// checkContention reports whether an operation on directory should go to its batcher.
func (n *Namespace) checkContention(ctx context.Context, directory id.Identity) bool {
	if n.batches.isContended(directory) {
		return true
	}
	seen := n.Tree.GetLastSeen(directory)
	if !seen.Exists() || seen.Root.Host == n.host || n.Tree.Now().Sub(time.Unix(0, seen.Pointer.UnixNano)).Abs() > recentChangeAge {
		return false
	}
	return n.pollContention(ctx, directory, arrivalPollTimeout)
}

// pollContention marks directory as contended, and reports true, if its batcher says so within timeout.
func (n *Namespace) pollContention(ctx context.Context, directory id.Identity, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	address := n.findBatcher(ctx, directory)
	if address == "" { // It timed out, possibly because it was starved.
		address = n.locateBatcher(ctx, directory)
	}
	var reply namespacepb.ContentionReply
	if address == "" || address == n.Transport.Address() ||
		n.Transport.Call(ctx, address, getContentionMethod, &namespacepb.ContentionRequest{Directory: directory[:]}, &reply) != nil || !reply.IsContended {
		return false
	}
	n.batchers.Set(directory, peerObservation{peer: address, time: time.Now()})
	n.batches.markContended(directory)
	return true
}

func (n *Namespace) handleContentionRequest(_ context.Context, _ *rpc.Caller, request *namespacepb.ContentionRequest) (*namespacepb.ContentionReply, error) {
	directory, err := id.IdentityFromBytes(request.Directory)
	requestID, _ := getRequestID(request)
	_, hasRequest := n.forwardedRequests.Load(requestID)
	return &namespacepb.ContentionReply{IsContended: n.batches.isContended(directory), IsAdvancing: hasRequest && n.batches.isAdvancing(directory)}, err
}
