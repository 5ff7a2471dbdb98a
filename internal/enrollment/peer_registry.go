package enrollment

import (
	"context"

	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/rpc"
)

const lostPrefix = "lost-peer/" // followed by the peer's name

// PeerRegistry implements replication.PeerRegistry with ring records. Each method needs a ring majority.
type PeerRegistry struct {
	Ring pointer.Ring
}

// ListPeerNames returns the enrolled peers that are not marked as lost, in name order.
func (r PeerRegistry) ListPeerNames(ctx context.Context) (names []string, err error) {
	nodes, err := listNodeRecords(ctx, r.Ring, false)
	if err != nil {
		return nil, err
	}
	marks, err := r.Ring.ListRecords(ctx, lostPrefix, false)
	if err != nil {
		return nil, err
	}
	isMarked := map[string]bool{}
	for _, mark := range marks {
		isMarked[mark.Key] = true
	}
	for _, node := range nodes {
		if node.Role == rpc.RolePeer && !isMarked[lostPrefix+node.Name] {
			names = append(names, node.Name)
		}
	}
	return names, nil
}

// MarkLost marks the named peers as lost.
func (r PeerRegistry) MarkLost(ctx context.Context, names []string) error {
	return r.writeMarks(ctx, pointer.PutRecord, names)
}

// UnmarkLost commits nothing unless the named peer is marked.
func (r PeerRegistry) UnmarkLost(ctx context.Context, name string) error {
	marks, err := r.Ring.ReadRecords(ctx, []string{lostPrefix + name})
	if err != nil || marks[0].Revision == 0 {
		return err
	}
	return r.writeMarks(ctx, pointer.DeleteRecord, []string{name})
}

func (r PeerRegistry) writeMarks(ctx context.Context, action pointer.RecordAction, names []string) error {
	writes := make([]pointer.RecordWrite, len(names))
	for index, name := range names {
		writes[index] = pointer.RecordWrite{Action: action, Key: lostPrefix + name, ExpectedRevision: pointer.AnyRevision}
	}
	_, err := r.Ring.Commit(ctx, &pointer.Transaction{RecordWrites: writes})
	return err
}
