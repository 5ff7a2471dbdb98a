package fuselimit

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/workload"
	"github.com/pumalo/pumalo/internal/testenv"
)

func TestWorkloadsGetNoWrongAnswerOnTwoMounts(t *testing.T) {
	directories := []string{t.TempDir(), t.TempDir()}
	unmount, err := Mount(directories)
	if err != nil {
		testenv.SkipMissing(t, "FUSE is unavailable: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unmount()) })
	mounts := []bench.Mount{bench.Mount(directories[0]), bench.Mount(directories[1])}
	config := workload.Config{Options: bench.Options{RequireAtomicSaves: true}, ThreadCount: 4, Duration: 200 * time.Millisecond, FileSize: 5 << 20}

	report, err := workload.RunSaves(t.Context(), config, mounts)
	require.NoError(t, err)
	require.NoError(t, report.Err(), report.Examples)
	report, err = workload.RunLargeFile(t.Context(), config, mounts)
	require.NoError(t, err)
	require.NoError(t, report.Err(), report.Examples)

	entries, err := os.ReadDir(directories[1])
	require.NoError(t, err)
	require.Empty(t, entries)
}
