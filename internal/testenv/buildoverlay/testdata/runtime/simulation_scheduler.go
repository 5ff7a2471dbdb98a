// This file is added to package runtime; ../../patches.go has the calls into it.
//
// Only one goroutine of a bubble is running or on a run queue at a time. When it blocks or exits, a seeded
// generator selects the next. Preemption and garbage collection merely delay that goroutine, so neither changes the
// order of events. GOMAXPROCS is 1, and the state is changed only on the system stack, so it needs no lock.

package runtime

import (
	"internal/runtime/sys"
	"unsafe"
)

var simulation struct {
	// isEnabled states that the process has started with GOMAXPROCS=1. No other may start a bubble.
	isEnabled bool
	// isSynctest states that synctest.Run decides when the clock advances. isIdle is then set while no goroutine is selected.
	isSynctest, isIdle bool

	random     uint64
	ready      [1 << 18]guintptr
	readyCount uint64
	processes  [1 << 14]struct {
		isSuspended bool
		handleExit  func(code int)
		ready       gList // selected while the process was suspended
	}
}

// RunSimulation runs main on a fake clock, and returns when main does. Goroutines that remain never run again.
func RunSimulation(seed uint64, main func()) {
	if !simulation.isEnabled {
		throw("the simulation needs GOMAXPROCS=1 in its environment")
	}
	root := getg()
	// The bubble provides the fake clock. It stays active, so that only runNextSimulated wakes its root.
	bubble := &synctestBubble{id: bubbleGen.Add(1), root: root, active: 1, now: 946684800e9}
	simulation.random = seed
	pc := sys.GetCallerPC()
	root.bubble = bubble
	systemstack(func() {
		bubble.main = newproc1(*(**funcval)(unsafe.Pointer(&main)), root, pc, false, waitReasonZero)
		deferSimulated(bubble.main)
	})
	root.bubble = nil
	for {
		systemstack(func() {
			root.m.curg = nil
			bubble.timers.check(bubble.now, bubble)
			root.m.curg = root
		})
		if simulation.readyCount > 0 {
			gopark(func(root *g, bubble unsafe.Pointer) bool {
				runNextSimulated((*synctestBubble)(bubble))
				return true
			}, unsafe.Pointer(bubble), waitReasonSynctestRun, traceBlockSynctest, 0)
		}
		if bubble.done {
			return
		}
		if bubble.now = bubble.timers.wakeTime(); bubble.now == 0 {
			throw("simulation deadlock: no goroutine is runnable and no timer is pending")
		}
	}
}

// beginSynctest starts the selection for a bubble of synctest.Run, whose root is running.
func beginSynctest(root *g) {
	simulation.isSynctest, simulation.random = true, advanceGenerator(&root.randomState)
}

// EnterSimulatedProcess moves the calling goroutine to process, and returns its previous one. Goroutines and timer
// functions belong to the process that created them. The call blocks while process is suspended.
func EnterSimulatedProcess(process int) int {
	previous := getg().simulatedProcess
	getg().simulatedProcess = process
	if simulation.processes[process].isSuspended {
		Gosched()
	}
	return previous
}

// GetSimulatedProcess returns the process of the calling goroutine, which is zero outside the simulation.
func GetSimulatedProcess() int {
	if getg().bubble == nil {
		return 0
	}
	return getg().simulatedProcess
}

// SuspendSimulatedProcess stops or resumes every goroutine of process. The clock continues.
func SuspendSimulatedProcess(process int, isSuspended bool) {
	systemstack(func() {
		state := &simulation.processes[process]
		state.isSuspended = isSuspended
		for !isSuspended && !state.ready.empty() {
			deferSimulated(state.ready.pop())
		}
	})
}

// SetSimulatedExitHandler has os.Exit in process call handler, which must not return.
func SetSimulatedExitHandler(process int, handler func(code int)) {
	simulation.processes[process].handleExit = handler
}

// ExitSimulatedProcess calls the exit handler of the calling goroutine's process, if that has one.
func ExitSimulatedProcess(code int) {
	if handler := simulation.processes[GetSimulatedProcess()].handleExit; handler != nil {
		handler(code)
	}
}

// deferSimulated adds a runnable goroutine to the candidates of runNextSimulated.
func deferSimulated(gp *g) {
	simulation.ready[simulation.readyCount].set(gp)
	simulation.readyCount++
	if simulation.isIdle {
		simulation.isIdle = false
		runNextSimulated(gp.bubble)
	}
}

// runNextSimulated puts one random candidate on the run queue, or the root of RunSimulation, which advances the clock.
func runNextSimulated(bubble *synctestBubble) {
	for simulation.readyCount > 0 && (simulation.isSynctest || !bubble.done) {
		index := drawSimulated() % simulation.readyCount
		gp := simulation.ready[index].ptr()
		simulation.readyCount--
		simulation.ready[index] = simulation.ready[simulation.readyCount]
		if process := &simulation.processes[gp.simulatedProcess]; process.isSuspended {
			process.ready.push(gp)
			continue
		}
		gp.needsSelection = false
		runqput(getg().m.p.ptr(), gp, true)
		return
	}
	if simulation.isIdle = simulation.isSynctest; !simulation.isIdle {
		ready(bubble.root, 0, true)
	}
}

// parkSimulated is called after gp has blocked. A wait inside the runtime, such as for the garbage collector, depends
// on real time, so gp then remains the selected goroutine.
func parkSimulated(gp *g) {
	switch reason := gp.waitreason; {
	case reason.isIdleInSynctest(), reason.isChanWait(), reason.isSyncWait():
		gp.needsSelection = true
		runNextSimulated(gp.bubble)
	}
}

func yieldSimulated(gp *g) {
	casgstatus(gp, _Grunning, _Grunnable)
	dropg()
	gp.needsSelection = true
	deferSimulated(gp)
	runNextSimulated(gp.bubble)
	schedule()
}
