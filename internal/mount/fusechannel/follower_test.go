package fusechannel

import (
	"os"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testenv"
)

func TestOnlyALoneCallerWithSmallRequestsIsFollowed(t *testing.T) {
	newLookup := func(threadID uint32) *fuse.InHeader {
		return &fuse.InHeader{Opcode: opcodeLookup, Caller: fuse.Caller{Pid: threadID}}
	}
	largeRead := (*fuse.InHeader)(unsafe.Pointer(&fuse.ReadIn{InHeader: fuse.InHeader{Opcode: opcodeRead, Caller: fuse.Caller{Pid: 1}}, Size: maxInlineReadBytes}))
	var f follower
	for _, step := range []struct {
		name               string
		pattern            []*fuse.InHeader
		isExpectedToFollow bool
	}{
		{"lone caller with releases", []*fuse.InHeader{newLookup(1), {Opcode: opcodeRelease}}, true},
		{"two callers", []*fuse.InHeader{newLookup(1), newLookup(1), newLookup(2)}, false},
		{"another lone caller", []*fuse.InHeader{newLookup(2)}, true},
		{"sequential reader", []*fuse.InHeader{largeRead}, false},
	} {
		for repetition := range 2 * maxFollowScore {
			for _, header := range step.pattern {
				if shouldFollow, _ := f.recordRequest(header); repetition > maxFollowScore {
					require.Equal(t, step.isExpectedToFollow, shouldFollow, step.name)
				}
			}
		}
	}
}

func getAffinity(t *testing.T, threadID int) (cores unix.CPUSet) {
	require.NoError(t, unix.SchedGetaffinity(threadID, &cores))
	return cores
}

// countChangedThreads returns the number of this process's threads that are in SCHED_IDLE or whose affinity is not expected.
func countChangedThreads(expected unix.CPUSet) (count int) {
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		var cores unix.CPUSet
		attributes, err := unix.SchedGetAttr(threadID, 0)
		if err == nil && unix.SchedGetaffinity(threadID, &cores) == nil && (cores != expected || attributes.Policy == unix.SCHED_IDLE) {
			count++
		}
	}
	return count
}

func skipUnlessReaderCanFollow(t *testing.T) {
	if !canUseIdlePolicy() || runtime.NumCPU() < 2 {
		testenv.SkipMissing(t, "following needs two cores and CAP_SYS_NICE")
	}
}

func TestReaderFollowsALoneCallerAndThenRestoresItsThread(t *testing.T) {
	skipUnlessReaderCanFollow(t)
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	allowedCores := getAffinity(t, 0)
	var readerCores atomic.Pointer[unix.CPUSet]
	f := mountTestFileSystem(t, func(*Channel, string, <-chan struct{}) { readerCores.Store(new(getAffinity(t, 0))) })
	for core, visitedCount := 0, 0; visitedCount < 2; core++ {
		if !allowedCores.IsSet(core) {
			continue
		}
		visitedCount++
		var callerCores unix.CPUSet
		callerCores.Set(core)
		require.NoError(t, unix.SchedSetaffinity(0, &callerCores))
		for startTime := time.Now(); readerCores.Load() == nil || *readerCores.Load() != callerCores; {
			require.NoError(t, f.checkMissing("name"))
			require.Less(t, time.Since(startTime), testTimeout, "the reader did not follow to core %d", core)
		}
		require.Equal(t, callerCores, getAffinity(t, 0))
	}
	require.NoError(t, unix.SchedSetaffinity(0, &allowedCores))
	require.Eventually(t, func() bool { return countChangedThreads(allowedCores) == 0 }, testTimeout, time.Millisecond)
}

func TestWatchdogEndsTheIdlePolicyOfAStarvingReader(t *testing.T) {
	skipUnlessReaderCanFollow(t)
	f := mountTestFileSystem(t, func(*Channel, string, <-chan struct{}) {})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	defer setPolicy(0, unix.SCHED_NORMAL)

	// This thread stands for the reader. Another caller's requests must not postpone the watchdog.
	var isDone atomic.Bool
	var otherCaller errgroup.Group
	defer func() {
		isDone.Store(true)
		require.NoError(t, otherCaller.Wait())
	}()
	f.channel.follower.idleThreadID.Store(int32(unix.Gettid()))
	defer f.channel.follower.idleThreadID.Store(0)
	f.channel.watchdog.postpone(time.Now())
	otherCaller.Go(func() (err error) {
		for err == nil && !isDone.Load() {
			err = f.checkMissing("name")
		}
		return err
	})
	time.Sleep(3 * watchdogInterval) // The policy may also change after the timer has fired.
	setPolicy(0, unix.SCHED_IDLE)
	threadID := unix.Gettid()
	require.Eventually(t, func() bool {
		attributes, err := unix.SchedGetAttr(threadID, 0)
		return err == nil && attributes.Policy == unix.SCHED_NORMAL
	}, testTimeout, time.Millisecond)
}

func TestCallerIsNotFollowedIfMostHandlersBlock(t *testing.T) {
	for requestsPerReader, isExpectedToFollow := range map[int]bool{2: false, 4 * newReaderPenalty: true} {
		var f follower
		for index := range 100 * requestsPerReader {
			if shouldFollow, _ := f.recordRequest(&fuse.InHeader{Opcode: opcodeLookup, Caller: fuse.Caller{Pid: 1}}); index > maxFollowScore {
				require.Equal(t, isExpectedToFollow, shouldFollow, requestsPerReader)
			}
			if index%requestsPerReader == 0 {
				f.recordNewReader()
			}
		}
	}
}

func TestCallerIsNotFollowedIfItKeepsLeaving(t *testing.T) {
	for requestsPerDeparture, isExpectedToFollow := range map[int]bool{3: false, 2 * departureCost: true} {
		var f follower
		shouldFollow := true
		for index := 0; shouldFollow && index < 100*requestsPerDeparture; index++ {
			if f.recordFollowedRequest(1); index%requestsPerDeparture == 0 {
				shouldFollow = f.recordDeparture()
			}
		}
		require.Equal(t, isExpectedToFollow, shouldFollow, requestsPerDeparture)
	}
}
