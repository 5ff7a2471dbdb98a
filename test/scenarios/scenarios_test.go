// Package scenarios runs the Python cases of the directory cases, each on a new cluster of real processes.
// A test_ function asserts the right result. A control_ function asserts the same without the trigger.
package scenarios

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

const (
	// interpreter is Debian's, which has the package python3-lmdb and which every user may execute.
	interpreter = "/usr/bin/python3"
	caseTimeout = 10 * time.Minute
)

var (
	runsControls    = flag.Bool("controls", false, "run the control_ functions instead of the test_ functions")
	runsKnownIssues = flag.Bool("known-issues", false, "run the scenarios of known issues, which cannot fail, instead of the others")
	recordsCosts    = flag.Bool("record-costs", false, "update "+costsPath+" from the scenarios that pass")
)

type scenario struct {
	Module   string `json:"module"`
	Function string `json:"function"`
}

func (s scenario) getName() string { return s.Module + "/" + strings.TrimPrefix(s.Function, "test_") }

func listScenarios(t *testing.T) (scenarios []scenario) {
	testenv.RequirePrograms(t, interpreter)
	output, err := exec.Command(interpreter, "-B", "cases/main.py").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, json.Unmarshal(output, &scenarios))
	return scenarios
}

// runScenario uses a mount and a PID namespace, so that no mount or process outlasts ctx. The shell reaps stopped nodes.
func runScenario(ctx context.Context, s scenario, program testcluster.Program, directory string) (cost, error) {
	command := exec.CommandContext(ctx, "unshare", "--mount", "--pid", "--mount-proc", "--kill-child",
		"bash", "-c", `"$@"; exit`, "bash", interpreter, "-B", "cases/main.py", s.Module, s.Function)
	command.Env = append(os.Environ(), "PUMALO="+string(program), "TMPDIR="+directory)
	command.WaitDelay = time.Minute
	startTime := time.Now()
	if output, err := command.CombinedOutput(); err != nil {
		return cost{}, fmt.Errorf("%w\n%s", err, output)
	}
	return cost{time.Since(startTime).Seconds(), (command.ProcessState.UserTime() + command.ProcessState.SystemTime()).Seconds()}, nil
}

// makeShortDirectory is testcluster.MakeDirectory with a path that leaves room for the name of a Unix socket.
func makeShortDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "scenario")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) }) // After a timeout, nodes may still be ending.
	require.NoError(t, os.Chmod(directory, 0o755))
	return directory
}

func TestScenarios(t *testing.T) {
	testenv.RequireRoot(t)
	testenv.RequirePrograms(t, "unshare", "sqlite3", "strace", "mkfs.ext4", "setfattr", "make", "rsync", "git")
	if err := mount.CheckAvailable(); err != nil {
		testenv.SkipMissing(t, "the test needs a mount: %v", err)
	}
	if err := exec.Command(interpreter, "-c", "import lmdb").Run(); err != nil {
		testenv.SkipMissing(t, "the test needs the package python3-lmdb: %v", err)
	}
	scenarios := slices.DeleteFunc(listScenarios(t), func(s scenario) bool {
		return strings.HasPrefix(s.Function, "control_") != *runsControls || (knownIssues[s.getName()] != "") != *runsKnownIssues
	})
	costs := loadCosts(t)
	slices.SortStableFunc(scenarios, func(a, b scenario) int {
		return cmp.Compare(costs.get(b.getName()).seconds, costs.get(a.getName()).seconds)
	})
	// t.Parallel would start the subtests in no particular order.
	var group errgroup.Group
	group.SetLimit(testenv.GetParallelCount())
	for _, s := range scenarios {
		admitted := make(chan struct{})
		reportAdmission := sync.OnceFunc(func() { close(admitted) })
		group.Go(func() error {
			defer reportAdmission() // -run may not select the subtest.
			t.Run(s.getName(), func(t *testing.T) {
				testenv.Admit(t, costs.get(s.getName()).getWeight())
				reportAdmission()
				checkScenario(t, s, costs)
			})
			return nil
		})
		<-admitted
	}
	_ = group.Wait()
	if *recordsCosts {
		costs.save(t)
	}
}

func checkScenario(t *testing.T, s scenario, costs *costTable) {
	program, directory := testcluster.InstallProgram(t), makeShortDirectory(t)
	run := func(ctx context.Context) error {
		measured, err := runScenario(ctx, s, program, directory)
		if err == nil {
			costs.set(s.getName(), measured)
		}
		return err
	}
	if knownIssue, isKnown := knownIssues[s.getName()]; isKnown {
		testenv.ExpectFailure(t, knownIssue, caseTimeout, run)
		return
	}
	ctx, cancel := context.WithTimeout(t.Context(), caseTimeout)
	defer cancel()
	require.NoError(t, run(ctx))
}

func TestKnownIssuesNameScenariosAndAreListed(t *testing.T) {
	knownIssuesPage, err := os.ReadFile("../../docs/known-issues.md")
	require.NoError(t, err)
	var names []string
	for _, s := range listScenarios(t) {
		names = append(names, s.getName())
	}
	for name, knownIssue := range knownIssues {
		require.Contains(t, names, name)
		require.FileExists(t, "../../journal/bugs/"+knownIssue+".md")
		require.True(t, strings.Contains(string(knownIssuesPage), "journal/bugs/"+knownIssue+".md"), "docs/known-issues.md does not list %s", knownIssue)
	}
}
