package shotload

import (
	"bytes"
	"encoding/gob"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
)

const oldScene, newScene = "cube, light", "cube, sphere, light"

func newSmallRepublishConfig(t *testing.T) ProductionConfig {
	config, pairs := newSmallProductionConfig(), bench.Mount(t.TempDir())
	config.Republish = NewRepublishConfig()
	config.Republish.InsertionFileSize, config.Republish.PairDirectory = 2<<20, string(pairs)
	require.NoError(t, pairs.MakeDirectories("scene"))
	require.NoError(t, pairs.WriteFile("scene/old.usda", []byte(oldScene)))
	require.NoError(t, pairs.WriteFile("scene/new.usda", []byte(newScene)))
	return config
}

// observedWriter counts renames onto a shot's files, and with dropsOverwrites ignores writes to existing files.
type observedWriter struct {
	bench.Mount
	dropsOverwrites             bool
	overwriteCount, renameCount atomic.Int64
}

func (w *observedWriter) WriteFile(path string, data []byte) error {
	if _, err := w.GetSize(path); err == nil {
		if w.overwriteCount.Add(1); w.dropsOverwrites {
			return nil
		}
	}
	return w.Mount.WriteFile(path, data)
}

func (w *observedWriter) Rename(oldPath, newPath string) error {
	if strings.Contains(newPath, "/shots/") {
		w.renameCount.Add(1)
	}
	return w.Mount.Rename(oldPath, newPath)
}

func readMatchingFiles(t *testing.T, mount bench.Mount, pattern string) (contents [][]byte) {
	paths, err := filepath.Glob(mount.Join(pattern))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		contents = append(contents, data)
	}
	return contents
}

func TestRepublishNeedsPairsOnMachineZeroOnly(t *testing.T) {
	t.Parallel()
	mount := bench.Mount(t.TempDir())
	var reports [3]*bench.Report
	var machines errgroup.Group
	for index := range reports {
		base, config := NewConfig(), newSmallRepublishConfig(t)
		base.RunName, base.MachineCount, base.MachineIndex, base.KeepData = "test", len(reports), index, true
		if config.RoundCount, config.UsesMapping = 2, index == 2; index != 0 {
			require.NoError(t, os.RemoveAll(config.Republish.PairDirectory))
		}
		machines.Go(func() (err error) {
			reports[index], err = RunProduction(t.Context(), base, config, []bench.FileSystem{mount})
			return err
		})
	}
	require.NoError(t, machines.Wait())
	report := reports[0]
	require.NoError(t, report.Err(), report.Examples)
	for name, expectedCount := range map[string]int{
		CrowdLoads: 4, RepublishSaves: 2, RepublishedLoads: 4, "insertion-old": 2, "insertion-new": 2, "scene-old": 2, "scene-new": 2,
	} {
		require.Equal(t, expectedCount, report.GetMeasurement(name).Count, name)
	}
	require.Positive(t, report.Values["republished_over_tcp_p99"])
	require.EqualValues(t, 2<<20+1, report.Values["insertion-new_file_bytes"])

	versions := readMatchingFiles(t, mount, "*/pairs/scene/v001/*.usda")
	require.Len(t, versions, 2)
	require.NotEqual(t, oldScene, string(versions[0]))
	require.Equal(t, versions[0], append(versions[1][:len("cube, ")], versions[1][len("cube, sphere, "):]...))
}

func TestRepublishSavesCompressibleFilesByEachMethod(t *testing.T) {
	t.Parallel()
	writer, base, config := &observedWriter{Mount: bench.Mount(t.TempDir())}, NewConfig(), newSmallProductionConfig()
	base.KeepData, config.IsCompressible, config.Republish = true, true, &RepublishConfig{SaveMethods: allSaveMethods}
	report, err := RunProduction(t.Context(), base, config, []bench.FileSystem{writer, writer.Mount})
	require.NoError(t, err)
	require.NoError(t, report.Err(), report.Examples)
	for method, fileCount := range map[string]int{
		SaveInPlace: int(writer.overwriteCount.Load()), SaveByRename: int(writer.renameCount.Load()),
		SaveInNewDirectory: len(readMatchingFiles(t, writer.Mount, "*/shots/*/*/*/v002/*")),
		SaveUnderNewName:   len(readMatchingFiles(t, writer.Mount, "*/shots/*/*/*/v001/*_v002.*")),
	} {
		require.Positive(t, fileCount, method)
		require.InDelta(t, report.Values["edited_file_count"]/4, fileCount, 0.75, method)
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	require.NoError(t, err)
	var size, compressedSize int
	for _, data := range readMatchingFiles(t, writer.Mount, "*/shots/*/*/*/v00?/*") {
		size, compressedSize = size+len(data), compressedSize+len(encoder.EncodeAll(data, nil))
	}
	require.InDelta(t, 3, float64(size)/float64(compressedSize), 0.3)
}

func TestRepublishDetectsAFlippedBitInEachNewVersion(t *testing.T) {
	for _, directory := range []string{"shots", "insertion", "pairs"} {
		t.Run(directory, func(t *testing.T) {
			t.Parallel()
			mount := bench.Mount(t.TempDir())
			reader := faultyMount{mount, func(path string, extent *bench.Extent) {
				if strings.Contains(path, "/"+directory+"/") && strings.Contains(path, "v002") {
					extent.Data[len(extent.Data)-1] ^= 1
				}
			}}
			report, err := RunProduction(t.Context(), NewConfig(), newSmallRepublishConfig(t), []bench.FileSystem{mount, reader})
			require.NoError(t, err)
			require.Zero(t, report.ErrorCount, report.Examples)
			require.Positive(t, report.Failures[bench.Corrupt])
			require.Contains(t, report.Examples[0], directory)
		})
	}
}

func TestRepublishDetectsAnOldVersion(t *testing.T) {
	t.Parallel()
	writer, config := &observedWriter{Mount: bench.Mount(t.TempDir()), dropsOverwrites: true}, newSmallProductionConfig()
	config.Republish = &RepublishConfig{SaveMethods: []string{SaveInPlace}}
	report, err := RunProduction(t.Context(), NewConfig(), config, []bench.FileSystem{writer, writer.Mount})
	require.NoError(t, err)
	require.Positive(t, report.WrongAnswerCount)
	require.EqualValues(t, 4*report.Values["edited_file_count"], report.WrongAnswerCount, "a stat and a read on each of two mounts")
}

func TestTaskChecksTheContentOfANewVersion(t *testing.T) {
	mount, s := bench.Mount(t.TempDir()), &shot{path: "shot"}
	original := &file{File: bench.NewFile("./cache.abc", 4096), isStreamed: true}
	edited := original.newVersion(SaveInPlace, 4096, content{Segments: pattern.Segments{{Generation: 1, Length: 1}, {Length: 4095}}})
	for written, expectedCount := range map[*file]int{original: 1, edited: 0} {
		require.NoError(t, written.writeContent(mount, edited.Path))
		var stdin, stdout bytes.Buffer
		input := newTaskInput(&Task{Directory: string(mount)}, s, []reference{s.newReference(edited)}, 1, time.Now().Add(time.Minute))
		require.NoError(t, gob.NewEncoder(&stdin).Encode(input))
		require.NoError(t, RunTask(t.Context(), &stdin, &stdout))
		var output taskOutput
		require.NoError(t, gob.NewDecoder(&stdout).Decode(&output))
		require.Empty(t, output.Error)
		require.Len(t, output.Observations, expectedCount)
	}
}

func TestListPairsRejectsIncompleteDirectories(t *testing.T) {
	_, err := listPairs(t.TempDir())
	require.ErrorContains(t, err, "holds no CASE/old.EXT")
	pairs := bench.Mount(newSmallRepublishConfig(t).Republish.PairDirectory)
	require.NoError(t, pairs.WriteFile("scene/old.usdc", nil))
	_, err = listPairs(string(pairs))
	require.ErrorContains(t, err, "already in use")
	require.NoError(t, pairs.RemoveAll("scene/new.usda"))
	_, err = listPairs(string(pairs))
	require.ErrorIs(t, err, fs.ErrNotExist)
}
