package localapi

import (
	"cmp"
	"context"
	"path"
	"time"

	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/changefeed"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/version"
)

func init() {
	addMethod(localapipb.OpenLogMethod, (*Server).handleOpenLog)
	addMethod(localapipb.OpenDiffMethod, (*Server).handleOpenDiff)
	addMethod(localapipb.OpenRestoreMethod, (*Server).handleOpenRestore)
}

func (s *Server) getHistory() *history.History {
	return history.New(history.Config{Namespace: s.Namespace})
}

// resolveWhenOrNow takes an empty WHEN for the current commit index.
func (s *Server) resolveWhenOrNow(ctx context.Context, when []byte) (id.CommitIndex, error) {
	return s.ResolveWhen(ctx, cmp.Or(string(when), "now"))
}

// decodeStreamRequest also returns the commit index of the request's target. followsSymlink applies to the last component.
func (s *Server) decodeStreamRequest(ctx context.Context, caller *rpc.Caller, message *localapipb.StreamRequest, followsSymlink bool,
) (history.Request, id.CommitIndex, error) {
	target, err := expandControlPath(message.Target)
	if err != nil {
		return history.Request{}, 0, err
	}
	if len(target.GetPath()) == 0 {
		return history.Request{}, 0, errkind.Invalid.Errorf("expected a path; a version ID names neither a history nor a tree")
	}
	index, err := s.resolveWhenOrNow(ctx, target.When)
	if err == nil {
		err = s.Namespace.CheckPathConditions(ctx, s.getCredentials(ctx, caller), string(target.Path))
	}
	if err == nil && len(target.When) == 0 {
		_, walkErr := s.Namespace.ResolveAt(ctx, s.Namespace.Tree.At(index), s.getCredentials(ctx, caller), string(target.Path), followsSymlink)
		if followControlLink(target, walkErr) {
			return s.decodeStreamRequest(ctx, caller, message, followsSymlink)
		}
	}
	return history.Request{Credentials: s.getCredentials(ctx, caller), Path: string(target.Path), StepTimeout: time.Duration(message.StepTimeoutNanoseconds)}, index, err
}

func (s *Server) openStream(caller *rpc.Caller, request history.Request, from, target id.CommitIndex, produce eventProducer) (*localapipb.Stream, error) {
	handle, err := s.handles.add(caller, newEventStream(func(ctx context.Context, sendEvent func(*localapipb.StreamEvent) error) (err error) {
		defer s.recoverPanic(&err)
		return produce(ctx, sendEvent)
	}))
	return &localapipb.Stream{Handle: handle, FromIndex: uint64(from), TargetIndex: uint64(target), TargetPath: []byte(request.Path)}, err
}

func (s *Server) handleOpenLog(ctx context.Context, caller *rpc.Caller, message *localapipb.StreamRequest) (*localapipb.Stream, error) {
	request, index, err := s.decodeStreamRequest(ctx, caller, message, false)
	if err != nil {
		return nil, err
	}
	return s.openStream(caller, request, 0, index, func(ctx context.Context, sendEvent func(*localapipb.StreamEvent) error) error {
		return s.getHistory().LogCommits(ctx, request, index, func(entry history.LogEntry, summary *changefeed.Summary) error {
			info := encodeFileInfo(request.Credentials, path.Base(request.Path), entry.Node)
			if !entry.IsDirectory() && !entry.IsLost() {
				ctx, cancel := context.WithTimeout(ctx, request.StepTimeout)
				defer cancel()
				err := s.hidePastActivity(ctx, request.Credentials, []*localapipb.FileInfo{info}, []*namespace.PastEntry{namespace.NewPastEntry(nil, "", entry.Node)})
				if err != nil {
					return err
				}
			}
			event := &localapipb.StreamEvent{Info: info, RemovalIndex: uint64(entry.RemovalIndex)}
			if summary != nil {
				event.Change, event.ChangeCount = encodeFeedChange(summary.Change), int64(summary.ChangeCount)
				info.Author, info.Host = event.Change.Author, event.Change.Host
			}
			return sendEvent(event)
		})
	})
}

func (s *Server) handleOpenDiff(ctx context.Context, caller *rpc.Caller, message *localapipb.StreamRequest) (*localapipb.Stream, error) {
	from, err := s.ResolveWhen(ctx, string(message.FromWhen))
	if err != nil {
		return nil, err
	}
	request, to, err := s.decodeStreamRequest(ctx, caller, message, false)
	if err != nil {
		return nil, err
	}
	return s.openStream(caller, request, from, to, func(ctx context.Context, sendEvent func(*localapipb.StreamEvent) error) error {
		getDelta, stop := s.getHistory().StartDelta(ctx, from, to)
		defer stop()
		return s.getHistory().Diff(ctx, request, from, to, history.Visitor{GetDelta: getDelta, Enter: func(pair *history.Pair) error {
			ctx, cancel := context.WithTimeout(ctx, request.StepTimeout)
			defer cancel()
			event, err := s.encodeDifference(ctx, request.Credentials, pair)
			if event == nil {
				return err
			}
			return sendEvent(event)
		}})
	})
}

// encodeDifference returns nil if only times or link counts differ.
func (s *Server) encodeDifference(ctx context.Context, credentials *namespace.Credentials, pair *history.Pair,
) (event *localapipb.StreamEvent, err error) {
	event = &localapipb.StreamEvent{Path: []byte(pair.Path), IsUnreadable: pair.IsUnreadable}
	from, to := pair.From.Root, pair.To.Root
	if from != nil && to != nil {
		if event.HasSameContent = to.Kind == version.KindDirectory; !event.HasSameContent {
			if event.HasSameContent, err = s.Namespace.Tree.Versions.HasSameContent(ctx, from, to); err != nil {
				return nil, err
			}
		}
		if event.HasSameContent && from.HasSameAttributes(to) && !pair.IsUnreadable {
			return nil, nil
		}
	}
	if from != nil {
		event.FromInfo = encodeFileInfo(credentials, pair.Name, pair.From)
	}
	if to != nil {
		event.Info = encodeFileInfo(credentials, pair.Name, pair.To)
	}
	for side, info := range []*localapipb.FileInfo{event.FromInfo, event.Info} {
		if !pair.IsReadableToday(side) {
			hideVersion(info)
		}
	}
	if pair.IsUnreadable {
		hideDirectoryActivity(event.FromInfo)
		hideDirectoryActivity(event.Info)
	}
	return event, nil
}

func (s *Server) handleOpenRestore(ctx context.Context, caller *rpc.Caller, message *localapipb.StreamRequest) (*localapipb.Stream, error) {
	if err := checkWritablePath(message.Target.GetPath()); err != nil {
		return nil, err
	}
	request, source, err := s.decodeStreamRequest(ctx, caller, message, false)
	if err != nil {
		return nil, err
	}
	current, err := s.resolveWhenOrNow(ctx, nil)
	if err != nil {
		return nil, err
	}
	return s.openStream(caller, request, current, source, func(ctx context.Context, sendEvent func(*localapipb.StreamEvent) error) error {
		unpin, err := s.Namespace.PinPastIndex(source)
		if err != nil {
			return err
		}
		defer unpin()
		return s.getHistory().Restore(ctx, request, history.RestoreOptions{Current: current, Source: source, KeepsAdded: message.KeepsAdded,
			OnCommit: func(result bulk.Result) error {
				return sendEvent(&localapipb.StreamEvent{Result: encodeBatchResult(result)})
			}})
	})
}
