// Package clusterstatus asks every peer for its buckets, and finds those that lack copies.
package clusterstatus

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/holdings"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/placement"
	"github.com/pumalo/pumalo/internal/replication/replicas"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const ringTimeout = 2 * time.Second

// Config holds the dependencies of a Reporter.
type Config struct {
	Layout   bucket.Layout
	Overlay  *overlay.Node
	Peers    *peers.Table
	Holdings *holdings.Table
	Placer   *placement.Placer
	Replicas *replicas.Service
	Store    *blockstore.Store

	IsGarbage func(blockstore.Entry) bool
	// ListPeerNames is that of fetch.PeerRegistry.
	ListPeerNames func(context.Context) ([]string, error)
}

// Reporter is safe for concurrent use.
type Reporter struct {
	Config
	missingBlocks missingBlockReport
}

// New returns a Reporter that answers the multicasts of other peers.
func New(config Config) *Reporter {
	r := &Reporter{Config: config}
	config.Overlay.HandleMulticast(replicationpb.StatusTopic, r.handleStatus)
	config.Overlay.HandleMulticast(replicationpb.AcceptLossTopic, r.handleAcceptLoss)
	return r
}

// PeerStatus describes one reachable peer.
type PeerStatus struct {
	Contact       overlay.Contact
	BucketCount   int // buckets of which it is a member
	BlockCount    int64
	UsedBytes     int64
	FreeBytes     int64
	CapacityBytes int64
	Uptime        time.Duration
	IsDraining    bool
	IsAlwaysOn    bool
	DiskError     string // not empty if its disk has failed
}

// ClusterStatus describes the reachable peers and their buckets.
type ClusterStatus struct {
	Peers []PeerStatus // by name
	// IsComplete is false if some peer did not answer and has not been declared dead.
	IsComplete bool

	// The sums over Peers. They count every copy; divide by CopyCount for the space that files can use.
	UsedBytes, FreeBytes, CapacityBytes int64

	// BucketCount is zero in a new cluster, whose buckets are created by placement or the first write.
	BucketCount int
	// UnderReplicatedBucketCount buckets have a reachable holder, but fewer than CopyCount complete members.
	UnderReplicatedBucketCount int
	// DeferredBucketCount of those have an always-on member and are archived, and wait for their absent members.
	DeferredBucketCount int
	// WithoutAlwaysOnBucketCount buckets have no complete member that is always on, and OneAlwaysOnBucketCount have only one.
	WithoutAlwaysOnBucketCount, OneAlwaysOnBucketCount int
	// UnreachableBucketCount buckets have no reachable holder.
	UnreachableBucketCount int
	// RecreatedBucketCount buckets have reachable holders, but only ones that began after all members had gone, so
	// older blocks may be unavailable. See AcceptLoss.
	RecreatedBucketCount int
	// UnverifiedBucketCount buckets have only members that were away, and a member that they last saw is still absent,
	// so newer blocks may be unavailable.
	UnverifiedBucketCount int
	// CorruptBlockCount blocks had a corrupt copy, and have no reachable intact one.
	CorruptBlockCount int
	// HasMissingBlocks is set if the check that followed the departure of several peers did not find every retained block.
	HasMissingBlocks bool
	// MovingBucketCount buckets have a holder that is catching up or handing over.
	MovingBucketCount int
	// CopysetCount is the number of distinct sets of complete members.
	CopysetCount int
}

// GetClusterStatus asks every peer by multicast.
func (r *Reporter) GetClusterStatus(ctx context.Context) (ClusterStatus, error) {
	summary, err := r.collectReplies(ctx)
	if err != nil {
		return ClusterStatus{}, err
	}
	status := summary.buildStatus()
	status.CorruptBlockCount = r.countBlocksWithoutHolder(ctx, slices.Collect(maps.Keys(summary.quarantined)))
	return status, nil
}

func (r *Reporter) collectReplies(ctx context.Context) (*replySummary, error) {
	result, err := r.Overlay.Multicast(ctx, replicationpb.StatusTopic, nil)
	if err != nil {
		return nil, err
	}
	summary := &replySummary{config: &r.Config, status: ClusterStatus{IsComplete: result.IsComplete}, buckets: make([]bucketSummary, r.Layout.Count),
		quarantined: map[id.Hash]struct{}{}}
	hasReplied := map[overlay.ID]bool{}
	for _, reply := range result.Replies {
		if hasReplied[reply.Contact.ID] {
			continue
		}
		hasReplied[reply.Contact.ID] = true
		if err := summary.addReply(reply); err != nil {
			return nil, fmt.Errorf("status of peer %s: %w", reply.Contact.Name, err)
		}
	}
	if !summary.isClusterInitialized {
		ctx, cancel := context.WithTimeout(ctx, ringTimeout)
		defer cancel()
		_ = r.Placer.DetectAbsentHolders(ctx) // an unreachable ring is a problem of its own
		summary.isClusterInitialized = r.Holdings.IsClusterInitialized()
	}
	if summary.isClusterInitialized {
		summary.status.BucketCount = len(summary.buckets)
	}
	return summary, nil
}

// replySummary accumulates the replies to a status multicast.
type replySummary struct {
	config               *Config
	status               ClusterStatus
	buckets              []bucketSummary
	quarantined          map[id.Hash]struct{}
	isClusterInitialized bool
}

type bucketSummary struct {
	completeMembers                                                                          []*peers.Peer
	isMoving, hasMember, hasSubstitute, hasContinuousMember, hasUnverifiedMember, isDeferred bool
}

func (s *bucketSummary) isUnreachable() bool { return len(s.completeMembers) == 0 && !s.isMoving }

func (c *replySummary) addReply(reply overlay.Reply) error {
	var message replicationpb.StatusReply
	if err := message.UnmarshalVT(reply.Payload); err != nil {
		return err
	}
	buckets, err := c.config.Layout.DecodeNumbers(slices.Concat(message.CompleteBuckets, message.MovingBuckets))
	if err != nil {
		return err
	}
	quarantined, err := replicationpb.DecodeHashes(message.QuarantinedHashes)
	if err != nil {
		return err
	}
	for _, hash := range quarantined {
		c.quarantined[hash] = struct{}{}
	}
	sender := c.config.Peers.GetPeer(reply.Contact)
	sender.IsAlwaysOn.Store(message.GetLoad().GetIsAlwaysOn())
	for index, b := range buckets {
		counted := &c.buckets[b]
		if c.status.BucketCount = len(c.buckets); index < len(message.CompleteBuckets) {
			counted.completeMembers = append(counted.completeMembers, sender)
		} else {
			counted.isMoving = true
		}
		if _, isPartial := slices.BinarySearch(message.PartialBuckets, uint32(b)); isPartial {
			counted.hasSubstitute = true
		} else {
			counted.hasMember = true
		}
		if _, isDiscontinuous := slices.BinarySearch(message.DiscontinuousBuckets, uint32(b)); !isDiscontinuous {
			counted.hasContinuousMember = true
		}
		if _, isUnverified := slices.BinarySearch(message.UnverifiedBuckets, uint32(b)); isUnverified {
			counted.hasUnverifiedMember = true
		}
		if _, isDeferred := slices.BinarySearch(message.DeferredBuckets, uint32(b)); isDeferred {
			counted.isDeferred = true
		}
	}
	c.status.HasMissingBlocks = c.status.HasMissingBlocks || message.HasMissingBlocks
	load := message.GetLoad()
	c.isClusterInitialized = c.isClusterInitialized || load.GetIsClusterInitialized()
	c.status.Peers = append(c.status.Peers, PeerStatus{
		Contact: reply.Contact, BucketCount: int(load.GetBucketCount()), BlockCount: load.GetBlockCount(), UsedBytes: load.GetLiveBytes(),
		FreeBytes: load.GetFreeBytes(), CapacityBytes: load.GetCapacityBytes(), Uptime: time.Duration(load.GetUptimeSeconds()) * time.Second,
		IsDraining: load.GetIsDraining() && load.GetDiskError() == "", IsAlwaysOn: load.GetIsAlwaysOn(), DiskError: load.GetDiskError(),
	})
	c.status.UsedBytes += load.GetLiveBytes()
	c.status.FreeBytes += load.GetFreeBytes()
	c.status.CapacityBytes += load.GetCapacityBytes()
	return nil
}

func (c *replySummary) buildStatus() ClusterStatus {
	status := c.status
	slices.SortFunc(status.Peers, func(a, b PeerStatus) int { return cmp.Compare(a.Contact.Name, b.Contact.Name) })
	copysets := map[peers.SetKey]struct{}{}
	for _, counted := range c.buckets[:status.BucketCount] {
		members := counted.completeMembers
		switch c.config.Peers.CountAlwaysOnCopies(members) {
		case 0:
			status.WithoutAlwaysOnBucketCount++
		case 1:
			status.OneAlwaysOnBucketCount++
		}
		if counted.isUnreachable() {
			status.UnreachableBucketCount++
			continue
		}
		switch {
		case !c.isClusterInitialized || counted.hasContinuousMember:
		case counted.hasUnverifiedMember:
			status.UnverifiedBucketCount++
		default:
			status.RecreatedBucketCount++
		}
		if c.config.Peers.CountCopies(members) < bucket.CopyCount {
			if status.UnderReplicatedBucketCount++; counted.isDeferred {
				status.DeferredBucketCount++
			}
		}
		if counted.isMoving {
			status.MovingBucketCount++
		}
		if len(members) > 0 {
			copysets[peers.GetSetKey(members)] = struct{}{}
		}
	}
	status.CopysetCount = len(copysets)
	return status
}

func (c *replySummary) listUnreachableBuckets() []bucket.Number {
	return sliceutil.Filter(c.listLostBuckets(), func(b bucket.Number) bool { return c.buckets[b].isUnreachable() })
}

// listVacantBuckets returns the unreachable buckets, and those that only substitutes hold.
func (c *replySummary) listVacantBuckets() []bucket.Number {
	return sliceutil.Filter(c.listLostBuckets(), func(b bucket.Number) bool { return !c.buckets[b].hasMember })
}

// listLostBuckets returns the unreachable, recreated and unverified buckets.
func (c *replySummary) listLostBuckets() []bucket.Number {
	return sliceutil.Filter(c.config.Layout.ListBuckets()[:c.status.BucketCount], func(b bucket.Number) bool { return !c.buckets[b].hasContinuousMember })
}

func (r *Reporter) handleStatus(context.Context, []byte) []byte {
	reply := &replicationpb.StatusReply{
		Load:            r.Holdings.GetLoad(),
		CompleteBuckets: bucket.EncodeNumbers(r.Holdings.SelectBuckets(func(held *holdings.Holding) bool { return held.State.IsComplete() && !held.IsBehind })),
		MovingBuckets: bucket.EncodeNumbers(r.Holdings.SelectBuckets(func(held *holdings.Holding) bool {
			return held.State != bucket.None && (held.State != bucket.Complete || held.IsBehind)
		})),
		DiscontinuousBuckets: bucket.EncodeNumbers(r.Holdings.SelectBuckets(func(held *holdings.Holding) bool {
			return held.State != bucket.None && !held.IsContinuous
		})),
		PartialBuckets:    bucket.EncodeNumbers(r.Holdings.SelectBuckets(func(held *holdings.Holding) bool { return held.State == bucket.Partial })),
		DeferredBuckets:   bucket.EncodeNumbers(r.Holdings.SelectBuckets(func(held *holdings.Holding) bool { return held.State.IsComplete() && held.IsRepairDeferred })),
		UnverifiedBuckets: bucket.EncodeNumbers(r.Holdings.SelectBuckets((*holdings.Holding).IsUnverified)),
		QuarantinedHashes: replicationpb.EncodeHashes(r.listQuarantinedHashes()),
		HasMissingBlocks:  r.missingBlocks.get(),
	}
	payload, _ := reply.MarshalVT() // cannot fail
	return payload
}
