package client

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// eventStream is an operation in the peer that may take longer than one request.
type eventStream struct {
	*handle
	message    *localapipb.Stream
	isReadOnly bool
}

func (c *Client) openStream(ctx context.Context, method *rpc.Method, request *localapipb.StreamRequest) (eventStream, error) {
	request.StepTimeoutNanoseconds = int64(c.timeout)
	message := &localapipb.Stream{}
	opened, err := c.openHandle(ctx, method, request, message)
	return eventStream{opened, message, method != localapipb.OpenRestoreMethod}, err
}

func (s eventStream) readEvents(ctx context.Context, visit func(*localapipb.StreamEvent) error) error {
	for {
		var page localapipb.StreamPage
		if err := s.call(ctx, localapipb.ReadStreamMethod, s.message, &page, s.isReadOnly); err != nil {
			return err
		}
		for _, event := range page.Events {
			if err := visit(event); err != nil {
				return err
			}
		}
		if page.IsLast {
			return nil
		}
	}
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
}

// Log yields the retained versions of path, newest first. It follows the path through saves by rename and through
// deletions, and fails with ErrNotFound only if there are none. With At it starts from that time. An error is the last item.
func (c *Client) Log(ctx context.Context, path string, options ...ReadOption) iter.Seq2[*LogEntry, error] {
	request := &localapipb.StreamRequest{Target: newTarget(path, options)}
	return iterateStream(ctx, c, localapipb.OpenLogMethod, request, func(event *localapipb.StreamEvent) *LogEntry {
		return &LogEntry{decodeFileInfo(event.Info), CommitIndex(event.RemovalIndex)}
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
	err = stream.readEvents(ctx, func(event *localapipb.StreamEvent) error {
		result.CommitIndex = max(result.CommitIndex, CommitIndex(event.Result.CommitIndex))
		result.WrittenCount += event.Result.WrittenCount
		result.RemovedCount += event.Result.RemovedCount
		if options.OnProgress != nil {
			options.OnProgress(event.Result.WrittenCount + event.Result.RemovedCount)
		}
		return nil
	})
	// The peer works between two reads, so even one that was never delivered leaves the outcome open.
	if errors.Is(err, rpc.ErrTransport) || localapipb.IsClosedHandleError(err) || (err != nil && ctx.Err() != nil) {
		err = errkind.OutcomeUnknown.Errorf("%w", err)
	}
	return result, classifyPartialFailure(err, result.CommitIndex)
}

// classifyPartialFailure keeps the failure of an operation that has committed from claiming that nothing was changed.
func classifyPartialFailure(err error, lastCommit CommitIndex) error {
	if err == nil || lastCommit == 0 {
		return err
	}
	return errkind.MarkPartial(err, fmt.Sprintf("stopped after saving a part, up to commit @%d; repeat it to continue", lastCommit))
}
