package overlay

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// sufficientLocationCount locations on the path end a lookup before the root. Fewer would leave a reader no
	// second holder to hedge with.
	sufficientLocationCount = 3

	// A lookup tries its next salt after three times the smoothed latency, within these bounds.
	minimumHedgeDelay = 10 * time.Millisecond
	maximumHedgeDelay = 500 * time.Millisecond

	// rootGracePeriod is the least time that LocateManyAtRoots waits for slow roots once others have answered.
	rootGracePeriod = 20 * time.Millisecond
)

// lookup is the state of one batch of keys at one node.
type lookup struct {
	keys       []ID
	isRootOnly bool
	onResolved func() // if not nil, called when every key is resolved
	// recordHops, if not nil, is called when another node has answered as the root of the key at index.
	recordHops func(index int, hopCount uint32)

	mu           sync.Mutex
	pointers     [][]pointer
	answerCounts []int // routes that reached a root, or a node with sufficient locations
	busyHops     []ID  // next hops with a call in flight
}

func newLookup(keys []ID, isRootOnly bool) *lookup {
	return &lookup{keys: keys, isRootOnly: isRootOnly, pointers: make([][]pointer, len(keys)), answerCounts: make([]int, len(keys))}
}

// listUnresolvedLocked returns the indexes of the keys that need an answer from another route.
func (l *lookup) listUnresolvedLocked() []int {
	var indexes []int
	for index, answerCount := range l.answerCounts {
		isResolved := answerCount > 0 && countLocations(l.pointers[index]) > 0 || l.isRootOnly && answerCount > saltCount/2
		if !isResolved {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// addAnswers merges what a node knows of the keys at indexes.
func (l *lookup) addAnswers(indexes []int, getAnswer func(position int) (pointers []pointer, isAnswered bool)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for position, index := range indexes {
		pointers, isAnswered := getAnswer(position)
		l.pointers[index] = mergePointers(l.pointers[index], pointers...)
		if isAnswered {
			l.answerCounts[index]++
		}
	}
	if l.onResolved != nil && len(l.listUnresolvedLocked()) == 0 {
		l.onResolved()
	}
}

// getLocations returns the result once every route has ended.
func (l *lookup) getLocations(ctx context.Context) ([][]Location, error) {
	locations := mapSlice(l.pointers, listLocations)
	for index, key := range l.keys {
		if l.answerCounts[index] == 0 && len(locations[index]) == 0 {
			return nil, newRouteError(ctx, "locate key "+key.String())
		}
	}
	return locations, nil
}

// Locate returns publishers of each key. A node on the path may answer, so the list can be incomplete or stale. The
// next salt is tried at once for a key without locations, and after a short delay for a slow one, avoiding the hops
// that have not answered. Locate fails if, for some key, it found no location and reached no root.
func (n *Node) Locate(ctx context.Context, keys []ID) ([][]Location, error) {
	if err := n.waitUntilJoined(ctx); err != nil {
		return nil, err
	}
	attemptCtx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	state := newLookup(keys, false)
	state.onResolved = cancel
	latency := time.Duration(n.locateLatency.Load())
	hedgeDelay := min(max(3*latency, minimumHedgeDelay), maximumHedgeDelay)
	startTime := time.Now()
	n.locateBudget.RecordRequests(1)
	n.locateFromSalt(attemptCtx, state, 0, hedgeDelay)
	if elapsed := time.Since(startTime); ctx.Err() == nil {
		n.locateLatency.Store(int64(latency + (min(elapsed, hedgeDelay)-latency)/32))
	}

	return state.getLocations(attemptCtx)
}

// locateFromSalt tries salt in the caller's goroutine, and the later salts as hedges or after it.
func (n *Node) locateFromSalt(ctx context.Context, state *lookup, salt int, hedgeDelay time.Duration) {
	state.mu.Lock()
	indexes, excluded := state.listUnresolvedLocked(), slices.Clone(state.busyHops)
	state.mu.Unlock()
	if len(indexes) == 0 || ctx.Err() != nil {
		return
	}
	if salt == saltCount-1 {
		n.routeLookup(ctx, state, indexes, salt, excluded)
		return
	}
	hedgeDone, routeDone := make(chan struct{}), make(chan struct{})
	hedge := time.AfterFunc(hedgeDelay, func() {
		defer close(hedgeDone)
		if n.waitForHedgeBudget(routeDone) {
			n.metrics.hedgedLocates.Inc()
		}
		n.locateFromSalt(ctx, state, salt+1, hedgeDelay)
	})
	n.routeLookup(ctx, state, indexes, salt, excluded)
	close(routeDone)
	if hedge.Stop() {
		n.locateFromSalt(ctx, state, salt+1, hedgeDelay)
	} else {
		<-hedgeDone
	}
}

// waitForHedgeBudget reports false if routeDone is closed before the budget allows a hedge.
func (n *Node) waitForHedgeBudget(routeDone <-chan struct{}) bool {
	for !n.locateBudget.TryRetry() {
		select {
		case <-routeDone:
			return false
		case <-time.After(rpc.RetryRefillInterval):
		}
	}
	return true
}

// LocateAtRoots is LocateManyAtRoots for one key.
func (n *Node) LocateAtRoots(ctx context.Context, key ID) ([]Location, error) {
	locations, err := n.LocateManyAtRoots(ctx, []ID{key})
	if err != nil {
		return nil, err
	}
	return locations[0], nil
}

// LocateManyAtRoots returns, for each key, the union of the publishers that its roots know. Once every key has a
// location from one root or an answer from two, it waits only briefly for the others. It fails if, for some key, no
// root answered.
func (n *Node) LocateManyAtRoots(ctx context.Context, keys []ID) ([][]Location, error) {
	if err := n.waitUntilJoined(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	grace := time.AfterFunc(routeTimeout, cancel)
	defer grace.Stop()
	state := newLookup(keys, true)
	state.recordHops = func(_ int, hopCount uint32) { n.metrics.hopCounts.Observe(float64(hopCount)) }
	startTime := time.Now()
	state.onResolved = sync.OnceFunc(func() { grace.Reset(rootGracePeriod + 2*time.Since(startTime)) })
	goroutine.RunInParallel(listIndexes(saltCount), func(salt int) { n.routeLookup(ctx, state, listIndexes(len(keys)), salt, nil) })
	return state.getLocations(ctx)
}

// routeLookup adds this node's pointers to the keys at indexes, and forwards the keys that need more.
func (n *Node) routeLookup(ctx context.Context, state *lookup, indexes []int, salt int, excluded []ID) {
	now := time.Now()
	if !state.isRootOnly {
		var forwarded []int
		state.addAnswers(indexes, func(position int) ([]pointer, bool) {
			pointers := n.pointers.getPointers(state.keys[indexes[position]], now)
			isSufficient := countLocations(pointers) >= sufficientLocationCount
			if !isSufficient {
				forwarded = append(forwarded, indexes[position])
			}
			return pointers, isSufficient
		})
		indexes = forwarded
	}
	routingKeys := mapSlice(indexes, func(index int) ID { return state.keys[index].addSalt(salt) })
	n.routeKeys(ctx, routingKeys, excluded, func(hop *member, positions []int) error {
		batch := selectIndexes(indexes, positions)
		if hop != n.self {
			return n.forwardLookup(ctx, state, hop, batch, salt, excluded)
		}
		state.addAnswers(batch, func(position int) ([]pointer, bool) {
			return n.pointers.getPointers(state.keys[batch[position]], now), true
		})
		return nil
	})
}

func (n *Node) forwardLookup(ctx context.Context, state *lookup, hop *member, indexes []int, salt int, excluded []ID) error {
	state.mu.Lock()
	state.busyHops = append(state.busyHops, hop.ID)
	state.mu.Unlock()
	request := &overlaypb.LocateRequest{
		TargetSession: hop.session, Keys: mapSlice(indexes, func(index int) []byte { return state.keys[index][:] }),
		Salt: uint32(salt), Excluded: mapSlice(excluded, encodeID), IsRootOnly: state.isRootOnly,
	}
	var response overlaypb.LocateResponse
	err := n.callMember(ctx, hop, locateMethod, request, &response)
	state.mu.Lock()
	busyIndex := slices.Index(state.busyHops, hop.ID)
	state.busyHops = slices.Delete(state.busyHops, busyIndex, busyIndex+1)
	state.mu.Unlock()
	if err != nil {
		return err
	}
	pointers, err := decodePointers(response.Pointers)
	if err != nil {
		return err
	}
	if len(response.IsAnswered) != len(indexes) {
		return errkind.Invalid.Errorf("node %s returned %d answers for %d keys", hop.Name, len(response.IsAnswered), len(indexes))
	}
	for position, hopCount := range response.HopCounts[:min(len(response.HopCounts), len(indexes))] {
		if state.recordHops != nil && response.IsAnswered[position] {
			state.recordHops(indexes[position], hopCount+1)
		}
	}
	pointersByKey := make(map[ID][]pointer, len(indexes))
	for _, received := range pointers {
		pointersByKey[received.key] = append(pointersByKey[received.key], received)
	}
	state.addAnswers(indexes, func(position int) ([]pointer, bool) {
		return pointersByKey[state.keys[indexes[position]]], response.IsAnswered[position]
	})
	return nil
}

func (n *Node) handleLocate(ctx context.Context, _ *rpc.Caller, request *overlaypb.LocateRequest) (*overlaypb.LocateResponse, error) {
	if request.Salt >= saltCount {
		return nil, errkind.Invalid.Errorf("lookup has salt %d, expected less than %d", request.Salt, saltCount)
	}
	keys, err := decodeSlice(request.Keys, decodeID)
	if err != nil {
		return nil, err
	}
	excluded, err := decodeSlice(request.Excluded, decodeID)
	if err != nil {
		return nil, err
	}
	if err := n.acceptRequest(ctx, request.TargetSession, false); err != nil {
		return nil, err
	}
	ctx, cancel := shortenDeadline(ctx)
	defer cancel()
	state := newLookup(keys, request.IsRootOnly)
	var hopCounts []uint32
	if request.IsRootOnly {
		hopCounts = make([]uint32, len(keys))
		state.recordHops = func(index int, hopCount uint32) { hopCounts[index] = hopCount }
	}
	n.routeLookup(ctx, state, listIndexes(len(keys)), int(request.Salt), excluded)
	isAnswered := mapSlice(state.answerCounts, func(answerCount int) bool { return answerCount > 0 })
	return &overlaypb.LocateResponse{Pointers: encodePointers(slices.Concat(state.pointers...)), IsAnswered: isAnswered, HopCounts: hopCounts}, nil
}
