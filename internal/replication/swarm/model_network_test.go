package swarm_test

import (
	"container/heap"
	"time"
)

// These costs are for each side, on one core. They approximate the virtual machines of journal/swarm.md, with their tunnel.
const (
	coreCount          = 2
	linkBytesPerSecond = 62.5e6
	roundTrip          = 3 * time.Millisecond
)

type timedEvent struct {
	time     time.Duration
	sequence int
	run      func()
}

// eventQueue is the model's clock. It implements heap.Interface.
type eventQueue struct {
	now        time.Duration
	events     []*timedEvent
	eventCount int
}

func (q *eventQueue) Len() int      { return len(q.events) }
func (q *eventQueue) Swap(i, j int) { q.events[i], q.events[j] = q.events[j], q.events[i] }
func (q *eventQueue) Push(e any)    { q.events = append(q.events, e.(*timedEvent)) }

func (q *eventQueue) Less(i, j int) bool {
	a, b := q.events[i], q.events[j]
	return a.time < b.time || a.time == b.time && a.sequence < b.sequence
}

func (q *eventQueue) Pop() any {
	last := q.events[len(q.events)-1]
	q.events = q.events[:len(q.events)-1]
	return last
}

func (q *eventQueue) runAt(eventTime time.Duration, run func()) {
	q.eventCount++
	heap.Push(q, &timedEvent{eventTime, q.eventCount, run})
}

func (q *eventQueue) runWhile(shouldContinue func() bool) {
	for q.Len() > 0 && shouldContinue() {
		next := heap.Pop(q).(*timedEvent)
		q.now = next.time
		next.run()
	}
}

// resource is a link or a processor with a FIFO queue.
type resource struct{ idleTime, busyDuration time.Duration }

// reserve returns when work that arrives at startTime has ended.
func (r *resource) reserve(startTime, duration time.Duration) time.Duration {
	r.idleTime, r.busyDuration = max(startTime, r.idleTime)+duration, r.busyDuration+duration
	return r.idleTime
}

// machine has two cores and a link in each direction.
type machine struct {
	clock                       *eventQueue
	processor, uplink, downlink resource
	stolenShare, linkSpeed      float64
	zone                        int
	zoneUplink                  *resource
	connectTimes                map[*machine]time.Duration

	sentBytes, receivedBytes, crossingBytes, messageCount int
}

func (m *machine) compute(cost time.Duration) (endTime time.Duration) {
	return m.processor.reserve(m.clock.now, cost/coreCount)
}

func (m *machine) getLinkDuration(size int) time.Duration {
	return time.Duration(float64(size) / (*linkRate * m.linkSpeed) * float64(time.Second))
}

// sendRequest is sendMessage on a connection that m dials at its first use.
func (m *machine) sendRequest(target *machine, size int, receive func()) {
	connectTime, isDialed := m.connectTimes[target]
	if !isDialed {
		connectTime = max(m.compute(*handshakeCost), target.compute(*handshakeCost)) + 3*roundTrip
		m.connectTimes[target] = connectTime
	}
	if connectTime <= m.clock.now {
		m.sendMessage(target, size, receive)
	} else {
		m.clock.runAt(connectTime, func() { m.sendMessage(target, size, receive) })
	}
}

func (m *machine) sendMessage(target *machine, size int, receive func()) {
	cost := *messageCost + time.Duration(size)**gibibyteCost>>30
	m.sentBytes, m.messageCount, target.receivedBytes = m.sentBytes+size, m.messageCount+1, target.receivedBytes+size
	endTime := m.uplink.reserve(m.compute(cost), m.getLinkDuration(size)) + roundTrip/2
	if m.zone != target.zone {
		m.crossingBytes += size
	}
	m.clock.runAt(endTime-m.getLinkDuration(size), func() {
		if m.zone != target.zone {
			endTime = max(endTime, m.zoneUplink.reserve(m.clock.now, time.Duration(float64(size) / *zoneRate * float64(time.Second))))
		}
		if *limitsDownlink {
			endTime = max(endTime, target.downlink.reserve(m.clock.now, target.getLinkDuration(size)))
		}
		m.clock.runAt(endTime, func() { m.clock.runAt(target.compute(cost), receive) })
	})
}
