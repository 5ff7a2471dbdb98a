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
	// MovingBucketCount buckets have a holder that is catching up or handing over.
	MovingBucketCount int
	// CopysetCount is the number of distinct sets of complete members.
	CopysetCount int
}

// GetClusterStatus asks every peer by multicast.
func (s *Service) GetClusterStatus(ctx context.Context) (ClusterStatus, error) {
	result, err := s.config.Overlay.Multicast(ctx, statusTopic, nil)
	if err != nil {
		return ClusterStatus{}, err
	}
	census := statusCensus{
		service: s, status: ClusterStatus{IsComplete: result.IsComplete},
		completeMembers: make([][]*peer, s.layout.count), isMoving: make([]bool, s.layout.count),
	}
	hasReplied := map[overlay.ID]bool{}
	for _, reply := range result.Replies {
		if hasReplied[reply.Contact.ID] {
			continue
		}
		hasReplied[reply.Contact.ID] = true
		if err := census.addReply(reply); err != nil {
			return ClusterStatus{}, fmt.Errorf("status of peer %s: %w", reply.Contact.Name, err)
		}
	}
	return census.buildStatus(), nil
}

// statusCensus accumulates the replies to a status multicast.
type statusCensus struct {
	service         *Service
	status          ClusterStatus
	completeMembers [][]*peer // by bucket
	isMoving        []bool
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
		if c.status.BucketCount = c.service.layout.count; index < len(message.CompleteBuckets) {
			c.completeMembers[b] = append(c.completeMembers[b], sender)
		} else {
			c.isMoving[b] = true
		}
	}
	load := message.GetLoad()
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
	for b, members := range c.completeMembers[:status.BucketCount] {
		if len(members) == 0 && !c.isMoving[b] {
			status.UnreachableBucketCount++
		} else if c.service.countCopies(members) < CopyCount {
			status.UnderReplicatedBucketCount++
		}
		if c.isMoving[b] {
			status.MovingBucketCount++
		}
		if len(members) > 0 {
			copysets[getMemberSetKey(members)] = struct{}{}
		}
	}
	status.CopysetCount = len(copysets)
	return status
}

func (s *Service) handleStatus(context.Context, []byte) []byte {
	reply := &replicationpb.StatusReply{
		Load:            s.getLoad(),
		CompleteBuckets: encodeBuckets(s.holdings.selectBuckets(func(held *holding) bool { return held.state.isComplete() })),
		MovingBuckets: encodeBuckets(s.holdings.selectBuckets(func(held *holding) bool {
			return held.state != stateNone && held.state != stateComplete
		})),
	}
	payload, _ := reply.MarshalVT() // cannot fail
	return payload
}
