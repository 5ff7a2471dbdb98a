// Package ringload measures a consensus store by itself: compare-and-swaps, linearizable reads, failover, restart and
// catch-up, on keys with Zipf popularity. Every answer is checked.
package ringload

import (
	"context"
	"fmt"
	"io"
	"maps"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

// Client is the part of pointer.Ring that the workload calls. Its transactions have only swaps.
type Client interface {
	Commit(ctx context.Context, transaction *pointer.Transaction) (pointer.Commit, error)
	Read(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, id.CommitIndex, error)
}

// System is a running store with one local process for each member. Members are numbered from 0.
type System interface {
	// Connect returns a client with its own connections.
	Connect() (Client, error)
	// WaitUntilHealthy returns the leader, once every member has applied what was committed before the call.
	WaitUntilHealthy(ctx context.Context) (leaderIndex int, err error)

	GetPID(memberIndex int) int
	GetDataDirectory(memberIndex int) string
	KillMember(ctx context.Context, memberIndex int) error
	StartMember(ctx context.Context, memberIndex int) error
}

// Options describe a run.
type Options struct {
	Phases                   []string
	MemberCount              int
	IdentityCount            int
	HistoryCount             int
	ClientCount, CallerCount int
	Rate                     float64 // calls per second; zero: each caller sends its next call at once
	Duration                 time.Duration
	FollowerCount            int
	FailoverCount            int
	Progress                 io.Writer
}

// AddFlags defines a flag for each option, and sets the defaults.
func (o *Options) AddFlags(flags *pflag.FlagSet) {
	flags.StringSliceVar(&o.Phases, "phases", []string{"single", "commits", "reads", "kill-leader", "pause-leader"},
		"comma-separated `phases`, in order, of: "+strings.Join(slices.Sorted(maps.Keys(phases)), ", "))
	flags.IntVar(&o.MemberCount, "members", 5, "number of members")
	flags.IntVar(&o.IdentityCount, "identities", 200_000, "number of pointers, which are created first")
	flags.IntVar(&o.HistoryCount, "history", 0, "number of replaced pointers, which are created next, by swapping each pointer in turn")
	flags.IntVar(&o.ClientCount, "clients", 16, "number of clients, each with its own connections, as a peer has")
	flags.IntVar(&o.CallerCount, "callers", 2048, "number of concurrent calls, over all clients")
	flags.Float64Var(&o.Rate, "rate", 0, "calls per second, timed from their intended start (default: as many as possible)")
	flags.DurationVar(&o.Duration, "duration", 10*time.Second, "duration of the commits and reads phases")
	flags.IntVar(&o.FollowerCount, "followers", 0, "number of followers of the change feed during the commits phase, each of one busy and 99 idle directories")
	flags.IntVar(&o.FailoverCount, "failovers", 5, "number of failures in each kill and pause phase")
}

// Validate returns errkind.Invalid for options that cannot run.
func (o *Options) Validate() error {
	for _, name := range o.Phases {
		if phases[name] == nil {
			return errkind.Invalid.Errorf("unknown phase %q", name)
		}
	}
	if o.MemberCount < 3 || o.ClientCount < 1 || o.CallerCount < 1 || o.FailoverCount < 1 || o.Duration <= 0 || !(o.Rate >= 0) {
		return errkind.Invalid.Errorf("--members must be at least 3, and --clients, --callers, --failovers, --duration and --rate positive")
	}
	if o.HistoryCount < 0 {
		return errkind.Invalid.Errorf("--history %d is negative", o.HistoryCount)
	}
	if o.FollowerCount < 0 || o.FollowerCount > directoryCount {
		return errkind.Invalid.Errorf("--followers is %d, expected 0 to %d", o.FollowerCount, directoryCount)
	}
	if minimum := 2 * (o.CallerCount + backgroundWriterCount); o.IdentityCount < minimum {
		return errkind.Invalid.Errorf("--identities is %d; %d callers need at least %d", o.IdentityCount, o.CallerCount, minimum)
	}
	return nil
}

// runner is the state of one run.
type runner struct {
	Options
	system       System
	clients      []Client
	keys         *keySpace
	recorder     bench.Recorder
	measurements []bench.Measurement
	values       map[string]float64
}

// Run creates the pointers, runs the phases, and reads every pointer back. options must be valid.
func Run(ctx context.Context, system System, options Options) (*bench.Report, error) {
	// One process stands in for many peers. Its small heap would be collected so often, with thousands of stacks to scan,
	// that the collector would limit the load.
	defer debug.SetGCPercent(debug.SetGCPercent(800))
	r := &runner{Options: options, system: system, values: map[string]float64{}}
	r.keys = newKeySpace(options.IdentityCount, &r.recorder)
	for range options.ClientCount {
		client, err := system.Connect()
		if err != nil {
			return nil, err
		}
		r.clients = append(r.clients, client)
	}
	err := r.runPhases(ctx)
	report := r.recorder.BuildReport("ring", bench.Options{}, 0)
	report.Measurements, report.Values = r.measurements, r.values
	return report, err
}

func (r *runner) runPhases(ctx context.Context) error {
	fmt.Fprintf(r.Progress, "creating %d pointers\n", r.IdentityCount)
	if err := r.keys.visitRanges(ctx, r.clients, r.IdentityCount, r.keys.createRange); err != nil {
		return fmt.Errorf("create the pointers: %w", err)
	}
	for remainingCount := r.HistoryCount; remainingCount > 0; remainingCount -= r.IdentityCount {
		fmt.Fprintf(r.Progress, "replacing %d more pointers\n", remainingCount)
		if err := r.keys.visitRanges(ctx, r.clients, min(remainingCount, r.IdentityCount), r.keys.swapRange); err != nil {
			return fmt.Errorf("create the history: %w", err)
		}
	}
	for _, name := range r.Phases {
		fmt.Fprintln(r.Progress, "phase", name)
		if err := phases[name](r, ctx); err != nil {
			return fmt.Errorf("phase %s: %w", name, err)
		}
	}
	fmt.Fprintln(r.Progress, "checking every pointer")
	r.recordMemberSizes()
	return r.keys.visitRanges(ctx, r.clients, r.IdentityCount, r.keys.checkRange)
}
