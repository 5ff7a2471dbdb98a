package testenv

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testCapacity = 10

func newSemaphore(t *testing.T) fileSemaphore {
	return fileSemaphore{path: filepath.Join(t.TempDir(), "lock"), slotCount: testCapacity, getCapacity: func() int { return testCapacity }}
}

// Each limiter stands for one process: the locks belong to the open file, not to the process.
func TestAdmittedWeightNeverExceedsTheCapacity(t *testing.T) {
	semaphore, random := newSemaphore(t), rand.New(rand.NewPCG(1, 2))
	var admittedWeight atomic.Int64
	var group sync.WaitGroup
	for range 30 {
		weight := 1 + random.IntN(testCapacity+2)
		group.Go(func() {
			release, err := (&limiter{semaphore: semaphore}).admit("Test", weight, 1)
			if assert.NoError(t, err) {
				defer release()
				defer admittedWeight.Add(-int64(min(weight, testCapacity)))
				assert.LessOrEqual(t, admittedWeight.Add(int64(min(weight, testCapacity))), int64(testCapacity))
				time.Sleep(time.Millisecond)
			}
		})
	}
	group.Wait()
}

func TestLowerCapacityCountsEveryHeldSlot(t *testing.T) {
	semaphore := newSemaphore(t)
	acquire := func() *os.File {
		slots, err := semaphore.acquire(testCapacity / 2)
		assert.NoError(t, err)
		return slots
	}
	lowerSlots, upperSlots := acquire(), acquire()
	require.NoError(t, lowerSlots.Close())
	semaphore.getCapacity = func() int { return testCapacity / 2 }
	admitted := make(chan *os.File, 1)
	go func() { admitted <- acquire() }()
	time.Sleep(5 * pollInterval)
	require.Empty(t, admitted)
	require.NoError(t, upperSlots.Close())
	require.NoError(t, (<-admitted).Close())
}

func TestOnlyTestsThatCouldDeadlockAreAdmittedAboveTheCapacity(t *testing.T) {
	const parallelCount = 2
	l := &limiter{semaphore: newSemaphore(t)}
	admit := func(name string) func() {
		release, err := l.admit(name, testCapacity, parallelCount)
		assert.NoError(t, err)
		return release
	}
	releaseFirst := admit("TestFirst")
	admit("TestFirst")()
	admit("TestFirst/subtest")()

	admitted := make(chan func(), 1)
	go func() { admitted <- admit("TestFirstSibling") }()
	require.Eventually(t, func() bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.waiterCount == 1
	}, time.Minute, time.Millisecond)
	admit("TestLastRunning")()
	require.Empty(t, admitted)
	releaseFirst()
	(<-admitted)()
}

func TestMissingProgramFailsOnlyInStrictMode(t *testing.T) {
	const childVariable = "PUMALO_TESTENV_CHILD"
	if os.Getenv(childVariable) != "" {
		t.Run("required", func(t *testing.T) { RequirePrograms(t, "sh", "no-such-program") })
		t.Run("optional", func(t *testing.T) { RequireOptionalPrograms(t, "no-such-program") })
		return
	}
	for strictValue, expectedResult := range map[string]string{"": "SKIP", "1": "FAIL"} {
		command := exec.Command("/proc/self/exe", "-test.v", "-test.run", t.Name())
		command.Env = append(os.Environ(), childVariable+"=1", StrictVariable+"="+strictValue)
		output, err := command.CombinedOutput()
		assert.Equal(t, expectedResult == "FAIL", err != nil, "%s", output)
		assert.Contains(t, string(output), "--- "+expectedResult+": "+t.Name()+"/required")
		assert.Contains(t, string(output), "--- SKIP: "+t.Name()+"/optional")
	}
}
