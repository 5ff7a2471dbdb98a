package namespace

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/pointer"
)

// An owner's replies describe its machine, and an origin on a much faster one offers to replace it. See journal/frame-steps.md.

const (
	// An origin offers, once in offerInterval, to replace an owner that loses minStolenShare of its CPU time to a hypervisor, or
	// whose calls of the leader take minSlowLatency. Either must be slownessFactor times the origin's own.
	minStolenShare, minSlowLatency = 0.35, 30 * time.Millisecond
	slownessFactor                 = 4
	offerInterval                  = time.Second
)

// claimLatencies has the durations of an owner's last renewals. It is safe for concurrent use.
type claimLatencies struct {
	mutex  sync.Mutex
	newest [3]time.Duration
}

func (l *claimLatencies) reset() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	clear(l.newest[:])
}

// record ignores a claim that has failed, as all do while the ring has no leader.
func (l *claimLatencies) record(latency time.Duration, isAnswered bool) {
	if !isAnswered {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.newest = [...]time.Duration{latency, l.newest[0], l.newest[1]}
}

func (l *claimLatencies) getMedian() time.Duration {
	l.mutex.Lock()
	sorted := l.newest
	l.mutex.Unlock()
	slices.Sort(sorted[:])
	return sorted[1]
}

// measureClaim returns how long claim has taken, and whether the leader has answered it.
func (n *Namespace) measureClaim(claim pointer.DirectoryClaim) (latency time.Duration, isAnswered bool) {
	ctx, cancel := context.WithTimeout(n.lifetime, forwardTimeout)
	defer cancel()
	startTime := time.Now()
	_, err := n.Tree.Ring.ClaimDirectory(ctx, claim)
	return time.Since(startTime), err == nil
}

// offerToReplace follows a reply of the owner at address. The leader takes the first offer for an owner that is not new.
func (n *Namespace) offerToReplace(directory id.Identity, address string, reply *namespacepb.OperationReply) {
	isStarved := reply.StolenShare >= minStolenShare && reply.StolenShare >= slownessFactor*n.GetStolenShare()
	ownersLatency := time.Duration(reply.RingLatencyNanoseconds)
	if !isStarved && (ownersLatency < minSlowLatency || n.GetStolenShare() >= minStolenShare) || n.Overlay.IsLeaf() || n.GetLoad() > 1 {
		return
	}
	if now, dueTime := time.Now(), n.nextOfferTime.Load(); now.UnixNano() >= dueTime && n.nextOfferTime.CompareAndSwap(dueTime, now.Add(offerInterval).UnixNano()) {
		go func() {
			claim := pointer.DirectoryClaim{Directory: directory, Load: n.GetLoad()}
			if !isStarved {
				if latency, isAnswered := n.measureClaim(claim); !isAnswered || slownessFactor*latency > ownersLatency {
					return
				}
			}
			claim.SlowerOwner = address
			n.measureClaim(claim)
		}()
	}
}
