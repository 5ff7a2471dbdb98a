package overlay

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Publish returns once three distinct roots of each key have acknowledged it, or every reachable node if there are
// fewer. It retries until ctx ends. Even after an error, the keys stay published until Unpublish. Publishing a key
// again replaces its value.
func (n *Node) Publish(ctx context.Context, publications []Publication) error {
	return n.changePublications(ctx, publications, false)
}

// Unpublish withdraws keys, with the same acknowledgement as Publish.
func (n *Node) Unpublish(ctx context.Context, keys []ID) error {
	return n.changePublications(ctx, mapSlice(keys, func(key ID) Publication { return Publication{Key: key} }), true)
}

func (n *Node) changePublications(ctx context.Context, publications []Publication, isWithdrawn bool) error {
	n.publications.setPublications(publications, isWithdrawn)
	keys := mapSlice(publications, func(publication Publication) ID { return publication.Key })
	err := n.waitUntilJoined(ctx)
	if err == nil {
		err = n.retryWithBackoff(ctx, func(ctx context.Context) error {
			if keys = n.sendPublications(ctx, keys); len(keys) > 0 {
				return newRouteError(ctx, fmt.Sprintf("publish %d of %d keys", len(keys), len(publications)))
			}
			return nil
		})
	}
	if err != nil {
		n.routeSignal.Notify() // the pointer loop takes over
	}
	return err
}

// sendPublications makes one attempt to get keys acknowledged, and returns those that were not.
//
// Where salts share a root, further copies go to the node that would be that salt's root without the roots found so
// far. That is where a lookup arrives when they have failed, so readers need no further salts.
func (n *Node) sendPublications(ctx context.Context, keys []ID) (failedKeys []ID) {
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	var pointers []pointer // saltCount for each key
	for _, unsalted := range n.publications.buildPointers(keys, n.self, time.Now().Add(n.config.RepublishInterval*5/2)) {
		for salt := range uint8(saltCount) {
			unsalted.salt = salt
			pointers = append(pointers, unsalted)
		}
	}
	roots := n.routePointers(ctx, pointers, nil, false)
	hasExtraRoots := make([]bool, len(pointers)/saltCount)
	for salt := 1; salt < saltCount; salt++ {
		collisions := map[[saltCount - 1]ID][]int{} // pointer indexes, by the roots of the earlier salts
		for first := 0; first < len(pointers); first += saltCount {
			earlierRoots := roots[first : first+salt]
			if slices.Contains(earlierRoots, roots[first+salt]) && !slices.Contains(earlierRoots, ID{}) {
				var excluded [saltCount - 1]ID
				copy(excluded[:], earlierRoots)
				collisions[excluded] = append(collisions[excluded], first+salt)
				hasExtraRoots[first/saltCount] = true
			}
		}
		goroutine.RunInParallel(slices.Collect(maps.Keys(collisions)), func(excluded [saltCount - 1]ID) {
			indexes := collisions[excluded]
			if n.table.findNextHop(ID{}, excluded[:salt]) == nil {
				return // the overlay has no further node
			}
			for position, root := range n.routePointers(ctx, selectIndexes(pointers, indexes), excluded[:salt], false) {
				roots[indexes[position]] = root
			}
		})
	}
	for first := 0; first < len(pointers); first += saltCount {
		if slices.Contains(roots[first:first+saltCount], ID{}) {
			failedKeys = append(failedKeys, pointers[first].key)
		} else {
			n.publications.recordAcknowledgement(&pointers[first], hasExtraRoots[first/saltCount])
		}
	}
	return failedKeys
}

// routePointers stores pointers along their routes, or only at the roots if nodes are excluded. It returns the root
// of each, which is zero where none acknowledged.
func (n *Node) routePointers(ctx context.Context, pointers []pointer, excluded []ID, isTransfer bool) []ID {
	roots := make([]ID, len(pointers))
	isOnRoute := len(excluded) == 0
	// Storing precedes choosing the next hop, so that the pointer loop sees every pointer that a later change affects.
	if isOnRoute && !n.pointers.addPointers(pointers, true) {
		return roots
	}
	keys := mapSlice(pointers, func(routed pointer) ID { return routed.getRoutingKey() })
	n.routeKeys(ctx, keys, excluded, func(hop *member, indexes []int) error {
		batch := selectIndexes(pointers, indexes)
		batchRoots, err := n.sendPointers(ctx, hop, batch, excluded, isTransfer)
		for position, root := range batchRoots {
			if roots[indexes[position]] = root; isOnRoute && root != (ID{}) {
				n.pointers.recordNextHop(&batch[position], hop.session)
			}
		}
		return err
	})
	return roots
}

func (n *Node) sendPointers(ctx context.Context, hop *member, batch []pointer, excluded []ID, isTransfer bool) ([]ID, error) {
	if hop == n.self {
		if !n.pointers.addPointers(batch, false) {
			return nil, nil
		}
		return slices.Repeat([]ID{n.self.ID}, len(batch)), nil
	}
	request := &overlaypb.PublishRequest{TargetSession: hop.session, Pointers: encodePointers(batch), Excluded: mapSlice(excluded, encodeID), IsTransfer: isTransfer}
	var response overlaypb.PublishResponse
	if err := n.callMember(ctx, hop, publishMethod, request, &response); err != nil {
		return nil, err
	}
	if len(response.Roots) != len(batch) {
		return nil, errkind.Invalid.Errorf("node %s returned %d roots for %d pointers", hop.Name, len(response.Roots), len(batch))
	}
	return decodeSlice(response.Roots, decodeID)
}

func (n *Node) handlePublish(ctx context.Context, _ *rpc.Caller, request *overlaypb.PublishRequest) (*overlaypb.PublishResponse, error) {
	pointers, err := decodePointers(request.Pointers)
	if err != nil {
		return nil, err
	}
	excluded, err := decodeSlice(request.Excluded, decodeID)
	if err != nil {
		return nil, err
	}
	if err := n.acceptRequest(ctx, request.TargetSession, request.IsTransfer); err != nil {
		return nil, err
	}
	ctx, cancel := shortenDeadline(ctx)
	defer cancel()
	return &overlaypb.PublishResponse{Roots: mapSlice(n.routePointers(ctx, pointers, excluded, request.IsTransfer), encodeID)}, nil
}

// transferPointers sends the pointers whose next hop changed along their new routes, and reports whether all arrived.
// Copies on the old route expire.
func (n *Node) transferPointers(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	misrouted := n.pointers.listMisrouted(n.table)
	n.metrics.movedPointers.Add(float64(len(misrouted)))
	return !slices.Contains(n.routePointers(ctx, misrouted, nil, true), ID{})
}

// runPointerLoop moves pointers when routes change, republishes periodically, and retries what failed.
func (n *Node) runPointerLoop() {
	nextRepublishTime := time.Now().Add(goroutine.AddJitter(n.config.RepublishInterval))
	timeout := time.Until(nextRepublishTime)
	for n.routeSignal.WaitWithTimeout(n.ctx, timeout) && !n.isRefusing.Load() {
		isRepublishDue := !time.Now().Before(nextRepublishTime)
		if isRepublishDue {
			nextRepublishTime = time.Now().Add(goroutine.AddJitter(n.config.RepublishInterval))
		}
		isTransferred := n.transferPointers(n.ctx)
		keys := n.publications.renewKeys(func(state publicationState) bool { return isRepublishDue || state.hasExtraRoots })
		isPublished := len(n.sendPublications(n.ctx, keys)) == 0
		goroutine.Sleep(n.ctx, roundInterval)
		if timeout = time.Until(nextRepublishTime); !isTransferred || !isPublished {
			timeout = min(timeout, goroutine.AddJitter(maximumRetryDelay))
		}
	}
}
