package buildoverlay

// patchedGoVersion is the Go release for which the runtime files and patches are written.
const patchedGoVersion = "go1.26"

// patch has the arguments of Sources.ReplaceText.
type patch struct{ path, original, replacement string }

// standardLibraryPatches connect the files in testdata to the standard library. Paths are relative to GOROOT/src.
var standardLibraryPatches = []patch{
	// Scheduling.
	{"runtime/proc.go", "\tif procresize(procs) != nil {", "simulation.isEnabled = procs == 1\n$0"},
	{"runtime/synctest.go", "\tgp.bubble = bubble\n\tdefer func() {", "beginSynctest(gp)\n$0"},
	{"runtime/runtime2.go", "\tbubble  *synctestBubble\n", "$0 simulatedProcess int\n needsSelection bool\n randomState, childSeedState uint64\n"},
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
	{"runtime/rand.go", "func rand() uint64 {\n", `$0 if gp := getg(); simulation.isEnabled {
		if gp.bubble != nil || gp.goid == 1 { return drawSimulated() }
		if gp.randomState != 0 { return advanceGenerator(&gp.randomState) }
	}
	`},
	{"runtime/select.go", "cheaprandn(uint32(norder + 1))", "randn(uint32(norder + 1))"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = uint32(drawSimulated())"},

	// Seeds for math/rand, crypto/rand and maphash, from which rapid takes its seed, outside a bubble.
	{"runtime/proc.go", "\tnewg.gopc = callerpc\n", "$0 newg.randomState = 0\n"},
	{"runtime/proc.go", "\t\tif mp.curg != nil {\n\t\t\tnewg.labels", "inheritSeed(newg, callergp)\n$0"},
	{"hash/maphash/maphash_runtime.go", "runtime_rand runtime.rand", "runtime_rand runtime.drawSeeded"},
	{"math/rand/rand.go", "runtime_rand runtime.rand", "runtime_rand runtime.drawSeeded"},
	{"math/rand/v2/rand.go", "runtime_rand runtime.rand", "runtime_rand runtime.drawSeeded"},
	{"crypto/internal/fips140/drbg/rand.go", "\t\"crypto/internal/sysrand\"\n", "$0 \"math/rand/v2\"\n \"crypto/internal/fips140deps/byteorder\"\n"},
	{"crypto/internal/fips140/drbg/rand.go", "\t\tsysrand.Read(b)\n", `for word := [8]byte{}; len(b) > 0; b = b[copy(b, word[:]):] { byteorder.LEPutUint64(word[:], rand.Uint64()) }
	`},

	// A seed for each test, and a process for each test on a fake clock, in which no test is parallel.
	{"testing/testing.go", "type common struct {\n", "$0 seed uint64\n endsParent, hasChildRun bool\n"},
	{"testing/testing.go", "\tt.runner = callerName(0)\n", "$0 seedTest(t)\n"},
	{"testing/testing.go", "\t\tfor root := &t.common; root.parent != nil; root = root.parent {\n\t\t\troot.flushPartial()", "reportSeed(t)\n$0"},
	{"testing/testing.go", "if !ok || shouldFailFast() {", "if !ok || shouldFailFast() || !isSelectedInProcess(testName) {"},
	{"testing/testing.go", "\tif !<-t.signal {", "\tif !<-t.signal || t.endsParent {"},
	{"testing/testing.go", "if t.parent.barrier == nil {", "if t.parent.barrier == nil || isolatedTestName != \"\" {"},
	{"testing/synctest/synctest.go", "\tvar ok bool\n", "if testing.RunInChildProcess(t) { return }\n defer testing.PrintFingerprint(t)\n$0"},

	// Hashes of pointers. The portable hash functions replace those in assembly.
	{"runtime/alg.go", "useAeshash = true", "for index := range hashkey { hashkey[index] = uintptr(drawSimulated()) }"},
	{"runtime/hash64.go", "\ta := r8(p)\n", "a := replaceHeapAddress(r8(p))\n"},
	{"runtime/mheap.go", "case _KindSpecialBubble:", "case _KindSpecialBubble, kindSpecialSerialNumber:"},

	// The order in which select waits on its channels, which decides between two cases with the same channel.
	{"runtime/chan.go", "type hchan struct {\n", "var lastChannelNumber uintptr\n$0 number uintptr\n"},
	{"runtime/chan.go", "\tc.elemtype = elem\n", "$0 if c.number = uintptr(unsafe.Pointer(c)); simulation.isEnabled { lastChannelNumber++; c.number = lastChannelNumber }\n"},
	{"runtime/select.go", "return uintptr(unsafe.Pointer(c))", "return c.number"},

	// Dependencies on real time: a mutex's starvation mode, and the garbage collector emptying a sync.Pool.
	{"runtime/sema.go", "func internal_sync_nanotime() int64 {\n\treturn nanotime()", "func internal_sync_nanotime() int64 {\n\treturn time_runtimeNano()"},
	{"runtime/mgc.go", "if poolcleanup != nil {", "if poolcleanup != nil && !simulation.isEnabled {"},
}
