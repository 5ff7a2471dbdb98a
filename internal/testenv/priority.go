package testenv

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"
)

const (
	backgroundNiceness = 5
	// A background package takes one of backgroundCoreDivisor cores, and at least minBackgroundCoreCount.
	backgroundCoreDivisor, minBackgroundCoreCount = 4, 2
)

// RunInBackground is the TestMain of a package whose tests take much CPU time on a fake clock. They have no timeout in real
// time, so they yield to the tests of real processes that go test runs beside them.
func RunInBackground(m *testing.M) {
	coreCount := min(runtime.GOMAXPROCS(0), max(runtime.GOMAXPROCS(0)/backgroundCoreDivisor, minBackgroundCoreCount))
	runtime.GOMAXPROCS(coreCount)
	_ = flag.Set("test.parallel", fmt.Sprint(coreCount)) // m.Run parses the command line, which overrides it
	// On Linux each thread has its own priority, which new threads and processes inherit.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		_ = unix.Setpriority(unix.PRIO_PROCESS, threadID, backgroundNiceness) // It may be lower already.
	}
	m.Run()
}
