package overlay

import (
	"context"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// leaveReplacementCount is the number of nodes that a leaving node suggests in its place.
const leaveReplacementCount = 8

// Leave withdraws this node's publications and tells its neighbors, which send the pointers that passed through it
// along their new routes. The node then refuses requests, and cannot join again. Call Close afterwards.
func (n *Node) Leave(ctx context.Context) error {
	if !n.isJoined() || n.config.IsLeaf {
		return nil
	}
	err := n.Unpublish(ctx, n.publications.listKeys())
	n.isRefusing.Store(true)
	neighbors := n.table.listNeighbors(maxBackpointerAge)
	replacements := selectClosest(n.table.listNeighbors(suggestedBackpointerAge), n.self.ID, leaveReplacementCount)
	request := &overlaypb.LeaveRequest{Sender: n.self.encode(), Replacements: mapSlice(replacements, (*member).encode)}
	ctx, cancel := context.WithTimeout(ctx, initialProbeTimeout)
	defer cancel()
	goroutine.RunInParallel(neighbors, func(neighbor *member) {
		// A neighbor that misses the notice detects the departure by probing.
		_ = n.config.Transport.Call(ctx, neighbor.Address, leaveMethod, request, &overlaypb.LeaveResponse{})
	})
	return err
}

func (n *Node) handleLeave(_ context.Context, _ *rpc.Caller, request *overlaypb.LeaveRequest) (*overlaypb.LeaveResponse, error) {
	sender, err := decodeMember(request.Sender)
	if err != nil {
		return nil, err
	}
	replacements, err := decodeSlice(request.Replacements, decodeMember)
	if err != nil {
		return nil, err
	}
	n.table.removeMember(sender)
	n.table.addSuggestions(replacements, false)
	return &overlaypb.LeaveResponse{}, nil
}
