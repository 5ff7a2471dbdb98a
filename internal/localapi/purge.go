package localapi

import (
	"cmp"
	"context"

	"github.com/pumalo/pumalo/internal/audit"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/purge"
	"github.com/pumalo/pumalo/internal/purge/purgepb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() {
	addMethod(localapipb.PlanPurgeMethod, (*Server).handlePlanPurge)
	addMethod(localapipb.PurgeMethod, (*Server).handlePurge)
	addMethod(localapipb.ListAuditMethod, (*Server).handleListAudit)
}

func (s *Server) decodePurgeRequest(ctx context.Context, caller *rpc.Caller, request *localapipb.PurgeRequest) (purge.Request, error) {
	return purge.Request{Credentials: s.getCredentials(ctx, caller), Path: string(request.Path), AcceptsDataLoss: request.AcceptsDataLoss,
			ConfirmedIndex: id.CommitIndex(request.ConfirmedIndex)},
		cmp.Or(requireAdministrator(caller), s.CheckUpgraded(ctx), checkWritablePath(request.Path))
}

func (s *Server) handlePlanPurge(ctx context.Context, caller *rpc.Caller, message *localapipb.PurgeRequest) (*purgepb.Report, error) {
	return s.runPurgeStep(ctx, caller, message, s.Purger.Plan)
}

func (s *Server) handlePurge(ctx context.Context, caller *rpc.Caller, message *localapipb.PurgeRequest) (*purgepb.Report, error) {
	return s.runPurgeStep(ctx, caller, message, s.Purger.Purge)
}

func (s *Server) runPurgeStep(ctx context.Context, caller *rpc.Caller, message *localapipb.PurgeRequest,
	run func(context.Context, purge.Request) (*purgepb.Report, error),
) (*purgepb.Report, error) {
	request, err := s.decodePurgeRequest(ctx, caller, message)
	if err != nil {
		return nil, err
	}
	destinations, err := s.Backups.ListDestinations(ctx)
	if err != nil {
		return nil, err
	}
	report, err := run(ctx, request)
	if err == nil {
		report.BackupDestinations = destinations
	}
	return report, err
}

func (s *Server) handleListAudit(ctx context.Context, caller *rpc.Caller, _ *localapipb.Empty) (*localapipb.AuditLog, error) {
	if err := requireAdministrator(caller); err != nil {
		return nil, err
	}
	events, err := audit.ListEvents(ctx, s.Namespace.Tree.Ring)
	response := &localapipb.AuditLog{}
	for _, event := range events {
		response.Events = append(response.Events, &localapipb.AuditEvent{
			UnixNano: event.Time.UnixNano(), Action: string(event.Action), Path: event.Path, User: []byte(event.User), Host: event.Host, Detail: []byte(event.Detail),
		})
	}
	return response, err
}
