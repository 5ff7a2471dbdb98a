package durability

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

// candidateSampleSize is the number of random peers that a recruitment considers, besides the underloaded ones.
const candidateSampleSize = 12

// ClusterResult is what SimulateCluster counted.
type ClusterResult struct {
	Duration       float64
	DepartureCount int
	// SingleCopyCount, NoCopyCount and LossCount are the departures that left some bucket with one whole copy, with none,
	// and with neither a whole copy nor enough fragments.
	SingleCopyCount, NoCopyCount, LossCount int
	LostBucketCount                         int
	CopyRepairBytes, FragmentRepairBytes    float64
	// MissingFragmentShare is the mean share of the fragments that do not exist.
	MissingFragmentShare float64

	// copyRepairTimes are, by number of whole copies, how long buckets kept that number before they gained one.
	copyRepairTimes     [copyCount][]float64
	fragmentRepairTimes []float64
}

// CountDeparture records a departure that left fewestCopies of some bucket of which the peer had a copy.
func (r *ClusterResult) CountDeparture(fewestCopies int) {
	r.DepartureCount++
	if fewestCopies <= 1 {
		r.SingleCopyCount++
	}
	if fewestCopies == 0 {
		r.NoCopyCount++
	}
}

type peer struct {
	holderSets  []*holderSet
	groups      []*fragmentGroup
	bucketCount int
	// copying and encoding have separate rate limits.
	copying, encoding transferQueue
}

// holderSet is the buckets that have the same holders.
type holderSet struct {
	members [copyCount]*peer // nil while vacant
	buckets []*bucket
}

type bucket struct {
	holderSet *holderSet
	group     *fragmentGroup
	// copyMask and fragmentMask have a bit for each member of holderSet and group that has all of its part.
	copyMask, fragmentMask uint64
	copyChangeTime         float64
	encoder                *peer // of the fragment repair in progress
}

func (b *bucket) countCopies() int { return bits.OnesCount64(b.copyMask) }

type cluster struct {
	Config
	eventQueue
	random  *rand.Rand
	peers   []*peer
	buckets []*bucket
	result  ClusterResult
}

// SimulateCluster runs a cluster for duration. It starts complete, and a lost bucket continues with new data.
func SimulateCluster(config Config, duration float64, seed uint64) ClusterResult {
	c := &cluster{Config: config, random: rand.New(rand.NewPCG(seed, 0)), result: ClusterResult{Duration: duration}}
	for range c.PeerCount {
		c.peers = append(c.peers, c.newPeer())
	}
	groups := c.createGroups()
	for setIndex := range c.HolderSetCount {
		set := &holderSet{}
		for range (setIndex+1)*c.BucketCount/c.HolderSetCount - setIndex*c.BucketCount/c.HolderSetCount {
			added := &bucket{holderSet: set, group: groups[c.random.IntN(len(groups))], copyMask: 1<<copyCount - 1, fragmentMask: c.getFullFragmentMask()}
			set.buckets, added.group.buckets = append(set.buckets, added), append(added.group.buckets, added)
			c.buckets = append(c.buckets, added)
		}
		for slot := range set.members {
			c.recruitHolder(set, slot)
		}
	}
	c.scheduleDeparture()
	const sampleCount = 1000
	for sample := range sampleCount {
		if c.runUntil(duration * float64(sample+1) / sampleCount); c.Code.FragmentCount > 0 {
			c.result.MissingFragmentShare += c.getMissingFragmentShare() / sampleCount
		}
	}
	return c.result
}

func (c *cluster) newPeer() *peer {
	return &peer{
		copying:  transferQueue{clock: &c.eventQueue, maxActiveCount: c.MaxActiveTransfers, isUrgent: hasLastCopy, urgentSpeed: min(c.UrgentRateFactor, c.LinkRate/c.RepairRate)},
		encoding: transferQueue{clock: &c.eventQueue, maxActiveCount: 1, isUrgent: c.isDepleted, urgentSpeed: c.Code.DepletedRateFactor},
	}
}

func (c *cluster) scheduleDeparture() {
	c.schedule(c.random.ExpFloat64()/c.DepartureRate/float64(c.PeerCount), func() {
		index := c.random.IntN(len(c.peers))
		departed := c.peers[index]
		c.peers[index] = c.newPeer()
		c.removePeer(departed)
		c.scheduleDeparture()
	})
}

func (c *cluster) removePeer(departed *peer) {
	departed.copying.clear()
	departed.encoding.clear()
	fewestCopies, lostBucketCount := copyCount, c.result.LostBucketCount
	for _, group := range departed.groups {
		c.removeFragmentHolder(group, departed)
	}
	for _, set := range departed.holderSets {
		fewestCopies = min(fewestCopies, c.removeHolder(set, departed))
	}
	c.result.CountDeparture(fewestCopies)
	if c.result.LostBucketCount > lostBucketCount {
		c.result.LossCount++
	}
}

// removeHolder returns the fewest copies that remain of a bucket of which departed had one.
func (c *cluster) removeHolder(set *holderSet, departed *peer) (fewestCopies int) {
	slot := slices.Index(set.members[:], departed)
	set.members[slot], fewestCopies = nil, copyCount
	for _, b := range set.buckets {
		if b.copyMask&(1<<slot) != 0 {
			b.copyMask, b.copyChangeTime = b.copyMask&^(1<<slot), c.now
			fewestCopies = min(fewestCopies, b.countCopies())
			c.checkLoss(b)
		}
		if b.encoder == departed {
			b.encoder = nil
			c.schedule(c.drawDetectionTime(), func() { c.repairFragments(b) })
		}
	}
	delay := c.GracePeriod
	if set.members == [copyCount]*peer{} {
		delay = c.RestoreDelay
	} else if fewestCopies <= 1 {
		delay = c.UrgentDelay
	}
	detectionTime := c.drawDetectionTime()
	c.schedule(detectionTime+delay, func() { c.completeHolderSet(set) })
	c.schedule(detectionTime, func() {
		for _, member := range set.members {
			if member != nil {
				member.copying.update() // its transfers may have become urgent
			}
		}
	})
	return fewestCopies
}

func (c *cluster) drawDetectionTime() float64 { return 2 * c.DetectionTime * c.random.Float64() }

// checkLoss counts a bucket that nothing can restore, and gives it new fragments.
func (c *cluster) checkLoss(b *bucket) {
	if b.copyMask == 0 && (c.Code.FragmentCount == 0 || bits.OnesCount64(b.fragmentMask) < c.Code.RequiredCount) {
		c.result.LostBucketCount++
		b.fragmentMask = c.getFullFragmentMask()
	}
}

func (c *cluster) completeHolderSet(set *holderSet) {
	for slot, member := range set.members {
		if member != nil {
			continue
		}
		recruit := c.recruitHolder(set, slot)
		for _, b := range set.buckets {
			recruit.copying.add(&transfer{b, c.getBucketBytes() / c.RepairRate, func() {
				c.result.CopyRepairBytes += c.getBucketBytes()
				times := &c.result.copyRepairTimes[b.countCopies()]
				*times = append(*times, c.now-b.copyChangeTime)
				b.copyMask, b.copyChangeTime = b.copyMask|1<<slot, c.now
				c.repairFragments(b)
			}})
		}
	}
}

// recruitHolder adds the least loaded of a sample and of the peers with less than half of their share.
func (c *cluster) recruitHolder(set *holderSet, slot int) (chosen *peer) {
	pool, poolCopyCount := c.peers, copyCount
	if c.AlwaysOnCount > 0 && slot < alwaysOnCopyCount {
		pool, poolCopyCount = c.peers[:c.AlwaysOnCount], alwaysOnCopyCount
	} else if c.AlwaysOnCount > 0 {
		pool, poolCopyCount = c.peers[c.AlwaysOnCount:], copyCount-alwaysOnCopyCount
	}
	consider := func(candidate *peer) {
		if !slices.Contains(set.members[:], candidate) && (chosen == nil || candidate.bucketCount < chosen.bucketCount) {
			chosen = candidate
		}
	}
	for _, candidate := range pool {
		if 2*candidate.bucketCount*len(pool) < poolCopyCount*c.BucketCount {
			consider(candidate)
		}
	}
	for count := 0; count < candidateSampleSize || chosen == nil; count++ {
		consider(pool[c.random.IntN(len(pool))])
	}
	set.members[slot], chosen.holderSets, chosen.bucketCount = chosen, append(chosen.holderSets, set), chosen.bucketCount+len(set.buckets)
	return chosen
}
