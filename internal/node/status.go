package node

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/backup/service"
	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	censusTimeout   = 10 * time.Second
	nodeListTimeout = 2 * time.Second
)

// GetStatus implements localapi.Node.
func (p *peer) GetStatus(ctx context.Context) (*health.Report, error) {
	report := &health.Report{Node: p.credentials.Name, CertificateExpiry: p.credentials.GetExpiry()}
	report.HasShortLivedCertificate, report.PeersWithoutStorage = p.credentials.ForbidsStorage(), []health.PeerWithoutStorage{}
	var enrolledNodes, revokedNodes []enrollment.Node
	var queries sync.WaitGroup
	isEncryptionEnabled := p.credentials.IsEncryptionRequired()
	if isEncryptionEnabled {
		queries.Go(func() { report.Encryption = p.describeEncryption(ctx) })
	}
	queries.Go(func() {
		if report.Ring = describeRing(ctx, p.ring); report.Ring.Leader != "" {
			ctx, cancel := context.WithTimeout(ctx, nodeListTimeout)
			defer cancel()
			enrolledNodes, _ = enrollment.ListNodes(ctx, p.ring, false) // the report is useful without the absent peers
			revokedNodes, _ = enrollment.ListNodes(ctx, p.ring, true)
			running, _ := enrollment.ListRunningStoragelessPeers(ctx, p.ring)
			report.PeersWithoutStorage = sliceutil.Map(running, func(peer enrollment.Presence) health.PeerWithoutStorage {
				return health.PeerWithoutStorage{Name: peer.Name, Address: peer.Address, Zone: peer.Zone, LastSeen: peer.RenewalTime}
			})
			lastCycle, _ := p.collector.GetLastReport(ctx)
			report.HasLastGCFailed = lastCycle.GetError() != ""
			service.DescribeBackups(ctx, p.ring, p.getClusterID(), report)
			if !isEncryptionEnabled { // This peer learns the setting at its next check-in.
				if isEnabled, _ := enrollment.ReadEncryptionSetting(ctx, p.ring); isEnabled {
					report.Encryption = p.describeEncryption(ctx)
				}
			}
			if p.hasMountWithoutACLs.Load() {
				report.MountPredatesACLs, _ = p.namespace.ACLs.ReadEnabled(ctx)
			}
		}
	})
	queries.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, censusTimeout)
		defer cancel()
		if _, err := p.probeOwnAddress(ctx); err != nil {
			report.OwnAddressError = err.Error()
		}
	})
	var archiveStatus archive.Status
	var archiveErr error
	queries.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, censusTimeout)
		defer cancel()
		archiveStatus, archiveErr = p.archive.GetStatus(ctx)
	})
	status, err := p.getClusterStatus(ctx)
	queries.Wait()
	if err := cmp.Or(err, archiveErr); err != nil {
		return nil, err
	}
	report.Storage = p.describeStorage(status, enrolledNodes, revokedNodes)
	describeArchive(&report.Storage, archiveStatus)
	report.Problems = report.FindProblems()
	return report, nil
}

func (p *peer) getClusterStatus(ctx context.Context) (replication.ClusterStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	return p.blocks.GetClusterStatus(ctx)
}

func (p *peer) describeStorage(status replication.ClusterStatus, enrolledNodes, revokedNodes []enrollment.Node) health.Storage {
	storage := health.Storage{
		PeerCount: len(status.Peers), IsComplete: status.IsComplete, CopyCount: replication.CopyCount, BucketCount: status.BucketCount,
		UnderReplicatedBuckets: status.UnderReplicatedBucketCount + status.UnreachableBucketCount, UnreachableBuckets: status.UnreachableBucketCount,
		RecreatedBuckets: status.RecreatedBucketCount, MovingBuckets: status.MovingBucketCount,
		UnverifiedBuckets: status.UnverifiedBucketCount, CorruptBlocks: status.CorruptBlockCount, HasMissingBlocks: status.HasMissingBlocks,
		DeferredBuckets: status.DeferredBucketCount, BucketsWithoutAlwaysOn: status.WithoutAlwaysOnBucketCount,
		BucketsWithOneAlwaysOn: status.OneAlwaysOnBucketCount,

		UsedBytes: status.UsedBytes, FreeBytes: status.FreeBytes, AbsentPeers: []string{}, AreAbsentPeersKnown: len(enrolledNodes) > 0,
	}
	hasAnswered, isRevoked := map[string]bool{}, map[overlay.ID]bool{}
	for _, revoked := range revokedNodes {
		isRevoked[overlay.HashID(revoked.PublicKey)] = true
	}
	for _, answer := range status.Peers {
		contact := answer.Contact
		if p.config.Cluster.AllowSameMachine {
			contact.Machine = contact.Name
		}
		hasAnswered[contact.Name] = true
		storage.Peers = append(storage.Peers, health.Peer{Name: contact.Name, Address: contact.Address, Zone: contact.Zone, Machine: contact.Machine,
			BucketCount: answer.BucketCount, UsedBytes: answer.UsedBytes, FreeBytes: answer.FreeBytes,
			UptimeSeconds: answer.Uptime.Round(time.Second).Seconds(), IsDraining: answer.IsDraining, IsAlwaysOn: answer.IsAlwaysOn, DiskError: answer.DiskError,
			IsRevoked: isRevoked[contact.ID]})
		if answer.IsAlwaysOn {
			storage.AlwaysOnPeerCount++
		}
	}
	for _, enrolled := range enrolledNodes {
		if enrolled.Role == rpc.RolePeer && !hasAnswered[enrolled.Name] {
			storage.AbsentPeers = append(storage.AbsentPeers, enrolled.Name)
		}
	}
	return storage
}

func describeArchive(storage *health.Storage, status archive.Status) {
	storage.UnarchivedBytes, storage.BucketsWithoutAlwaysOnFragments = status.UnarchivedBytes, status.WithoutAlwaysOnFragmentsBucketCount
	// The other reachable buckets are held only by peers of an earlier release, and count with the mean size.
	if reachableCount := storage.BucketCount - storage.UnreachableBuckets; reachableCount > status.ReportedBucketCount {
		storage.UnarchivedBytes += storage.UsedBytes / replication.CopyCount * int64(reachableCount-status.ReportedBucketCount) / int64(reachableCount)
	}
	storage.Archive = health.Archive{
		State: health.ArchiveState(status.State), FragmentCount: status.Code.Width, RequiredFragmentCount: status.Code.DataCount, FragmentBytes: status.FragmentBytes,
	}
}

func describeRing(ctx context.Context, client *ringclient.Client) health.Ring {
	status, _ := client.GetStatus(ctx) // the error only says that every member is unreachable, as their states do
	described := health.Ring{Leader: status.Leader, CommitIndex: uint64(status.CommitIndex), RetentionSeconds: status.Retention.Seconds(), PointerCount: status.PointerCount}
	described.NewestLogMember = status.NewestLogMember
	for _, member := range status.Members {
		described.Members = append(described.Members, health.RingMember{Name: member.Name, Address: member.Address, State: member.State,
			IsVoter: member.IsVoter, IsReachable: member.State != ringpb.StateUnreachable, CommitIndex: uint64(member.CommitIndex),
			DiskBytes: int64(member.DiskBytes), Problem: member.Problem,
			IsInSync: member.IsInSync, IsStandby: member.IsStandby, HasUndecided: member.HasUndecided, StandbyProblem: member.StandbyProblem})
	}
	described.Witnesses = make([]health.Witness, len(status.Witnesses))
	for i, witness := range status.Witnesses {
		described.Witnesses[i] = health.Witness(witness)
	}
	described.MinorityReads = described.AssessMinorityReads()
	return described
}
