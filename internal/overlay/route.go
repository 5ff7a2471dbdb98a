package overlay

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// routeTimeout limits one attempt to reach the roots of a batch.
	routeTimeout = 10 * time.Second

	// stallInterval is how long a call waits before its target is probed, and the period of later probes.
	stallInterval = 100 * time.Millisecond

	// maxHopAttemptCount limits the next hops that one node tries for a key: every entry of two slots.
	maxHopAttemptCount = 2 * slotSize

	minimumRetryDelay = 50 * time.Millisecond
	maximumRetryDelay = 2 * time.Second
)

// GetNextHop returns the next node on the route to the root of key, or this node if it is the root. It makes no call.
// A leaf without a usable neighbor returns the zero Contact.
func (n *Node) GetNextHop(key ID) (next Contact, isRoot bool) {
	hop := n.table.findNextHop(key, nil)
	if hop == nil {
		return Contact{}, false
	}
	return hop.Contact, hop == n.self
}

// FindRoot returns the root of key. Nodes may disagree on it while a failure is being repaired.
func (n *Node) FindRoot(ctx context.Context, key ID) (Contact, error) {
	if err := n.waitUntilJoined(ctx); err != nil {
		return Contact{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, routeTimeout)
	defer cancel()
	response := n.routeFindRoot(ctx, key, nil)
	if response.Root == nil {
		return Contact{}, newRouteError(ctx, "find the root of key "+key.String())
	}
	n.metrics.hopCounts.Observe(float64(response.HopCount))
	root, err := decodeMember(response.Root)
	if err != nil {
		return Contact{}, err
	}
	return root.Contact, nil
}

func newRouteError(ctx context.Context, action string) error {
	if err := ctx.Err(); err != nil {
		return errkind.Of(err).Errorf("%s: %w", action, err)
	}
	return errkind.Unavailable.Errorf("%s: no overlay route answered", action)
}

// routeFindRoot finds the root of key. With a joiner, that is its surrogate, which admits it.
func (n *Node) routeFindRoot(ctx context.Context, key ID, joiner *member) *overlaypb.FindRootResponse {
	var excluded []ID
	var encodedJoiner *overlaypb.Member
	if joiner != nil {
		excluded, encodedJoiner = []ID{joiner.ID}, joiner.encode()
	}
	result := &overlaypb.FindRootResponse{}
	n.routeKeys(ctx, []ID{key}, excluded, func(hop *member, _ []int) error {
		if hop == n.self {
			result.Root = n.self.encode()
			if joiner != nil {
				return n.admitJoiner(joiner, result)
			}
			return nil
		}
		var response overlaypb.FindRootResponse
		err := n.callMember(ctx, hop, findRootMethod, &overlaypb.FindRootRequest{TargetSession: hop.session, Key: key[:], Joiner: encodedJoiner}, &response)
		result.Root, result.WasJoinerKnown, result.HopCount = response.Root, response.WasJoinerKnown, response.HopCount+1
		return err
	})
	return result
}

func (n *Node) handleFindRoot(ctx context.Context, _ *rpc.Caller, request *overlaypb.FindRootRequest) (*overlaypb.FindRootResponse, error) {
	key, err := decodeID(request.Key)
	if err != nil {
		return nil, err
	}
	var joiner *member
	if request.Joiner != nil {
		if joiner, err = decodeMember(request.Joiner); err != nil {
			return nil, err
		}
	}
	if err := n.acceptRequest(ctx, request.TargetSession, false); err != nil {
		return nil, err
	}
	ctx, cancel := shortenDeadline(ctx)
	defer cancel()
	return n.routeFindRoot(ctx, key, joiner), nil
}

// hopBatch is the indexes of keys that share a next hop.
type hopBatch struct {
	hop     *member
	indexes []int
}

// routeKeys groups keys by next hop, and calls forward for each batch in parallel. The hop is self for the keys whose
// root is this node. When forward fails, its keys are grouped again: a failed hop is suspect by then.
//
// A handler reports the failure of a later hop inside its response, so that only the node next to a failure retries.
func (n *Node) routeKeys(ctx context.Context, keys []ID, excluded []ID, forward func(hop *member, indexes []int) error) {
	var routeIndexes func(indexes []int, attemptCount int)
	routeIndexes = func(indexes []int, attemptCount int) {
		var batches []hopBatch
		for _, index := range indexes {
			hop := n.table.findNextHop(keys[index], excluded)
			if hop == nil {
				continue
			}
			batchIndex := slices.IndexFunc(batches, func(batch hopBatch) bool { return batch.hop == hop && len(batch.indexes) < maxBatchSize })
			if batchIndex < 0 {
				batchIndex, batches = len(batches), append(batches, hopBatch{hop: hop})
			}
			batches[batchIndex].indexes = append(batches[batchIndex].indexes, index)
		}
		goroutine.RunInParallel(batches, func(batch hopBatch) {
			if forward(batch.hop, batch.indexes) != nil && ctx.Err() == nil && attemptCount < maxHopAttemptCount {
				routeIndexes(batch.indexes, attemptCount+1)
			}
		})
	}
	routeIndexes(listIndexes(len(keys)), 1)
}

// callMember calls target, which may in turn wait for later hops. A slow answer therefore says nothing about target:
// the call is abandoned only when target fails a probe. Unless ctx ended, target has been probed when an error returns.
func (n *Node) callMember(ctx context.Context, target *member, method *rpc.Method, request, response rpc.Message) error {
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(stallInterval, func() {
		defer cancel()
		for delay := stallInterval; n.table.isHeardWithin(target, delay) || n.hasReceivedSince(target.Address, time.Now().Add(-delay)) ||
			n.verifyMember(callCtx, target); delay = min(2*delay, time.Second) {
			if !goroutine.Sleep(callCtx, delay) {
				return
			}
		}
	})
	defer watchdog.Stop()
	startTime := time.Now()
	err := n.config.Transport.Call(callCtx, target.Address, method, request, response)
	switch {
	case err == nil:
	case ctx.Err() != nil:
		if !n.hasReceivedSince(target.Address, startTime) {
			n.table.queueProbe(target) // a hedge that wins must not hide a paused hop
		}
	case callCtx.Err() == nil:
		n.verifyMember(ctx, target)
	}
	return err
}

// hasReceivedSince reports whether any data has arrived from address after since, which makes a probe unnecessary.
func (n *Node) hasReceivedSince(address string, since time.Time) bool {
	return n.config.Transport.GetLastReceiveTime(address).After(since)
}

// shortenDeadline leaves a handler the time to return partial results before its caller's deadline.
func shortenDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := routeTimeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = time.Until(deadline) * 7 / 8
	}
	return context.WithTimeout(ctx, timeout)
}

// retryWithBackoff calls attempt until it succeeds, ctx ends or the node closes, and returns its last error.
func (n *Node) retryWithBackoff(ctx context.Context, attempt func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	for delay := minimumRetryDelay; ; delay = min(2*delay, maximumRetryDelay) {
		if err := attempt(ctx); err == nil || !goroutine.Sleep(ctx, goroutine.AddJitter(delay)) {
			return err
		}
	}
}
