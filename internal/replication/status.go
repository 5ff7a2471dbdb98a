package replication

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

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
}

// ClusterStatus describes the reachable peers and their buckets.
type ClusterStatus struct {
	Peers []PeerStatus // by name
	// IsComplete is false if some peer did not answer and has not been declared dead.
	IsComplete bool

	// The sums over Peers. They count every copy; divide by CopyCount for the space that files can use.
	UsedBytes, FreeBytes, CapacityBytes int64

	// BucketCount is zero in a new cluster, whose buckets are created by LoadHints or the first write.
	BucketCount int
	// UnderReplicatedBucketCount buckets have a reachable holder, but fewer than CopyCount complete members.
	UnderReplicatedBucketCount int
	// UnreachableBucketCount buckets have no reachable holder.
	UnreachableBucketCount int
	// RecreatedBucketCount buckets have reachable holders, but only ones that began after all members had gone, so
	// older blocks may be unavailable. See AcceptLoss.
	RecreatedBucketCount int
	// MovingBucketCount buckets have a holder that is catching up or handing over.
	MovingBucketCount int
	// CopysetCount is the number of distinct sets of complete members.
	CopysetCount int
}

// GetClusterStatus asks every peer by multicast.
func (s *Service) GetClusterStatus(ctx context.Context) (ClusterStatus, error) {
	census, err := s.takeCensus(ctx)
	if err != nil {
		return ClusterStatus{}, err
	}
	return census.buildStatus(), nil
}

func (s *Service) takeCensus(ctx context.Context) (*statusCensus, error) {
	result, err := s.config.Overlay.Multicast(ctx, statusTopic, nil)
	if err != nil {
		return nil, err
	}
	census := &statusCensus{service: s, status: ClusterStatus{IsComplete: result.IsComplete}, buckets: make([]bucketCensus, s.layout.count)}
	hasReplied := map[overlay.ID]bool{}
	for _, reply := range result.Replies {
		if hasReplied[reply.Contact.ID] {
			continue
		}
		hasReplied[reply.Contact.ID] = true
		if err := census.addReply(reply); err != nil {
			return nil, fmt.Errorf("status of peer %s: %w", reply.Contact.Name, err)
		}
	}
	return census, nil
}

// statusCensus accumulates the replies to a status multicast.
type statusCensus struct {
	service              *Service
	status               ClusterStatus
	buckets              []bucketCensus
	isClusterInitialized bool
}

type bucketCensus struct {
	completeMembers               []*peer
	isMoving, hasContinuousMember bool
}

func (c *statusCensus) addReply(reply overlay.Reply) error {
	var message replicationpb.StatusReply
	if err := message.UnmarshalVT(reply.Payload); err != nil {
		return err
	}
	buckets, err := c.service.layout.decodeBuckets(slices.Concat(message.CompleteBuckets, message.MovingBuckets))
	if err != nil {
		return err
	}
	sender := c.service.getPeer(reply.Contact)
	for index, b := range buckets {
		counted := &c.buckets[b]
		if c.status.BucketCount = len(c.buckets); index < len(message.CompleteBuckets) {
			counted.completeMembers = append(counted.completeMembers, sender)
		} else {
			counted.isMoving = true
		}
		if _, isDiscontinuous := slices.BinarySearch(message.DiscontinuousBuckets, uint32(b)); !isDiscontinuous {
			counted.hasContinuousMember = true
		}
	}
	load := message.GetLoad()
	c.isClusterInitialized = c.isClusterInitialized || load.GetIsClusterInitialized()
	c.status.Peers = append(c.status.Peers, PeerStatus{
		Contact: reply.Contact, BucketCount: int(load.GetBucketCount()), BlockCount: load.GetBlockCount(), UsedBytes: load.GetLiveBytes(),
		FreeBytes: load.GetFreeBytes(), CapacityBytes: load.GetCapacityBytes(), Uptime: time.Duration(load.GetUptimeSeconds()) * time.Second,
		IsDraining: load.GetIsDraining(),
	})
	c.status.UsedBytes += load.GetLiveBytes()
	c.status.FreeBytes += load.GetFreeBytes()
	c.status.CapacityBytes += load.GetCapacityBytes()
	return nil
}

func (c *statusCensus) buildStatus() ClusterStatus {
	status := c.status
	slices.SortFunc(status.Peers, func(a, b PeerStatus) int { return cmp.Compare(a.Contact.Name, b.Contact.Name) })
	copysets := map[memberSetKey]struct{}{}
	for _, counted := range c.buckets[:status.BucketCount] {
		members := counted.completeMembers
		if len(members) == 0 && !counted.isMoving {
			status.UnreachableBucketCount++
			continue
		}
		if c.isClusterInitialized && !counted.hasContinuousMember {
			status.RecreatedBucketCount++
		}
		if c.service.countCopies(members) < CopyCount {
			status.UnderReplicatedBucketCount++
		}
		if counted.isMoving {
			status.MovingBucketCount++
		}
		if len(members) > 0 {
			copysets[getMemberSetKey(members)] = struct{}{}
		}
	}
	status.CopysetCount = len(copysets)
	return status
}

// listLostBuckets returns the unreachable and the recreated buckets.
func (c *statusCensus) listLostBuckets() []bucket {
	return filterSlice(c.service.layout.listBuckets()[:c.status.BucketCount], func(b bucket) bool { return !c.buckets[b].hasContinuousMember })
}

func (s *Service) handleStatus(context.Context, []byte) []byte {
	reply := &replicationpb.StatusReply{
		Load:            s.getLoad(),
		CompleteBuckets: encodeBuckets(s.holdings.selectBuckets(func(held *holding) bool { return held.state.isComplete() })),
		MovingBuckets: encodeBuckets(s.holdings.selectBuckets(func(held *holding) bool {
			return held.state != stateNone && held.state != stateComplete
		})),
		DiscontinuousBuckets: encodeBuckets(s.holdings.selectBuckets(func(held *holding) bool {
			return held.state != stateNone && !held.isContinuous
		})),
	}
	payload, _ := reply.MarshalVT() // cannot fail
	return payload
}
