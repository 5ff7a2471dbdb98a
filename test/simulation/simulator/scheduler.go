package main

import (
	"runtime"
	"strings"
	"time"
)

// scheduler has the functions that the patched runtime adds; see internal/testenv/buildoverlay.
var scheduler struct {
	runSimulation  func(seed uint64, main func())
	enterProcess   func(process int) (previous int)
	suspendProcess func(process int, isSuspended bool)
	setExitHandler func(process int, handler func(code int))
	getProcess     func() int
	beforeLock     *func()
}

// enablePreemption delays the product's code, with the given probability, before it takes a mutex. Other goroutines,
// timers and faults can then run between two of its critical sections.
func enablePreemption(probability float64) {
	*scheduler.beforeLock = func() {
		if scheduler.getProcess() == simulatorProcess || !drawBoolean(probability) {
			return
		}
		// A library's mutex, such as that of the disk, may be shared with other processes, so it must not stay locked.
		if caller, _, _, _ := runtime.Caller(2); strings.Contains(runtime.FuncForPC(caller).Name(), "pumalo/internal/") {
			trace.counts["preemptions"]++
			time.Sleep(drawDuration(time.Microsecond, 2*time.Millisecond))
		}
	}
}
