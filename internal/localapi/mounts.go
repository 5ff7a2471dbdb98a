package localapi

import (
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() {
	addMethod(localapipb.MountPinnedMethod, (*Server).handleMountPinned)
	addMethod(localapipb.UnmountPinnedMethod, (*Server).handleUnmountPinned)
}

func (s *Server) handleMountPinned(ctx context.Context, caller *rpc.Caller, request *localapipb.MountPinnedRequest) (*localapipb.MountPinnedResponse, error) {
	// Reading the root refuses an index that is in the future or past retention.
	snapshot, _, err := s.pinTarget(ctx, caller, &localapipb.Target{Path: []byte("/"), When: request.When}, 0)
	if err != nil {
		return nil, err
	}
	index := snapshot.GetIndex()
	if snapshot.IsLagging() {
		return nil, errkind.Unavailable.Errorf("this peer has seen commits that no reachable ring member has; mount the older tree at @%d", index)
	}
	return &localapipb.MountPinnedResponse{CommitIndex: uint64(index)}, s.PinnedMounts.Mount(string(request.Directory), index, caller.UID)
}

func (s *Server) handleUnmountPinned(_ context.Context, caller *rpc.Caller, request *localapipb.UnmountPinnedRequest) (*localapipb.Empty, error) {
	return &localapipb.Empty{}, s.PinnedMounts.Unmount(string(request.Directory), caller.UID)
}
