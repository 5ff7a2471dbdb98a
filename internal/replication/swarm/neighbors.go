package swarm

import (
	"iter"
	"math/bits"
	"time"

	"github.com/pumalo/pumalo/internal/replication/peers"
)

const (
	maxNeighborCount = 64

	// A source that has offered nothing for replacementAge gives way to a new one, and after neighborLifetime it is none.
	replacementAge   = time.Second
	neighborLifetime = 10 * time.Second
	// failureDelay is how long a neighbor is not asked after a request to it has failed.
	failureDelay = time.Second
	// A source that answers later than the mean is spared the blocks that can wait, for busyFactor times the difference.
	busyFactor      = 2
	maxBusyDuration = 500 * time.Millisecond
	// The bytes that one source is asked for stay within these bounds, and shrink while they wait for over sourceQueueDelay.
	minSourceBudget, maxSourceBudget = 512 << 10, 8 << 20
	sourceQueueDelay                 = 15 * time.Millisecond

	// A peer takes namedSourceCount sources from the holders. It takes more after a decline, while fewer than minAvailableSourceCount can
	// take a request, and from the readers whose source it is.
	namedSourceCount, maxSourceCount, minAvailableSourceCount = 6, 12, 3
)

// neighborSet has the bit of each of its neighbors.
type neighborSet uint64

func (s neighborSet) count() int { return bits.OnesCount64(uint64(s)) }

// neighbor is a source of this peer, or a reader that uses this peer as one, or both.
type neighbor struct {
	peer *peers.Peer
	bit  neighborSet
	// contactTime is when it was named or last sent a message, and offerTime when it became a source or last offered a block.
	contactTime, offerTime time.Duration

	budget, pendingBytes, lateCount int
	latency, retryTime, busyEndTime time.Duration
	guessState
	outbox
}

func (n *neighbor) recordAnswer(now time.Duration, size int, latency time.Duration, wasLate, hasFailed bool) {
	n.pendingBytes -= size
	n.latency += (latency - n.latency) / 4
	if wasLate {
		n.lateCount, n.retryTime = n.lateCount-1, now+min(4*latency, neighborLifetime)
	}
	if hasFailed {
		n.retryTime = now + failureDelay
	}
}

// adjustBudget keeps the queue on the link of n short. Its own saves and the tiles that it serves wait in that queue.
func (n *neighbor) adjustBudget(size int, queueingDelay time.Duration) {
	if queueingDelay > sourceQueueDelay {
		n.budget = max(n.budget-size/2, minSourceBudget)
	} else if n.pendingBytes+size >= n.budget {
		n.budget = min(n.budget+size/4, maxSourceBudget)
	}
}

type neighborTable struct {
	slots   []*neighbor
	sources neighborSet
	// backlogEndTime is when the backlog of sent messages has drained.
	backlogEndTime time.Duration
}

func (t *neighborTable) iterate(set neighborSet) iter.Seq[*neighbor] {
	return func(yield func(*neighbor) bool) {
		for set != 0 && yield(t.slots[bits.TrailingZeros64(uint64(set))]) {
			set &= set - 1
		}
	}
}

// getSources returns the neighbors to which this peer sends its wants.
func (t *neighborTable) getSources(now time.Duration) neighborSet {
	for source := range t.iterate(t.sources) {
		if now-source.offerTime >= neighborLifetime {
			t.sources &^= source.bit
		}
	}
	return t.sources
}

// recordNaming notes that reader has requested a block that this peer requests too.
func (t *neighborTable) recordNaming(now time.Duration, reader *peers.Peer) {
	for source := range t.iterate(t.sources) {
		if source.peer == reader {
			source.likelyEndTime = now + likelyDuration
		}
	}
}

// getResponsive returns the neighbors that have neither failed nor been late.
func (t *neighborTable) getResponsive(now time.Duration) (responsive neighborSet) {
	for _, n := range t.slots {
		if n.lateCount == 0 && now >= n.retryTime {
			responsive |= n.bit
		}
	}
	return responsive
}

// getAvailable returns the responsive neighbors that can take a block that is not urgent.
func (t *neighborTable) getAvailable(now time.Duration) (available neighborSet) {
	for n := range t.iterate(t.getResponsive(now)) {
		if n.pendingBytes < n.budget && now >= n.busyEndTime {
			available |= n.bit
		}
	}
	return available
}

// chooseSource returns the candidate that should deliver size bytes first. Small blocks join a request to save another.
func (t *neighborTable) chooseSource(candidates neighborSet, size int) (best *neighbor) {
	getCost := func(n *neighbor) time.Duration {
		return (n.latency + time.Millisecond) * time.Duration(1+(n.pendingBytes+size)/maxTransferBytes)
	}
	for candidate := range t.iterate(candidates) {
		if best == nil || getCost(candidate) < getCost(best) {
			best = candidate
		}
	}
	return best
}

// findNeighbor returns the neighbor of peer, which may be new, or nil if the table is full.
func (s *Scheduler[Item]) findNeighbor(now time.Duration, peer *peers.Peer) *neighbor {
	t, index := &s.neighbors, len(s.neighbors.slots)
	for slot, n := range t.slots {
		if n.peer == peer {
			n.contactTime = now
			return n
		} else if now-n.contactTime >= neighborLifetime && n.pendingBytes == 0 {
			index = slot
		}
	}
	if index == maxNeighborCount {
		return nil
	} else if index == len(t.slots) {
		t.slots = append(t.slots, nil)
	}
	added := &neighbor{peer: peer, bit: 1 << index, contactTime: now, budget: minSourceBudget, latency: s.window.meanLatency / 2}
	t.slots[index], t.sources = added, t.sources&^added.bit
	for _, w := range s.byRequest {
		w.offeredBy, w.sentTo, w.guessedAt = w.offeredBy&^added.bit, w.sentTo&^added.bit, w.guessedAt&^added.bit
	}
	return added
}

// addSource makes peer a source if there are fewer than maxCount, or in place of a useless one.
func (s *Scheduler[Item]) addSource(now time.Duration, peer *peers.Peer, maxCount int) {
	t := &s.neighbors
	var oldest *neighbor
	for source := range t.iterate(t.getSources(now)) {
		if source.peer == peer {
			return
		} else if oldest == nil || source.offerTime < oldest.offerTime {
			oldest = source
		}
	}
	isFull := t.sources.count() >= maxCount
	if isFull && now-oldest.offerTime < replacementAge {
		return
	}
	if added := s.findNeighbor(now, peer); added != nil {
		if isFull {
			t.sources &^= oldest.bit
		}
		t.sources, added.offerTime = t.sources|added.bit, now
	}
}
