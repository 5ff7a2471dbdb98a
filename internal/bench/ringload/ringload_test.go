package ringload_test

import (
	"context"
	"encoding/json"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/ringload"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestEveryPhaseRunsOnRealProcesses(t *testing.T) {
	directory := testcluster.MakeDirectory(t)
	output := testcluster.InstallProgram(t).MustRun(t, "bench", "ring", "--json", "--dir", directory, "--identities", "5000", "--history", "7500", "--callers", "64",
		"--clients", "2", "--followers", "2", "--witnesses", "3", "--duration", "500ms", "--failovers", "1", "--phases", "single,commits,reads,kill-leader,pause-leader,kill-follower,pause-follower,restart,catch-up")
	var report bench.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	for _, name := range []string{"commit", "feed_delay", "read", "commit_after_leader_kill", "commit_after_leader_pause", "commit_after_follower_pause", "commit_during_catch_up"} {
		require.NotZero(t, report.GetMeasurement(name).Count, name)
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)
}

// discardingStore acknowledges every commit and stores none.
type discardingStore struct{ ringload.System }

func (s discardingStore) Connect() (ringload.Client, error) { return s, nil }

func (discardingStore) Commit(context.Context, *pointer.Transaction) (pointer.Commit, error) {
	return pointer.Commit{}, nil
}

func (discardingStore) Read(_ context.Context, identities []id.Identity) ([]pointer.Pointer, id.CommitIndex, error) {
	return make([]pointer.Pointer, len(identities)), 0, nil
}

func TestLostCommitsAreWrongAnswers(t *testing.T) {
	report, err := ringload.Run(t.Context(), discardingStore{}, ringload.Options{IdentityCount: 1500, ClientCount: 1, Duration: time.Millisecond, Progress: io.Discard})
	require.NoError(t, err)
	require.Equal(t, 1500, report.WrongAnswerCount)
}
