package workload

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/errkind"
)

var workloads = map[string]func(context.Context, Config, []bench.Mount) (*bench.Report, error){
	"saves": RunSaves, "create": RunCreate, "shared-directory": RunSharedDirectory,
	"large-file": RunLargeFile, "search-path": RunSearchPath, "metadata": RunMetadata,
}

var smallConfig = Config{ThreadCount: 3, Duration: 50 * time.Millisecond, FileCount: 21, FileSize: 10 << 20, ReadRate: 1 << 30}

func TestWorkloadsPassOnOneDirectoryAndRemoveTheirData(t *testing.T) {
	for name, run := range workloads {
		for _, machineCount := range []int{1, 2} {
			t.Run(name, func(t *testing.T) {
				mount := bench.Mount(t.TempDir())
				reports := make([]*bench.Report, machineCount)
				var machines errgroup.Group
				for index := range reports {
					config := smallConfig
					config.Options = bench.Options{RunName: "test", MachineCount: machineCount, MachineIndex: index}
					machines.Go(func() (err error) {
						reports[index], err = run(t.Context(), config, []bench.Mount{mount, mount})
						return err
					})
				}
				require.NoError(t, machines.Wait())
				require.NoError(t, reports[0].Err(), reports[0].Examples)
				require.NotEmpty(t, reports[0].Measurements)
				entries, err := os.ReadDir(string(mount))
				require.NoError(t, err)
				require.Empty(t, entries)
			})
		}
	}
}

func TestWorkloadsFailOnMountsThatShareNothing(t *testing.T) {
	for name, run := range workloads {
		t.Run(name, func(t *testing.T) {
			config := smallConfig
			config.FileCount = 210
			report, err := run(t.Context(), config, []bench.Mount{bench.Mount(t.TempDir()), bench.Mount(t.TempDir())})
			require.NoError(t, err)
			require.Positive(t, report.Failures[bench.Stale])
			require.Error(t, report.Err())
		})
	}
}

func TestMetadataReusesAKeptTreeAndDetectsItsCorruption(t *testing.T) {
	mounts := []bench.Mount{bench.Mount(t.TempDir())}
	config := smallConfig
	config.KeepData = true
	for range 2 {
		report, err := RunMetadata(t.Context(), config, mounts)
		require.NoError(t, err)
		require.NoError(t, report.Err(), report.Examples)
	}
	for index := range config.FileCount {
		require.NoError(t, mounts[0].WriteFile(tree{"bench-tree-21", 21}.getFile(index).Path, make([]byte, smallFileSize)))
	}
	report, err := RunMetadata(t.Context(), config, mounts)
	require.NoError(t, err)
	require.Equal(t, report.GetMeasurement("open").Count, report.Failures[bench.Corrupt])
}

func TestWorkloadsRefuseAZeroConfig(t *testing.T) {
	for name, run := range workloads {
		_, err := run(t.Context(), Config{}, []bench.Mount{bench.Mount(t.TempDir())})
		require.ErrorIs(t, err, errkind.Invalid, name)
	}
}
