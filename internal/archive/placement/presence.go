package placement

import "time"

const (
	// A shortage is a time at which fewer than shortagePercent of the usual peers are present: a night, a weekend or a
	// partition. Peers that were drained or revoked no longer count as usual. It lasts for at most
	// shortageGraceFactor repair grace periods, four days by default.
	shortagePercent     = 80
	shortageGraceFactor = 96 * AbsenceGraceFactor

	// A transition is a time at which the number of present peers is below the usual one and keeps changing: an evening or
	// a morning. Both differences must exceed one peer and transitionPercent. It ends transitionGraceFactor repair grace
	// periods after the last change, half an hour by default.
	transitionPercent     = 2
	transitionGraceFactor = 30
)

// Presence is what the censuses remember of the number of present peers. A time of zero means that there is none.
type Presence struct {
	usualPeerCount    int // the peak, less the peers that were drained or revoked since
	shortageStartUnix int64
	revokedCount      int  // of the revocations that usualPeerCount accounts for
	hasRevokedCount   bool // false in a plan of an earlier release

	recentPeerCount    int // after the last change by more than the tolerance
	transitionTimeUnix int64
}

// IsShortage reports whether so many peers are absent that only the always-on ones can lose their slots.
func (p Presence) IsShortage() bool { return p.shortageStartUnix != 0 }

// ExpectsAbsentPeers reports a shortage or a transition.
func (p Presence) ExpectsAbsentPeers() bool { return p.IsShortage() || p.transitionTimeUnix != 0 }

// applyCensus takes the number of present peers that are not draining, and that of the peers that have begun to drain.
// Every revocation counts as a departure. If the node was drained or never counted, the next peak corrects that.
func (p *Presence) applyCensus(census Census, count, drainedCount int, repairGracePeriod time.Duration) {
	revokedCount := max(p.revokedCount, len(census.Revoked)) // another coordinator may have known of more
	if p.usualPeerCount -= drainedCount; p.hasRevokedCount {
		p.usualPeerCount -= revokedCount - p.revokedCount
	}
	p.revokedCount, p.hasRevokedCount = revokedCount, true
	// A clock that has stepped back must not extend either period.
	hasExpired := func(startUnix int64, graceFactor time.Duration) bool {
		return startUnix != 0 && census.Time.Sub(time.Unix(startUnix, 0)).Abs() > graceFactor*repairGracePeriod
	}
	if count > p.usualPeerCount || hasExpired(p.shortageStartUnix, shortageGraceFactor) || census.AcceptsLoss {
		p.usualPeerCount = count
	}
	if count*100 >= p.usualPeerCount*shortagePercent {
		p.shortageStartUnix = 0
	} else if !p.IsShortage() {
		p.shortageStartUnix = census.Time.Unix()
	}

	switch tolerance := max(1, p.usualPeerCount*transitionPercent/100); {
	case count >= p.usualPeerCount-tolerance:
		p.recentPeerCount, p.transitionTimeUnix = p.usualPeerCount, 0
	case max(count-p.recentPeerCount, p.recentPeerCount-count) > tolerance:
		p.recentPeerCount, p.transitionTimeUnix = count, census.Time.Unix()
	case hasExpired(p.transitionTimeUnix, transitionGraceFactor):
		p.transitionTimeUnix = 0
	}
}
