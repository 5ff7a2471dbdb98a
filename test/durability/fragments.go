package durability

import (
	"math/bits"
	"slices"

	"github.com/pumalo/pumalo/internal/archive/placement"
)

// fragmentGroup is the buckets whose fragments have the same holders.
type fragmentGroup struct {
	members     []*peer // nil while vacant
	failedSlots []int   // those that have been vacant for RepairDelay
	buckets     []*bucket
}

func (c *cluster) getFullFragmentMask() uint64 { return 1<<c.Code.FragmentCount - 1 }

func (c *cluster) createGroups() (groups []*fragmentGroup) {
	for range max(c.Code.GroupCount, 1) {
		group := &fragmentGroup{members: make([]*peer, c.Code.FragmentCount)}
		for slot := range group.members {
			c.recruitFragmentHolder(group, slot)
		}
		groups = append(groups, group)
	}
	return groups
}

func (c *cluster) recruitFragmentHolder(group *fragmentGroup, slot int) {
	for group.members[slot] == nil {
		if recruit := c.peers[c.random.IntN(len(c.peers))]; !slices.Contains(group.members, recruit) {
			group.members[slot], recruit.groups = recruit, append(recruit.groups, group)
		}
	}
}

func (c *cluster) removeFragmentHolder(group *fragmentGroup, departed *peer) {
	slot := slices.Index(group.members, departed)
	group.members[slot] = nil
	for _, b := range group.buckets {
		b.fragmentMask &^= 1 << slot
		c.checkLoss(b)
	}
	c.schedule(c.drawDetectionTime()+c.Code.RepairDelay, func() {
		if group.failedSlots = append(group.failedSlots, slot); len(group.failedSlots) < c.Code.RepairThreshold {
			return
		}
		for _, failedSlot := range group.failedSlots {
			c.recruitFragmentHolder(group, failedSlot)
		}
		group.failedSlots = nil
		for _, b := range group.buckets {
			c.repairFragments(b)
		}
	})
}

// repairFragments has a holder of a whole copy send the fragments that the members of the group lack.
func (c *cluster) repairFragments(b *bucket) {
	if b.encoder != nil || b.copyMask == 0 {
		return
	}
	recipients := map[int]*peer{}
	for slot, member := range b.group.members {
		if member != nil && b.fragmentMask&(1<<slot) == 0 {
			recipients[slot] = member
		}
	}
	if len(recipients) == 0 {
		return
	}
	if c.AlwaysOnCount > 0 && placement.ShouldAlwaysOnEncodeLast(c.AlwaysOnCount, c.PeerCount) && b.copyMask>>alwaysOnCopyCount != 0 {
		b.encoder = b.holderSet.members[alwaysOnCopyCount]
	}
	for b.encoder == nil {
		if slot := c.random.IntN(copyCount); b.copyMask&(1<<slot) != 0 {
			b.encoder = b.holderSet.members[slot]
		}
	}
	startTime, byteCount := c.now, c.getBucketBytes()*(c.Code.RepairReadShare+float64(len(recipients))*c.Code.FragmentShare)
	b.encoder.encoding.add(&transfer{b, max(byteCount/c.Code.SendRate, c.getBucketBytes()/c.Code.ReadRate), func() {
		for slot, recipient := range recipients {
			if b.group.members[slot] == recipient {
				b.fragmentMask |= 1 << slot
			}
		}
		b.encoder = nil
		c.result.FragmentRepairBytes += byteCount
		c.result.fragmentRepairTimes = append(c.result.fragmentRepairTimes, c.now-startTime)
		c.repairFragments(b)
	}})
}

func (c *cluster) isDepleted(t *transfer) bool {
	return bits.OnesCount64(t.bucket.fragmentMask) < c.Code.SafeCount
}

func (c *cluster) getMissingFragmentShare() (share float64) {
	for _, b := range c.buckets {
		share += 1 - float64(bits.OnesCount64(b.fragmentMask))/float64(c.Code.FragmentCount)
	}
	return share / float64(len(c.buckets))
}
