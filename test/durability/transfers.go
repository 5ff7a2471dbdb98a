package durability

import (
	"cmp"
	"slices"
)

// transfer is work of one peer on one bucket.
type transfer struct {
	bucket        *bucket
	remainingTime float64 // if it ran alone, and not urgently
	finish        func()
}

// transferQueue shares a peer's rate among transfers, and starts those of the buckets with the fewest copies first.
type transferQueue struct {
	clock          *eventQueue
	maxActiveCount int
	isUrgent       func(*transfer) bool
	urgentSpeed    float64 // while any transfer is urgent

	waiting, active []*transfer
	speed           float64 // of each active transfer since updateTime
	updateTime      float64
	generation      int // of the only scheduled event that is still valid
}

func (q *transferQueue) add(added *transfer) {
	q.waiting = append(q.waiting, added)
	q.update()
}

func (q *transferQueue) clear() {
	q.waiting, q.active = nil, nil
	q.generation++
}

// update starts waiting transfers, and schedules the next completion at the speed that applies now.
func (q *transferQueue) update() {
	for _, running := range q.active {
		running.remainingTime -= q.speed * (q.clock.now - q.updateTime)
	}
	slices.SortStableFunc(q.waiting, func(a, b *transfer) int { return a.bucket.countCopies() - b.bucket.countCopies() })
	count := min(len(q.waiting), q.maxActiveCount-len(q.active))
	q.active, q.waiting = append(q.active, q.waiting[:count]...), q.waiting[count:]
	if q.generation++; len(q.active) == 0 {
		return
	}
	q.speed, q.updateTime = 1/float64(len(q.active)), q.clock.now
	if slices.ContainsFunc(q.active, q.isUrgent) || slices.ContainsFunc(q.waiting, q.isUrgent) {
		q.speed *= q.urgentSpeed
	}
	next, generation := slices.MinFunc(q.active, func(a, b *transfer) int { return cmp.Compare(a.remainingTime, b.remainingTime) }), q.generation
	q.clock.schedule(max(next.remainingTime, 0)/q.speed, func() {
		if q.generation == generation {
			q.active = slices.DeleteFunc(q.active, func(running *transfer) bool { return running == next })
			next.finish()
			q.update()
		}
	})
}

func hasLastCopy(t *transfer) bool { return t.bucket.countCopies() <= 1 }
