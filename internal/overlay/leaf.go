package overlay

import (
	"context"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// A leaf has a routing table, and is in no other node's. It starts routes and multicasts, but is never a hop, a root or a
// publisher, so its arrival and departure change no state in the overlay. See journal/peers-without-storage.md.

// LeafTimeout is how long MulticastToLeaves waits for the first answer of a leaf.
const LeafTimeout = 3 * time.Second

// IsLeaf reports Config.IsLeaf.
func (n *Node) IsLeaf() bool { return n.config.IsLeaf }

// attachLeaf fills the table of a leaf from that of gateway. Any node can continue a route, so one entry suffices.
func (n *Node) attachLeaf(ctx context.Context, gateway *member) error {
	_, err := n.exchangeWith(ctx, gateway, &overlaypb.ProbeRequest{})
	return err
}

// suggestToLeaf returns the nodes that would improve the table of the leaf that sent request, and records nothing.
func (n *Node) suggestToLeaf(request *overlaypb.ProbeRequest) ([]*overlaypb.Member, error) {
	leafID, err := decodeID(request.LeafId)
	if err != nil || leafID == n.self.ID {
		return nil, err
	}
	suspects, err := decodeSlice(request.Suspects, decodeID)
	return mapSlice(n.table.findSuggestions(&tableSummary{leafID, request.SlotCounts, suspects}), (*member).encode), err
}

// multicastFromLeaf has one neighbor cover the whole overlay.
func (n *Node) multicastFromLeaf(ctx context.Context, topic string, payload []byte) (*overlaypb.MulticastResponse, error) {
	for _, delegate := range selectRandom(n.table.listPrimaries(0), maxHopAttemptCount) {
		if response, err := n.delegateMulticast(ctx, delegate, 0, topic, payload); err == nil {
			return response, nil
		}
	}
	return nil, newRouteError(ctx, "multicast "+topic)
}

// MulticastToLeaves delivers payload to each of Config.ListLeaves directly, and collects the replies. ReachedCount counts
// those that answered within LeafTimeout. IsComplete is false if one of them failed later, or if the listing failed.
func (n *Node) MulticastToLeaves(ctx context.Context, topic string, payload []byte) MulticastResult {
	if n.config.ListLeaves == nil {
		return MulticastResult{IsComplete: true}
	}
	listContext, cancel := context.WithTimeout(ctx, LeafTimeout)
	leaves, err := n.config.ListLeaves(listContext)
	cancel()
	result := MulticastResult{IsComplete: err == nil}
	var mutex sync.Mutex
	goroutine.RunInParallel(leaves, func(leaf Contact) {
		var response overlaypb.LeafResponse
		probeContext, cancel := context.WithTimeout(ctx, LeafTimeout)
		defer cancel()
		if n.config.Transport.Call(probeContext, leaf.Address, callLeafMethod, &overlaypb.LeafRequest{LeafId: leaf.ID[:]}, &response) != nil {
			return
		}
		err := n.config.Transport.Call(ctx, leaf.Address, callLeafMethod, &overlaypb.LeafRequest{LeafId: leaf.ID[:], Topic: topic, Payload: payload}, &response)
		mutex.Lock()
		defer mutex.Unlock()
		result.ReachedCount, result.IsComplete = result.ReachedCount+1, result.IsComplete && err == nil
		if err == nil && len(response.Payload) > 0 {
			result.Replies = append(result.Replies, Reply{leaf, response.Payload})
		}
	})
	return result
}

// MulticastToAll runs Multicast and MulticastToLeaves in parallel, and merges their results.
func (n *Node) MulticastToAll(ctx context.Context, topic string, payload []byte) (MulticastResult, error) {
	leafResults := make(chan MulticastResult, 1)
	go func() { leafResults <- n.MulticastToLeaves(ctx, topic, payload) }()
	result, err := n.Multicast(ctx, topic, payload)
	leaves := <-leafResults
	return MulticastResult{append(result.Replies, leaves.Replies...), result.ReachedCount + leaves.ReachedCount, result.IsComplete && leaves.IsComplete}, err
}

func (n *Node) handleLeafCall(ctx context.Context, _ *rpc.Caller, request *overlaypb.LeafRequest) (*overlaypb.LeafResponse, error) {
	if leafID, err := decodeID(request.LeafId); err != nil || leafID != n.self.ID || !n.config.IsLeaf {
		return nil, errkind.Unavailable.Errorf("node %s is not the leaf with ID %x", n.self.Name, request.LeafId)
	}
	response := &overlaypb.LeafResponse{}
	for _, reply := range n.deliverMulticast(ctx, request.Topic, request.Payload).Replies {
		response.Payload = reply.Payload
	}
	return response, nil
}
