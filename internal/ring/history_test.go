package ring_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
)

func (f *fixture) readVersionAt(index id.CommitIndex) (id.Version, error) {
	pointers, err := f.client.ReadAt(f.newContext(), index, []id.Identity{f.identity})
	if err != nil {
		return id.Version{}, err
	}
	return pointers[0].Version, nil
}

func (f *fixture) requireCounterAt(index id.CommitIndex, expected uint64) {
	f.t.Helper()
	version, err := f.readVersionAt(index)
	require.NoError(f.t, err)
	require.Equal(f.t, newVersion(expected), version)
}

func (f *fixture) scanRetained(index id.CommitIndex) (versions []id.Version) {
	const partitionCount = 3
	for partition := range partitionCount {
		page, err := f.client.ScanRetained(f.newContext(), index, partition, partitionCount, nil)
		require.NoError(f.t, err)
		require.Nil(f.t, page.Next)
		versions = append(versions, page.Versions...)
	}
	return versions
}

func TestHistoryAndTimes(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		var commits []pointer.Commit
		for range 3 {
			commits = append(commits, f.incrementCounter())
			require.WithinDuration(f.t, time.Now(), commits[len(commits)-1].Time, 10*time.Millisecond)
			time.Sleep(time.Second)
		}
		f.mustCommit(newSwap(f.identity, 3, 0))
		for index, expected := range []uint64{0, 1, 2, 3, 0} {
			f.requireCounterAt(id.CommitIndex(index), expected)
		}
		_, err := f.readVersionAt(5)
		require.ErrorIs(f.t, err, errkind.NotFound)

		history, err := f.client.ReadHistory(f.newContext(), f.identity, 4, 2)
		require.NoError(f.t, err)
		require.Equal(f.t, []id.Version{{}, newVersion(3)}, []id.Version{history[0].Version, history[1].Version})

		for timestamp, expected := range map[time.Time]id.CommitIndex{commits[1].Time.Add(-1): 1, commits[1].Time: 2, time.Now(): 4} {
			index, err := f.client.ResolveTime(f.newContext(), timestamp)
			require.NoError(f.t, err)
			require.Equal(f.t, expected, index)
		}
		for years, expected := range map[int]errkind.Kind{-1000: errkind.Expired, -1: errkind.Expired, 1: errkind.Invalid, 1000: errkind.Invalid} {
			_, err := f.client.ResolveTime(f.newContext(), time.Now().AddDate(years, 0, 0))
			require.ErrorIs(f.t, err, expected)
		}
	})
}

func TestRetentionPinsAndHold(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		for range 4 {
			f.incrementCounter()
		}
		f.mustCommit(newRecordWrite(
			pointer.RecordWrite{Key: "snapshot", PinnedIndex: 2, PinnedVersions: []id.Version{newVersion(9)}},
			pointer.RecordWrite{Key: pointer.RetentionHoldKey, TimeToLive: 20 * time.Second},
		))
		require.NoError(f.t, f.client.SetRetention(f.newContext(), 10*time.Second))
		require.Equal(f.t, 10*time.Second, f.client.GetRetention())
		time.Sleep(9900 * time.Millisecond)
		f.requireCounterAt(1, 1)

		time.Sleep(8 * time.Second)
		_, err := f.readVersionAt(1)
		require.ErrorIs(f.t, err, errkind.Expired)
		require.ErrorIs(f.t, f.tryCommit(&pointer.Transaction{SourceIndex: 3}), errkind.Expired)
		require.ErrorIs(f.t, f.tryCommit(newRecordWrite(pointer.RecordWrite{Key: "late", PinnedIndex: 3})), errkind.Expired)
		require.Len(f.t, f.scanRetained(5), 5, "the hold keeps every version")

		time.Sleep(8 * time.Second)
		require.ElementsMatch(f.t, []id.Version{newVersion(2), newVersion(4), newVersion(9)}, f.scanRetained(5))
		f.requireCounterAt(2, 2)
		f.mustCommit(&pointer.Transaction{SourceIndex: 2})
	})
}

func TestClockSteps(t *testing.T) {
	runWithRing(t, ringtest.Options{MemberCount: 5, Retention: time.Hour}, func(f *fixture) {
		f.incrementCounter()
		f.waitForLeader().ClockOffset.Store(int64(24 * time.Hour))
		f.listFollowers()[0].ClockOffset.Store(int64(-24 * time.Hour))
		time.Sleep(5 * time.Second)
		require.WithinDuration(f.t, time.Now(), f.incrementCounter().Time, 10*time.Millisecond, "a minority of clocks has no effect")

		previousTime := time.Now()
		for _, offset := range []time.Duration{100 * time.Hour, 0} {
			for _, member := range f.Members {
				member.ClockOffset.Store(int64(offset))
			}
			time.Sleep(5 * time.Second)
			commitTime := f.incrementCounter().Time
			require.True(f.t, commitTime.After(previousTime))
			previousTime = commitTime
			f.requireCounterAt(1, 1)
		}
	})
}

func measureDirectorySize(disk vfs.FS, path string) (size int64) {
	names, _ := disk.List(path)
	for _, name := range names {
		if info, err := disk.Stat(disk.PathJoin(path, name)); err == nil && info.IsDir() {
			size += measureDirectorySize(disk, disk.PathJoin(path, name))
		} else if err == nil {
			size += info.Size()
		}
	}
	return size
}

func TestOverwritingReachesASteadyStateSize(t *testing.T) {
	runWithRing(t, ringtest.Options{MemberCount: 1, Retention: 4 * time.Second}, func(f *fixture) {
		transaction := &pointer.Transaction{Swaps: make([]pointer.Swap, 1000)}
		var peakSizes [3]int64
		for round := range uint64(180) {
			for i := range transaction.Swaps {
				transaction.Swaps[i] = pointer.Swap{Identity: id.Identity{byte(i), byte(i >> 8)}, Expected: newVersion(round), New: newVersion(round + 1)}
			}
			f.mustCommit(transaction)
			time.Sleep(time.Second)
			peakSizes[round/60] = max(peakSizes[round/60], measureDirectorySize(f.Members[0].Disk, ringtest.DataDirectory+"/state"))
		}
		require.Less(f.t, peakSizes[2], peakSizes[0]*5/4, "%v", peakSizes)
	})
}

func TestStatusCountsTheLogAsDiskUse(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		const swapCount = 1000
		for range swapCount {
			f.incrementCounter()
		}
		status := f.waitUntilHealthy(len(f.Members))
		require.Greater(f.t, status.Members[0].DiskBytes, uint64(swapCount*ringpb.SwapSize), "the swaps are only in the log so far")
	})
}
