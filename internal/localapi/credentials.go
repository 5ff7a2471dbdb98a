package localapi

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// maxPathConditions bounds the path walks that a RequestHeader adds.
const maxPathConditions = 64

type pathConditionsKey struct{}

// addRequestHeader returns ctx with the RequestHeader of request, for getCredentials.
func addRequestHeader(ctx context.Context, request rpc.Message) (context.Context, error) {
	var header localapipb.RequestHeader
	if err := header.UnmarshalVT(request.(proto.Message).ProtoReflect().GetUnknown()); err != nil || len(header.PathConditions) > maxPathConditions {
		return nil, errkind.Invalid.Errorf("the request header is malformed, or has more than %d path conditions", maxPathConditions)
	} else if len(header.PathConditions) == 0 {
		return ctx, nil
	}
	return context.WithValue(ctx, pathConditionsKey{}, sliceutil.Map(header.PathConditions, func(condition *localapipb.PathCondition) namespace.PathCondition {
		return namespace.PathCondition{Path: string(condition.Path), InodeNumber: condition.InodeNumber}
	})), nil
}

func (s *Server) getCredentials(ctx context.Context, caller *rpc.Caller) *namespace.Credentials {
	credentials := namespace.NewCredentials(caller.UID, caller.GID, caller.Groups)
	credentials.PathConditions, _ = ctx.Value(pathConditionsKey{}).([]namespace.PathCondition)
	return credentials
}

// requireAdministrator fails unless the caller is root or the peer's own user.
func requireAdministrator(caller *rpc.Caller) error {
	if !namespace.IsAdministrator(caller.UID) {
		return errkind.NotPermitted.Errorf("uid %d may not administer the cluster: only root and the user that runs the peer may", caller.UID)
	}
	return nil
}
