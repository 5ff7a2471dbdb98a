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

	"github.com/pumalo/pumalo/internal/bench"
)

func TestFeatureShotHasMostlySmallFiles(t *testing.T) {
	s := newShot("shot", &featureShape, featureShape.fullSize, rand.New(rand.NewPCG(1, 0)))
	files := slices.Concat(s.files[:]...)
	var size, smallCount int64
	for _, f := range files {
		if size += f.BaseSize; f.BaseSize < 128e3 {
			smallCount++
		}
	}
	require.EqualValues(t, 35e9, size)
	require.InDelta(t, 65_000, len(files), 300)
	require.InDelta(t, 0.96, float64(smallCount)/float64(len(files)), 0.005)
}

func TestOnlyTheReadersLoadAFeatureShot(t *testing.T) {
	config := newTestConfig(FeatureShot)
	config.ReaderCount, config.FrameCount, config.EvictedDirectories = 2, 3, []string{t.TempDir()}
	report, err := runMachines(t, config, newMounts(t, 4), nil)
	require.NoError(t, err)
	require.NoError(t, report.Err())
	require.Subset(t, getCounts(report), map[string]int{writeShotSeries: 1, LoadSeries: 2, nextPrefix + LoadSeries: 4})
}

func TestTaskReportsADamagedFile(t *testing.T) {
	config := newTestConfig(FeatureShot)
	step := frameStep{
		Traffic: config.Traffic, RunName: config.RunName, Mount: bench.Mount(t.TempDir()), SeriesPrefixes: []string{""}, Start: time.Now(),
		Shot: shotDescription{Size: minShotSize, Name: "a", IsFeature: true},
	}
	s := step.Shot.buildShot(config.GetDirectory())
	require.NoError(t, step.Mount.MakeDirectories(config.GetDirectory()+"/"+shotsDirectoryName))
	require.NoError(t, writeShot(t.Context(), step.Mount, s))
	damaged := s.files[layerPhase][0]
	require.NoError(t, os.WriteFile(step.Mount.Join(damaged.Path), make([]byte, damaged.BaseSize), 0o600))

	var stdin, stdout bytes.Buffer
	require.NoError(t, gob.NewEncoder(&stdin).Encode(step))
	require.NoError(t, RunTask(t.Context(), &stdin, &stdout))
	var result stepResult
	require.NoError(t, gob.NewDecoder(&stdout).Decode(&result))
	r := newRecorder("parent", time.Minute)
	r.mergeRecords(result.Records)
	require.Len(t, r.Samples[LoadSeries], 1)
	require.Equal(t, 1, r.WrongAnswers.BuildReport("", config.Options, 1).WrongAnswerCount)
}
