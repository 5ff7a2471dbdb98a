package namespace

import (
	"context"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/overlay"
)

// An origin finds the directory's batcher, and waits for it while it makes progress. Origins that took a slow batcher for a
// dead one would compete with it, and make it slower still.

const (
	// batcherLifetime is how long the address of a directory's batcher is reused.
	batcherLifetime       = 2 * time.Second
	maxTrackedDirectories = 4096
	// maxBatchStall is how long a batcher counts as advancing while no batch of the directory finishes.
	maxBatchStall = 3 * time.Second
	// With fewer operations than minAwaitedOperationCount, competing is faster than waiting for a slow batcher.
	minAwaitedOperationCount = 16
)

// peerObservation is a peer that was associated with a directory at some time.
type peerObservation struct {
	peer string
	time time.Time
}

func newPeerObservations() *otter.Cache[id.Identity, peerObservation] {
	return otter.Must(&otter.Options[id.Identity, peerObservation]{MaximumSize: maxTrackedDirectories})
}

// findBatcher returns the address of the directory's batcher, or "" if there is none to use.
func (n *Namespace) findBatcher(ctx context.Context, directory id.Identity) string {
	if known, isKnown := n.batchers.GetIfPresent(directory); isKnown && time.Since(known.time) < batcherLifetime {
		return known.peer
	}
	address := n.locateBatcher(ctx, directory)
	if ctx.Err() == nil { // The caller's timeout says nothing about the batcher.
		n.batchers.Set(directory, peerObservation{peer: address, time: time.Now()})
	}
	return address
}

// locateBatcher is findBatcher without the cache.
func (n *Namespace) locateBatcher(ctx context.Context, directory id.Identity) string {
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	contact, _ := n.Overlay.FindRoot(ctx, overlay.HashID(directory[:]))
	return contact.Address
}

// isBatcher reports, without waiting, whether this peer has recently found itself to be the batcher of directory. While it
// tells its origins so, they need not ask the overlay.
func (n *Namespace) isBatcher(directory id.Identity) bool {
	known, _ := n.batchers.GetIfPresent(directory)
	age := time.Since(known.time)
	if age > batcherLifetime/2 {
		n.batcherChecks.DoChan(string(directory[:]), func() (any, error) {
			n.batchers.Set(directory, peerObservation{peer: n.locateBatcher(n.lifetime, directory), time: time.Now()})
			return nil, nil
		})
	}
	return age < batcherLifetime && known.peer == n.Transport.Address()
}

// watchBatcher returns a context that ends once the batcher at address has not been advancing with operation for timeout.
func (n *Namespace) watchBatcher(ctx context.Context, address string, timeout time.Duration, operation *namespacepb.Operation) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	request := &namespacepb.ContentionRequest{Directory: operation.Directory, RequestSession: operation.RequestSession, RequestSequence: operation.RequestSequence}
	expiry := time.AfterFunc(timeout, cancel)
	pollInterval := timeout / 3
	poller := time.AfterFunc(pollInterval, func() {
		for isRunning := true; isRunning; isRunning = goroutine.Sleep(ctx, pollInterval) {
			var reply namespacepb.ContentionReply
			if n.Transport.Call(ctx, address, getContentionMethod, request, &reply) == nil && reply.IsAdvancing {
				expiry.Reset(timeout)
			}
		}
	})
	return ctx, func() { poller.Stop(); expiry.Stop(); cancel() }
}
