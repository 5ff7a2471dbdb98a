package client

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// Snapshot is a name for a commit index. The whole tree as of that index is retained until the snapshot is deleted.
type Snapshot struct {
	Name        string
	CommitIndex CommitIndex
	CreateTime  time.Time
	Author      string
}

func decodeSnapshot(message *localapipb.SnapshotInfo) Snapshot {
	return Snapshot{message.Name, CommitIndex(message.CommitIndex), time.Unix(0, message.CreateUnixNano), string(message.Author)}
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
