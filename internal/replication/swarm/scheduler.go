// Package swarm decides when, and from which peer, each missing block is fetched.
//
// A reader tells a few other readers, its sources, which blocks it wants. They offer those that they have or receive.
// Holders send a popular block to only a few readers, and name earlier readers to the others, which is how readers find
// each other. Nothing here does I/O, reads a clock or locks. journal/swarm.md has the measurements and the alternatives.
package swarm

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/peers"
)

// Never is the time of an event that is not scheduled. All times are uptimes.
const Never = time.Duration(math.MaxInt64)

const (
	// nominalBytesPerSecond converts a distance in bytes to a time.
	nominalBytesPerSecond = 128 << 20
	// dueBytes is the distance below which a block is due.
	dueBytes = 512 << 10
	// unknownSize is assumed for a block whose request has no size: a root or a tree node.
	unknownSize = 8 << 10

	// A transfer takes no further block once it has maxTransferBytes or maxTransferCount.
	maxTransferBytes = 192 << 10
	maxTransferCount = 128
	// Blocks that commonPercent of the sources have offered form runs of up to maxRunBytes. That saves a reader that is
	// behind the others most of its requests. Runs of rare blocks would delay their next readers.
	maxRunBytes, commonPercent = 1 << 20, 70
	// minSwarmBatchCount blocks are worth a message to every source. Fewer go to their holders, except in a crowd.
	minSwarmBatchCount = 8
)

// Urgency is the first criterion of a want's priority.
type Urgency int8

// The urgencies.
const (
	Later   Urgency = iota
	Due             // it is needed next
	Awaited         // a program waits for it, so no budget delays it
)

// Need tells when a block is needed. The zero value is no need.
type Need struct {
	Urgency Urgency
	Delay   time.Duration
}

// Merge returns the earlier of two needs.
func (n Need) Merge(other Need) Need {
	if n == (Need{}) {
		return other
	}
	return Need{max(n.Urgency, other.Urgency), min(n.Delay, other.Delay)}
}

// GetReadNeed returns the need of a caller that waits for count blocks. A large batch is a prefetcher's, or can wait as long.
func GetReadNeed(count int) Need {
	if count < minSwarmBatchCount {
		return Need{Urgency: Awaited}
	}
	return Need{Urgency: Due}
}

// PredictNeed returns the need of a reader that first reads bytesAhead other bytes.
func PredictNeed(bytesAhead int64) Need {
	if bytesAhead < dueBytes {
		return Need{Urgency: Due}
	}
	return Need{Delay: time.Duration(float64(bytesAhead) / nominalBytesPerSecond * float64(time.Second))}
}

// want is a block or slice that this peer lacks.
type want[Item any] struct {
	request blockslice.Request
	item    Item
	size    int
	urgency Urgency
	// order is the time of need, with a random delay that makes the readers of a crowd fetch the same blocks in different orders.
	order time.Duration
	seeding

	offeredBy, sentTo, guessedAt neighborSet
	transfer                     *Transfer[Item] // nil unless one is on time
	holderTransfer               *Transfer[Item] // not nil while the holders have neither answered nor declined
	isRemoved                    bool
}

type wantList[Item any] struct {
	wants    []*want[Item]
	isSorted bool
}

// compact removes the wants that no longer belong to the list, and sorts the others by priority.
func (l *wantList[Item]) compact(isUrgent bool) {
	l.wants = slices.DeleteFunc(l.wants, func(w *want[Item]) bool { return w.isRemoved || isUrgent != (w.urgency > Later) })
	if !l.isSorted {
		slices.SortFunc(l.wants, func(a, b *want[Item]) int {
			return cmp.Or(cmp.Compare(b.urgency, a.urgency), cmp.Compare(a.order, b.order))
		})
		l.isSorted = true
	}
}

// Transfer is one request for blocks.
type Transfer[Item any] struct {
	Source *peers.Peer // nil for the holders
	// MustServe forbids the holders to decline.
	MustServe bool
	// IsAwaited is set if a program waits for these blocks.
	IsAwaited bool
	// IsBackground is set for large blocks that are not yet due.
	IsBackground bool
	Items        []Item
	// Message goes to Source with the request, unless its Peer is nil.
	Message Message

	neighbor  *neighbor
	wants     []*want[Item]
	size      int
	startTime time.Duration
	isLate    bool
	// isGuess is set if the source has not offered these blocks.
	isGuess bool
}

// Plan is what the caller must do now. It must ask for the next one at WakeTime, and after each other call.
type Plan[Item any] struct {
	Transfers []*Transfer[Item]
	Messages  []Message
	WakeTime  time.Duration
	// AwaitsOffer is set if a program waits for a block that has no transfer. LateCount counts the newly late transfers.
	AwaitsOffer bool
	LateCount   int
}

// Scheduler is one peer's queue of wants, each of which has an Item of the caller.
type Scheduler[Item any] struct {
	self   *peers.Peer
	random *rand.Rand
	// laterWants and urgentWants may still have wants that have been removed or promoted.
	laterWants, urgentWants wantList[Item]
	// tickTime is when all later wants are next examined. Between ticks only those are that fit into the budget.
	tickTime  time.Duration
	byRequest map[blockslice.Request]*want[Item]
	byKey     map[Key]*want[Item]
	transfers []*Transfer[Item] // those that are on time

	neighbors neighborTable
	interests interestTable
	window    window
	crowd     crowd
}

// NewScheduler returns the empty Scheduler of self, which becomes the only user of random.
func NewScheduler[Item any](self *peers.Peer, random *rand.Rand) *Scheduler[Item] {
	return &Scheduler[Item]{self: self, random: random, byRequest: map[blockslice.Request]*want[Item]{}, byKey: map[Key]*want[Item]{}}
}

// GetCrowdEndTime returns the time from which the caller should fetch awaited blocks from their holders, without a want.
func (s *Scheduler[Item]) GetCrowdEndTime(now time.Duration) time.Duration {
	if s.neighbors.getSources(now) == 0 || s.crowd.getSpread(now) == 0 || !s.crowd.isLarge {
		return 0
	}
	return s.crowd.endTime
}

// AddWant queues request, unless it is queued.
func (s *Scheduler[Item]) AddWant(now time.Duration, request blockslice.Request, item Item, need Need, wasDeclined bool) {
	if w := s.byRequest[request]; w != nil {
		if wasDeclined && w.holderTransfer != nil {
			w.requeueDeclined(now, s.random)
		}
		return
	}
	w := &want[Item]{request: request, item: item, size: cmp.Or(request.CountBytes(), unknownSize), order: Never}
	w.restart(now, s.random, wasDeclined)
	if s.byRequest[request], s.byKey[GetKey(request)] = w, w; need.Urgency == Later {
		s.laterWants.wants = append(s.laterWants.wants, w)
	}
	s.Promote(now, request, need)
}

func (w *want[Item]) requeueDeclined(now time.Duration, random *rand.Rand) {
	if w.transfer == w.holderTransfer {
		w.transfer = nil
	}
	w.holderTransfer = nil
	w.restart(now, random, true)
}

// Promote raises the priority of request to need, if it is queued.
func (s *Scheduler[Item]) Promote(now time.Duration, request blockslice.Request, need Need) {
	w := s.byRequest[request]
	if w == nil {
		return
	}
	if w.urgency == Later && need.Urgency > Later {
		w.dueTime = now
		w.sentTo &= w.offeredBy // The others learn that it is urgent.
		s.urgentWants.wants = append(s.urgentWants.wants, w)
	}
	delay := need.Delay
	if s.crowd.getSpread(now) > 0 {
		delay += time.Duration(s.random.Float64() * float64(min(need.Delay+time.Millisecond, time.Second)))
	}
	if w.urgency, w.order = max(w.urgency, need.Urgency), min(w.order, now+delay); w.urgency == Later {
		s.laterWants.isSorted = false
	} else {
		s.urgentWants.isSorted = false
	}
}

// RemoveWant ends the want of request, if there is one.
func (s *Scheduler[Item]) RemoveWant(request blockslice.Request) {
	if w := s.byRequest[request]; w != nil {
		var zero Item
		w.isRemoved, w.item = true, zero
		delete(s.byRequest, request)
		delete(s.byKey, GetKey(request))
	}
}

// GetPlan starts the transfers that are due.
func (s *Scheduler[Item]) GetPlan(now time.Duration) Plan[Item] {
	previousCount := len(s.transfers)
	s.releaseLateTransfers(now)
	p := planner[Item]{
		Scheduler: s, Plan: Plan[Item]{WakeTime: Never, LateCount: previousCount - len(s.transfers)}, now: now, spread: s.crowd.getSpread(now), sources: s.neighbors.getSources(now),
		available: s.neighbors.getAvailable(now), responsive: s.neighbors.getResponsive(now),
	}
	likely, proven := s.neighbors.getLikelySources(now)
	p.likely, p.proven = likely&p.responsive, proven&p.responsive
	p.seedRoom = s.crowd.getSeedLimit(now)
	for _, t := range s.transfers {
		if t.neighbor == nil {
			p.seedRoom -= len(t.wants)
			p.awaitsBatchRoom = p.awaitsBatchRoom || t.wants[0].size < maxTransferBytes && t.size > s.window.getBudget()/2
		}
	}
	s.urgentWants.compact(true)
	for _, w := range s.urgentWants.wants {
		p.planTransfer(w)
		p.queueWant(w)
		p.AwaitsOffer = p.AwaitsOffer || w.urgency == Awaited && w.transfer == nil
	}
	isTick := now >= s.tickTime
	if isTick {
		s.tickTime = now.Truncate(tickInterval) + tickInterval
		s.laterWants.compact(false)
	}
	for index, w := range s.laterWants.wants {
		if !isTick && (!s.window.hasRoom(now) || p.spread > 0 && p.sources != 0 && p.available == 0) {
			break
		} else if w.isRemoved || w.urgency > Later {
			continue
		}
		p.planTransfer(w)
		p.extendRun(w, s.laterWants.wants[index+1:])
		if isTick {
			p.queueWant(w)
		}
	}
	if len(s.laterWants.wants) > 0 {
		p.WakeTime = min(p.WakeTime, s.tickTime)
	}
	for _, t := range p.Transfers {
		if t.neighbor != nil {
			t.Message = t.neighbor.takeAttachedMessage(now)
		}
	}
	var flushTime time.Duration
	p.Messages, flushTime = s.neighbors.takeMessages(now, p.getMessageIntervals())
	p.WakeTime = min(p.WakeTime, flushTime, s.getNextLateTime())
	return p.Plan
}

// EndTransfer records the end of t. Its wants that have not been removed are queued again.
func (s *Scheduler[Item]) EndTransfer(now time.Duration, t *Transfer[Item], hasFailed bool) {
	latency, servedCount := now-t.startTime, 0
	for _, w := range t.wants {
		if w.isRemoved {
			servedCount++
		} else if w.holderTransfer == t {
			w.requeueDeclined(now, s.random)
		}
	}
	if n := t.neighbor; n != nil {
		n.recordAnswer(now, t.size, latency, t.isLate, hasFailed && !t.isGuess)
		n.adjustBudget(t.size, latency-s.window.minLatency)
		if t.isGuess {
			n.recordGuess(now, servedCount, len(t.wants))
		}
		n.busyEndTime = now + min(busyFactor*(latency-s.window.meanLatency), maxBusyDuration)
	}
	if servedCount > 0 && !hasFailed {
		s.window.addSample(t.startTime, min(latency, maxLatencySample), t.size, s.crowd.getSpread(now) > 0)
	}
	if !t.isLate {
		s.releaseTransfer(t)
	}
}

// releaseTransfer returns the bytes of t to the budget, and lets other sources send its blocks.
func (s *Scheduler[Item]) releaseTransfer(t *Transfer[Item]) {
	s.transfers = slices.DeleteFunc(s.transfers, func(other *Transfer[Item]) bool { return other == t })
	s.window.pendingBytes -= t.size
	for _, w := range t.wants {
		if w.transfer == t {
			w.transfer = nil
		}
	}
}

func (s *Scheduler[Item]) releaseLateTransfers(now time.Duration) {
	for index := 0; index < len(s.transfers); {
		t := s.transfers[index]
		if now < s.getLateTime(t) {
			index++
			continue
		}
		if s.isSilent(t) {
			s.window.budget = minBudget // as TCP does at a timeout, because the released bytes may still arrive
		}
		if t.isLate = true; t.neighbor != nil {
			t.neighbor.lateCount++
		}
		s.releaseTransfer(t)
		index = 0 // With fewer transfers, an earlier one may no longer count as silent.
	}
}

// isSilent reports whether t may be waiting for this peer's own link: no later one of several transfers has ended. Guesses
// may all be at one silent source.
func (s *Scheduler[Item]) isSilent(t *Transfer[Item]) bool {
	return !t.isGuess && s.window.overtakingStartTime <= t.startTime && len(s.transfers) > 2
}

// getLateTime returns when the blocks of t are requested elsewhere.
func (s *Scheduler[Item]) getLateTime(t *Transfer[Item]) time.Duration {
	if s.isSilent(t) {
		return t.startTime + s.window.getLateDelay() + silentLateDelay
	}
	return t.startTime + s.window.getLateDelay()
}

func (s *Scheduler[Item]) getNextLateTime() time.Duration {
	lateTime := Never
	for _, t := range s.transfers {
		lateTime = min(lateTime, s.getLateTime(t))
	}
	return lateTime
}

// RecordHolderAnswer learns from an answer of a holder, which may have declined blocks and named readers of them.
func (s *Scheduler[Item]) RecordHolderAnswer(now time.Duration, hasDeclined bool, demand Demand) {
	s.crowd.recordAnswer(now, hasDeclined, demand)
	for _, reader := range demand.Readers {
		available := s.neighbors.getSources(now) & s.neighbors.getAvailable(now)
		if hasDeclined || available.count() < minAvailableSourceCount {
			s.addSource(now, reader, maxSourceCount)
		} else {
			s.addSource(now, reader, namedSourceCount)
		}
		s.neighbors.recordNaming(now, reader)
	}
}
