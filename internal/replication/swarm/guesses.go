package swarm

import "time"

// Outside a large crowd, small blocks are requested in bundles from sources that have not offered them. That takes one round trip
// for a whole bundle, whose holders would each need a request, and often a connection (journal/load-start.md).

const (
	// likelyDuration is how long a source gets guesses after it was named or had the blocks.
	likelyDuration = 2 * time.Second
	// A block is requested from maxGuessCount sources that may lack it, and then only from one that has proved to have such blocks.
	maxGuessCount = 2
	// maxBundleBytes is the size from which a guess at a proven source takes no further block.
	maxBundleBytes = 512 << 10
)

// guessState is what the guesses at one neighbor have shown.
type guessState struct {
	likelyEndTime time.Duration
	// isProven is set if it had nearly all blocks of the last guess.
	isProven bool
}

// recordGuess keeps n a likely source if it had a quarter of the blocks.
func (n *neighbor) recordGuess(now time.Duration, servedCount, requestedCount int) {
	if n.guessState = (guessState{}); 4*servedCount >= requestedCount {
		n.guessState, n.offerTime = guessState{now + likelyDuration, 8*servedCount >= 7*requestedCount}, now
	}
}

// getLikelySources returns the sources that have probably read what this peer reads next, and those of them that are proven.
func (t *neighborTable) getLikelySources(now time.Duration) (likely, proven neighborSet) {
	for source := range t.iterate(t.sources) {
		if now >= source.likelyEndTime {
			source.isProven = false
		} else if likely |= source.bit; source.isProven {
			proven |= source.bit
		}
	}
	return likely, proven
}

// getGuessCandidates returns the sources from which w may be requested without an offer.
func (p *planner[Item]) getGuessCandidates(w *want[Item]) neighborSet {
	switch proven := p.proven &^ w.guessedAt; {
	case p.likely == 0 || w.size >= maxTransferBytes || w.urgency == Awaited || w.declineCount > 0 || w.holderTransfer != nil || p.getSpread(w) > 0:
		return 0
	case proven != 0 && w.guessedAt.count() <= maxGuessCount:
		return proven
	case w.guessedAt.count() < maxGuessCount:
		return p.likely &^ w.guessedAt
	}
	return 0
}

// planGuess adds w to a guess of this plan, or else starts one, unless every candidate has used up its budget.
func (p *planner[Item]) planGuess(w *want[Item], candidates neighborSet) {
	var source *neighbor
	for _, t := range p.Transfers {
		if t.isGuess && t.neighbor.bit&candidates != 0 && p.canExtend(t, w) {
			source = t.neighbor
		}
	}
	if source == nil {
		for candidate := range p.neighbors.iterate(candidates) {
			if candidate.pendingBytes >= candidate.budget {
				candidates &^= candidate.bit
			}
		}
		source = p.neighbors.chooseSource(candidates, w.size)
	}
	if source != nil {
		w.guessedAt |= source.bit
		p.addToTransfer(w, source, false)
	}
}
