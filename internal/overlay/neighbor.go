package overlay

import (
	"math/bits"
	"time"
)

const (
	minimumProbeTimeout = 500 * time.Millisecond
	initialProbeTimeout = 2 * time.Second
	maximumProbeTimeout = 5 * time.Second

	// latencyResolution is the round-trip time below which neighbors count as equally near. Ordering by the noise
	// of a local network would change next hops, and so move pointers, for no gain.
	latencyResolution = 4 * time.Millisecond
)

// liveness is a neighbor's state, in order of preference for routing.
type liveness uint8

const (
	alive      liveness = iota // answered its last probe
	unverified                 // never probed; usable
	suspect                    // failed its last probe; routes avoid it, but it keeps its entry until it is dead
)

// neighbor is a routing table entry. The table's mutex guards it.
type neighbor struct {
	*member
	state        liveness
	failureCount int       // consecutive failed probes
	lastHeard    time.Time // of an answer to this node
	lastProbed   time.Time
	lastAttested time.Time // of the newest sign of life, here or reported by another node, while it is suspect

	minimumRoundTrip, smoothedRoundTrip, roundTripVariation time.Duration // zero before the first sample
}

// recordRoundTrip updates the estimates as TCP does (RFC 6298). The minimum drifts upward, so that it follows a
// lasting change of the path.
func (e *neighbor) recordRoundTrip(sample time.Duration) {
	sample = max(sample, 1)
	if e.smoothedRoundTrip == 0 {
		e.minimumRoundTrip, e.smoothedRoundTrip, e.roundTripVariation = sample, sample, sample/2
		return
	}
	e.minimumRoundTrip = min(sample, e.minimumRoundTrip+e.minimumRoundTrip/8)
	e.roundTripVariation += ((e.smoothedRoundTrip - sample).Abs() - e.roundTripVariation) / 4
	e.smoothedRoundTrip += (sample - e.smoothedRoundTrip) / 8
}

// getProbeTimeout doubles with each failure, so that a congested neighbor is not kept suspect.
func (e *neighbor) getProbeTimeout() time.Duration {
	timeout := initialProbeTimeout
	if e.smoothedRoundTrip != 0 {
		timeout = max(e.smoothedRoundTrip+4*e.roundTripVariation, minimumProbeTimeout)
	}
	return min(timeout<<min(e.failureCount, 4), maximumProbeTimeout)
}

// getLatencyClass is 0 below latencyResolution, and grows by one for each factor of four.
func (e *neighbor) getLatencyClass() int {
	return (bits.Len64(uint64(e.minimumRoundTrip/latencyResolution)) + 1) / 2
}
