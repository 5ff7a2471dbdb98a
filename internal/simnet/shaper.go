package simnet

import (
	"time"

	"github.com/pumalo/pumalo/internal/rpc"
)

// shaper is a discrete-event model of TCP connections on links with rates. Events have exact times, relative to
// startTime; one goroutine processes them at multiples of Resolution. It is guarded by network.mutex.
type shaper struct {
	RateOptions
	network   *Network
	startTime time.Time
	zoneLinks map[[2]string]*rateLink

	events    eventHeap
	arrivals  []*transfer // due, and not yet delivered
	isRunning bool
	wakeTime  time.Duration // of the goroutine
	wakeup    chan struct{}
}

type connectionKey struct {
	acceptor *Endpoint
	isBulk   bool
}

type connection struct {
	requests, responses stream
}

// stream is one direction of a connection.
type stream struct {
	from, to *Endpoint
	zoneLink *rateLink // nil within a zone

	head, tail *transfer // the messages with unsent bytes
	// After each SegmentBytes, the stream waits until they have left the uplink, so that streams alternate on it.
	burstBytes      int
	readyTime       time.Duration
	isResumePending bool

	unacknowledgedBytes int
	acknowledgments     []acknowledgment // of the segments that have reached the downlink
	lastArrivalTime     time.Duration
}

type acknowledgment struct {
	time time.Duration
	size int
}

// transfer is a message on a stream.
type transfer struct {
	message
	stream                    *stream
	next                      *transfer
	delay                     time.Duration
	wireBytes                 int // zero if it only stands for the arrival of a segment
	unsentBytes, pendingBytes int // the second have not reached the downlink
	isLost                    bool
}

func (s *shaper) getZoneLink(from, to string) *rateLink {
	key := [2]string{from, to}
	if s.zoneLinks[key] == nil {
		s.zoneLinks[key] = &rateLink{}
	}
	return s.zoneLinks[key]
}

func (s *shaper) newStream(from, to *Endpoint, readyTime time.Duration) stream {
	result := stream{from: from, to: to, readyTime: readyTime}
	if from.links.zone != to.links.zone {
		result.zoneLink = s.getZoneLink(from.links.zone, to.links.zone)
	}
	return result
}

func (s *shaper) getConnection(dialer, acceptor *Endpoint, method *rpc.Method, now time.Duration) *connection {
	key := connectionKey{acceptor, method.Bulk}
	c := dialer.links.dialed[key]
	if c == nil {
		if dialer.links.dialed == nil {
			dialer.links.dialed = map[connectionKey]*connection{}
		}
		c = &connection{requests: s.newStream(dialer, acceptor, now+s.DialDelay), responses: s.newStream(acceptor, dialer, now)}
		dialer.links.dialed[key] = c
		dialer.getTrafficLocked(method.Name).DialCount++
		dialer.links.connectionCount++
		acceptor.links.connectionCount++
	}
	return c
}

func (s *shaper) enqueueLocked(from, to *Endpoint, outgoing message, delay time.Duration) {
	now := time.Since(s.startTime)
	s.processEvents(now)
	size := outgoing.size + rpc.FrameHeaderSize
	t := &transfer{message: outgoing, delay: delay, wireBytes: size, unsentBytes: size, pendingBytes: size}
	if outgoing.isResponse {
		t.stream = &s.getConnection(to, from, outgoing.method, now).responses
	} else {
		t.stream = &s.getConnection(from, to, outgoing.method, now).requests
	}
	if t.stream.head == nil {
		t.stream.head = t
	} else {
		t.stream.tail.next = t
	}
	t.stream.tail = t
	s.sendSegments(t.stream, now)

	if !s.isRunning {
		s.isRunning, s.wakeTime = true, now
		go s.runEventLoop()
	} else if wakeTime := s.getWakeTime(now); wakeTime < s.wakeTime {
		s.wakeTime = wakeTime
		select {
		case s.wakeup <- struct{}{}:
		default:
		}
	}
}

// getWakeTime requires an event or an arrival.
func (s *shaper) getWakeTime(now time.Duration) time.Duration {
	if len(s.arrivals) == 0 {
		now = s.events.items[0].time
	}
	return (now + s.Resolution - 1) / s.Resolution * s.Resolution
}

// sendSegments puts segments of st on the uplink until st is empty or must wait.
func (s *shaper) sendSegments(st *stream, now time.Duration) {
	for st.head != nil && !st.isResumePending {
		t, expiredCount := st.head, 0
		for ; expiredCount < len(st.acknowledgments) && st.acknowledgments[expiredCount].time <= now; expiredCount++ {
			st.unacknowledgedBytes -= st.acknowledgments[expiredCount].size
		}
		st.acknowledgments = st.acknowledgments[:copy(st.acknowledgments, st.acknowledgments[expiredCount:])]
		resumeTime := st.readyTime
		if st.unacknowledgedBytes >= s.WindowBytes {
			if len(st.acknowledgments) == 0 {
				return // forwardSegment resumes st
			}
			resumeTime = max(resumeTime, st.acknowledgments[0].time)
		}
		if resumeTime > now {
			st.isResumePending = true
			s.events.push(event{time: resumeTime, stage: resumeStage, transfer: t})
			return
		}
		if t.isLost = st.from.isClosed() || st.to.isClosed(); t.isLost {
			st.removeHead()
			s.arrivals = append(s.arrivals, t)
			continue
		}
		size := min(t.unsentBytes, s.SegmentBytes)
		if t.unsentBytes -= size; t.unsentBytes == 0 {
			st.removeHead()
		}
		startTime, endTime := st.from.links.uplink.reserveInterval(now, size)
		st.unacknowledgedBytes += size
		if st.burstBytes += size; st.burstBytes >= s.SegmentBytes {
			st.burstBytes, st.readyTime = 0, endTime
		}
		s.forwardSegment(event{time: startTime, endTime: endTime, stage: zoneStage, size: int32(size), transfer: t}, now)
	}
}

func (st *stream) removeHead() {
	t := st.head
	if st.head, t.next = t.next, nil; st.head == nil {
		st.tail = nil
	}
}

// forwardSegment queues a segment on each remaining link when its first byte gets there, which is cut-through switching.
func (s *shaper) forwardSegment(e event, now time.Duration) {
	t, st, size := e.transfer, e.transfer.stream, int(e.size)
	var endTime time.Duration
	if e.stage == zoneStage && st.zoneLink == nil {
		e.stage = downlinkStage
	} else if e.stage == zoneStage && e.time <= now {
		e.time, endTime = st.zoneLink.reserveInterval(now, size)
		e.stage, e.endTime = downlinkStage, max(e.endTime, endTime)
	}
	if e.time > now {
		s.events.push(e)
		return
	}
	_, endTime = st.to.links.downlink.reserveInterval(now, size)
	st.lastArrivalTime = max(st.lastArrivalTime, max(e.endTime, endTime)+t.delay)
	st.acknowledgments = append(st.acknowledgments, acknowledgment{st.lastArrivalTime + t.delay, size})
	if t.pendingBytes -= size; t.pendingBytes == 0 {
		s.events.push(event{time: st.lastArrivalTime, stage: arrivalStage, transfer: t})
	} else if t.deliverPart != nil {
		part := message{method: t.method, isResponse: t.isResponse, deliver: t.deliverPart, drop: func() {}}
		s.events.push(event{time: st.lastArrivalTime, stage: arrivalStage, transfer: &transfer{message: part, stream: st}})
	}
}

func (s *shaper) processEvents(now time.Duration) {
	for len(s.events.items) > 0 && s.events.items[0].time <= now {
		e := s.events.pop()
		switch e.stage {
		case arrivalStage:
			s.arrivals = append(s.arrivals, e.transfer)
			continue
		case resumeStage:
			e.transfer.stream.isResumePending = false
		case zoneStage, downlinkStage:
			s.forwardSegment(e, e.time)
		}
		s.sendSegments(e.transfer.stream, e.time)
	}
}

// runEventLoop delivers messages, and ends when none is in flight.
func (s *shaper) runEventLoop() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	var arrivals []*transfer
	for {
		s.network.mutex.Lock()
		now := time.Since(s.startTime)
		s.processEvents(now)
		if len(s.arrivals)+len(s.events.items) == 0 {
			s.isRunning = false
			s.network.mutex.Unlock()
			return
		}
		if arrivals, s.arrivals = s.arrivals, arrivals[:0]; len(arrivals) > 0 {
			s.wakeTime = now
		} else {
			s.wakeTime = s.getWakeTime(now)
		}
		sleepDuration := s.wakeTime - now
		for _, t := range arrivals {
			if t.isLost = t.isLost || t.stream.to.isClosed(); !t.isLost {
				t.stream.to.recordArrivalLocked(t.stream.from, &t.message, t.wireBytes)
			}
		}
		s.network.mutex.Unlock()

		for _, t := range arrivals {
			if t.isLost {
				t.drop()
			} else {
				t.deliver()
			}
		}
		clear(arrivals)
		for isDue := sleepDuration <= 0; !isDue; {
			timer.Reset(sleepDuration)
			select {
			case <-timer.C:
				isDue = true
			case <-s.wakeup:
				s.network.mutex.Lock()
				sleepDuration = s.wakeTime - time.Since(s.startTime)
				s.network.mutex.Unlock()
			}
		}
	}
}
