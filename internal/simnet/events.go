package simnet

import "time"

type stage uint8

const (
	resumeStage   stage = iota // the transfer's stream may send again
	zoneStage                  // a segment's first byte reaches the link between the zones
	downlinkStage              // a segment's first byte reaches the downlink
	arrivalStage               // the transfer's last byte reaches the receiver
)

type event struct {
	time     time.Duration
	sequence uint64
	endTime  time.Duration // when the segment's last byte leaves the earlier links
	transfer *transfer
	size     int32
	stage    stage
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventHeap orders events by time, and then by insertion. Unlike container/heap, it does not allocate for each event.
type eventHeap struct {
	items     []event
	pushCount uint64
}

func (h *eventHeap) push(e event) {
	h.pushCount++
	e.sequence = h.pushCount
	h.items = append(h.items, e)
	index := len(h.items) - 1
	for ; index > 0 && e.isBefore(&h.items[(index-1)/2]); index = (index - 1) / 2 {
		h.items[index] = h.items[(index-1)/2]
	}
	h.items[index] = e
}

func (h *eventHeap) pop() event {
	count := len(h.items) - 1
	first, last, index := h.items[0], h.items[count], 0
	for child := 1; child < count; index, child = child, 2*child+1 {
		if child+1 < count && h.items[child+1].isBefore(&h.items[child]) {
			child++
		}
		if !h.items[child].isBefore(&last) {
			break
		}
		h.items[index] = h.items[child]
	}
	h.items[index] = last
	h.items[count] = event{}
	h.items = h.items[:count]
	return first
}
