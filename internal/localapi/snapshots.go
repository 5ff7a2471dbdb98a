package localapi

import (
	"context"
	"path"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() {
	addMethod(localapipb.CreateSnapshotMethod, (*Server).handleCreateSnapshot)
	addMethod(localapipb.OpenSnapshotMethod, (*Server).handleOpenSnapshot)
	addMethod(localapipb.DeleteSnapshotMethod, (*Server).handleDeleteSnapshot)
	addMethod(localapipb.ListSnapshotsMethod, (*Server).handleListSnapshots)
}

func encodeSnapshot(snapshot history.Snapshot) *localapipb.SnapshotInfo {
	info := &localapipb.SnapshotInfo{Name: snapshot.Name, CommitIndex: uint64(snapshot.Index), CreateUnixNano: snapshot.CreateTime.UnixNano(), Author: []byte(snapshot.Author)}
	if snapshot.Path != "/" {
		info.Path = []byte(snapshot.Path)
	}
	if !snapshot.ExpiryTime.IsZero() {
		info.ExpiryUnixSeconds = snapshot.ExpiryTime.Unix()
	}
	return info
}

func (s *Server) handleCreateSnapshot(ctx context.Context, caller *rpc.Caller, request *localapipb.SnapshotRequest) (*localapipb.SnapshotInfo, error) {
	index, err := s.resolveWhenOrNow(ctx, request.When)
	if err != nil {
		return nil, err
	}
	snapshot, err := s.getHistory().CreateSnapshot(ctx, s.getCredentials(ctx, caller), string(request.Name), index)
	return encodeSnapshot(snapshot), err
}

func (s *Server) handleOpenSnapshot(ctx context.Context, caller *rpc.Caller, message *localapipb.OpenSnapshotRequest) (*localapipb.Stream, error) {
	if message.Source == nil {
		return nil, errkind.Invalid.Errorf("the request has no source")
	}
	request, index, err := s.decodeStreamRequest(ctx, caller, message.Source, true)
	if err != nil {
		return nil, err
	}
	return s.openStream(caller, request, 0, index, func(ctx context.Context, sendEvent func(*localapipb.StreamEvent) error) error {
		snapshot, err := s.getHistory().CreatePathSnapshot(ctx, request, string(message.Name), index, time.Duration(message.TimeToLiveNanoseconds))
		if err != nil {
			return err
		}
		return sendEvent(&localapipb.StreamEvent{Snapshot: encodeSnapshot(snapshot)})
	})
}

func (s *Server) handleDeleteSnapshot(ctx context.Context, caller *rpc.Caller, request *localapipb.SnapshotRequest) (*localapipb.Empty, error) {
	return &localapipb.Empty{}, s.getHistory().DeleteSnapshot(ctx, s.getCredentials(ctx, caller), string(request.Name))
}

func (s *Server) handleListSnapshots(ctx context.Context, caller *rpc.Caller, _ *localapipb.Empty) (*localapipb.SnapshotList, error) {
	snapshots, err := s.getHistory().ListSnapshots(ctx, "")
	response, credentials := &localapipb.SnapshotList{}, s.getCredentials(ctx, caller)
	for _, snapshot := range snapshots {
		info := encodeSnapshot(snapshot)
		if len(info.Path) > 0 && !s.canSeePath(ctx, credentials, snapshot) {
			info.Path, info.IsPathHidden = nil, true
		}
		response.Snapshots = append(response.Snapshots, info)
	}
	return response, err
}

// canSeePath reports whether the user has created snapshot, or may list the directory that has its path.
func (s *Server) canSeePath(ctx context.Context, credentials *namespace.Credentials, snapshot history.Snapshot) bool {
	if credentials.IsRoot() || credentials.UID == snapshot.UID {
		return true
	}
	const listAccess = namespace.AccessRead | namespace.AccessExecute
	parent, err := s.Namespace.ResolvePast(ctx, s.Namespace.Tree.At(snapshot.Index), credentials, path.Dir(snapshot.Path), false, listAccess)
	return err == nil && credentials.CheckDirectory(parent.Node, listAccess) == nil
}
