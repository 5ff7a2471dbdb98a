package client

import (
	"cmp"
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// Snapshot is a name for a commit index. Its Path as of that index is retained until the snapshot is deleted or expires.
type Snapshot struct {
	Name        string
	CommitIndex CommitIndex
	CreateTime  time.Time
	Author      string
	// Path is "/" for the whole tree, and empty if the caller may not list the directory that has it.
	Path string
	// ExpiryTime is zero if the snapshot never expires.
	ExpiryTime time.Time
}

func decodeSnapshot(message *localapipb.SnapshotInfo) Snapshot {
	snapshot := Snapshot{Name: message.Name, CommitIndex: CommitIndex(message.CommitIndex), CreateTime: time.Unix(0, message.CreateUnixNano), Author: string(message.Author)}
	if !message.IsPathHidden {
		snapshot.Path = cmp.Or(string(message.Path), "/")
	}
	if message.ExpiryUnixSeconds != 0 {
		snapshot.ExpiryTime = time.Unix(message.ExpiryUnixSeconds, 0)
	}
	return snapshot
}

// CreateSnapshot names the tree as of when, or the current tree if when is empty. It fails with ErrExists if the name
// is in use.
func (c *Client) CreateSnapshot(ctx context.Context, name, when string) (Snapshot, error) {
	var response localapipb.SnapshotInfo
	if err := c.callWrite(ctx, localapipb.CreateSnapshotMethod, &localapipb.SnapshotRequest{Name: []byte(name), When: []byte(when)}, &response); err != nil {
		return Snapshot{}, err
	}
	return decodeSnapshot(&response), nil
}

// SnapshotOptions selects what CreatePathSnapshot does.
type SnapshotOptions struct {
	// When is empty for the current tree.
	When string
	// TimeToLive, if not zero, is the time after which the snapshot is deleted.
	TimeToLive time.Duration
}

// CreatePathSnapshot is CreateSnapshot for one file or directory, which may be "/". Past the retention period, a read of
// any other path in the snapshot fails with ErrExpired.
func (c *Client) CreatePathSnapshot(ctx context.Context, name, path string, options SnapshotOptions) (snapshot Snapshot, err error) {
	request := &localapipb.OpenSnapshotRequest{Name: []byte(name), TimeToLiveNanoseconds: int64(options.TimeToLive),
		Source: &localapipb.StreamRequest{Target: newTarget(path, []ReadOption{At(options.When)}), StepTimeoutNanoseconds: int64(c.timeout)}}
	_, err = c.runWritingStream(ctx, localapipb.OpenSnapshotMethod, request, func(event *localapipb.StreamEvent) { snapshot = decodeSnapshot(event.Snapshot) })
	return snapshot, err
}

// DeleteSnapshot deletes a snapshot, which only its creator and root may do.
func (c *Client) DeleteSnapshot(ctx context.Context, name string) error {
	return c.callWrite(ctx, localapipb.DeleteSnapshotMethod, &localapipb.SnapshotRequest{Name: []byte(name)}, &localapipb.Empty{})
}

// ListSnapshots returns the snapshots in name order. Without a ring majority it returns the last known ones.
func (c *Client) ListSnapshots(ctx context.Context) ([]Snapshot, error) {
	var response localapipb.SnapshotList
	if err := c.callRead(ctx, localapipb.ListSnapshotsMethod, &localapipb.Empty{}, &response); err != nil {
		return nil, err
	}
	snapshots := make([]Snapshot, len(response.Snapshots))
	for index, message := range response.Snapshots {
		snapshots[index] = decodeSnapshot(message)
	}
	return snapshots, nil
}
