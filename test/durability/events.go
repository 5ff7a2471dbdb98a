package durability

import "container/heap"

type event struct {
	time float64
	run  func()
}

// eventQueue is the clock of a discrete-event simulation.
type eventQueue struct {
	now    float64
	events []event
}

func (q *eventQueue) Len() int           { return len(q.events) }
func (q *eventQueue) Less(a, b int) bool { return q.events[a].time < q.events[b].time }
func (q *eventQueue) Swap(a, b int)      { q.events[a], q.events[b] = q.events[b], q.events[a] }
func (q *eventQueue) Push(added any)     { q.events = append(q.events, added.(event)) }

func (q *eventQueue) Pop() any {
	last := q.events[len(q.events)-1]
	q.events = q.events[:len(q.events)-1]
	return last
}

func (q *eventQueue) schedule(delay float64, run func()) { heap.Push(q, event{q.now + delay, run}) }

func (q *eventQueue) runUntil(endTime float64) {
	for len(q.events) > 0 && q.events[0].time <= endTime {
		next := heap.Pop(q).(event)
		q.now = next.time
		next.run()
	}
	q.now = endTime
}
