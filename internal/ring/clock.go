package ring

import (
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/ring/state"
)

// maxClockSampleAge is how long another member's clock counts after its last message.
const maxClockSampleAge = 5 * time.Second

// maxElapsedStep bounds the elapsed time of one entry. A longer interval is an outage, such as a pause of the leader, in
// which no client could renew a lock or pin.
const maxElapsedStep = 2 * time.Second

// clockSample is another member's wall clock. A delayed message makes it early, never late.
type clockSample struct {
	unixNano    int64
	arrivalTime time.Time
}

// getMedianTimeLocked returns the lower median of the voters' wall clocks, or zero if no majority is known.
func (r *replica) getMedianTimeLocked() (unixNano int64) {
	clocks, voterCount, now := make([]int64, 0, maxMemberCount), 0, time.Now()
	for _, member := range r.store.GetMembership().Members {
		if member.IsLearner {
			continue
		}
		voterCount++
		if member.Id == r.memberID {
			clocks = append(clocks, r.config.Now().UnixNano())
		} else if sample := r.getRemoteLocked(member.Id).clockSample; now.Sub(sample.arrivalTime) < maxClockSampleAge {
			clocks = append(clocks, sample.unixNano+int64(now.Sub(sample.arrivalTime)))
		}
	}
	if len(clocks) <= voterCount/2 {
		return 0
	}
	slices.Sort(clocks)
	return clocks[(len(clocks)-1)/2]
}

// commitClock stamps a leader's entries with two times. Elapsed time follows the leader's monotonic clock and decides
// every expiry. Commit time never decreases: it steps forward to the median clock, and runs at half speed while it is
// ahead of both that and the leader's clock. The median alone can be early by the length of a pause.
type commitClock struct {
	unixNano, elapsedNanoseconds int64
	stampTime                    time.Time
}

func newCommitClock(summary state.Summary) commitClock {
	return commitClock{unixNano: summary.UnixNano, elapsedNanoseconds: int64(summary.Elapsed), stampTime: time.Now()}
}

// advance returns the stamps of the next entry. medianUnixNano is zero if it is unknown.
func (c *commitClock) advance(medianUnixNano, ownUnixNano int64) (unixNano, elapsedNanoseconds int64) {
	now := time.Now()
	interval := int64(now.Sub(c.stampTime))
	c.stampTime = now
	c.elapsedNanoseconds += min(interval, int64(maxElapsedStep))
	fullSpeed := c.unixNano + interval
	c.unixNano = max(medianUnixNano, min(ownUnixNano, fullSpeed), fullSpeed-min(interval, int64(maxElapsedStep))/2+1)
	return c.unixNano, c.elapsedNanoseconds
}
