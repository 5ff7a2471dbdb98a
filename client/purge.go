package client

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/purge/purgepb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// PurgeOptions modify Purge.
type PurgeOptions struct {
	// AcceptDataLoss allows the removal of versions that were current in the last 24 hours.
	AcceptDataLoss bool
	// ConfirmedIndex, if not zero, is the CommitIndex of the plan that was confirmed. The purge fails with ErrStale rather
	// than remove more than that plan and the files that were created at the path since.
	ConfirmedIndex CommitIndex
}

// PurgePlan says what a purge removes. Each list of paths has at most about 1,000.
type PurgePlan struct {
	// CommitIndex is the tree that the plan describes.
	CommitIndex CommitIndex
	// Paths are the present and former names of the files, and the top directory.
	Paths []string
	// KeptPaths are the last names in the directory of what stays, because it has or had one of OutsidePaths.
	KeptPaths, OutsidePaths []string
	// RelatedPaths name editors' swap, backup and temporary files, present or deleted, that stay and may have a file's content.
	RelatedPaths []string
	// KeptConflictPaths name the conflicts of purged files that stay, because the file that replaced those does.
	KeptConflictPaths []string
	// Snapshots lose a file or directory.
	Snapshots []string
	// BackupDestinations may keep the content until their backups are pruned.
	BackupDestinations []BackupDestination

	FileCount, DirectoryCount int64
	// CurrentCount is the number of names that the current tree loses.
	CurrentCount                int64
	VersionCount, ConflictCount int64
	// RecentVersionCount of the versions and conflicts need PurgeOptions.AcceptDataLoss.
	RecentVersionCount int64
	ByteCount          int64
}

// BackupDestination has backups of the cluster, oldest first. It can also have the remains of interrupted ones.
type BackupDestination struct {
	Name      string
	BackupIDs []string
}

// PurgeResult describes a finished purge.
type PurgeResult struct {
	PurgePlan
	// SharingFiles still have some of the bytes.
	SharingFiles []SharingFile
	// UnsavedCopyCount copies of purged blocks remain, because a file that is open for writing has them too, or another ring has stored them.
	UnsavedCopyCount int64
	// FailedPeerCount of the PeerCount reachable peers have not confirmed their erasure. They repeat it, as absent peers do.
	PeerCount, FailedPeerCount int64
	// DeletedBytes counts each whole copy, of other garbage too.
	DeletedBytes int64
}

// SharingFile is a retained file that has a block or the whole content of a purged version.
type SharingFile struct {
	Path    string // empty if it is unknown
	Version VersionID
}

// PlanPurge returns what Purge would remove now, and changes nothing. The client's timeout does not apply.
func (c *Client) PlanPurge(ctx context.Context, path string) (PurgePlan, error) {
	var report purgepb.Report
	err := c.callWithoutTimeout(ctx, localapipb.PlanPurgeMethod, &localapipb.PurgeRequest{Path: []byte(path)}, &report)
	return decodePurgePlan(&report), err
}

// Purge removes path with all of its versions, from snapshots and conflicts too, and returns once the reachable peers
// have erased their bytes. The client's timeout does not apply. After an error it may be partly done, and can be
// repeated. Only root and the peer's own user may call it.
func (c *Client) Purge(ctx context.Context, path string, options PurgeOptions) (PurgeResult, error) {
	var report purgepb.Report
	request := &localapipb.PurgeRequest{Path: []byte(path), AcceptsDataLoss: options.AcceptDataLoss, ConfirmedIndex: uint64(options.ConfirmedIndex)}
	if err := classifyCallError(ctx, c.callOnce(ctx, localapipb.PurgeMethod, request, &report), false); err != nil {
		return PurgeResult{}, err
	}
	result := PurgeResult{PurgePlan: decodePurgePlan(&report), UnsavedCopyCount: report.UnsavedCopyCount,
		PeerCount: report.PeerCount, FailedPeerCount: report.FailedPeerCount, DeletedBytes: report.DeletedBytes}
	for _, sharing := range report.SharingFiles {
		file := SharingFile{Path: string(sharing.Path)}
		copy(file.Version[:], sharing.Version)
		result.SharingFiles = append(result.SharingFiles, file)
	}
	return result, nil
}

func decodePurgePlan(report *purgepb.Report) PurgePlan {
	decodePath := func(path []byte) string { return string(path) }
	return PurgePlan{
		CommitIndex: CommitIndex(report.CommitIndex),
		Paths:       sliceutil.Map(report.Paths, decodePath), KeptPaths: sliceutil.Map(report.KeptPaths, decodePath), Snapshots: report.Snapshots,
		OutsidePaths: sliceutil.Map(report.OutsidePaths, decodePath), RelatedPaths: sliceutil.Map(report.RelatedPaths, decodePath),
		KeptConflictPaths: sliceutil.Map(report.KeptConflictPaths, decodePath),
		FileCount:         report.FileCount, DirectoryCount: report.DirectoryCount, CurrentCount: report.CurrentCount, VersionCount: report.VersionCount,
		ConflictCount: report.ConflictCount, RecentVersionCount: report.RecentVersionCount, ByteCount: report.ByteCount,
		BackupDestinations: sliceutil.Map(report.BackupDestinations, func(destination *purgepb.BackupDestination) BackupDestination {
			return BackupDestination{string(destination.Name), destination.BackupIds}
		}),
	}
}

// AuditEvent is a recorded act of an administrator.
type AuditEvent struct {
	Time time.Time
	// Action is "purge", "forced_checkin", "set_quota" or "remove_quota".
	Action, Path, User, Host, Detail string
}

// ListAuditEvents returns every recorded act, oldest first. Only root and the peer's own user may call it.
func (c *Client) ListAuditEvents(ctx context.Context) ([]AuditEvent, error) {
	var log localapipb.AuditLog
	err := c.callRead(ctx, localapipb.ListAuditMethod, &localapipb.Empty{}, &log)
	return sliceutil.Map(log.Events, func(event *localapipb.AuditEvent) AuditEvent {
		return AuditEvent{time.Unix(0, event.UnixNano), event.Action, string(event.Path), string(event.User), event.Host, string(event.Detail)}
	}), err
}
