package overlay

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// MaxMulticastPayloadSize limits the payload of a multicast, in bytes.
	MaxMulticastPayloadSize = 256 << 10

	// multicastTimeout applies when the caller sets no deadline.
	multicastTimeout = 30 * time.Second
)

// MulticastHandler answers a multicast at one node. A nil or empty reply means that it has nothing to report. It may
// run more than once for one multicast, when a delegate fails.
type MulticastHandler = func(ctx context.Context, payload []byte) (reply []byte)

// Reply is one node's answer to a multicast.
type Reply struct {
	Contact Contact
	Payload []byte
}

// MulticastResult is the acknowledgement of a multicast.
type MulticastResult struct {
	Replies      []Reply
	ReachedCount int
	// IsComplete is false if some node was missed that has not been declared dead.
	IsComplete bool
}

// subtree is the nodes that share prefixLength digits with the delegates.
type subtree struct {
	prefixLength int
	delegates    []*member
}

// HandleMulticast sets the handler of topic. A node without one acknowledges the multicast and does not reply.
func (n *Node) HandleMulticast(topic string, handler MulticastHandler) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.mu.multicastHandlers[topic] = handler
}

// Multicast delivers payload to every reachable node other than the leaves, this one included, and collects the replies. When ctx ends, it
// returns what has arrived as an incomplete result.
func (n *Node) Multicast(ctx context.Context, topic string, payload []byte) (MulticastResult, error) {
	if len(payload) > MaxMulticastPayloadSize {
		return MulticastResult{}, errkind.TooLarge.Errorf("multicast payload has %d bytes, the limit is %d", len(payload), MaxMulticastPayloadSize)
	}
	if err := n.waitUntilJoined(ctx); err != nil {
		return MulticastResult{}, err
	}
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, multicastTimeout)
		defer cancel()
	}
	var total *overlaypb.MulticastResponse
	var err error
	if !n.config.IsLeaf {
		total = n.multicastToSubtree(ctx, 0, topic, payload)
	} else if total, err = n.multicastFromLeaf(ctx, topic, payload); err != nil {
		return MulticastResult{}, err
	}

	// In a partial partition, this node may reach delegates that the node responsible for them cannot.
	unreached, err := decodeSlice(total.Unreached, decodeSubtree)
	if err != nil {
		return MulticastResult{}, err
	}
	total.Unreached = nil
	collectResponses(total, unreached, func(target subtree) *overlaypb.MulticastResponse {
		for _, delegate := range target.delegates {
			if response, err := n.delegateMulticast(ctx, delegate, target.prefixLength, topic, payload); err == nil {
				return response
			}
		}
		return target.reportUnreached()
	})

	replies, err := decodeSlice(total.Replies, func(reply *overlaypb.MulticastReply) (Reply, error) {
		sender, err := decodeMember(reply.Member)
		if err != nil {
			return Reply{}, err
		}
		return Reply{sender.Contact, reply.Payload}, nil
	})
	return MulticastResult{Replies: replies, ReachedCount: int(total.ReachedCount), IsComplete: len(total.Unreached) == 0}, err
}

func decodeSubtree(message *overlaypb.Subtree) (subtree, error) {
	delegates, err := decodeSlice(message.Delegates, decodeMember)
	return subtree{int(message.PrefixLength), delegates}, err
}

func (s subtree) reportUnreached() *overlaypb.MulticastResponse {
	unreached := &overlaypb.Subtree{PrefixLength: uint32(s.prefixLength), Delegates: mapSlice(s.delegates, (*member).encode)}
	return &overlaypb.MulticastResponse{Unreached: []*overlaypb.Subtree{unreached}}
}

// collectResponses calls send for each target in parallel, and adds the responses to total.
func collectResponses(total *overlaypb.MulticastResponse, targets []subtree, send func(subtree) *overlaypb.MulticastResponse) {
	var mutex sync.Mutex
	goroutine.RunInParallel(targets, func(target subtree) {
		response := send(target)
		mutex.Lock()
		defer mutex.Unlock()
		total.Replies = append(total.Replies, response.Replies...)
		total.Unreached = append(total.Unreached, response.Unreached...)
		total.ReachedCount += response.ReachedCount
	})
}

// multicastToSubtree covers the nodes that share prefixLength digits with this one: itself, and through one delegate
// each, the slots of that level and all deeper ones.
func (n *Node) multicastToSubtree(ctx context.Context, prefixLength int, topic string, payload []byte) *overlaypb.MulticastResponse {
	total := &overlaypb.MulticastResponse{}
	collectResponses(total, append(n.table.listSubtrees(prefixLength), subtree{}), func(target subtree) *overlaypb.MulticastResponse {
		if target.delegates == nil {
			return n.deliverMulticast(ctx, topic, payload)
		}
		return n.multicastToSlot(ctx, target, topic, payload)
	})
	return total
}

func (n *Node) deliverMulticast(ctx context.Context, topic string, payload []byte) *overlaypb.MulticastResponse {
	n.mu.Lock()
	handler := n.mu.multicastHandlers[topic]
	n.mu.Unlock()
	response := &overlaypb.MulticastResponse{ReachedCount: 1}
	if handler != nil {
		if reply := handler(ctx, payload); len(reply) > 0 {
			response.Replies = []*overlaypb.MulticastReply{{Member: n.self.encode(), Payload: reply}}
		}
	}
	return response
}

// multicastToSlot tries the usable entries of a slot, and then the live nodes that others know for it.
func (n *Node) multicastToSlot(ctx context.Context, target subtree, topic string, payload []byte) *overlaypb.MulticastResponse {
	var failed []ID
	for ctx.Err() == nil && len(failed) < slotSize {
		delegate := n.table.findUsableInSlot(target.delegates[0].ID, failed)
		if delegate == nil {
			break
		}
		if response, err := n.delegateMulticast(ctx, delegate, target.prefixLength, topic, payload); err == nil {
			return response
		}
		failed = append(failed, delegate.ID)
	}
	if topic == joinTopic { // a joiner contacts the missed nodes itself
		return target.reportUnreached()
	}
	if delegate := n.refillSlot(ctx, target, append(failed, n.table.listSuspects()...)); delegate != nil {
		if response, err := n.delegateMulticast(ctx, delegate, target.prefixLength, topic, payload); err == nil {
			return response
		}
	}
	return target.reportUnreached()
}

// refillSlot asks the neighbors that have the same slot for all nodes that they know in target. It returns the first
// of those that answers a probe and is not excluded, or nil.
func (n *Node) refillSlot(ctx context.Context, target subtree, excluded []ID) *member {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	slotIndex := getSlotIndex(n.self.ID, target.delegates[0].ID)
	var found atomic.Pointer[member]
	goroutine.RunInParallel(n.table.listPrimaries(target.prefixLength-1), func(neighbor *member) {
		candidates, _ := n.exchangeWith(ctx, neighbor, &overlaypb.ProbeRequest{FailedSlot: uint32(slotIndex + 1)})
		goroutine.RunInParallel(candidates, func(candidate *member) {
			isEligible := countSharedDigits(candidate.ID, target.delegates[0].ID) >= target.prefixLength && !slices.Contains(excluded, candidate.ID)
			if isEligible && n.verifyMember(ctx, candidate) {
				found.Store(candidate)
				cancel()
			}
		})
	})
	return found.Load()
}

func (n *Node) delegateMulticast(ctx context.Context, delegate *member, prefixLength int, topic string, payload []byte) (*overlaypb.MulticastResponse, error) {
	request := &overlaypb.MulticastRequest{TargetSession: delegate.session, PrefixLength: uint32(prefixLength), Topic: topic, Payload: payload}
	var response overlaypb.MulticastResponse
	return &response, n.callMember(ctx, delegate, multicastMethod, request, &response)
}

func (n *Node) handleMulticast(ctx context.Context, _ *rpc.Caller, request *overlaypb.MulticastRequest) (*overlaypb.MulticastResponse, error) {
	if request.PrefixLength > uint32(digitCount) {
		return nil, errkind.Invalid.Errorf("multicast has prefix length %d, the limit is %d", request.PrefixLength, digitCount)
	}
	if err := n.acceptRequest(ctx, request.TargetSession, request.Topic == joinTopic); err != nil {
		return nil, err
	}
	ctx, cancel := shortenDeadline(ctx)
	defer cancel()
	return n.multicastToSubtree(ctx, int(request.PrefixLength), request.Topic, request.Payload), nil
}
