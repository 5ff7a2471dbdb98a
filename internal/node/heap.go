package node

import (
	"cmp"
	"math"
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
	// largeHeapHeadroom replaces the doubling of a heap that is mostly cached blocks, which cost nothing to scan.
	largeHeapHeadroom = 192 << 20
	minGCPercent      = 25
	// peerHeapAllowance is by how much a peer's heap may exceed memory_cache before its headroom shrinks, down to minGCPercent.
	peerHeapAllowance = 320 << 20
	// minHeapSize is the smallest heap on which Go bases its target.
	minHeapSize = 4 << 20

	// A node that allocates less than idleAllocationRate bytes per second for an idleCheckInterval has become idle.
	idleAllocationRate = 256 << 10
	idleCheckInterval  = 15 * time.Second
	// An idle node collects once it has allocated an idleGarbageDivisor-th of its live heap.
	idleGarbageDivisor = 4
)

// heapTuner sets how much a node allocates between two garbage collections. By default a holder, whose live heap is
// about 5 MB, would collect after every 20 blocks, and a peer with a full cache would take twice the cache's size.
// See journal/node-memory.md.
type heapTuner struct {
	// budgetBytes is the size that the heap should stay within.
	budgetBytes    uint64
	sampleTime     time.Time
	allocatedBytes uint64
	isBusy         bool
	percent        int
}

// startHeapTuner does nothing if the environment sets GOGC. peer is nil for a ring member, whose heap has no budget.
func startHeapTuner(peer *PeerConfig) {
	budgetBytes := uint64(math.MaxUint64)
	if peer != nil {
		budgetBytes = uint64(cmp.Or(peer.MemoryCache, DefaultMemoryCache)) + peerHeapAllowance
	}
	if os.Getenv("GOGC") == "" {
		(&heapTuner{budgetBytes: budgetBytes, sampleTime: time.Now(), percent: defaultGCPercent}).adjustTarget()
		go releaseMemoryWhenIdle()
	}
}

// releaseMemoryWhenIdle returns the heap's headroom to the system after each load, for which Go would take five minutes, and keeps
// the garbage of an idle node from doubling its heap.
func releaseMemoryWhenIdle() {
	samples, wasIdle := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}, false
	var lastBytes, releaseBytes uint64
	for range time.Tick(idleCheckInterval) {
		metrics.Read(samples)
		allocatedBytes := samples[0].Value.Uint64()
		isIdle := float64(allocatedBytes-lastBytes) < idleAllocationRate*idleCheckInterval.Seconds()
		if isIdle && !wasIdle {
			runtime.GC() // moves the pools' buffers to their victim caches, which the next collection frees
		}
		if isIdle && (!wasIdle || allocatedBytes-releaseBytes > samples[1].Value.Uint64()/idleGarbageDivisor) {
			debug.FreeOSMemory()
			releaseBytes = allocatedBytes
		}
		lastBytes, wasIdle = allocatedBytes, isIdle
	}
}

// adjustTarget runs after each collection.
func (t *heapTuner) adjustTarget() {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	allocatedBytes, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	// A short burst, such as the node's start, does not count as load.
	if elapsed, growth := time.Since(t.sampleTime), allocatedBytes-t.allocatedBytes; elapsed > 2*time.Second || growth > 2*busyAllocationRate {
		t.sampleTime, t.allocatedBytes, t.isBusy = time.Now(), allocatedBytes, float64(growth) > busyAllocationRate*elapsed.Seconds()
	}
	if percent := computeGCPercent(liveBytes, samples[2].Value.Uint64(), t.budgetBytes, t.isBusy); percent != t.percent {
		t.percent = percent
		debug.SetGCPercent(percent) // stops the world briefly
	}
	runtime.AddCleanup(new(*byte), (*heapTuner).adjustTarget, t)
}

func computeGCPercent(liveBytes, scannedBytes, budgetBytes uint64, isBusy bool) int {
	liveBytes = max(liveBytes, minHeapSize)
	headroom := min(liveBytes, max(largeHeapHeadroom, 2*scannedBytes), budgetBytes-min(liveBytes, budgetBytes))
	if isBusy {
		headroom = max(headroom, busyHeapHeadroom)
	}
	return max(minGCPercent, int(100*headroom/liveBytes))
}
