package localapi

import (
	"cmp"
	"context"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/quota/quotapb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() {
	addMethod(localapipb.SetQuotaMethod, (*Server).handleSetQuota)
	addMethod(localapipb.RemoveQuotaMethod, (*Server).handleRemoveQuota)
	addMethod(localapipb.ListQuotasMethod, (*Server).handleListQuotas)
	addMethod(localapipb.GetDiskUsageMethod, (*Server).handleGetDiskUsage)
}

func (s *Server) handleSetQuota(ctx context.Context, caller *rpc.Caller, request *localapipb.QuotaRequest) (*quotapb.QuotaStatus, error) {
	if err := cmp.Or(requireAdministrator(caller), checkWritablePath(request.Path), s.CheckUpgraded(ctx)); err != nil {
		return nil, err
	}
	return s.Quotas.SetQuota(ctx, s.getCredentials(ctx, caller), string(request.Path), request.LimitBytes)
}

func (s *Server) handleRemoveQuota(ctx context.Context, caller *rpc.Caller, request *localapipb.QuotaRequest) (*localapipb.Empty, error) {
	if err := cmp.Or(requireAdministrator(caller), checkWritablePath(request.Path)); err != nil {
		return nil, err
	}
	return &localapipb.Empty{}, s.Quotas.RemoveQuota(ctx, s.getCredentials(ctx, caller), string(request.Path))
}

func (s *Server) handleListQuotas(ctx context.Context, caller *rpc.Caller, _ *localapipb.Empty) (*quotapb.QuotaList, error) {
	return s.Quotas.ListQuotas(ctx, s.getCredentials(ctx, caller))
}

func (s *Server) handleGetDiskUsage(ctx context.Context, caller *rpc.Caller, request *localapipb.DiskUsageRequest) (*quotapb.DiskUsage, error) {
	err := cmp.Or(checkWritablePath(request.Path), s.CheckUpgraded(ctx))
	if err == nil && request.Recounts {
		if err = requireAdministrator(caller); err == nil {
			err = s.Quotas.Recount(ctx)
		}
	}
	if err != nil {
		return nil, err
	}
	return s.Quotas.GetDiskUsage(ctx, s.getCredentials(ctx, caller), string(request.Path))
}
