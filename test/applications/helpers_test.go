// Package applications runs unmodified programs on real mounts. Each test is skipped if its program is missing.
package applications

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

func getScriptPath(t *testing.T, name string) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("testdata", name))
	require.NoError(t, err)
	return path
}

// shellPrelude defines wait_until COMMAND, run_as_user UID COMMAND, and interrupt_script SCRIPT, which sends Ctrl-C to
// SCRIPT once that has written to the FIFO "started". It repeats that, because a shell that is forking can miss it.
const shellPrelude = `value=0; wait_until() { until "$@"; do sleep 0.05; done; }
run_as_user() { setpriv --reuid $1 --regid $1 --clear-groups "${@:2}"; }
interrupt_script() { mkfifo started; env --default-signal setsid bash -c "$1" & read <started
	for ((poll = 0; ; poll++)); do ((poll % 60)) || kill -INT -- -$! || true; kill -0 $! || break; sleep 0.05; done 2>/dev/null
}
`

// scriptCase is a script whose output is expectedOutput, and which leaves exactly expectedConflicts, in any order.
type scriptCase struct {
	script, expectedOutput string
	expectedConflicts      []string // REASON FILE_NAME
	ignoredReason          string
	programs               []string
	needsRoot              bool
}

func runScriptCases(t *testing.T, cases map[string]scriptCase) {
	runners := map[string]func(*testing.T, testshell.Case){}
	for name, testCase := range cases {
		runners[name] = testCase.run
	}
	testshell.RunCases(t, runners)
}

func (s scriptCase) run(t *testing.T, c testshell.Case) {
	if testenv.RequirePrograms(t, s.programs...); s.needsRoot && os.Geteuid() != 0 {
		testenv.SkipMissing(t, "the test needs root")
	}
	c.AssertOutput(shellPrelude+s.script, s.expectedOutput)
	// The kernel releases a killed process's descriptors, which lists their writes, after that process has ended.
	conflicts := listConflicts(c)
	for deadline := time.Now().Add(conflictTimeout); len(conflicts) < len(s.expectedConflicts) && time.Now().Before(deadline); conflicts = listConflicts(c) {
		time.Sleep(50 * time.Millisecond)
	}
	conflicts = slices.DeleteFunc(conflicts, func(conflict string) bool { return strings.HasPrefix(conflict, s.ignoredReason+" ") })
	assert.ElementsMatch(t, s.expectedConflicts, conflicts)
}

const conflictTimeout = 20 * time.Second

func listConflicts(c testshell.Case) (conflicts []string) {
	for _, conflict := range testshell.DecodeOutput[[]struct{ Reason, Path string }](c.Shell, `pumalo conflicts --json $A`) {
		conflicts = append(conflicts, conflict.Reason+" "+filepath.Base(conflict.Path))
	}
	return conflicts
}
