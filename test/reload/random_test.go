package reload

import (
	"context"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

var faultCount = flag.Int("faults", 6, "the number of reloads, and of kills, in TestProgramsOutliveReloadsAndKills")

func startCluster(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	testenv.RequireRoot(t)
	options.Ring, options.Peers, options.Mounts = 1, 4, 2
	return testcluster.Start(t, options)
}

func reloadPeer(t *testing.T, c *testcluster.Cluster) {
	t.Helper()
	result := c.Run("peer1", "peer", "reload")
	require.Zero(t, result.ExitCode, result.Stderr)
}

// startSupervisor returns a function that kills the peer, and returns once the next process is ready. A shell starts that,
// because a child of this process would have to close files whose writes are waiting for the peer.
func startSupervisor(t *testing.T, c *testcluster.Cluster) (killPeer func()) {
	peer := c.GetNode("peer1")
	supervisor := exec.Command("bash", "-c", `while read; do "$0" peer run --config "$1" >>"$2" 2>&1 </dev/null & done`, string(c.Program), peer.ConfigPath, peer.LogPath)
	input, _ := supervisor.StdinPipe()
	require.NoError(t, supervisor.Start())
	t.Cleanup(func() { assert.NoError(t, errors.Join(input.Close(), supervisor.Wait())) })
	return func() {
		require.NoError(t, c.KillProcess(t.Context(), peer))
		_, err := fmt.Fprintln(input)
		require.NoError(t, err)
		testcluster.WaitUntil(t, func() error {
			if pid, err := peer.FindPID(); pid == 0 {
				return errors.Join(errors.New("the peer has not started"), err)
			}
			return nil
		})
		require.NoError(t, c.Start(t.Context(), peer))
	}
}

// taskScript reads from its working directory, past the page cache, until its input ends.
const taskScript = `echo started; until read -t 0; do
	dd if=texture iflag=nocache count=0 status=none && [ "$(sha256sum <texture)" = "$0  -" ] && [ "$(ls listed | grep -c entry)" = "$1" ] || exit 1
done`

// runWorkload returns the violations that the programs have found during injectFaults.
func runWorkload(t *testing.T, c *testcluster.Cluster, injectFaults func(*workload)) []string {
	w := &workload{own: c.Mounts[0], other: c.Mounts[1], pinned: filepath.Join(testcluster.MakeDirectory(t), "pinned")}
	require.NoError(t, w.createFiles())
	require.NoError(t, os.Mkdir(w.pinned, 0o755))
	result := c.Run("peer1", "mount", "--at", "now", w.pinned)
	require.Zero(t, result.ExitCode, result.Stderr)
	defer c.Run("peer1", "unmount", w.pinned)

	task := exec.Command(string(c.Program), "run", "--", "bash", "-c", taskScript, fmt.Sprintf("%x", sha256.Sum256(w.texture)), fmt.Sprint(listedEntryCount))
	var diagnostics strings.Builder
	task.Dir, task.Stderr = w.own+"/shot", &diagnostics
	input, _ := task.StdinPipe()
	output, _ := task.StdoutPipe()
	require.NoError(t, task.Start())
	defer input.Close()
	_, err := output.Read(make([]byte, 16))
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	release, err := w.start(ctx)
	require.NoError(t, err)
	defer release()
	injectFaults(w)
	cancel()
	input.Close()
	if err := task.Wait(); err != nil {
		w.recordResult("task", fmt.Errorf("%w: %s", err, &diagnostics))
	}
	violations := w.finish()
	t.Logf("steps: %v; increments with an unknown outcome: %d", w.stepCounts, w.unknownIncrements.Load())
	return violations
}

func TestProgramsOutliveReloadsAndKills(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.Options{})
	killPeer := startSupervisor(t, c)
	isKill := append(slices.Repeat([]bool{true}, *faultCount), make([]bool, *faultCount)...)
	rand.Shuffle(len(isKill), func(first, second int) { isKill[first], isKill[second] = isKill[second], isKill[first] })
	assert.Empty(t, strings.Join(runWorkload(t, c, func(w *workload) {
		for _, mustKill := range isKill {
			if time.Sleep(rand.N(300 * time.Millisecond)); !mustKill {
				reloadPeer(t, c)
				continue
			}
			w.killPhase.Add(1)
			killPeer()
			w.killPhase.Add(1)
		}
	}), "\n"))
}

func TestWorkloadNoticesAMountThatIsNotResumed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, testcluster.Options{})
	violations := runWorkload(t, c, func(w *workload) {
		c.Kill("peer1")
		c.Restart("peer1")
		testcluster.WaitUntil(t, func() error {
			w.mu.Lock()
			defer w.mu.Unlock()
			for _, name := range []string{"descriptor", "pinned descriptor", "old version", "mapping", "working directory", "log"} {
				if !strings.Contains(strings.Join(w.violations, "\n"), " "+name+": ") {
					return fmt.Errorf("%s has not failed", name)
				}
			}
			return nil
		})
	})
	assert.NotEmpty(t, violations)
}

func TestCheckersRejectWrongAnswers(t *testing.T) {
	whole := newContent(5, 1000)
	require.NoError(t, checkContent(whole, 5))
	assert.ErrorContains(t, checkContent(whole, 6), "expected at least 6")
	assert.ErrorContains(t, checkContent(whole[:999], 0), "not version 5")
	assert.ErrorContains(t, checkContent(slices.Concat(whole[:500], newContent(4, 1000)[500:]), 0), "not version 5")
	assert.ErrorContains(t, checkContent(nil, 0), "only 0 bytes")

	isSecond := func(number int) bool { return number == 2 }
	require.NoError(t, checkAppends("line 1\nline 3\n", 3, isSecond))
	assert.ErrorContains(t, checkAppends("line 1\nline 1\nline 3\n", 3, isSecond), "follows line 1")
	assert.ErrorContains(t, checkAppends("line 2\nline 3\n", 3, isSecond), "line 1 is missing")
	assert.ErrorContains(t, checkAppends("line 1\nline 2\n", 3, isSecond), "line 3 is missing")
}
