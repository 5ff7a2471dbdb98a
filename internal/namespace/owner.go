package namespace

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/boundedcache"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
)

// The ring leader names one writer of a contended directory as its owner, in its answers to reads, commits and claims. The
// owner renews its claim while it commits for several peers. An origin whose operation is late claims the directory too, and
// the leader prefers it to an owner that is silent or reports itself slow. See journal/directory-owners.md.

const (
	maxTrackedDirectories = 4096
	// renewalInterval is the time between an owner's claims, and claimInterval that between those of a waiting origin.
	renewalInterval = pointer.OwnerTimeout / 3
	claimInterval   = pointer.OwnerTimeout / 2
	// An owner is slow while an operation has waited there for slowOperationAge.
	slowOperationAge = 400 * time.Millisecond
	// maxBatchStall is how long an owner that the leader keeps counts as advancing while no batch of the directory finishes.
	maxBatchStall = 3 * time.Second
	// avoidancePeriod is how long an origin commits by itself after a call of the owner has failed.
	avoidancePeriod = 2 * time.Second
)

var getContentionMethod = &rpc.Method{ID: 402, Name: "namespace.GetContention", Callers: rpc.RolePeer, MaxRequestSize: 64, Inline: true}

// peerObservation is a peer that was associated with a directory at some time.
type peerObservation struct {
	peer string
	time time.Time
}

func newPeerObservations() *boundedcache.Cache[id.Identity, peerObservation] {
	return boundedcache.New[id.Identity, peerObservation](maxTrackedDirectories)
}

// ownedDirectories has the log merger of each directory whose claim this peer is renewing.
type ownedDirectories struct {
	mutex   sync.Mutex
	mergers map[id.Identity]*tree.LogMerger
}

// getMerger returns nil unless this peer is committing the changes of several peers to directory.
func (o *ownedDirectories) getMerger(directory id.Identity) *tree.LogMerger {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.mergers[directory]
}

// IsContended reports whether this peer is one of several that are changing the entries of directory.
func (n *Namespace) IsContended(directory id.Identity) bool { return n.batches.isContended(directory) }

func (n *Namespace) hasOtherOwner(directory id.Identity) bool {
	address := n.Tree.Ring.GetOwner(directory)
	return address != "" && address != n.Transport.Address()
}

// findOwner returns the address of the directory's owner, which can be this peer, or "" if there is none to use.
func (n *Namespace) findOwner(ctx context.Context, directory id.Identity) string {
	address := n.Tree.Ring.GetOwner(directory)
	if address == "" {
		address = n.claimDirectory(ctx, directory)
	}
	if failed, hasFailed := n.failedOwners.GetIfPresent(directory); hasFailed && failed.peer == address && time.Since(failed.time) < avoidancePeriod {
		return ""
	}
	return address
}

// claimDirectory returns the owner that the leader names, or "" if it does not answer. Concurrent calls share one request.
func (n *Namespace) claimDirectory(ctx context.Context, directory id.Identity) string {
	select {
	case result := <-n.claims.DoChan(string(directory[:]), func() (any, error) {
		ctx, cancel := context.WithTimeout(n.lifetime, forwardTimeout)
		defer cancel()
		claim := pointer.DirectoryClaim{Directory: directory, Load: n.GetLoad()}
		if n.Overlay.IsLeaf() { // Any peer that claims the directory for itself outranks the nominee.
			if claim.Nominee, claim.Load = n.ChooseNominee(directory), math.MaxFloat32; claim.Nominee == "" {
				return "", nil
			}
		}
		return n.Tree.Ring.ClaimDirectory(ctx, claim)
	}):
		return result.Val.(string)
	case <-ctx.Done():
		return ""
	}
}

// ChooseNominee returns the address of the neighbor that takes a role for directory in place of this peer, which has no
// storage and may vanish. It is empty if no neighbor is usable.
func (n *Namespace) ChooseNominee(directory id.Identity) string {
	nominee, _ := n.Overlay.GetNextHop(overlay.HashID(directory[:]))
	return nominee.Address
}

// observeOrigin is called for each operation that this peer commits as the owner. It marks directory as contended if its last two
// came from different peers, and renews the claim while it is.
func (n *Namespace) observeOrigin(directory id.Identity, origin string) {
	if n.batches.getContentionTimeLeft(directory) < contentionPeriod-renewalInterval { // A fresh mark needs no update.
		last, isKnown := n.origins.GetIfPresent(directory)
		n.origins.Set(directory, peerObservation{peer: origin, time: time.Now()})
		if isKnown && last.peer != origin && time.Since(last.time) < contentionPeriod {
			n.batches.markContended(directory)
		}
	}
	n.owned.mutex.Lock()
	defer n.owned.mutex.Unlock()
	if n.owned.mergers[directory] == nil && n.batches.isContended(directory) {
		n.owned.mergers[directory] = n.Tree.NewLogMerger(directory, (&helperPool{namespace: n}).storeBlocks)
		go n.renewClaim(directory)
	}
}

// renewClaim returns once this peer has no operation on directory, and that is not contended or has another owner.
func (n *Namespace) renewClaim(directory id.Identity) {
	n.claimLatencies.reset()
	for isRunning := true; isRunning; {
		claim := pointer.DirectoryClaim{Directory: directory, IsRenewal: true, IsSlow: n.batches.getOldestAge(directory) > slowOperationAge}
		go func() { n.claimLatencies.record(n.measureClaim(claim)) }() // A leader that is slow to answer does not make this peer look silent.
		isRunning = goroutine.Sleep(n.lifetime, renewalInterval) &&
			(n.batches.getOldestAge(directory) > 0 || n.batches.isContended(directory) && !n.hasOtherOwner(directory))
	}
	n.owned.mutex.Lock()
	defer n.owned.mutex.Unlock()
	n.owned.mergers[directory].Close()
	delete(n.owned.mergers, directory)
}

// watchOwner returns a context that ends once the leader names another owner than the one at address, or that peer has not
// been advancing with operation for timeout. Origins that competed with a slow owner would make it slower still.
func (n *Namespace) watchOwner(ctx context.Context, address string, timeout time.Duration, operation *namespacepb.Operation) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	expiry := time.AfterFunc(timeout, cancel)
	repeat := func(interval time.Duration, check func()) *time.Timer {
		return time.AfterFunc(interval, func() {
			for isRunning := true; isRunning; isRunning = goroutine.Sleep(ctx, interval) {
				check()
			}
		})
	}
	directory := id.Identity(operation.Directory)
	claimer := repeat(claimInterval, func() {
		if owner := n.claimDirectory(ctx, directory); owner != "" && owner != address {
			cancel()
		}
	})
	request := &namespacepb.ContentionRequest{Directory: operation.Directory, RequestSession: operation.RequestSession, RequestSequence: operation.RequestSequence}
	poller := repeat(timeout/2, func() {
		var reply namespacepb.ContentionReply
		if n.Transport.Call(ctx, address, getContentionMethod, request, &reply) == nil && reply.IsAdvancing {
			expiry.Reset(timeout)
		}
	})
	return ctx, func() { claimer.Stop(); poller.Stop(); expiry.Stop(); cancel() }
}

func (n *Namespace) handleContentionRequest(_ context.Context, _ *rpc.Caller, request *namespacepb.ContentionRequest) (*namespacepb.ContentionReply, error) {
	directory, err := id.IdentityFromBytes(request.Directory)
	requestID, _ := getRequestID(request)
	_, hasRequest := n.forwardedRequests.Load(requestID)
	return &namespacepb.ContentionReply{IsContended: n.batches.isContended(directory), IsAdvancing: hasRequest && n.batches.isAdvancing(directory)}, err
}
