package testenv

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const (
	nodesPerCore, overloadedNodesPerCore = 3, 1
	// minNodeCapacity admits two default clusters, one for each package that go test runs on two cores.
	minNodeCapacity = 14
	// overloadFactor is the number of runnable threads for each core above which the machine is overloaded.
	overloadFactor = 1.25
	// The run queue's length is the mean of loadSampleCount samples. That also spaces admissions, whose load follows later.
	loadSampleCount = 15

	maxConcurrentSubtests = 4
)

var checkoutLimiter = &limiter{
	semaphore: fileSemaphore{path: getLockPath(), slotCount: getNodeCapacity(nodesPerCore), getCapacity: measureNodeCapacity},
}

// Admit waits until the test may run nodeCount processes, and reserves them until it has ended. The capacity is shared
// by all test processes of one checkout. Call it after t.Parallel and before any timeout starts.
//
// A test that is already admitted, or whose ancestor is, does not wait again, because that could deadlock.
func Admit(t testing.TB, nodeCount int) {
	t.Helper()
	release, err := checkoutLimiter.admit(t.Name(), nodeCount, GetParallelCount())
	require.NoError(t, err)
	t.Cleanup(release)
}

// GetParallelCount returns the value of go test -parallel.
func GetParallelCount() int { return flag.Lookup("test.parallel").Value.(flag.Getter).Get().(int) }

// getLockPath returns a path that depends on the user and on the directory of go.mod.
func getLockPath() string {
	directory, _ := FindModuleDirectory() // A test binary may run anywhere.
	return filepath.Join(os.TempDir(), fmt.Sprintf("pumalo-tests-%d-%.8x.lock", os.Geteuid(), sha256.Sum256([]byte(directory))))
}

func getNodeCapacity(countPerCore int) int {
	return max(countPerCore*runtime.GOMAXPROCS(0), minNodeCapacity)
}

// measureNodeCapacity is lower while the cores are saturated, whether by clusters, tests on a fake clock or other programs.
func measureNodeCapacity() int {
	runnableSum := 0
	for range loadSampleCount {
		time.Sleep(pollInterval)
		loadAverage, _ := os.ReadFile("/proc/loadavg")
		runnableCount := 0
		_, _ = fmt.Sscanf(string(loadAverage), "%s %s %s %d/", new(string), new(string), new(string), &runnableCount) // else it stays 0
		runnableSum += runnableCount
	}
	if float64(runnableSum)/loadSampleCount > overloadFactor*float64(runtime.GOMAXPROCS(0)) {
		return getNodeCapacity(overloadedNodesPerCore)
	}
	return getNodeCapacity(nodesPerCore)
}

// limiter admits the tests of one process.
type limiter struct {
	semaphore fileSemaphore
	// turn lets one test of this process at a time wait for the semaphore, so that the processes alternate.
	turn sync.Mutex

	mutex         sync.Mutex
	admittedNames []string
	waiterCount   int
}

// admit does not block the last of the parallelCount running tests while another test of this process is admitted. That
// one is then paused for its parallel subtests, which need a running test to end.
func (l *limiter) admit(testName string, nodeCount, parallelCount int) (release func(), err error) {
	l.mutex.Lock()
	isExempt := len(l.admittedNames) > 0 && l.waiterCount+1 >= parallelCount ||
		slices.ContainsFunc(l.admittedNames, func(name string) bool { return strings.HasPrefix(testName+"/", name+"/") })
	if isExempt {
		l.mutex.Unlock()
		return func() {}, nil
	}
	l.waiterCount++
	l.mutex.Unlock()

	l.turn.Lock()
	slots, err := l.semaphore.acquire(nodeCount)
	l.turn.Unlock()

	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.waiterCount--; err != nil {
		return nil, err
	}
	l.admittedNames = append(l.admittedNames, testName)
	return func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.admittedNames = slices.DeleteFunc(l.admittedNames, func(name string) bool { return name == testName })
		slots.Close()
	}, nil
}

// SubtestGroup runs concurrent subtests on a cluster that their parent has started. With t.Parallel they would queue
// behind the tests that wait in Admit, while that cluster is idle.
type SubtestGroup struct {
	t     *testing.T
	group errgroup.Group
}

// NewSubtestGroup returns a group of t's subtests. The caller must call Wait before t returns.
func NewSubtestGroup(t *testing.T) *SubtestGroup {
	g := &SubtestGroup{t: t}
	g.group.SetLimit(min(runtime.GOMAXPROCS(0), maxConcurrentSubtests))
	return g
}

// Run starts a subtest, which must not call t.Parallel.
func (g *SubtestGroup) Run(name string, run func(*testing.T)) {
	g.group.Go(func() error {
		g.t.Run(name, run)
		return nil
	})
}

// Wait returns when every subtest has ended.
func (g *SubtestGroup) Wait() { _ = g.group.Wait() }
