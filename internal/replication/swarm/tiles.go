package swarm

import "time"

const (
	// yieldDivisor leaves about the bytes that a link carries in one round trip.
	yieldDivisor = 16
	// Each awaited slice adds sliceWeight to a backlog that time drains. Above minSliceBacklog, a program reads tiles.
	sliceWeight, minSliceBacklog, maxSliceBacklog = 20 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond
)

// sliceLatency tells whether the queue that the window maintains delays a program that reads one tile after another.
type sliceLatency struct {
	backlogEndTime, minLatency, meanLatency time.Duration
}

func (s *sliceLatency) addSample(now, latency time.Duration) {
	if now >= s.backlogEndTime {
		*s = sliceLatency{now, latency, latency}
	}
	s.backlogEndTime = min(s.backlogEndTime+sliceWeight, now+maxSliceBacklog)
	s.minLatency = min(s.minLatency, latency)
	s.meanLatency += (latency - s.meanLatency) / 8
}

func (s *sliceLatency) isDelayed(now time.Duration) bool {
	return s.backlogEndTime-now > minSliceBacklog && s.meanLatency > s.minLatency*3/2+time.Millisecond/2
}

// RecordAwaitedSlice records a request for a slice that a program has waited for, outside the scheduler.
func (s *Scheduler[Item]) RecordAwaitedSlice(now, latency time.Duration) {
	s.window.slices.addSample(now, latency)
}
