package shotload

import (
	"context"
	"io/fs"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
)

func newSmallConfig() Config {
	config := NewConfig()
	config.ShotCount, config.FilesPerShot, config.LargeShotFileCount, config.MaxFileSize = 3, 60, 100, 128<<10
	config.Duration, config.LoadRate, config.SaveRate, config.PublishInterval = 300*time.Millisecond, 200, 200, 200*time.Millisecond
	return config
}

// memoryFiles keeps every version of every file. Each call takes 10 microseconds of the fake clock.
type memoryFiles struct {
	mutex    *sync.Mutex
	versions map[string][][]byte
	// choose returns the content to serve, given a file's versions from oldest to newest.
	choose func(versions [][]byte) []byte
	// readErr, if set, fails reads of files that have been saved.
	readErr error
}

func chooseNewest(versions [][]byte) []byte { return versions[len(versions)-1] }

func (m memoryFiles) getVersions(path string) [][]byte {
	time.Sleep(10 * time.Microsecond)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.versions[path]
}

func (m memoryFiles) GetSize(path string) (int64, error) {
	if versions := m.getVersions(path); versions != nil {
		return int64(len(chooseNewest(versions))), nil
	}
	return 0, fs.ErrNotExist
}

func (m memoryFiles) ReadExtents(path string, extents []bench.Extent, _ bool) error {
	versions := m.getVersions(path)
	if len(versions) > 1 && m.readErr != nil {
		return m.readErr
	}
	data := m.choose(versions)
	for index, extent := range extents {
		extents[index].Data = extent.Data[:copy(extent.Data, data[extent.Offset:])]
	}
	return nil
}

func (m memoryFiles) WriteFile(path string, data []byte) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.versions[path] = append(m.versions[path], data)
	return nil
}

func (m memoryFiles) Rename(oldPath, newPath string) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for path, versions := range m.versions {
		if rest, isBelow := strings.CutPrefix(path, oldPath); isBelow {
			delete(m.versions, path)
			m.versions[newPath+rest] = append(m.versions[newPath+rest], chooseNewest(versions))
		}
	}
	return nil
}

func (memoryFiles) MakeDirectories(string) error { return nil }
func (memoryFiles) RemoveAll(string) error       { return nil }

func newMemoryFiles() memoryFiles {
	return memoryFiles{mutex: &sync.Mutex{}, versions: map[string][][]byte{}, choose: chooseNewest}
}

// runWithFaultyMount runs on a fake clock, with one correct mount and one that addFault has changed.
func runWithFaultyMount(t *testing.T, config Config, addFault func(*memoryFiles)) (report *bench.Report) {
	synctest.Test(t, func(t *testing.T) {
		correct := newMemoryFiles()
		faulty := correct
		addFault(&faulty)
		var err error
		report, err = Run(t.Context(), config, []bench.FileSystem{correct, faulty})
		require.NoError(t, err)
	})
	return report
}

func TestCheckerDetectsWrongReads(t *testing.T) {
	for expected, choose := range map[bench.Failure]func([][]byte) []byte{
		"":          chooseNewest,
		bench.Stale: func(versions [][]byte) []byte { return versions[max(0, len(versions)-2)] },
		bench.Mixed: func(versions [][]byte) []byte {
			data := slices.Clone(chooseNewest(versions))
			if len(versions[0]) > 2*pattern.PageSize {
				copy(data[:pattern.PageSize], versions[0])
			}
			return data
		},
		bench.Corrupt: func(versions [][]byte) []byte {
			data := slices.Clone(chooseNewest(versions))
			data[1000] ^= 1
			return data
		},
	} {
		report := runWithFaultyMount(t, newSmallConfig(), func(m *memoryFiles) { m.choose = choose })
		require.Equal(t, report.Failures[expected], report.WrongAnswerCount, report.Examples)
		require.Equal(t, expected != "", report.Err() != nil, expected)
	}
}

func TestFailedLoadCountsAsATimeout(t *testing.T) {
	config := newSmallConfig()
	report := runWithFaultyMount(t, config, func(m *memoryFiles) { m.readErr = syscall.EIO })
	require.Positive(t, report.ErrorCount)
	require.EqualValues(t, config.Timeout.Milliseconds(), report.GetMeasurement(AllLoads).P99Milliseconds)
}

func TestLatencyIncludesQueueing(t *testing.T) {
	config := newSmallConfig()
	config.LoadRate, config.Duration = 100_000, 10*time.Millisecond // A load takes 3 ms, so 64 per mount sustain 43,000/s.
	report := runWithFaultyMount(t, config, func(*memoryFiles) {})
	require.Greater(t, report.GetMeasurement(AllLoads).P99Milliseconds, 10.0)
}

func TestCheckerDetectsAPinnedTreeThatChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files, config := newMemoryFiles(), newSmallConfig()
		config.PinMount = func(context.Context, int) (bench.FileSystem, error) { return files, nil }
		report, err := Run(t.Context(), config, []bench.FileSystem{files})
		require.NoError(t, err)
		require.Positive(t, report.GetMeasurement(PinnedLoads).Count)
		require.Positive(t, report.WrongAnswerCount)
	})
}

func TestRunOnALocalDirectoryFromTwoMachines(t *testing.T) {
	mount := bench.Mount(t.TempDir())
	var reports [2]*bench.Report
	var machines errgroup.Group
	for index := range reports {
		config := newSmallConfig()
		config.RunName, config.MachineCount, config.MachineIndex = "test", len(reports), index
		machines.Go(func() (err error) {
			reports[index], err = Run(t.Context(), config, []bench.FileSystem{mount})
			return err
		})
	}
	require.NoError(t, machines.Wait())
	require.NoError(t, reports[0].Err(), reports[0].Examples)
	require.Equal(t, 2, reports[0].GetMeasurement(PublishedLoads).Count)
	require.Equal(t, 1, reports[0].GetMeasurement(LargeColdLoad).Count)
	require.Greater(t, reports[0].GetMeasurement(AllLoads).Count, reports[1].GetMeasurement(AllLoads).Count)
	entries, err := os.ReadDir(string(mount))
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestStandardDatasetHasTheDocumentedShape(t *testing.T) {
	config := NewConfig()
	d := newDataset(&config, "run", 8)
	require.Len(t, d.largeShot.references, 20_000)
	var fileCount, smallCount, mappedCount, maxSize int64
	for _, s := range d.shots {
		require.Len(t, s.references, 300)
		for _, r := range s.references {
			require.Equal(t, 6, strings.Count(r.Path, "/"), r.Path)
			fileCount, maxSize = fileCount+1, max(maxSize, r.BaseSize)
			if r.BaseSize < 16<<10 {
				smallCount++
			} else if r.isMapped {
				mappedCount++
			}
		}
	}
	require.InDelta(t, 0.7, float64(smallCount)/float64(fileCount), 0.03)
	require.EqualValues(t, 64<<20, maxSize)
	require.Positive(t, mappedCount)
}

func TestFindHighestRate(t *testing.T) {
	for _, limit := range []float64{1, 20, 777} {
		rate := findHighestRate(20, func(rate float64) bool { return rate <= limit })
		require.LessOrEqual(t, rate, limit)
		require.Greater(t, rate*searchPrecision, limit)
	}
	require.Zero(t, findHighestRate(20, func(float64) bool { return false }))
}
