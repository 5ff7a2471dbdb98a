package repair

import (
	"time"

	"github.com/pumalo/pumalo/internal/replication/peers"
)

// When the workstations switch off for the night, a bucket that has an always-on member and is archived waits for its
// third member. A last copy never waits. See journal/always-on-peers.md.

const (
	// A peer that misses at least minimumAbsentCount of its partners, and a third of them, suspects a shortage. It then
	// gives the archive time to count the peers: its censuses are a fraction of the repair grace period apart.
	minimumAbsentCount                     = 2
	detectionGraceFactor, minDetectionTime = 5, 25 * time.Second
)

// Archive is what repair needs to know of the erasure-coded copies. Its methods do not block.
type Archive interface {
	// IsActive reports whether new blocks are archived.
	IsActive() bool
	// ExpectsAbsentPeers reports whether peers have left without replacements, as from the evening to the morning.
	ExpectsAbsentPeers() bool
}

// suspectsShortage reports whether many of the partners in views are unreachable.
func suspectsShortage(views []*bucketView, self *peers.Peer) bool {
	isAbsent := map[*peers.Peer]bool{}
	for _, view := range views {
		for _, member := range view.members {
			isAbsent[member.Peer] = false
		}
		for _, partner := range view.unreachable {
			isAbsent[partner] = true
		}
	}
	delete(isAbsent, self)
	absentCount := 0
	for _, isPartnerAbsent := range isAbsent {
		if isPartnerAbsent {
			absentCount++
		}
	}
	return absentCount >= minimumAbsentCount && 3*absentCount >= len(isAbsent)
}

// expectsAbsentMembers reports whether a deficit of the given age waits for the absent members. Such a bucket still
// recruits a second copy and the always-on copies that it lacks.
func (p *roundPlan) expectsAbsentMembers(view *bucketView, age time.Duration) bool {
	return p.isArchiveActive && p.Peers.CountAlwaysOnCopies(view.listSuccessors()) > 0 &&
		(p.expectsAbsentPeers || p.suspectsShortage && age < max(detectionGraceFactor*p.RepairGracePeriod, minDetectionTime))
}
