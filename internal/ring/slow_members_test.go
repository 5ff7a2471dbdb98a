package ring_test

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/simnet"
)

// startPauses holds the messages of members for half of the time, in pauses with a mean of 15 ms, until stop is called.
func startPauses(f *fixture, members ...*ringtest.Member) (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var tasks sync.WaitGroup
	for _, member := range members {
		endpoint := member.Endpoint
		tasks.Go(func() {
			member.PausePercent.Store(50)
			defer member.PausePercent.Store(0)
			for goroutine.Sleep(ctx, rand.N(30*time.Millisecond)) {
				for remaining := rand.N[time.Duration](30) * time.Millisecond; remaining >= 0; remaining -= time.Millisecond {
					endpoint.SetDelay(remaining)
					time.Sleep(time.Millisecond)
				}
			}
		})
	}
	return func() { cancel(); tasks.Wait() }
}

// newSyncDelay returns a ringtest.Options.WrapFS whose syncs take what getDelay returns.
func newSyncDelay(getDelay func(*ringtest.Member) time.Duration) func(*ringtest.Member, vfs.FS) vfs.FS {
	return func(member *ringtest.Member, disk vfs.FS) vfs.FS {
		return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData && strings.HasPrefix(operation.Path, ringtest.DataDirectory+"/log") {
				time.Sleep(getDelay(member))
			}
			return nil
		}))
	}
}

func (f *fixture) listInSyncNames() (names []string) {
	for _, member := range f.waitForStatus("there is a leader", func(status ringclient.Status) bool { return status.Leader != "" }).Members {
		if member.IsInSync {
			names = append(names, member.Name)
		}
	}
	return names
}

func (f *fixture) waitUntilAllInSync() {
	f.waitForStatus("every member is in sync", func(ringclient.Status) bool { return len(f.listInSyncNames()) == len(f.Members) })
}

func TestPausedLeaderHandsOverToAMemberWithoutPauses(t *testing.T) {
	runWithRing(t, relayRingOptions, func(f *fixture) {
		f.waitUntilAllInSync()
		leader, followers := f.waitForLeader(), f.listFollowers()
		load := startCounterLoad(f, 30, 20*time.Millisecond)
		defer load.stop()
		defer startPauses(f, leader, followers[0], followers[1])()
		time.Sleep(5 * time.Second)
		assert.Contains(f.t, followers[2:], f.waitForLeader())
		assert.ElementsMatch(f.t, []string{followers[2].Name, followers[3].Name}, f.listInSyncNames())
		assert.Less(f.t, time.Duration(load.longestCall.Load()), time.Second, "on the fake clock")
	})
}

func TestLeaderWithASlowDiskHandsOver(t *testing.T) {
	var slow atomic.Pointer[ringtest.Member]
	options := relayRingOptions
	options.WrapFS = newSyncDelay(func(member *ringtest.Member) time.Duration {
		if member == slow.Load() {
			return 10 * time.Millisecond
		}
		return time.Millisecond
	})
	runWithRing(t, options, func(f *fixture) {
		slow.Store(f.waitForLeader())
		defer startCounterLoad(f, 30, 20*time.Millisecond).stop()
		time.Sleep(4 * time.Second)
		assert.NotSame(f.t, slow.Load(), f.waitForLeader())
	})
}

func TestLeaderAndInSyncSetStay(t *testing.T) {
	for name, c := range map[string]struct {
		clientCount                  int
		leaderPercent, othersPercent int64
	}{
		"all members pause alike": {30, 50, 30},
		"the ring is not loaded":  {3, 50, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithRing(t, relayRingOptions, func(f *fixture) {
				f.waitUntilAllInSync()
				leader := f.waitForLeader()
				for _, member := range f.Members {
					member.PausePercent.Store(c.othersPercent)
				}
				leader.PausePercent.Store(c.leaderPercent)
				defer startCounterLoad(f, c.clientCount, 20*time.Millisecond).stop()
				time.Sleep(4 * time.Second)
				assert.Same(f.t, leader, f.waitForLeader())
				assert.Len(f.t, f.listInSyncNames(), len(f.Members))
			})
		})
	}
}

// handoverWatcher is a log that calls onHandover when a leader begins one.
type handoverWatcher struct{ onHandover atomic.Pointer[func()] }

func (w *handoverWatcher) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("hands over")) {
		(*w.onHandover.Load())()
	}
	return len(line), nil
}

func TestCommitsContinueIfTheSuccessorNeverHearsOfTheHandover(t *testing.T) {
	var watcher handoverWatcher
	options := relayRingOptions
	options.Logger = slog.New(slog.NewTextHandler(&watcher, nil))
	runWithRing(t, options, func(f *fixture) {
		f.waitUntilAllInSync()
		leader, successor := f.waitForLeader(), f.listFollowers()[0]
		var handoverCount atomic.Int64
		watcher.onHandover.Store(new(func() {
			handoverCount.Add(1)
			f.Network.SetReachable(leader.Name, successor.Name, false)
		}))
		load := startCounterLoad(f, 30, 20*time.Millisecond)
		for _, member := range f.Members {
			if member != successor {
				member.PausePercent.Store(50)
			}
		}
		time.Sleep(3500 * time.Millisecond)
		load.stop()
		require.EqualValues(f.t, 1, handoverCount.Load())
		require.Same(f.t, leader, f.waitForLeader())
		require.Less(f.t, time.Duration(load.longestCall.Load()), 500*time.Millisecond, "on the fake clock")
	})
}

func TestSlowFollowersNeitherRelayNorDelayCommitsUntilTheyRecover(t *testing.T) {
	runWithRing(t, relayRingOptions, func(f *fixture) {
		f.waitUntilAllInSync()
		leader, followers := f.waitForLeader(), f.listFollowers()
		load := startCounterLoad(f, 80, 30*time.Millisecond)
		defer load.stop()
		stopPauses := startPauses(f, followers[:2]...)
		time.Sleep(2 * time.Second)
		slowEndpoints := []*simnet.Endpoint{followers[0].Endpoint, followers[1].Endpoint}
		relayedCount := countSentMessages(slowEndpoints, "ring.Relay")
		load.longestCall.Store(0)
		assert.Greater(f.t, load.measureRelayedShare(), 0.5)
		assert.Equal(f.t, relayedCount, countSentMessages(slowEndpoints, "ring.Relay"))
		assert.Less(f.t, time.Duration(load.longestCall.Load()), 12*time.Millisecond, "on the fake clock")
		assert.ElementsMatch(f.t, []string{leader.Name, followers[2].Name, followers[3].Name}, f.listInSyncNames())
		for _, member := range f.waitForStatus("there is a leader", func(status ringclient.Status) bool { return status.Leader != "" }).Members {
			assert.Equal(f.t, !member.IsInSync, member.IsSlow, member.Name)
		}
		stopPauses()
		load.stop()
		f.waitUntilAllInSync()
	})
}

func TestSlowFollowerStaysInSyncIfNoOtherFollowerRuns(t *testing.T) {
	runWithRing(t, ringtest.Options{WitnessCount: 3}, func(f *fixture) {
		f.waitUntilAllInSync()
		leader, followers := f.waitForLeader(), f.listFollowers()
		followers[0].Kill()
		followers[1].PausePercent.Store(50)
		defer startCounterLoad(f, 30, 20*time.Millisecond).stop()
		time.Sleep(3 * time.Second)
		require.ElementsMatch(f.t, []string{leader.Name, followers[1].Name}, f.listInSyncNames())
	})
}
