package localapi

import (
	"context"

	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() {
	addMethod(localapipb.CreateSnapshotMethod, (*Server).handleCreateSnapshot)
	addMethod(localapipb.DeleteSnapshotMethod, (*Server).handleDeleteSnapshot)
	addMethod(localapipb.ListSnapshotsMethod, (*Server).handleListSnapshots)
}

func encodeSnapshot(snapshot history.Snapshot) *localapipb.SnapshotInfo {
	return &localapipb.SnapshotInfo{Name: snapshot.Name, CommitIndex: uint64(snapshot.Index), CreateUnixNano: snapshot.CreateTime.UnixNano(), Author: []byte(snapshot.Author)}
}

func (s *Server) handleCreateSnapshot(ctx context.Context, caller *rpc.Caller, request *localapipb.SnapshotRequest) (*localapipb.SnapshotInfo, error) {
	index, err := s.resolveWhenOrNow(ctx, request.When)
	if err != nil {
		return nil, err
	}
	snapshot, err := s.getHistory().CreateSnapshot(ctx, s.getCredentials(ctx, caller), string(request.Name), index)
	return encodeSnapshot(snapshot), err
}

func (s *Server) handleDeleteSnapshot(ctx context.Context, caller *rpc.Caller, request *localapipb.SnapshotRequest) (*localapipb.Empty, error) {
	return &localapipb.Empty{}, s.getHistory().DeleteSnapshot(ctx, s.getCredentials(ctx, caller), string(request.Name))
}

func (s *Server) handleListSnapshots(ctx context.Context, _ *rpc.Caller, _ *localapipb.Empty) (*localapipb.SnapshotList, error) {
	snapshots, err := s.getHistory().ListSnapshots(ctx, "")
	response := &localapipb.SnapshotList{}
	for _, snapshot := range snapshots {
		response.Snapshots = append(response.Snapshots, encodeSnapshot(snapshot))
	}
	return response, err
}
