package swarm

import (
	"math/bits"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
)

const (
	// tickInterval is the time between two examinations of all wants that are not due.
	tickInterval = 100 * time.Millisecond
	// Each message adds messageWeight to a backlog that time drains. Above maxMessageBacklog, they leave as in a crowd.
	// A reader that is behind a crowd sees no sign of it, and is the one that can least afford them.
	messageWeight, maxMessageBacklog = 10 * time.Millisecond, 500 * time.Millisecond

	// MaxMessageCount limits the wants of one message, and its offers.
	MaxMessageCount = 4096
	// maxAttachedCount limits both together in a message that goes with a request or an answer.
	maxAttachedCount = 512

	// A neighbor's want is kept for one to two generations. Each ends after interestLifetime or maxInterestCount blocks.
	interestLifetime = 10 * time.Second
	maxInterestCount = 1 << 14
)

// messageIntervals are the least times between two messages to one neighbor. One that goes with a request or an answer costs nothing.
type messageIntervals struct{ urgent, later time.Duration }

var (
	quietIntervals = messageIntervals{250 * time.Microsecond, tickInterval}
	crowdIntervals = messageIntervals{20 * time.Millisecond, 2 * tickInterval}
)

// Key identifies a whole block, or one slice. A collision costs a request that finds nothing.
type Key uint64

// GetKey returns the key of request.
func GetKey(request blockslice.Request) Key {
	if request.IsWhole() {
		return Key(bucket.GetFingerprint(request.Hash))
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(request.Leaves), goldenRatio)
	return Key(bucket.GetFingerprint(request.Hash) ^ high ^ low)
}

// Message is what one reader tells another. It may be lost.
type Message struct {
	Peer *peers.Peer // the other one
	// Wants are new or newly urgent. The first UrgentCount are offered without delay.
	Wants       []blockslice.Request
	UrgentCount int
	// Offers are earlier wants of the receiver that the sender has.
	Offers []Key
}

// outbox is the next message to a neighbor.
type outbox struct {
	urgentWants, laterWants []blockslice.Request
	offers                  []Key
	hasUrgentOffer          bool
	sendTime                time.Duration // of the previous message
}

// takeMessages returns the messages that are due, and the time of the next.
func (t *neighborTable) takeMessages(now time.Duration, intervals messageIntervals) (messages []Message, nextTime time.Duration) {
	nextTime = Never
	for _, n := range t.slots {
		// All messages that are not urgent leave at the same instants, which wakes this peer least often.
		dueTime := (n.sendTime + intervals.later/2).Truncate(intervals.later) + intervals.later
		if n.hasUrgentOffer || len(n.urgentWants) > 0 {
			dueTime = n.sendTime + intervals.urgent
		}
		switch {
		case n.countEntries() == 0:
		case now < dueTime:
			nextTime = min(nextTime, dueTime)
		default:
			messages = append(messages, n.takeMessage(now))
			t.backlogEndTime = min(max(t.backlogEndTime, now)+messageWeight, now+2*maxMessageBacklog)
		}
	}
	return messages, nextTime
}

// TakeMessage returns what is queued for peer, to go with the answer to its request. The result has no Peer if there is nothing.
func (s *Scheduler[Item]) TakeMessage(now time.Duration, peer *peers.Peer) Message {
	for _, n := range s.neighbors.slots {
		if n.peer == peer {
			return n.takeAttachedMessage(now)
		}
	}
	return Message{}
}

func (n *neighbor) takeAttachedMessage(now time.Duration) Message {
	if count := n.countEntries(); count == 0 || count > maxAttachedCount {
		return Message{}
	}
	return n.takeMessage(now)
}

func (n *neighbor) takeMessage(now time.Duration) Message {
	message := Message{n.peer, append(n.urgentWants, n.laterWants...), len(n.urgentWants), n.offers}
	n.outbox = outbox{sendTime: now}
	return message
}

func (p *planner[Item]) getMessageIntervals() messageIntervals {
	if p.spread > 0 && p.crowd.isLarge || p.neighbors.backlogEndTime > p.now+maxMessageBacklog {
		return crowdIntervals
	}
	return quietIntervals
}

func (o *outbox) countEntries() int { return len(o.urgentWants) + len(o.laterWants) + len(o.offers) }

func (o *outbox) addOffer(key Key, isUrgent bool) {
	if len(o.offers) < MaxMessageCount {
		o.offers, o.hasUrgentOffer = append(o.offers, key), o.hasUrgentOffer || isUrgent
	}
}

// queueWant tells w to the sources that do not know it. One in flight shows them that this peer will have it.
func (p *planner[Item]) queueWant(w *want[Item]) {
	if p.sources&^w.sentTo == 0 || w.transfer != nil && w.transfer.neighbor != nil || p.getGuessCandidates(w) != 0 {
		return
	}
	for n := range p.neighbors.iterate(p.sources &^ w.sentTo) {
		switch {
		case len(n.urgentWants)+len(n.laterWants) == MaxMessageCount:
			continue
		case w.urgency > Later && w.offeredBy == 0 && w.transfer == nil:
			n.urgentWants = append(n.urgentWants, w.request)
		default:
			n.laterWants = append(n.laterWants, w.request)
		}
		w.sentTo |= n.bit
	}
}

// HandleMessage applies a message from another reader. isCached tells what this peer can send.
func (s *Scheduler[Item]) HandleMessage(now time.Duration, message Message, isCached func(blockslice.Request) bool) {
	sender := s.findNeighbor(now, message.Peer)
	if sender == nil {
		return
	}
	isSharedWant := false
	for index, request := range message.Wants {
		if isWanted := s.byKey[GetKey(request)] != nil; !isWanted && isCached(request) {
			sender.addOffer(GetKey(request), index < message.UrgentCount)
		} else {
			s.interests.add(now, request, sender.bit, index < message.UrgentCount)
			isSharedWant = isSharedWant || isWanted
		}
	}
	if isSharedWant {
		s.addSource(now, message.Peer, maxSourceCount)
	}
	for _, key := range message.Offers {
		if w := s.byKey[key]; w != nil {
			w.offeredBy, sender.offerTime = w.offeredBy|sender.bit, now
			s.interests.remove(w.request.Hash, sender.bit)
			s.crowd.recordOffer(now)
		}
	}
}

// RecordArrival offers content, which is now cached, to the neighbors that want it. It reports whether there were any.
func (s *Scheduler[Item]) RecordArrival(hash id.Hash, content blockslice.Slice) (isWanted bool) {
	interests := s.interests.get(hash)
	for index := range interests {
		if wanted := &interests[index]; content.Answers(wanted.request) {
			for n := range s.neighbors.iterate(wanted.neighbors) {
				n.addOffer(GetKey(wanted.request), wanted.urgentNeighbors&n.bit != 0)
			}
			isWanted, wanted.neighbors = isWanted || wanted.neighbors != 0, 0
		}
	}
	return isWanted
}

// interest is a want of neighbors that this peer could not offer.
type interest struct {
	request                    blockslice.Request
	neighbors, urgentNeighbors neighborSet
}

type interestTable struct {
	current, previous map[id.Hash][]interest
	endTime           time.Duration // of the current generation
}

func (t *interestTable) get(hash id.Hash) []interest {
	if interests, isCurrent := t.current[hash]; isCurrent {
		return interests
	}
	return t.previous[hash]
}

func (t *interestTable) getNeighbors(request blockslice.Request) neighborSet {
	for _, wanted := range t.get(request.Hash) {
		if GetKey(wanted.request) == GetKey(request) {
			return wanted.neighbors
		}
	}
	return 0
}

func (t *interestTable) add(now time.Duration, request blockslice.Request, bit neighborSet, isUrgent bool) {
	if now >= t.endTime || len(t.current) >= maxInterestCount {
		t.current, t.previous, t.endTime = map[id.Hash][]interest{}, t.current, now+interestLifetime
	}
	interests, index, key := t.get(request.Hash), 0, GetKey(request)
	for index < len(interests) && GetKey(interests[index].request) != key {
		index++
	}
	if index == len(interests) {
		if index == maxNeighborCount {
			return
		}
		interests = append(interests, interest{request: request})
	}
	if interests[index].neighbors |= bit; isUrgent {
		interests[index].urgentNeighbors |= bit
	}
	t.current[request.Hash] = interests
}

func (t *interestTable) remove(hash id.Hash, bit neighborSet) {
	interests := t.get(hash)
	for index := range interests {
		interests[index].neighbors &^= bit
	}
}
