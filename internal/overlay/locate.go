package overlay

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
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

	// rootGracePeriod is how long LocateAtRoots waits for the last root once the others have answered.
	rootGracePeriod = 50 * time.Millisecond
)

// lookup is the state of one batch of keys at one node.
type lookup struct {
	keys       []ID
	isRootOnly bool
	onResolved func() // if not nil, called when every key has an answer with a location

	mu         sync.Mutex
	pointers   [][]pointer
	isAnswered []bool // a root answered, or a node with sufficient locations
	busyHops   []ID   // next hops with a call in flight
}

func newLookup(keys []ID, isRootOnly bool) *lookup {
	return &lookup{keys: keys, isRootOnly: isRootOnly, pointers: make([][]pointer, len(keys)), isAnswered: make([]bool, len(keys))}
}

// listUnresolvedLocked returns the indexes of the keys that lack an answer or a location.
func (l *lookup) listUnresolvedLocked() []int {
	var indexes []int
	for index := range l.keys {
		if !l.isAnswered[index] || countLocations(l.pointers[index]) == 0 {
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
		l.isAnswered[index] = l.isAnswered[index] || isAnswered
	}
	if l.onResolved != nil && len(l.listUnresolvedLocked()) == 0 {
		l.onResolved()
	}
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
	n.locateFromSalt(attemptCtx, state, 0, hedgeDelay)
	if elapsed := time.Since(startTime); ctx.Err() == nil {
		n.locateLatency.Store(int64(latency + (min(elapsed, hedgeDelay)-latency)/32))
	}

	locations := mapSlice(state.pointers, listLocations)
	for index, key := range keys {
		if !state.isAnswered[index] && len(locations[index]) == 0 {
			return nil, newRouteError(attemptCtx, fmt.Sprintf("locate key %s", key))
		}
	}
	return locations, nil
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
	hedgeDone := make(chan struct{})
	hedge := time.AfterFunc(hedgeDelay, func() {
		defer close(hedgeDone)
		n.metrics.hedgedLocates.Inc()
		n.locateFromSalt(ctx, state, salt+1, hedgeDelay)
	})
	n.routeLookup(ctx, state, indexes, salt, excluded)
	if hedge.Stop() {
		n.locateFromSalt(ctx, state, salt+1, hedgeDelay)
	} else {
		<-hedgeDone
	}
}

// LocateAtRoots returns the publishers of key that its reachable roots know. It fails only if no root answered. Once
// two routes have answered with a location, it waits only briefly for the third.
func (n *Node) LocateAtRoots(ctx context.Context, key ID) ([]Location, error) {
	if err := n.waitUntilJoined(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	grace := time.AfterFunc(routeTimeout, cancel)
	defer grace.Stop()
	var mutex sync.Mutex
	var merged []pointer
	answerCount := 0
	runInParallel(listIndexes(saltCount), func(salt int) {
		state := newLookup([]ID{key}, true)
		n.routeLookup(ctx, state, []int{0}, salt, nil)
		mutex.Lock()
		defer mutex.Unlock()
		if state.isAnswered[0] {
			merged = mergePointers(merged, state.pointers[0]...)
			if answerCount++; answerCount == saltCount-1 && countLocations(merged) > 0 {
				grace.Reset(rootGracePeriod + 3*time.Duration(n.locateLatency.Load()))
			}
		}
	})
	if answerCount == 0 {
		return nil, newRouteError(ctx, fmt.Sprintf("locate key %s at its roots", key))
	}
	return listLocations(merged), nil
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
	state.addAnswers(indexes, func(position int) ([]pointer, bool) {
		count := 0 // the pointers are in the order of the keys
		for count < len(pointers) && pointers[count].key == state.keys[indexes[position]] {
			count++
		}
		answer := pointers[:count]
		pointers = pointers[count:]
		return answer, response.IsAnswered[position]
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
	if err := n.acceptRequest(ctx, request.TargetSession); err != nil {
		return nil, err
	}
	ctx, cancel := shortenDeadline(ctx)
	defer cancel()
	state := newLookup(keys, request.IsRootOnly)
	n.routeLookup(ctx, state, listIndexes(len(keys)), int(request.Salt), excluded)
	return &overlaypb.LocateResponse{Pointers: encodePointers(slices.Concat(state.pointers...)), IsAnswered: state.isAnswered}, nil
}
