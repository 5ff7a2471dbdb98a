package client

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/quota/quotapb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// Quota limits the bytes below a directory, history and snapshots included.
type Quota struct {
	Path                  string
	LimitBytes, UsedBytes int64
}

func decodeQuota(status *quotapb.QuotaStatus) Quota {
	return Quota{string(status.Path), status.LimitBytes, status.UsedBytes}
}

// SetQuota gives a directory a quota, or changes it. It may wait for a count of the whole tree, so the client's timeout
// does not apply. Only root and the peer's own user may call it.
func (c *Client) SetQuota(ctx context.Context, path string, limitBytes int64) (Quota, error) {
	var status quotapb.QuotaStatus
	err := c.callOnce(ctx, localapipb.SetQuotaMethod, &localapipb.QuotaRequest{Path: []byte(path), LimitBytes: limitBytes}, &status)
	return decodeQuota(&status), classifyCallError(ctx, err, false)
}

// RemoveQuota removes the quota of a directory. Only root and the peer's own user may call it.
func (c *Client) RemoveQuota(ctx context.Context, path string) error {
	return c.callWrite(ctx, localapipb.RemoveQuotaMethod, &localapipb.QuotaRequest{Path: []byte(path)}, &localapipb.Empty{})
}

// ListQuotas returns the quotas of the directories that the caller may list, in path order.
func (c *Client) ListQuotas(ctx context.Context) ([]Quota, error) {
	var list quotapb.QuotaList
	err := c.callRead(ctx, localapipb.ListQuotasMethod, &localapipb.Empty{}, &list)
	return sliceutil.Map(list.Quotas, decodeQuota), err
}

// Usage is the space that a directory or a user takes, for one copy.
type Usage struct {
	Name         string
	CurrentBytes int64
	// HistoryBytes are those of the replaced and deleted versions in the retention period, and SnapshotBytes of older ones.
	HistoryBytes, SnapshotBytes int64
}

// GetTotalBytes returns what a quota counts.
func (u Usage) GetTotalBytes() int64 { return u.CurrentBytes + u.HistoryBytes + u.SnapshotBytes }

// DiskUsage is the usage of a directory, whose path is its Name, and of its parts, the largest first.
type DiskUsage struct {
	Usage
	// Subdirectories lacks the deleted ones, and no figure includes a directory that the caller may not list. Users are the authors of the versions.
	Subdirectories, Users []Usage
	// CountTime is when expired history was last subtracted.
	CountTime time.Time
}

// DiskUsageOptions modify GetDiskUsage.
type DiskUsageOptions struct {
	// Recount counts the whole tree first. It is for root and the peer's own user.
	Recount bool
}

// GetDiskUsage returns the usage of a directory, which may lag other workstations' saves by a few seconds. It may wait
// for a count of the whole tree, so the client's timeout does not apply.
func (c *Client) GetDiskUsage(ctx context.Context, path string, options DiskUsageOptions) (DiskUsage, error) {
	var result quotapb.DiskUsage
	if err := c.callWithoutTimeout(ctx, localapipb.GetDiskUsageMethod, &localapipb.DiskUsageRequest{Path: []byte(path), Recounts: options.Recount}, &result); err != nil {
		return DiskUsage{}, err
	}
	return DiskUsage{decodeUsage(result.Total), sliceutil.Map(result.Subdirectories, decodeUsage), sliceutil.Map(result.Users, decodeUsage), time.Unix(0, result.CountUnixNano)}, nil
}

func decodeUsage(usage *quotapb.Usage) Usage {
	return Usage{string(usage.GetName()), usage.GetCurrentBytes(), usage.GetHistoryBytes(), usage.GetSnapshotBytes()}
}
