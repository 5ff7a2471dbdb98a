package localapi

import (
	"bytes"
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/version"
)

func init() { addMethod(localapipb.RemoveMethod, (*Server).handleRemove) }

func (s *Server) handleRemove(ctx context.Context, caller *rpc.Caller, request *localapipb.RemoveRequest) (*localapipb.RemoveResponse, error) {
	s.recordActivity(activity.Change, request.Path, 0)
	location, err := requireExisting(s.resolveEntry(ctx, caller, request.Path))
	if len(request.Identity) > 0 && (err == nil || errors.Is(err, errkind.NotFound)) && !bytes.Equal(request.Identity, location.Node.Identity[:]) {
		err = bulk.ErrDirectoryMoved
	}
	credentials := s.getCredentials(ctx, caller)
	switch {
	case err != nil:
	case !location.Node.IsDirectory() && location.Node.Root.Kind != version.KindSymlink && bytes.HasSuffix(request.Path, []byte("/")):
		err = errkind.NotDirectory
	case !location.Node.IsDirectory():
		_, err = s.Namespace.Unlink(ctx, credentials, getEntry(location))
	case !request.IsRecursive:
		_, err = s.Namespace.RemoveDirectory(ctx, credentials, getEntry(location))
	default:
		removedCount, isComplete, err := bulk.RemoveSubtree(ctx, s.Namespace, credentials, getEntry(location), location.Node.Identity)
		return &localapipb.RemoveResponse{RemovedCount: removedCount, HasMore: !isComplete, Identity: location.Node.Identity[:]}, err
	}
	return &localapipb.RemoveResponse{RemovedCount: 1}, err
}
