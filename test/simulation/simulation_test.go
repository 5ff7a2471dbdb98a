package simulation

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runTimeout is the real time after which a run counts as a livelock.
const runTimeout = 4 * time.Minute

var (
	firstSeed       = flag.Int("seed", 1, "the first seed")
	seedCount       = flag.Int("seeds", 8, "the number of seeds of TestSeeds")
	replaySeedCount = flag.Int("replay-seeds", 2, "the number of seeds of TestReplay")
	scenarioName    = flag.String("scenario", "", "the only scenario of TestSeeds")
	traceLevel      = flag.String("trace", "", "print the trace of TestSeeds: faults, operations or messages")
)

// newRun returns the command that simulates seed. At runTimeout it prints its goroutines and fails.
func newRun(t *testing.T, binaryPath string, seed int, arguments ...string) *exec.Cmd {
	ctx, cancel := context.WithTimeout(t.Context(), runTimeout)
	t.Cleanup(cancel)
	command := exec.CommandContext(ctx, binaryPath, append(arguments, "-seed", fmt.Sprint(seed))...)
	command.Env = []string{"GOMAXPROCS=1", "GOGC=400", "TZ=UTC"}
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
	return command
}

func TestSeeds(t *testing.T) {
	binaryPath := buildSimulator(t, nil)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			var report strings.Builder
			command := newRun(t, binaryPath, seed, "-trace", *traceLevel, "-scenario", *scenarioName)
			command.Stdout, command.Stderr = os.Stdout, &report
			err := command.Run()
			t.Log(strings.TrimSpace(report.String()))
			require.NoError(t, err, "replay: go test ./test/simulation -v -run TestSeeds -seed %d -seeds 1 -scenario=%s -trace operations", seed, *scenarioName)
		})
	}
}

// TestReplay compares the reports of two runs, which contain a hash of every message and operation with its time.
// The runs collect garbage at different rates, so that their preemptions and heap addresses differ.
func TestReplay(t *testing.T) {
	binaryPath := buildSimulator(t, nil)
	for seed := *firstSeed; seed < *firstSeed+*replaySeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			getReport := func(setting string) string {
				command := newRun(t, binaryPath, seed)
				command.Env = append(command.Env, setting)
				output, _ := command.CombinedOutput() // a violation must replay too
				require.Contains(t, string(output), "trace hash")
				return string(output)
			}
			require.Equal(t, getReport("GOGC=50"), getReport("GOGC=400"))
		})
	}
}
