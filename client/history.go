package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// eventStream is an operation in the peer that may take longer than one request.
type eventStream struct {
	*handle
	method  *rpc.Method
	request *localapipb.StreamRequest
	message *localapipb.Stream
}

func (c *Client) openStream(ctx context.Context, method *rpc.Method, request *localapipb.StreamRequest) (eventStream, error) {
	request.StepTimeoutNanoseconds = int64(c.timeout)
	message := &localapipb.Stream{}
	opened, err := c.openHandle(ctx, method, request, message)
	return eventStream{opened, method, request, message}, err
}

// readEvents continues a stream that changes nothing through a restart of the peer: it opens the same trees again, and skips
// the events that it has visited.
func (s eventStream) readEvents(ctx context.Context, visit func(*localapipb.StreamEvent) error) error {
	isReadOnly := s.method != localapipb.OpenRevertMethod && s.method != localapipb.OpenRestoreMethod
	var last *localapipb.StreamEvent
	for visitedCount, position, reopenCount := 0, 0, 0; ; {
		var page localapipb.StreamPage
		err := s.call(ctx, localapipb.ReadStreamMethod, s.message, &page, isReadOnly)
		if isHandleLost(err) && isReadOnly && ctx.Err() == nil && reopenCount < maxReopenCount {
			if s, err = s.reopen(ctx); err != nil {
				return err
			}
			position, reopenCount = 0, reopenCount+1
			continue
		} else if err != nil {
			return err
		}
		for _, event := range page.Events {
			if position++; position == visitedCount && !proto.Equal(event, last) {
				return errStreamChanged
			} else if position <= visitedCount {
				continue
			}
			if err := visit(event); err != nil {
				return err
			}
			visitedCount, last, reopenCount = position, event, 0
		}
		if page.IsLast && position < visitedCount {
			return errStreamChanged
		} else if page.IsLast {
			return nil
		}
	}
}

// readWriteEvents is readEvents for a stream that commits. The peer works between two reads, so even one that was never delivered
// leaves the outcome open.
func (s eventStream) readWriteEvents(ctx context.Context, visit func(*localapipb.StreamEvent) error) error {
	err := s.readEvents(ctx, visit)
	if errors.Is(err, rpc.ErrTransport) || localapipb.IsClosedHandleError(err) || (err != nil && ctx.Err() != nil) {
		return errkind.OutcomeUnknown.Errorf("%w", err)
	}
	return err
}

var errStreamChanged = errkind.Unavailable.Errorf("the peer restarted, and a purge or a change of permissions has altered the result since")

// reopen returns a stream at the same commit indexes, whose handle replaces that of s.
func (s eventStream) reopen(ctx context.Context) (eventStream, error) {
	request := proto.CloneOf(s.request)
	if treePath := string(request.Target.Path); len(s.message.TargetPath) > 0 {
		request.Target.Path = s.message.TargetPath
	} else if strings.HasPrefix(path.Clean("/"+treePath), "/.pumalo/at/") {
		_, rest, _ := strings.Cut(strings.SplitN(strings.TrimLeft(treePath, "/"), "/", 3)[2], "/")
		request.Target.Path = []byte("/" + rest)
	}
	if request.Target.When = fmt.Append(nil, "@", s.message.TargetIndex); len(request.FromWhen) > 0 {
		request.FromWhen = fmt.Append(nil, "@", s.message.FromIndex)
	}
	s.close(ctx)
	reopened, err := s.client.openStream(ctx, s.method, request)
	if err == nil {
		s.number, s.message = reopened.number, reopened.message
	}
	return s, err
}

var errIterationStopped = errors.New("the iteration was stopped")

// iterateStream yields the decoded events of a stream. An error is the last item.
func iterateStream[Item any](ctx context.Context, c *Client, method *rpc.Method, request *localapipb.StreamRequest, decode func(*localapipb.StreamEvent) *Item) iter.Seq2[*Item, error] {
	return func(yield func(*Item, error) bool) {
		stream, err := c.openStream(ctx, method, request)
		if err == nil {
			defer stream.close(ctx)
			err = stream.readEvents(ctx, func(event *localapipb.StreamEvent) error {
				if !yield(decode(event), nil) {
					return errIterationStopped
				}
				return nil
			})
		}
		if err != nil && !errors.Is(err, errIterationStopped) {
			yield(nil, err)
		}
	}
}

// LogEntry is one version of a path. Its commit is the one that put it at the path.
type LogEntry struct {
	*FileInfo
	// RemovalIndex, if not zero, is the commit that then left the path unused, by a deletion or a rename.
	RemovalIndex CommitIndex
	// FirstChange is the first of the ChangeCount changes that the commit made at or below a directory, with the commit's
	// message. It is nil for a file, and for a commit that Changes no longer has.
	FirstChange *Event
	ChangeCount int64
}

// Log yields the retained versions of path, newest first. It follows the path through saves by rename and through
// deletions, and fails with ErrNotFound only if there are none. With At it starts from that time. A directory has an entry
// for each commit that changed anything below it, so several can have one version. An error is the last item.
func (c *Client) Log(ctx context.Context, path string, options ...ReadOption) iter.Seq2[*LogEntry, error] {
	request := &localapipb.StreamRequest{Target: newTarget(path, options)}
	return iterateStream(ctx, c, localapipb.OpenLogMethod, request, func(event *localapipb.StreamEvent) *LogEntry {
		entry := &LogEntry{FileInfo: decodeFileInfo(event.Info), RemovalIndex: CommitIndex(event.RemovalIndex), ChangeCount: event.ChangeCount}
		if event.Change != nil {
			entry.FirstChange = decodeEvent(event)
		}
		return entry
	})
}

// ChangeKind says how a name differs between two times.
type ChangeKind string

// The kinds of change. A difference only in times or link counts is none.
const (
	ChangeAdded      ChangeKind = "added"
	ChangeRemoved    ChangeKind = "removed"
	ChangeContent    ChangeKind = "changed"
	ChangeAttributes ChangeKind = "attributes" // only the owner, mode or extended attributes
	ChangeUnreadable ChangeKind = "unreadable" // a directory that the caller may not list, whose entries are not compared
)

// Change is one difference that Diff found.
type Change struct {
	Path     string // below the compared path, for which it is empty
	Kind     ChangeKind
	From, To *FileInfo // nil where the name is unused
}

// Diff yields what differs at and below path between two WHENs, depth first and in name order. An empty to is the
// current tree. An error is the last item.
func (c *Client) Diff(ctx context.Context, path, from, to string) iter.Seq2[*Change, error] {
	request := &localapipb.StreamRequest{Target: &localapipb.Target{Path: []byte(path), When: []byte(to)}, FromWhen: []byte(from)}
	return iterateStream(ctx, c, localapipb.OpenDiffMethod, request, decodeChange)
}

func decodeChange(event *localapipb.StreamEvent) *Change {
	change := &Change{Path: string(event.Path), Kind: ChangeContent, From: decodeFileInfo(event.FromInfo), To: decodeFileInfo(event.Info)}
	switch {
	case event.FromInfo == nil:
		change.Kind, change.From = ChangeAdded, nil
	case event.Info == nil:
		change.Kind, change.To = ChangeRemoved, nil
	case event.HasSameContent:
		change.Kind = ChangeAttributes
	}
	if event.IsUnreadable {
		change.Kind = ChangeUnreadable
	}
	return change
}

// RestoreOptions selects what Restore does.
type RestoreOptions struct {
	// KeepAdded leaves in place what was added since. Without it a directory becomes exactly what it was.
	KeepAdded bool
	// OnProgress, which may be nil, is called with the number of files written or removed since its last call.
	OnProgress func(fileCount int64)
}

// RestoreResult describes a restore. The counts exclude directories.
type RestoreResult struct {
	SourceIndex   CommitIndex
	PreviousIndex CommitIndex // restoring from it undoes the restore
	CommitIndex   CommitIndex // of the last transaction; zero if nothing differed

	WrittenCount, RemovedCount int64
}

// Restore makes a file or directory, deleted or not, what it was at when. The new versions share the blocks of the old
// ones. Up to 25,000 changes are one transaction. It fails with ErrStale rather than replace a save that was committed
// after it began.
func (c *Client) Restore(ctx context.Context, path, when string, options RestoreOptions) (RestoreResult, error) {
	request := &localapipb.StreamRequest{Target: &localapipb.Target{Path: []byte(path), When: []byte(when)}, KeepsAdded: options.KeepAdded}
	stream, err := c.openStream(ctx, localapipb.OpenRestoreMethod, request)
	if err != nil {
		return RestoreResult{}, err
	}
	defer stream.close(ctx)
	result := RestoreResult{SourceIndex: CommitIndex(stream.message.TargetIndex), PreviousIndex: CommitIndex(stream.message.FromIndex)}
	err = stream.readWriteEvents(ctx, func(event *localapipb.StreamEvent) error {
		result.CommitIndex = max(result.CommitIndex, CommitIndex(event.Result.CommitIndex))
		result.WrittenCount += event.Result.WrittenCount
		result.RemovedCount += event.Result.RemovedCount
		if options.OnProgress != nil {
			options.OnProgress(event.Result.WrittenCount + event.Result.RemovedCount)
		}
		return nil
	})
	return result, classifyPartialFailure(err, result.CommitIndex)
}

// classifyPartialFailure keeps the failure of an operation that has committed from claiming that nothing was changed.
func classifyPartialFailure(err error, lastCommit CommitIndex) error {
	if err == nil || lastCommit == 0 {
		return err
	}
	return errkind.MarkPartial(err, fmt.Sprintf("stopped after saving a part, up to commit @%d; repeat it to continue", lastCommit))
}
