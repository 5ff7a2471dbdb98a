package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// The kinds that only Changes yields.
const (
	ChangeRenamed ChangeKind = "renamed"
	// ChangeCheckpoint is no change, and has only a Cursor.
	ChangeCheckpoint ChangeKind = "checkpoint"
)

// Event is what one commit did to one path.
type Event struct {
	CommitIndex CommitIndex
	Time        time.Time
	Kind        ChangeKind
	// Path starts at the tree's root. So does OldPath, which only ChangeRenamed has.
	Path, OldPath string
	Type          fs.FileMode // only the type bits
	// Author, Host and Message are empty if the caller may not read them.
	Author, Host, Message string
	// IsLastInCommit is set in the last event of each commit. A publish is one commit.
	IsLastInCommit bool
	// Cursor, as the since of a later call for the same path, continues with the next event.
	Cursor string
}

// ChangesOptions selects what Changes yields.
type ChangesOptions struct {
	// Follow waits for further commits, until the context ends.
	Follow bool
	// Checkpoints adds events of kind ChangeCheckpoint: at the start, at the end, and as commits elsewhere advance the cursor.
	// A program that stores their cursors can resume although its path has had no change for a retention period.
	Checkpoints bool
	// Until, a WHEN, ends a call without Follow. The default is the present.
	Until string
}

// Changes yields the changes at and below path after since, which is a WHEN or an Event.Cursor, in commit order. It misses and
// repeats none, also through a failover or a restart of the peer. It leaves out what the caller may not list. It fails with
// ErrExpired if since is past retention, or precedes a restore of the ring. An error is the last item.
func (c *Client) Changes(ctx context.Context, path, since string, options ChangesOptions) iter.Seq2[*Event, error] {
	return func(yield func(*Event, error) bool) {
		request := &localapipb.StreamRequest{Target: &localapipb.Target{Path: []byte(path), When: []byte(options.Until)}, FromWhen: []byte(since), Follows: options.Follow}
		err := c.readChanges(ctx, request, func(event *Event) error {
			if (event.Kind != ChangeCheckpoint || options.Checkpoints) && !yield(event, nil) {
				return errIterationStopped
			}
			return nil
		})
		if err != nil && !errors.Is(err, errIterationStopped) {
			yield(nil, err)
		}
	}
}

// readChanges opens the stream again, at the last cursor, whenever the peer has restarted.
func (c *Client) readChanges(ctx context.Context, request *localapipb.StreamRequest, visit func(*Event) error) error {
	if len(request.FromWhen) == 0 {
		return errkind.Invalid.Errorf("since is empty; expected a WHEN such as \"now\", or a cursor")
	} else if request.Follows && len(request.Target.When) > 0 {
		return errkind.Invalid.Errorf("a call that follows cannot end at %q", request.Target.When)
	}
	for reopenCount := 0; ; reopenCount++ {
		stream, err := c.openStream(ctx, localapipb.OpenChangesMethod, request)
		if err != nil {
			return err
		}
		if request.Target.Path, request.IsResumed = stream.message.TargetPath, true; request.FromWhen[0] != '@' {
			request.FromWhen = fmt.Append(nil, "@", stream.message.FromIndex)
		}
		if !request.Follows {
			request.Target.When = fmt.Append(nil, "@", stream.message.TargetIndex)
		}
		page := &localapipb.StreamPage{}
		for err == nil && !page.IsLast {
			page = &localapipb.StreamPage{}
			err = stream.call(ctx, localapipb.ReadStreamMethod, stream.message, page, true)
			for position := 0; err == nil && position < len(page.Events); position++ {
				request.FromWhen, reopenCount = []byte(page.Events[position].Cursor), 0
				err = visit(decodeEvent(page.Events[position]))
			}
		}
		if stream.close(ctx); !isHandleLost(err) || ctx.Err() != nil || reopenCount >= maxReopenCount {
			return err
		}
	}
}

func decodeEvent(message *localapipb.StreamEvent) *Event {
	change := message.Change
	if change == nil {
		return &Event{Kind: ChangeCheckpoint, Cursor: message.Cursor}
	}
	return &Event{CommitIndex: CommitIndex(change.CommitIndex), Time: time.Unix(0, change.CommitUnixNano), Kind: ChangeKind(change.Kind),
		Path: string(change.Path), OldPath: string(change.OldPath), Type: fs.FileMode(change.Mode), Author: string(change.Author), Host: string(change.Host),
		Message: string(change.Message), IsLastInCommit: change.IsLastInCommit, Cursor: message.Cursor}
}

// RevertResult describes a revert.
type RevertResult struct {
	RevertedIndex CommitIndex
	CommitIndex   CommitIndex // zero if nothing differed
	ChangeCount   int64       // of the reverted commit, as Changes counts them
}

// Revert undoes one commit by a new one, and keeps what other commits have done. It fails with ErrStale, and changes nothing, if
// a later commit has changed one of the same paths.
func (c *Client) Revert(ctx context.Context, index CommitIndex) (RevertResult, error) {
	request := &localapipb.StreamRequest{Target: &localapipb.Target{Path: []byte("/"), When: fmt.Append(nil, "@", index)}}
	stream, err := c.openStream(ctx, localapipb.OpenRevertMethod, request)
	if err != nil {
		return RevertResult{}, err
	}
	defer stream.close(ctx)
	result := RevertResult{RevertedIndex: index}
	err = stream.readWriteEvents(ctx, func(event *localapipb.StreamEvent) error {
		result.CommitIndex, result.ChangeCount = CommitIndex(event.Result.CommitIndex), event.ChangeCount
		return nil
	})
	if result.ChangeCount > 0 { // The only event follows the commit.
		return result, nil
	}
	return result, err
}
