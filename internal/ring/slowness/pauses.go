package slowness

import (
	"context"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/goroutine"
)

const (
	sleepInterval = 2 * time.Millisecond
	// timerResolution is the lateness of a Go timer in an idle process.
	timerResolution = time.Millisecond
	// From maxCPUShare of its processors, the process's own goroutines can be what delays its timers.
	maxCPUShare = 0.6
)

// MeasurePauses returns the share of the next period in which this process could not run. Late timers show pauses of any cause,
// such as a CPU quota or other processes. The machine's stolen time also shows those that are shorter than timerResolution.
// It reports false if the process's own load can be the cause.
func MeasurePauses(ctx context.Context, period time.Duration) (share float64, isKnown bool) {
	startTime, startCPUTime, startStolenSeconds := time.Now(), readCPUTime(), readStolenSeconds()
	var paused time.Duration
	for sleepStart := startTime; time.Since(startTime) < period && goroutine.Sleep(ctx, sleepInterval); sleepStart = time.Now() {
		paused += max(time.Since(sleepStart)-sleepInterval-timerResolution, 0)
	}
	elapsed := time.Since(startTime).Seconds()
	return max(paused.Seconds(), readStolenSeconds()-startStolenSeconds) / elapsed, (readCPUTime() - startCPUTime).Seconds() < maxCPUShare*elapsed*float64(runtime.GOMAXPROCS(0))
}

// readStolenSeconds returns the mean time that the hypervisor has taken from a core.
func readStolenSeconds() float64 {
	total, coreCount := readCPUStat()
	return total.Steal / float64(coreCount)
}

func readCPUTime() time.Duration {
	var usage unix.Rusage
	_ = unix.Getrusage(unix.RUSAGE_SELF, &usage) // fails only for invalid arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
