package localapi

import (
	"context"
	"errors"
	"time"

	"github.com/pumalo/pumalo/internal/changefeed"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/version"
)

// checkpointInterval is the least time between two checkpoints of a follower.
const checkpointInterval = time.Second

func init() {
	addMethod(localapipb.OpenChangesMethod, (*Server).handleOpenChanges)
	addMethod(localapipb.OpenRevertMethod, (*Server).handleOpenRevert)
}

// resolveCursor accepts a cursor or a WHEN. A time before the first commit stands for all commits.
func (s *Server) resolveCursor(ctx context.Context, since string) (changefeed.Cursor, error) {
	if changefeed.IsCursor(since) {
		return changefeed.ParseCursor(since)
	}
	index, err := s.ResolveWhen(ctx, since)
	if errors.Is(err, errkind.Expired) {
		if _, feedErr := s.Namespace.Tree.Ring.ReadFeed(ctx, pointer.FeedQuery{Until: 1, OmitsVersions: true}); feedErr == nil {
			return changefeed.Cursor{}, nil
		} else if errors.Is(feedErr, errkind.Unsupported) {
			err = feedErr
		}
	}
	return changefeed.Cursor{Index: index}, err
}

func (s *Server) handleOpenChanges(ctx context.Context, caller *rpc.Caller, message *localapipb.StreamRequest) (*localapipb.Stream, error) {
	after, err := s.resolveCursor(ctx, string(message.FromWhen))
	if err != nil {
		return nil, err
	}
	target, until, err := s.decodeStreamRequest(ctx, caller, message, false)
	if err != nil {
		return nil, err
	}
	request := changefeed.Request{Credentials: target.Credentials, After: after, Until: until, Follows: message.Follows,
		Newest: s.Namespace.Tree.Ring.GetObservedIndex(), StepTimeout: target.StepTimeout}
	exists := true
	if request.Path = target.Path; !message.IsResumed {
		if request.Path, exists, err = changefeed.ResolvePath(ctx, s.Namespace, request.Credentials, until, target.Path); err != nil {
			return nil, err
		}
	}
	return s.openStream(caller, history.Request{Path: request.Path}, after.Index, until, func(ctx context.Context, sendEvent func(*localapipb.StreamEvent) error) error {
		sender := changeSender{sendEvent: sendEvent}
		err := changefeed.Read(ctx, s.Namespace, request, sender.sendChanges)
		if err == nil && !exists && !sender.hasChanges {
			return errkind.NotFound.Errorf("%q: no such file or directory, now or since @%d", target.Path, after.Index)
		} else if err != nil {
			return err
		}
		return sender.sendCheckpoint()
	})
}

// changeSender turns the pages of a reader into events.
type changeSender struct {
	sendEvent          func(*localapipb.StreamEvent) error
	position           changefeed.Cursor
	sentCursor         string
	lastCheckpointTime time.Time
	hasChanges         bool
}

func (s *changeSender) sendChanges(changes []changefeed.Change, position changefeed.Cursor) error {
	for _, change := range changes {
		s.sentCursor, s.hasChanges = change.GetCursor().String(), true
		if err := s.sendEvent(&localapipb.StreamEvent{Cursor: s.sentCursor, Change: encodeFeedChange(change)}); err != nil {
			return err
		}
	}
	if s.position = position; time.Since(s.lastCheckpointTime) < checkpointInterval {
		return nil
	}
	return s.sendCheckpoint()
}

// sendCheckpoint sends the position, unless the last event had that.
func (s *changeSender) sendCheckpoint() error {
	if s.sentCursor == s.position.String() {
		return nil
	}
	s.sentCursor, s.lastCheckpointTime = s.position.String(), time.Now()
	return s.sendEvent(&localapipb.StreamEvent{Cursor: s.sentCursor})
}

func encodeFeedChange(change changefeed.Change) *localapipb.FeedChange {
	return &localapipb.FeedChange{CommitIndex: uint64(change.Index), CommitUnixNano: change.Time.UnixNano(), Kind: string(change.Kind),
		Path: []byte(change.Path), OldPath: []byte(change.OldPath), Mode: uint32(typeModes[change.FileKind]),
		Author: []byte(change.Author.User), Host: []byte(change.Author.Host), Message: []byte(change.Message), IsLastInCommit: change.IsLastInCommit}
}

// checkMessage refuses the message of a batch that is too long, or that the cluster cannot record yet.
func (s *Server) checkMessage(message []byte) error {
	if len(message) > 0 && !s.Namespace.Tree.Ring.HasFeed() {
		return errkind.Unsupported.Errorf("a message needs format level 4; `pumalo ring nodes` shows the nodes to upgrade or revoke")
	}
	return version.CheckMessage(string(message))
}

func (s *Server) handleOpenRevert(ctx context.Context, caller *rpc.Caller, message *localapipb.StreamRequest) (*localapipb.Stream, error) {
	request, index, err := s.decodeStreamRequest(ctx, caller, message, false)
	if err != nil {
		return nil, err
	}
	current, err := s.resolveWhenOrNow(ctx, nil)
	if err != nil {
		return nil, err
	}
	return s.openStream(caller, request, current, index, func(ctx context.Context, sendEvent func(*localapipb.StreamEvent) error) error {
		result, changeCount, err := s.getHistory().Revert(ctx, request, index, current)
		if err != nil {
			return err
		}
		return sendEvent(&localapipb.StreamEvent{Result: encodeBatchResult(result), ChangeCount: int64(changeCount)})
	})
}
