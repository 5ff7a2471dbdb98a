// Package seal lets a ring member that was stopped in order prove, after a reboot, that its disk is the one on which it
// stopped. It needs only a bare majority of the ring and the always-on peers. journal/ring-restart.md has the argument.
//
// Other members and always-on peers are registrars: each has one durable register for the member, and each run of the member
// replaces its value with a random one. A stopping member writes a seal, which has its high-water mark and those values.
//
//   - The next run promises nothing until it has spent the seal, by replacing the values at a blocking quorum.
//   - It has a proof if it found the sealed values at a proving quorum, and replaced them itself.
//   - Each proving quorum intersects each blocking one, and is one. So a copy of the disk gives no proof once any run
//     that started from the seal has promised something.
package seal

import "github.com/pumalo/pumalo/internal/ring/ringpb"

// tally counts registrars of one seal.
type tally struct{ memberCount, peerCount int }

func countRegistrars(registrars []*ringpb.Registrar, isCounted func(*ringpb.Registrar) bool) (counted tally) {
	for _, registrar := range registrars {
		switch {
		case !isCounted(registrar):
		case registrar.IsPeer:
			counted.peerCount++
		default:
			counted.memberCount++
		}
	}
	return counted
}

// getProvingQuorum returns the other members of a bare majority and most peers, for a seal with the given registrars.
func getProvingQuorum(all tally) tally { return tally{(all.memberCount + 1) / 2, all.peerCount/2 + 1} }

func (t tally) isProvingQuorum(all tally) bool {
	quorum := getProvingQuorum(all)
	return t.memberCount >= quorum.memberCount && t.peerCount >= quorum.peerCount
}

// isBlockingQuorum reports whether the remaining registrars are no proving quorum. The members that a poll needs suffice.
func (t tally) isBlockingQuorum(all tally) bool {
	return !tally{all.memberCount - t.memberCount, all.peerCount - t.peerCount}.isProvingQuorum(all)
}
