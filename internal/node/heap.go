package node

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	defaultGCPercent = 100

	// busyHeapHeadroom is how much a busy node may allocate between two runs of Go's garbage collector, at least.
	busyHeapHeadroom = 96 << 20
	// busyAllocationRate, in bytes per second, separates a busy node from an idle one.
	busyAllocationRate = 16 << 20
	// minHeapSize is the smallest heap on which Go bases its target.
	minHeapSize = 4 << 20
)

// heapTuner spaces out the garbage collections of a busy node. A holder has a live heap of about 5 MB and allocates
// every block that passes through it, so by default it would collect after every 20 blocks. An idle node keeps the
// default, which returns its memory. See journal/node-memory.md.
type heapTuner struct {
	sampleTime     time.Time
	allocatedBytes uint64
	isBusy         bool
	percent        int
}

// startHeapTuner does nothing if the environment sets GOGC.
func startHeapTuner() {
	if os.Getenv("GOGC") == "" {
		(&heapTuner{sampleTime: time.Now(), percent: defaultGCPercent}).adjustTarget()
	}
}

// adjustTarget runs after each collection.
func (t *heapTuner) adjustTarget() {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	allocatedBytes, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	// A short burst, such as the node's start, does not count as load.
	if elapsed, growth := time.Since(t.sampleTime), allocatedBytes-t.allocatedBytes; elapsed > 2*time.Second || growth > 2*busyAllocationRate {
		t.sampleTime, t.allocatedBytes, t.isBusy = time.Now(), allocatedBytes, float64(growth) > busyAllocationRate*elapsed.Seconds()
	}
	percent := defaultGCPercent
	if t.isBusy {
		percent = max(percent, int(100*busyHeapHeadroom/max(liveBytes, minHeapSize)))
	}
	if percent != t.percent {
		t.percent = percent
		debug.SetGCPercent(percent) // stops the world briefly
	}
	runtime.AddCleanup(new(*byte), (*heapTuner).adjustTarget, t)
}
