package swarm

import (
	"math/rand/v2"
	"time"
)

// In a crowd only a few readers should ask a block's holders, and each block needs some that do. So every reader waits a
// random part of a spread, which declines double and blocks halve. It settles where about half of the requests are
// declined, whatever the size of the crowd. A lone reader's is zero.

const (
	minSpread = 100 * time.Millisecond
	maxSpread = time.Minute
	// A holder in another zone declines every reader of a block but the first, so its answers alone would raise the spread
	// until no block is requested before it is due. They raise it to at most remoteSpreadPerRequest times the crowd's peak
	// request count, or to minRemoteSpreadLimit.
	remoteSpreadPerRequest, minRemoteSpreadLimit = 50 * time.Millisecond, 750 * time.Millisecond
	// A block with minCrowdRequestCount recent requests at one holder shows a crowd, before any is declined. The spread then
	// starts at spreadPerRequest for each.
	minCrowdRequestCount = 4
	spreadPerRequest     = 15 * time.Millisecond
	// Only a crowd that has shown largeCrowdRequestCount shares its small and awaited blocks by offers. Each of those waits for
	// two messages, which costs a few readers much more than asking the holders.
	largeCrowdRequestCount = 8
	// A large crowd keeps minSpread until maxQuietAnswerCount answers in a row have shown no demand. The first readers of each
	// block get such answers too, and without a spread they would ask the holders for their whole window.
	maxQuietAnswerCount = 16
	// A zone counts as having no holders after minRemoteAnswerCount consecutive answers from other zones. Its readers keep
	// their spread for maxRemoteQuietAnswerCount answers without demand. One that lost it would be the first for every block.
	minRemoteAnswerCount, maxRemoteQuietAnswerCount = 8, 64
	// crowdLifetime is how long the spread outlasts the last sign of a crowd.
	crowdLifetime = 2 * time.Second

	// offerDelay is how long a want that is not due waits for its sources' answers.
	offerDelay = 75 * time.Millisecond
	// maxFollowerDelay is how long a due block waits for a neighbor that wants it too.
	maxFollowerDelay = 250 * time.Millisecond
	// declineDelay is how long a declined block waits for the readers that have it.
	declineDelay = 300 * time.Millisecond
	// maxLargeDeclineCount is how often a large block may be declined. If its holders are slow, its first copies take longer
	// than declineDelay, and a whole crowd that insisted would delay them further.
	maxLargeDeclineCount = 3

	// These bound crowd.seedLimit. Outside a crowd it is maxSeedLimit.
	minSeedLimit, maxSeedLimit = 4, 1 << 20
)

// crowd is what this peer knows of how many others read the same blocks.
type crowd struct {
	spread, endTime  time.Duration
	isLarge          bool
	quietAnswerCount int
	peakRequestCount int // the highest Demand.RequestCount since the spread was zero
	// remoteAnswerCount counts the answers of holders since the last from this peer's zone.
	remoteAnswerCount int
	// seedLimit bounds the blocks at holders for which no program waits. Each costs a connection, and few are needed.
	seedLimit int
}

func (c *crowd) getSpread(now time.Duration) time.Duration {
	if now >= c.endTime {
		return 0
	}
	return c.spread
}

func (c *crowd) hasOnlyRemoteHolders() bool { return c.remoteAnswerCount >= minRemoteAnswerCount }

func (c *crowd) getSeedLimit(now time.Duration) int {
	if now >= c.endTime || c.seedLimit == 0 {
		return maxSeedLimit
	}
	return c.seedLimit
}

func (c *crowd) recordAnswer(now time.Duration, hasDeclined bool, demand Demand) {
	requestCount := demand.RequestCount
	if c.getSpread(now) == 0 || requestCount > c.peakRequestCount {
		c.peakRequestCount = requestCount
	}
	if c.remoteAnswerCount++; !demand.IsRemote {
		c.remoteAnswerCount = 0
	}
	isHot := hasDeclined || requestCount >= minCrowdRequestCount
	c.isLarge = c.isLarge && c.getSpread(now) > 0 || requestCount >= largeCrowdRequestCount
	switch c.seedLimit = c.getSeedLimit(now); {
	case !isHot:
		c.seedLimit = min(c.seedLimit+1, maxSeedLimit)
	case c.seedLimit == maxSeedLimit:
		c.seedLimit = minSeedLimit
	default:
		c.seedLimit = max(c.seedLimit/2, minSeedLimit)
	}
	c.spread, c.quietAnswerCount = c.getSpread(now), c.quietAnswerCount+1
	switch {
	case isHot:
		limit := maxSpread
		if demand.IsRemote {
			limit = max(c.spread, minRemoteSpreadLimit, min(time.Duration(c.peakRequestCount)*remoteSpreadPerRequest, maxSpread))
		}
		c.spread, c.endTime = min(max(2*c.spread, minSpread, time.Duration(requestCount)*spreadPerRequest), limit), now+crowdLifetime
		c.quietAnswerCount = 0
	case c.hasOnlyRemoteHolders() && c.quietAnswerCount < maxRemoteQuietAnswerCount:
	case c.spread/2 >= minSpread:
		c.spread /= 2
	case c.isLarge && c.quietAnswerCount < maxQuietAnswerCount:
		c.spread = minSpread
	default:
		c.spread = 0
	}
}

// recordOffer keeps the spread while the sources supply this peer, which then seldom asks a holder.
func (c *crowd) recordOffer(now time.Duration) {
	c.spread, c.seedLimit, c.endTime = c.getSpread(now), c.getSeedLimit(now), now+crowdLifetime
}

// seeding decides when a want goes to its holders.
type seeding struct {
	startTime, dueTime time.Duration
	spreadFraction     float64
	declineCount       int
	// isFollower is set once the block is due, and a neighbor wants it too.
	isFollower bool
}

func (s *seeding) restart(now time.Duration, random *rand.Rand, wasDeclined bool) {
	if s.startTime, s.spreadFraction = now, random.Float64(); wasDeclined {
		s.declineCount++
	}
}

// hasReachedDeclineLimit reports whether the holders must serve a block of size bytes once it is urgent.
func (s *seeding) hasReachedDeclineLimit(size int) bool {
	return s.declineCount >= maxLargeDeclineCount || s.declineCount > 0 && size < maxTransferBytes
}

// getHolderTime takes the time in which a source answers an urgent want as probeDelay.
func (s *seeding) getHolderTime(urgency Urgency, spread time.Duration, expectsOffer bool, probeDelay time.Duration) time.Duration {
	delay := time.Duration(s.spreadFraction * float64(spread))
	switch {
	case s.declineCount > 0 && urgency == Later:
		return s.startTime + declineDelay + delay
	case !expectsOffer:
		return s.startTime
	case s.declineCount > 0:
		return s.startTime + declineDelay
	case urgency == Later:
		return s.startTime + offerDelay + delay
	case s.isFollower:
		return min(s.startTime+offerDelay+delay, s.dueTime+probeDelay+min(delay, maxFollowerDelay))
	}
	return min(s.startTime+offerDelay, s.dueTime+probeDelay)
}
