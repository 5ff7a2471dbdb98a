package simulation

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
)

// A run counts as a livelock after maxCPUTime, and as a hang after maxIdleTime in all without a runnable thread.
const maxCPUTime, maxIdleTime = 4 * time.Minute, time.Minute

var (
	firstSeed       = flag.Int("seed", 1, "the first seed")
	seedCount       = flag.Int("seeds", 8, "the number of seeds of TestSeeds")
	replaySeedCount = flag.Int("replay-seeds", 2, "the number of seeds of TestReplay")
	scenarioName    = flag.String("scenario", "", "the only scenario of TestSeeds")
	traceLevel      = flag.String("trace-level", "", "print the trace of TestSeeds: faults, operations or messages")
)

// newRun returns the command that simulates seed.
func newRun(t *testing.T, binaryPath string, seed int, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), binaryPath, append(arguments, "-seed", fmt.Sprint(seed))...)
	command.Env = []string{"GOMAXPROCS=1", "GOGC=400", "TZ=UTC"}
	return command
}

// runSimulator returns the standard error of command. At a limit the simulator prints its goroutines and fails.
func runSimulator(command *exec.Cmd) (string, error) {
	var report strings.Builder
	command.Stderr = &report
	if err := command.Start(); err != nil {
		return "", err
	}
	exited := make(chan error)
	go func() { exited <- command.Wait() }()
	for idleTime := time.Duration(0); ; {
		select {
		case err := <-exited:
			return report.String(), err
		case <-time.After(time.Second):
		}
		process, _ := procfs.NewProc(command.Process.Pid)
		stat, _ := process.Stat() // It is zero if the process has ended.
		if !hasRunnableThread(command.Process.Pid) {
			idleTime += time.Second
		}
		if stat.CPUTime() > maxCPUTime.Seconds() || idleTime > maxIdleTime {
			_ = command.Process.Signal(syscall.SIGQUIT) // It may have ended.
		}
	}
}

// hasRunnableThread distinguishes a process that waits for a core from one that polls. Both use little CPU time.
func hasRunnableThread(processID int) bool {
	threads, _ := procfs.AllThreads(processID) // It may have ended.
	return slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, err := thread.Stat()
		return err == nil && stat.State == "R"
	})
}

func TestSeeds(t *testing.T) {
	binaryPath := buildSimulator(t, nil)
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			command := newRun(t, binaryPath, seed, "-trace", *traceLevel, "-scenario", *scenarioName)
			command.Stdout = os.Stdout
			report, err := runSimulator(command)
			t.Log(strings.TrimSpace(report))
			require.NoError(t, err, "replay: go test ./test/simulation -v -run TestSeeds -seed %d -seeds 1 -scenario=%s -trace-level operations", seed, *scenarioName)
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
				report, _ := runSimulator(command) // a violation must replay too
				require.Contains(t, report, "trace hash")
				return report
			}
			require.Equal(t, getReport("GOGC=50"), getReport("GOGC=400"))
		})
	}
}
