package client

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

// CollectOptions modify CollectGarbage.
type CollectOptions struct {
	// IgnoreMissingBlocks collects although some retained versions are unreadable. The other blocks of those versions
	// may be deleted, so set it only when the missing blocks are lost permanently.
	IgnoreMissingBlocks bool
}

// Collection describes one garbage collection cycle.
type Collection struct {
	Coordinator string // a peer's name
	StartTime   time.Time
	Duration    time.Duration
	Epoch       uint32

	// MarkedVersionCount is zero if no block was old enough to be deleted, since the mark is then skipped.
	MarkedVersionCount    int64
	IgnoredBlockCount     int64
	RetriedPartitionCount int64

	// SkippedPeerCount of the PeerCount reachable peers failed during the cycle, and keep their garbage until the next.
	PeerCount, SkippedPeerCount int64
	// DeletedCopyCount and DeletedBytes count each copy of a block.
	DeletedCopyCount, DeletedBytes int64

	// Failure is why the cycle deleted nothing, or empty if it succeeded.
	Failure string
}

// CollectGarbage runs a garbage collection cycle, after any cycle or check in progress. The client's timeout does not
// apply; ctx ends it. Only root and the peer's own user may call it.
func (c *Client) CollectGarbage(ctx context.Context, options CollectOptions) (Collection, error) {
	var report gcpb.Report
	request := &localapipb.CollectGarbageRequest{IgnoreMissingBlocks: options.IgnoreMissingBlocks}
	if err := c.callWithoutTimeout(ctx, localapipb.CollectGarbageMethod, request, &report); err != nil {
		return Collection{}, err
	}
	return decodeCollection(&report), nil
}

// GetLastCollection returns the cluster's last finished cycle, automatic or not. It fails with ErrNotFound if there
// was none. Only root and the peer's own user may call it.
func (c *Client) GetLastCollection(ctx context.Context) (Collection, error) {
	var report gcpb.Report
	if err := c.callRead(ctx, localapipb.GetLastCollectionMethod, &localapipb.Empty{}, &report); err != nil {
		return Collection{}, err
	}
	return decodeCollection(&report), nil
}

func decodeCollection(report *gcpb.Report) Collection {
	return Collection{
		Coordinator:           report.Coordinator,
		StartTime:             time.Unix(0, report.StartUnixNano),
		Duration:              time.Duration(report.DurationNanoseconds),
		Epoch:                 report.Epoch,
		MarkedVersionCount:    report.MarkedVersionCount,
		IgnoredBlockCount:     report.IgnoredBlockCount,
		RetriedPartitionCount: report.RetriedPartitionCount,
		PeerCount:             report.PeerCount,
		SkippedPeerCount:      report.SkippedPeerCount,
		DeletedCopyCount:      report.DeletedCopyCount,
		DeletedBytes:          report.DeletedBytes,
		Failure:               report.Error,
	}
}
