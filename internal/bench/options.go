package bench

import (
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
)

// Options are the settings that every workload has.
type Options struct {
	// Seed fixes the shape of the data set and the sequence of operations, but not the content.
	Seed uint64
	// RunName names the run's directory and keys its content. The default is random.
	RunName string
	// KeepData leaves the run's directory in place.
	KeepData bool
	// RequireAtomicSaves makes RemoteOverlap a wrong answer.
	RequireAtomicSaves bool
	// Progress, if not nil, receives one line per phase.
	Progress io.Writer
	// MetricsAddresses are the Prometheus endpoints of this machine's Pumalo peers. The report holds
	// the increase of their counters during the measured traffic.
	MetricsAddresses []string

	// MachineCount processes, normally on separate machines, can share one run. They need the same
	// options and number of mounts, and each its own MachineIndex. Machine 0 reports for all.
	MachineCount, MachineIndex int
	// MaxClockSkew bounds the difference between their clocks. Only an answer that is stale by more
	// than this is counted.
	MaxClockSkew time.Duration
}

// Normalize fills in defaults and validates the options.
func (o *Options) Normalize() error {
	o.MachineCount = max(o.MachineCount, 1)
	switch {
	case o.MachineIndex < 0 || o.MachineIndex >= o.MachineCount:
		return errkind.Invalid.Errorf("machine index %d is outside 0..%d", o.MachineIndex, o.MachineCount-1)
	case o.MachineCount > 1 && o.RunName == "":
		return errkind.Invalid.Errorf("a run on %d machines needs a run name that they share", o.MachineCount)
	case strings.ContainsAny(o.RunName, "/\x00"):
		return errkind.Invalid.Errorf("run name %q contains a slash or NUL", o.RunName)
	case o.RunName == "":
		o.RunName = strings.ToLower(rand.Text()[:10])
	}
	if o.MachineCount == 1 {
		o.MaxClockSkew = 0
	}
	return nil
}

// GetDirectory returns the directory, relative to a mount, that holds all of the run's files.
func (o *Options) GetDirectory() string { return "bench-" + o.RunName }

// PrintProgress writes one line to Progress.
func (o *Options) PrintProgress(format string, arguments ...any) {
	if o.Progress != nil {
		fmt.Fprintf(o.Progress, format+"\n", arguments...)
	}
}
