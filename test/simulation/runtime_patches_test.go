package simulation

// patchedGoVersion is the Go release for which the runtime files and patches are written.
const patchedGoVersion = "go1.26"

// runtimeFileNames are the files in testdata that are added to package runtime.
var runtimeFileNames = []string{"runtime_scheduler.go", "runtime_pointer_hash.go"}

// runtimePatches connect those files to the runtime. Paths are relative to GOROOT/src.
var runtimePatches = []patch{
	// Scheduling.
	{"runtime/runtime2.go", "\tbubble  *synctestBubble\n", "$0 simulatedProcess int\n needsSelection bool\n"},
	{"runtime/proc.go", "newg.bubble = callergp.bubble\n", "$0 newg.simulatedProcess, newg.needsSelection = callergp.simulatedProcess, newg.bubble != nil && !parked\n"},
	{"runtime/proc.go", "func runqput(pp *p, gp *g, next bool) {\n", "$0 if gp.needsSelection { deferSimulated(gp); return }\n"},
	{"runtime/proc.go", "\t\tbubble.decActive()\n\t}\n\n\tschedule()", "parkSimulated(gp)\n$0"},
	{"runtime/proc.go", "\tgdestroy(gp)\n\tschedule()", "bubble := gp.bubble; gdestroy(gp); if bubble != nil { runNextSimulated(bubble) }; schedule()"},
	{"runtime/proc.go", "func Gosched() {\n", "$0 if getg().bubble != nil { mcall(yieldSimulated); return }\n"},

	// A node's exit ends only its own process.
	{"os/proc.go", "func Exit(code int) {", "$0 runtime.ExitSimulatedProcess(code)"},

	// Preemption points.
	{"sync/mutex.go", "func (m *Mutex) Lock() {", "var BeforeLock func()\n$0 if BeforeLock != nil { BeforeLock() }"},
	{"sync/rwmutex.go", "func (rw *RWMutex) Lock() {", "$0 if BeforeLock != nil { BeforeLock() }"},
	{"sync/rwmutex.go", "func (rw *RWMutex) RLock() {", "$0 if BeforeLock != nil { BeforeLock() }"},

	// A timer function runs in the process that created the timer.
	{"runtime/time.go", "type timer struct {\n", "$0 simulatedProcess int\n"},
	{"runtime/time.go", "\tt.trace(\"new\")\n", "$0 t.simulatedProcess = getg().simulatedProcess\n"},
	{"runtime/time.go", "\t\tgp.bubble = bubble\n", "$0 gp.simulatedProcess = t.simulatedProcess\n"},

	// Random choices: hash keys, math/rand/v2 and map order (also of maps that package initialization creates),
	// select order, and the order of simultaneous timers.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	{"runtime/rand.go", "func rand() uint64 {\n", "$0 if gp := getg(); gp.bubble != nil || gp.goid == 1 { return drawSimulated() }\n"},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(drawSimulated())"},

	// Hashes of pointers. The portable hash functions replace those in assembly.
	{"runtime/alg.go", "useAeshash = true", "for index := range hashkey { hashkey[index] = uintptr(bootstrapRand()) }"},
	{"runtime/hash64.go", "\ta := r8(p)\n", "a := replaceHeapAddress(r8(p))\n"},
	{"runtime/mheap.go", "case _KindSpecialBubble:", "case _KindSpecialBubble, kindSpecialSerialNumber:"},

	// The order in which select waits on its channels, which decides between two cases with the same channel.
	{"runtime/chan.go", "type hchan struct {\n", "var lastChannelNumber uintptr\n$0 number uintptr\n"},
	{"runtime/chan.go", "\tc.elemtype = elem\n", "$0 lastChannelNumber++; c.number = lastChannelNumber\n"},
	{"runtime/select.go", "return uintptr(unsafe.Pointer(c))", "return c.number"},

	// Dependencies on real time: a mutex's starvation mode, and the garbage collector emptying a sync.Pool.
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\n\treturn time_runtimeNano()"},
	{"sync/pool.go", "runtime_registerPoolCleanup(poolCleanup)", ""},
}
