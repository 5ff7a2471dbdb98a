package localapi

import (
	"context"
	"log/slog"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/backup/service"
	"github.com/pumalo/pumalo/internal/fsck"
	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pinnedmount"
	"github.com/pumalo/pumalo/internal/purge"
	"github.com/pumalo/pumalo/internal/quota"
)

// Config holds the parts of a peer that the local API exposes.
type Config struct {
	Namespace *namespace.Namespace

	// ResolveWhen returns the commit index that a WHEN names.
	ResolveWhen func(ctx context.Context, when string) (id.CommitIndex, error)

	// Activity counts the requests for `pumalo top`, and measures the cluster.
	Activity *activity.Recorder

	PinnedMounts *pinnedmount.Manager

	Collector *gc.Collector
	Checker   *fsck.Checker
	Purger    *purge.Purger
	Quotas    *quota.Service
	Backups   *service.Service
	// CheckUpgraded fails while some node may be of a release that ignores checkouts, quotas and purges.
	CheckUpgraded func(context.Context) error

	Node Node

	// ClusterID tells this cluster's commit indexes from another's in the records of local directories.
	ClusterID uint64
	// SourceRecordDirectory, if not empty, is where the peer records what was saved from each local directory.
	SourceRecordDirectory string

	Logger *slog.Logger
}
