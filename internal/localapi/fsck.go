package localapi

import (
	"context"

	"github.com/pumalo/pumalo/internal/fsck"
	"github.com/pumalo/pumalo/internal/fsck/fsckpb"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() { addMethod(localapipb.CheckMethod, (*Server).handleCheck) }

func (s *Server) handleCheck(ctx context.Context, caller *rpc.Caller, request *localapipb.CheckRequest) (*fsckpb.Report, error) {
	if err := requireAdministrator(caller); err != nil {
		return nil, err
	}
	if err := s.Namespace.RemoveOrphans(ctx); err != nil {
		return nil, err
	}
	return s.Checker.Check(ctx, fsck.Options{ReadData: request.ReadData})
}
