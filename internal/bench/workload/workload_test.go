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
	"large-file": RunLargeFile, "search-path": RunSearchPath, "metadata": RunMetadata, "texture-reads": RunTextureReads,
	"render-output": RunRenderOutput, "unpack": RunUnpack,
}

func getSmallConfig(workloadName string) Config {
	config := Config{ThreadCount: 3, Duration: 50 * time.Millisecond, FileCount: 21, FileSize: minTreeFileSize, ReadRate: 1 << 30, Rate: 100}
	if workloadName == "large-file" {
		config.FileSize = 10 << 20
	}
	if workloadName == "texture-reads" {
		config.FileCount, config.FileSize, config.ReadCount = 4, 2<<20, 30
	}
	return config
}

func TestWorkloadsPassOnOneDirectoryAndRemoveTheirData(t *testing.T) {
	for name, run := range workloads {
		for _, machineCount := range []int{1, 2} {
			t.Run(name, func(t *testing.T) {
				mount := bench.Mount(t.TempDir())
				reports := make([]*bench.Report, machineCount)
				var machines errgroup.Group
				for index := range reports {
					config := getSmallConfig(name)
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
			config := getSmallConfig(name)
			if name != "texture-reads" {
				config.FileCount = 210
			}
			report, err := run(t.Context(), config, []bench.Mount{bench.Mount(t.TempDir()), bench.Mount(t.TempDir())})
			require.NoError(t, err)
			require.Positive(t, report.Failures[bench.Stale])
			require.Error(t, report.Err())
		})
	}
}

func TestMetadataReusesAKeptTreeAndDetectsItsCorruption(t *testing.T) {
	mounts := []bench.Mount{bench.Mount(t.TempDir())}
	config := getSmallConfig("metadata")
	config.KeepData = true
	for range 2 {
		report, err := RunMetadata(t.Context(), config, mounts)
		require.NoError(t, err)
		require.NoError(t, report.Err(), report.Examples)
	}
	for index := range config.FileCount {
		require.NoError(t, mounts[0].WriteFile(newTree(config.FileCount, config.FileSize).getFile(index).Path, make([]byte, config.FileSize)))
	}
	report, err := RunMetadata(t.Context(), config, mounts)
	require.NoError(t, err)
	require.Equal(t, report.GetMeasurement("open").Count, report.Failures[bench.Corrupt])
}

func TestMetadataResumesAnInterruptedImport(t *testing.T) {
	mounts := []bench.Mount{bench.Mount(t.TempDir())}
	config := getSmallConfig("metadata")
	config.FileCount, config.KeepData = 10_150, true
	var failingPath string
	config.ImportDirectory = func(_ context.Context, localDirectory string, mount bench.Mount, path string) error {
		if path == failingPath {
			return errkind.Unavailable.Errorf("injected failure at %s", path)
		}
		return os.CopyFS(string(mount)+"/"+path, os.DirFS(localDirectory))
	}
	failingPath = "bench-tree-10150-16/0/1"
	_, err := RunMetadata(t.Context(), config, mounts)
	require.ErrorIs(t, err, errkind.Unavailable)

	failingPath = "bench-tree-10150-16/0/0" // complete, so it must not be imported again
	report, err := RunMetadata(t.Context(), config, mounts)
	require.NoError(t, err)
	require.NoError(t, report.Err(), report.Examples)
	require.FileExists(t, string(mounts[0])+"/bench-tree-10150-16/0/1/1/file10149")
}

func TestWorkloadsRefuseAZeroConfig(t *testing.T) {
	for name, run := range workloads {
		_, err := run(t.Context(), Config{}, []bench.Mount{bench.Mount(t.TempDir())})
		require.ErrorIs(t, err, errkind.Invalid, name)
	}
}
