package production

import (
	"context"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/bench"
)

// runMachines runs one machine for each of mounts, and returns the report and machine 0's error. configure may be nil.
func runMachines(t *testing.T, config Config, mounts []bench.Mount, configure func(c *Config, kill func())) (report *Report, err error) {
	// While this listener is open, no other test gets its port.
	reservation, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer reservation.Close()
	config.MachineCount, config.CoordinatorAddress = len(mounts), strings.Replace(reservation.Addr().String(), "127.0.0.1", "127.0.0.2", 1)
	errs := make([]error, len(mounts))
	var machines sync.WaitGroup
	for index, mount := range mounts {
		ctx, kill := context.WithCancel(t.Context())
		machineConfig := config
		if machineConfig.MachineIndex = index; configure != nil {
			configure(&machineConfig, kill)
		}
		machines.Go(func() {
			defer kill()
			errs[index] = Run(ctx, machineConfig, []bench.Mount{mount}, func(r *Report) error {
				report = r
				return r.WriteText(io.Discard)
			})
		})
	}
	machines.Wait()
	return report, errs[0]
}

func newMounts(t *testing.T, count int) []bench.Mount {
	return slices.Repeat([]bench.Mount{bench.Mount(t.TempDir())}, count)
}

func getCounts(report *Report) map[string]int {
	counts := map[string]int{}
	for _, measurement := range report.Measurements {
		counts[measurement.Name] = measurement.Count
	}
	return counts
}

func TestPeakRunsEveryOperationThatIsDue(t *testing.T) {
	config, mounts := newTestConfig(Farm), newMounts(t, 4)
	config.SaveRate, config.LockFileRate = 400, 100
	report, err := runMachines(t, config, mounts, nil)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	require.Subset(t, getCounts(report), map[string]int{
		writeShotSeries: 8, LoadSeries: 12, frameSeries: 12, saveSeries: 80, tcpSeries: 4, finalReadBackSeries: 2*12 + 4*savedFileCount,
	})
	require.GreaterOrEqual(t, getCounts(report)[ColdPrefix+LoadSeries], 4)
	require.Positive(t, report.Limits[ColdPrefix+LoadSeries].Seconds)
	require.NoDirExists(t, mounts[0].Join("bench-test"))
}

func TestFramesOfOneMachineAreReadBack(t *testing.T) {
	var report *Report
	config := newTestConfig(Frames)
	require.NoError(t, Run(t.Context(), config, newMounts(t, 3), func(r *Report) error {
		report = r
		return r.Err()
	}))
	require.GreaterOrEqual(t, getCounts(report)[frameSeries], 3)
	require.Equal(t, 2*getCounts(report)[frameSeries], getCounts(report)[finalReadBackSeries])
}

func TestEachRunTakesShotsThatNoRunHasLoaded(t *testing.T) {
	config, mounts := newTestConfig(Crowd), newMounts(t, 3)
	preparation := config
	preparation.OnlyPrepares, preparation.ShotCount = true, 2
	report, err := runMachines(t, preparation, mounts, nil)
	require.NoError(t, err)
	require.Equal(t, map[string]int{writeShotSeries: 2}, getCounts(report))
	for _, writerIndex := range []int{2, 1} {
		report, err = runMachines(t, config, mounts, nil)
		require.NoError(t, err)
		require.NoError(t, report.Err())
		require.Equal(t, 2, getCounts(report)[LoadSeries])
		require.Zero(t, report.SlowestSeconds[writerIndex])
		require.EqualValues(t, 1, report.Values["cold_task_fraction"])
	}
	_, err = runMachines(t, config, mounts, nil)
	require.ErrorContains(t, err, "earlier runs have loaded 2")
	config.ReusesShots = true
	report, err = runMachines(t, config, mounts, nil)
	require.NoError(t, err)
	require.Zero(t, report.Values["cold_task_fraction"])
}

// progressHook calls its function for each line of progress.
type progressHook func(line string)

func (h progressHook) Write(line []byte) (int, error) {
	h(string(line))
	return len(line), nil
}

func TestKilledMachineIsReportedAsMissing(t *testing.T) {
	for _, excludedMachines := range [][]int{nil, {1}} {
		config := newTestConfig(Overwrites)
		config.SaveRate, config.ExcludedMachines = 300, excludedMachines
		report, err := runMachines(t, config, newMounts(t, 3), func(c *Config, kill func()) {
			if c.MachineIndex == 1 {
				c.Progress = progressHook(func(line string) {
					if strings.Contains(line, "starts at") {
						kill()
					}
				})
			}
		})
		require.NoError(t, err)
		require.Equal(t, []int{1}, report.MissingMounts)
		require.Equal(t, 1-len(excludedMachines), report.ErrorCount)
		require.Equal(t, 30, getCounts(report)[saveSeries])
	}
}

func TestWrongAnswersOfAnExcludedMachineCount(t *testing.T) {
	config, mounts := newTestConfig(Overwrites), []bench.Mount{bench.Mount(t.TempDir()), bench.Mount(t.TempDir())}
	config.SaveRate, config.ExcludedMachines = 200, []int{1}
	// Machine 1 sees the run's directory, but nothing that is created in it.
	require.NoError(t, os.Mkdir(mounts[1].Join("bench-test"), 0o700))
	report, err := runMachines(t, config, mounts, nil)
	require.NoError(t, err)
	require.GreaterOrEqual(t, report.Failures[bench.Stale], 15)
	require.Zero(t, report.ErrorCount)
	require.Error(t, report.Err())
}
