package production

import (
	"bytes"
	"encoding/gob"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
)

func newTestConfig(workload Workload) Config {
	config := NewConfig(workload)
	config.RunName, config.ShotSize, config.FrameSize, config.MachineCount, config.Port = "test", minShotSize, 8<<10, 1, 0
	config.TaskInterval, config.Duration, config.CheckInterval = 50*time.Millisecond, 150*time.Millisecond, time.Millisecond
	return config
}

// newTestWorkstation returns one whose run directory holds a shot.
func newTestWorkstation(t *testing.T, config Config) (*workstation, *shot) {
	w := newWorkstation(&config, "host", bench.Mount(t.TempDir()), 0)
	s := newShot(w.getShotsDirectory()+"/a", &productionShape, config.ShotSize, rand.New(rand.NewPCG(1, 0)))
	require.NoError(t, w.mount.MakeDirectories(w.getShotsDirectory()))
	require.NoError(t, writeShot(t.Context(), w.mount, s))
	return w, s
}

func loadShot(t *testing.T, w *workstation, s *shot) bool {
	return w.loader.runLoad(t.Context(), s.drawTask(w.Traffic, w.newRandom(taskStream)), time.Now(), listSeriesPrefixes(true))
}

func TestLoadDetectsEachWrongAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		damage   func(path string, f *shotFile, mount bench.Mount) error
		expected bench.Failure
	}{
		"intact": {func(string, *shotFile, bench.Mount) error { return nil }, ""},
		"last bit": {func(path string, f *shotFile, _ bench.Mount) error {
			content := f.BuildContent(0)
			content[len(content)-1] ^= 1
			return os.WriteFile(path, content, 0o600)
		}, bench.Corrupt},
		"other generation": {func(path string, f *shotFile, _ bench.Mount) error {
			return os.WriteFile(path, f.BuildContent(1)[:f.BaseSize], 0o600)
		}, bench.Corrupt},
		"too long": {func(path string, f *shotFile, _ bench.Mount) error { return os.Truncate(path, f.BaseSize+8) }, bench.Corrupt},
		"missing":  {func(path string, _ *shotFile, _ bench.Mount) error { return os.Remove(path) }, bench.Stale},
		"lookup succeeds": {func(_ string, f *shotFile, mount bench.Mount) error {
			return mount.WriteFile(f.missingPaths[2], nil)
		}, bench.Corrupt},
	} {
		for _, usesMapping := range []bool{false, true} {
			for phase := range phaseCount {
				config := newTestConfig(Crowd)
				config.UsesMapping, config.ReadSize = usesMapping, 8<<10
				w, s := newTestWorkstation(t, config)
				f := &s.files[phase][0]
				require.NoError(t, test.damage(w.mount.Join(f.Path), f, w.mount))
				loadShot(t, w, s)
				if failures := w.WrongAnswers.Failures; test.expected == "" {
					require.Empty(t, failures)
					require.InDelta(t, config.ShotSize, w.loader.counters.readBytes.Load(), 8)
				} else {
					require.Positive(t, failures[test.expected], "%s in phase %d", name, phase)
				}
			}
		}
	}
}

func TestLoadOnAnUnmountedDirectoryFailsWithoutAWrongAnswer(t *testing.T) {
	w, s := newTestWorkstation(t, newTestConfig(Crowd))
	require.NoError(t, w.mount.RemoveAll(w.config.GetDirectory()))
	require.False(t, loadShot(t, w, s))
	require.Empty(t, w.WrongAnswers.Failures)
	require.Equal(t, map[string]int{"load: ENOENT": 1}, w.ErrorCounts)
	require.Equal(t, w.Timeout, w.Samples[ColdPrefix+LoadSeries][0].Latency)
}

func TestLoadThatHangsCountsAsATimeout(t *testing.T) {
	config := newTestConfig(Crowd)
	config.Timeout = 100 * time.Millisecond
	w, s := newTestWorkstation(t, config)
	path := w.mount.Join(s.files[layerPhase][0].Path)
	require.NoError(t, os.Remove(path))
	require.NoError(t, unix.Mkfifo(path, 0o600)) // An open for reading waits for a writer.
	require.False(t, loadShot(t, w, s))
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	records := w.copyRecords()
	require.Equal(t, map[string]int{"load: timed out": 1}, records.ErrorCounts)
	for _, series := range phaseSeries {
		require.Equal(t, []time.Duration{config.Timeout}, getSortedLatencies(records.Samples[series]))
	}
}

func TestReadBackDetectsEachWrongAnswer(t *testing.T) {
	f, other := bench.NewFile("bench-test/file", 8<<10), bench.NewFile("other", 8<<10)
	mixed := slices.Concat(f.BuildContent(5)[:4<<10], f.BuildContent(4)[4<<10:])
	for name, test := range map[string]struct {
		content       []byte
		maxGeneration uint64
		expected      bench.Failure
	}{
		"acknowledged":          {f.BuildContent(5), 5, ""},
		"in progress":           {f.BuildContent(6), 6, ""},
		"older":                 {f.BuildContent(4), unboundedGeneration, bench.Stale},
		"missing":               {nil, 5, bench.Stale},
		"never saved":           {f.BuildContent(6), 5, bench.Corrupt},
		"other file":            {other.BuildContent(5), 5, bench.Corrupt},
		"mixed":                 {mixed, 5, bench.Mixed},
		"truncated":             {f.BuildContent(5)[:4<<10], 5, bench.Mixed},
		"empty during its save": {[]byte{}, unboundedGeneration, bench.RemoteOverlap},
	} {
		w, _ := newTestWorkstation(t, newTestConfig(Overwrites))
		if test.content != nil {
			require.NoError(t, w.mount.WriteFile(f.Path, test.content))
		}
		e := expectation{Path: f.Path, BaseSize: f.BaseSize, MinGeneration: 5, MaxGeneration: test.maxGeneration, WriterIndex: 1}
		var stream bytes.Buffer
		require.NoError(t, gob.NewEncoder(&stream).Encode(e))
		w.checkStream(t.Context(), gob.NewDecoder(&stream))
		w.runFinalReadBack(t.Context(), []expectation{e})
		if test.expected == "" {
			require.Empty(t, w.WrongAnswers.Failures, name)
		} else {
			require.Equal(t, map[bench.Failure]int{test.expected: 2}, w.WrongAnswers.Failures, name)
		}
	}
}

func TestSavesAndFramesAreAnnouncedWithTheirAcknowledgedGeneration(t *testing.T) {
	w, s := newTestWorkstation(t, newTestConfig(Farm))
	f := bench.NewFile(s.path+"/saved", savedFileSize)
	w.runSaves(t.Context(), []bench.File{f}, newSchedule(time.Now().Add(-3*time.Second), 1, 3*time.Second))
	require.Equal(t, expectation{Path: f.Path, BaseSize: f.BaseSize, MinGeneration: 1, MaxGeneration: unboundedGeneration}, <-w.announcements)
	require.Equal(t, []expectation{{Path: f.Path, BaseSize: f.BaseSize, MinGeneration: 3, MaxGeneration: 3}}, w.finalExpectations.values)

	framePath := w.getFramePath(s.getOutputDirectory(), 0)
	require.Len(t, w.saveFrame(t.Context(), &caller{}, framePath), 2)
	require.Len(t, w.finalExpectations.values, 3)
	require.NoFileExists(t, w.mount.Join(framePath+".tmp"))
	require.NoError(t, w.mount.WriteFile(framePath+".tmp", nil))
	require.Empty(t, w.saveFrame(t.Context(), &caller{}, framePath))
	require.Equal(t, map[string]int{"frame: EEXIST": 1}, w.ErrorCounts)
}

func TestFinalReadBackSkipsAFailingMountUnlessHalfFail(t *testing.T) {
	newOutcome := func(path string, isFailing bool) trafficOutcome {
		return trafficOutcome{[]expectation{{Path: path}}, isFailing}
	}
	outcomes := map[int]trafficOutcome{0: newOutcome("a", false), 2: newOutcome("b", true), 5: newOutcome("c", false)}
	require.Equal(t, map[int][]expectation{0: {{Path: "c"}}, 5: {{Path: "a"}, {Path: "b"}}}, assignReaders(outcomes))
	outcomes[5] = newOutcome("c", true)
	require.Equal(t, map[int][]expectation{0: {{Path: "c"}}, 2: {{Path: "a"}}, 5: {{Path: "b"}}}, assignReaders(outcomes))
}
