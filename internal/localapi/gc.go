package localapi

import (
	"context"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() {
	addMethod(localapipb.CollectGarbageMethod, (*Server).handleCollectGarbage)
	addMethod(localapipb.GetLastCollectionMethod, (*Server).handleGetLastCollection)
}

func (s *Server) handleCollectGarbage(ctx context.Context, caller *rpc.Caller, request *localapipb.CollectGarbageRequest) (*gcpb.Report, error) {
	if err := requireAdministrator(caller); err != nil {
		return nil, err
	}
	return s.Collector.Collect(ctx, gc.Options{IgnoreMissingBlocks: request.IgnoreMissingBlocks})
}

func (s *Server) handleGetLastCollection(ctx context.Context, caller *rpc.Caller, _ *localapipb.Empty) (*gcpb.Report, error) {
	if err := requireAdministrator(caller); err != nil {
		return nil, err
	}
	report, err := s.Collector.GetLastReport(ctx)
	if err == nil && report == nil {
		err = errkind.NotFound.Errorf("no garbage collection cycle has finished yet")
	}
	return report, err
}
