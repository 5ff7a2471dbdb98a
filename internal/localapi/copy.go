package localapi

import (
	"context"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

func init() { addMethod(localapipb.OpenCopyMethod, (*Server).handleOpenCopy) }

// StartSweeps makes the server remove what interrupted copies have left, until Close.
func (s *Server) StartSweeps() { s.stager.StartSweeps() }

func (s *Server) handleOpenCopy(ctx context.Context, caller *rpc.Caller, message *localapipb.CopyRequest) (*localapipb.Stream, error) {
	if err := checkWritablePath(message.Destination); err != nil {
		return nil, err
	}
	if message.Source == nil {
		return nil, errkind.Invalid.Errorf("the request has no source")
	}
	request, source, err := s.decodeStreamRequest(ctx, caller, message.Source, !message.IsRecursive)
	if err != nil {
		return nil, err
	}
	_, isControlPath := splitControlPath(string(message.Source.Target.Path))
	options := history.CopyOptions{Source: source, Current: source, IsFromPast: isControlPath || len(message.Source.Target.When) > 0,
		Destination: string(message.Destination), IsRecursive: message.IsRecursive, Overwrites: message.Overwrites, Stager: s.stager}
	if options.IsFromPast {
		if options.Current, err = s.resolveWhenOrNow(ctx, nil); err != nil {
			return nil, err
		}
	}
	s.recordActivity(activity.Change, message.Destination, 0)
	return s.openStream(caller, request, options.Current, source, func(ctx context.Context, sendEvent func(*localapipb.StreamEvent) error) error {
		options.OnCommit = func(result bulk.Result) error {
			return sendEvent(&localapipb.StreamEvent{Result: encodeBatchResult(result)})
		}
		return s.getHistory().Copy(ctx, request, options)
	})
}
