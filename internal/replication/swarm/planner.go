package swarm

import (
	"slices"
	"time"
)

// planner makes one Plan.
type planner[Item any] struct {
	*Scheduler[Item]
	Plan[Item]
	// awaitsBatchRoom holds small blocks back until enough fit into the budget to share requests to their holders.
	awaitsBatchRoom                bool
	seedRoom                       int
	now, spread                    time.Duration
	sources, available, responsive neighborSet
	likely, proven                 neighborSet
}

// getSpread returns the spread that applies to w.
func (p *planner[Item]) getSpread(w *want[Item]) time.Duration {
	if p.crowd.isLarge || w.size >= maxTransferBytes && w.urgency != Awaited {
		return p.spread
	}
	return 0
}

// planTransfer has w requested, if that is due.
func (p *planner[Item]) planTransfer(w *want[Item]) {
	if w.transfer != nil {
		return
	}
	spread := p.getSpread(w)
	hasBudget := w.urgency == Awaited || p.window.hasRoom(p.now)
	candidates := w.offeredBy & p.available
	if candidates == 0 && w.urgency > Later {
		candidates = w.offeredBy & p.responsive
	}
	switch guessCandidates := p.getGuessCandidates(w); {
	case hasBudget && candidates != 0:
		source := p.neighbors.chooseSource(candidates, w.size)
		if p.addToTransfer(w, source, false); source.pendingBytes >= source.budget {
			p.available &^= source.bit
		}
	case hasBudget && guessCandidates != 0:
		p.planGuess(w, guessCandidates)
	case p.isElectedToSeed(w):
		p.seedRoom--
		p.addToTransfer(w, nil, false)
	case w.holderTransfer != nil || w.urgency != Awaited && p.seedRoom <= 0 && (p.crowd.isLarge || w.size >= maxTransferBytes):
	case w.urgency == Later && w.size < maxTransferBytes && spread == 0 && p.awaitsBatchRoom:
	// The holders also relieve busy sources. The few blocks that a reader brings into a crowd do not wait for its budget.
	case hasBudget || spread > 0 && w.offeredBy == 0 && !p.isSeeding():
		probeDelay := p.window.getProbeDelay() + p.getMessageIntervals().urgent
		if spread > 0 && w.urgency > Later && !w.isFollower {
			w.isFollower = p.interests.getNeighbors(w.request) != 0
		}
		if holderTime := w.getHolderTime(w.urgency, spread, p.expectsOffer(w), probeDelay); p.now >= holderTime {
			p.seedRoom--
			p.addToTransfer(w, nil, w.urgency > Later && w.hasReachedDeclineLimit(w.size))
		} else if w.urgency > Later {
			p.WakeTime = min(p.WakeTime, holderTime)
		}
	}
}

// extendRun adds those of following that its source has offered to the transfer that this plan has just started for first.
// That may exceed the budget, which delays the next transfer.
func (p *planner[Item]) extendRun(first *want[Item], following []*want[Item]) {
	t := first.transfer
	if t == nil || t.neighbor == nil || t.isGuess || len(p.Transfers) == 0 || t != p.Transfers[len(p.Transfers)-1] || !p.isCommon(first, t.neighbor) {
		return
	}
	for _, w := range following {
		if t.size >= maxRunBytes {
			break
		} else if w.transfer == nil && !w.isRemoved && w.offeredBy&t.neighbor.bit != 0 && p.isCommon(w, t.neighbor) {
			p.addToTransfer(w, t.neighbor, false)
		}
	}
	if t.neighbor.pendingBytes >= t.neighbor.budget {
		p.available &^= t.neighbor.bit
	}
}

// isCommon reports whether w is a large block that most sources have, so that they do not wait for this peer to pass it on.
func (p *planner[Item]) isCommon(w *want[Item], source *neighbor) bool {
	return w.size >= maxTransferBytes && 100*(w.offeredBy|source.bit).count() >= commonPercent*p.sources.count()
}

// expectsOffer reports whether w waits for the sources before it goes to its holders. Outside a crowd nothing does.
func (p *planner[Item]) expectsOffer(w *want[Item]) bool {
	return p.sources != 0 && (p.getSpread(w) > 0 || w.declineCount > 0)
}

func (s *Scheduler[Item]) isSeeding() bool {
	return slices.ContainsFunc(s.transfers, func(t *Transfer[Item]) bool { return t.neighbor == nil })
}

// canExtend reports whether t has room for w.
func (p *planner[Item]) canExtend(t *Transfer[Item], w *want[Item]) bool {
	if t.neighbor == nil { // The requests are split by holder later, so small blocks stay in one transfer.
		return t.size < maxTransferBytes || max(w.size, t.wants[0].size) < maxTransferBytes
	}
	isBundle := t.isGuess && t.neighbor.isProven && w.size < maxTransferBytes
	return len(t.wants) < maxTransferCount && (t.size < maxTransferBytes || t.size < maxBundleBytes && isBundle || t.size < maxRunBytes && p.isCommon(w, t.neighbor))
}

// addToTransfer has w requested from source, or from its holders if that is nil.
func (p *planner[Item]) addToTransfer(w *want[Item], source *neighbor, mustServe bool) {
	index := slices.IndexFunc(p.Transfers, func(t *Transfer[Item]) bool {
		return t.neighbor == source && t.MustServe == mustServe && (source != nil || t.IsAwaited == (w.urgency == Awaited)) && p.canExtend(t, w)
	})
	if index < 0 {
		added := &Transfer[Item]{MustServe: mustServe, IsAwaited: w.urgency == Awaited, neighbor: source, startTime: p.now}
		added.IsBackground = w.urgency == Later || w.size >= maxTransferBytes && len(p.transfers) > 2
		index, p.Transfers, p.transfers = len(p.Transfers), append(p.Transfers, added), append(p.transfers, added)
	}
	t := p.Transfers[index]
	t.Items, t.wants, t.size, w.transfer = append(t.Items, w.item), append(t.wants, w), t.size+w.size, t
	p.window.pendingBytes += w.size
	if source == nil {
		w.holderTransfer = t
	} else {
		t.isGuess = t.isGuess || w.offeredBy&source.bit == 0
		t.Source, w.offeredBy = source.peer, w.offeredBy&^source.bit
		source.pendingBytes += w.size
	}
}
