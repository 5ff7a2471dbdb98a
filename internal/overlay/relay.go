package overlay

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const maxRelayedRequestSize = 1 << 20

// AllowRelay lets this node relay calls of methods for other nodes. The methods must be idempotent, because a call is
// repeated when a hop fails, and their handlers see the last hop as the caller.
func (n *Node) AllowRelay(methods ...*rpc.Method) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, method := range methods {
		n.mu.relayedMethods[uint32(method.ID)] = method
	}
}

// RelayCall calls the node with the ID destination over the connections that the routing tables keep open, in about log16
// of the number of nodes in hops. Unless isRelayed is set, the caller must call directly: destination is in this node's
// table, request is too large, or no route of nodes that can relay leads to destination.
func (n *Node) RelayCall(ctx context.Context, destination ID, method *rpc.Method, request, response rpc.Message) (isRelayed bool, err error) {
	size := request.SizeVT()
	if size > maxRelayedRequestSize || n.table.findMember(destination) != nil {
		return false, nil
	}
	payload := make([]byte, size)
	if _, err := request.MarshalToSizedBufferVT(payload); err != nil {
		return true, err
	}
	switch result, err := n.forwardRelay(ctx, destination, method, payload); {
	case err != nil:
		return true, err
	case result.HasNoRoute:
		return false, nil
	case result.ErrorKind != uint32(errkind.None):
		return true, errkind.Kind(result.ErrorKind).Errorf("%s", result.Payload)
	default:
		return true, rpc.Decode(method, result.Payload, response)
	}
}

// forwardRelay makes the call if destination is in the table, and else passes it to the next hop. The table is checked
// on each attempt, because destination may have replaced the hop that failed.
func (n *Node) forwardRelay(ctx context.Context, destination ID, method *rpc.Method, payload []byte) (*overlaypb.RelayResponse, error) {
	result, err := &overlaypb.RelayResponse{HasNoRoute: true}, error(nil)
	n.routeKeys(ctx, []ID{destination}, nil, func(hop *member, _ []int) error {
		if neighbor := n.table.findMember(destination); neighbor != nil {
			result = &overlaypb.RelayResponse{}
			err = n.config.Transport.Call(ctx, neighbor.Address, method, (*encodedMessage)(&payload), (*encodedMessage)(&result.Payload))
			return nil
		}
		if hop == n.self {
			err = nil // No route is left, so the caller calls directly.
			return nil
		}
		request := &overlaypb.RelayRequest{TargetSession: hop.session, Destination: destination[:], MethodId: uint32(method.ID), Payload: payload}
		response := &overlaypb.RelayResponse{}
		switch err = n.callMember(ctx, hop, relayMethod, request, response); {
		case err == nil:
			result = response
		case errors.Is(err, errkind.Unavailable) && !errors.Is(err, rpc.ErrTransport):
			err = nil // hop lacks the method, or has restarted
		}
		return err
	})
	return result, err
}

func (n *Node) handleRelay(ctx context.Context, _ *rpc.Caller, request *overlaypb.RelayRequest) (*overlaypb.RelayResponse, error) {
	destination, err := decodeID(request.Destination)
	if err != nil {
		return nil, err
	}
	if err := n.acceptRequest(ctx, request.TargetSession, false); err != nil {
		return nil, err
	}
	n.mu.Lock()
	method := n.mu.relayedMethods[request.MethodId]
	n.mu.Unlock()
	if method == nil {
		return &overlaypb.RelayResponse{HasNoRoute: true}, nil
	}
	ctx, cancel := shortenDeadline(ctx)
	defer cancel()
	response, err := n.forwardRelay(ctx, destination, method, request.Payload)
	if err != nil {
		return &overlaypb.RelayResponse{ErrorKind: uint32(errkind.Of(err)), Payload: []byte(err.Error())}, nil
	}
	return response, nil
}

// encodedMessage is an rpc.Message that passes through a relay without being decoded.
type encodedMessage []byte

func (m *encodedMessage) SizeVT() int { return len(*m) }

func (m *encodedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	return copy(buffer[len(buffer)-len(*m):], *m), nil
}

func (m *encodedMessage) UnmarshalVT(data []byte) error {
	*m = append((*m)[:0], data...)
	return nil
}

func (m *encodedMessage) UnmarshalVTUnsafe(data []byte) error { return m.UnmarshalVT(data) }
