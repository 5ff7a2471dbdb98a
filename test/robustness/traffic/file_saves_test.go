package traffic

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/test/robustness/history"
	"github.com/pumalo/pumalo/test/robustness/verdict"
)

// checkTwoExclusiveCreates returns the verdict on two creates of one local file, the first of which fails at its close.
func checkTwoExclusiveCreates(t *testing.T, losesName bool) verdict.Report {
	historyDirectory, key := t.TempDir(), filepath.Join(t.TempDir(), "0")
	recorder, err := history.NewRecorder(historyDirectory, "peer1", new(history.Clock))
	require.NoError(t, err)
	w := &worker{Config: Config{Recorder: recorder}}
	w.recordExclusiveCreate(key, drawValue(inlineSize), func(descriptor int, _ []byte) error {
		if losesName {
			require.NoError(t, os.Remove(key))
		}
		w.createExclusively(key, history.Empty)
		require.NoError(t, unix.Close(descriptor))
		return unix.EIO
	})
	require.NoError(t, recorder.Close())
	operations, err := history.Load(historyDirectory)
	require.NoError(t, err)
	return verdict.Check(operations, t.TempDir())
}

func TestSecondWinnerIsDetectedAlthoughTheFirstCloseFails(t *testing.T) {
	for _, losesName := range []bool{false, true} {
		isDetected := false
		report := checkTwoExclusiveCreates(t, losesName)
		for _, violation := range report.Violations {
			isDetected = isDetected || strings.Contains(violation.Rule, "linearizable")
		}
		require.Equal(t, losesName, isDetected, "%s", report)
	}
}
