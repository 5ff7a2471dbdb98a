package placement

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/sliceutil"
)

// spreadOverZones moves one group of buckets out of a zone that has several of its members, as after a placement during
// another zone's absence. The group keeps its always-on copies, and no other move undoes this one.
func (p *Placer) spreadOverZones(candidates []*candidate) (hasMoved bool) {
	ctx, cancel := context.WithTimeout(p.Lifetime, 2*assignTimeout)
	defer cancel()
	self := p.Peers.Self
	if self.Zone == "" || p.placementLock.Acquire(ctx, 1) != nil {
		return false
	}
	defer p.placementLock.Release(1)
	for _, group := range p.groupSettledBuckets() {
		sharingCount := countInZone(group.Members, self.Zone)
		if sharingCount == 0 || chooseLeavingMember(append(slices.Clip(group.Members), self), self.IsAlwaysOn.Load()) != self {
			continue
		}
		for len(group.Buckets) > p.getShare() {
			group.halve()
		}
		eligible := sliceutil.Filter(candidates, func(c *candidate) bool {
			return c.load != nil && !c.load.IsCatchingUp && countInZone(group.Members, c.Zone) < sharingCount &&
				c.keepsFreeSpace(group.RequiredBytes) && (c.load.IsAlwaysOn || !self.IsAlwaysOn.Load())
		})
		if chosen := p.chooseCandidate(*group, eligible); chosen != nil && p.assignBuckets(ctx, *group, chosen) {
			p.rebalancedBytes.Add(float64(group.RequiredBytes))
			return true
		}
	}
	return false
}
