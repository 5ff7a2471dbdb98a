package localapi

import (
	"context"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() { addMethod(localapipb.RemoveMethod, (*Server).handleRemove) }

func (s *Server) handleRemove(ctx context.Context, caller *rpc.Caller, request *localapipb.RemoveRequest) (*localapipb.RemoveResponse, error) {
	s.recordActivity(activity.Change, request.Path, 0)
	location, err := requireExisting(s.resolveEntry(ctx, caller, request.Path))
	credentials := s.getCredentials(caller)
	switch {
	case err != nil:
	case !location.Node.IsDirectory():
		_, err = s.Namespace.Unlink(ctx, credentials, getEntry(location))
	case !request.IsRecursive:
		_, err = s.Namespace.RemoveDirectory(ctx, credentials, getEntry(location))
	default:
		removedCount, isComplete, err := bulk.RemoveSubtree(ctx, s.Namespace, credentials, getEntry(location))
		return &localapipb.RemoveResponse{RemovedCount: removedCount, HasMore: !isComplete}, err
	}
	return &localapipb.RemoveResponse{RemovedCount: 1}, err
}
