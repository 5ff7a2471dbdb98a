package ringload

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"syscall"
	"time"
)

const (
	// Writers run during the reads phase, so that a stale answer can show.
	backgroundWriterCount = 16
	backgroundRate        = 1000

	maxSingleDuration = 3 * time.Second
	recoveryTimeout   = 10 * time.Minute
)

var phases = map[string]func(*runner, context.Context) error{
	"single":         (*runner).measureSingleCaller,
	"commits":        (*runner).measureCommits,
	"reads":          (*runner).measureReads,
	"kill-leader":    func(r *runner, ctx context.Context) error { return r.measureKill(ctx, "leader", 0) },
	"pause-leader":   func(r *runner, ctx context.Context) error { return r.measurePause(ctx, "leader", 0) },
	"kill-follower":  func(r *runner, ctx context.Context) error { return r.measureKill(ctx, "follower", 1) },
	"pause-follower": func(r *runner, ctx context.Context) error { return r.measurePause(ctx, "follower", 1) },
	"restart": func(r *runner, ctx context.Context) error {
		return r.measureRecovery(ctx, "restart", func(string) error { return nil })
	},
	"catch-up": func(r *runner, ctx context.Context) error { return r.measureRecovery(ctx, "catch_up", os.RemoveAll) },
}

func (r *runner) measureSingleCaller(ctx context.Context) error {
	wait := newSleepAction(min(r.Duration, maxSingleDuration))
	_, commitErr := r.runLoad(ctx, load{name: "single_commit", call: r.keys.swapKey, callerCount: 1}, wait)
	_, readErr := r.runLoad(ctx, load{name: "single_read", call: r.keys.readKey, callerCount: 1}, wait)
	return errors.Join(commitErr, readErr)
}

func (r *runner) measureCommits(ctx context.Context) error {
	return r.runWithFollowers(ctx, func() error {
		return r.measureThroughput(ctx, load{"commit", r.keys.swapKey, r.CallerCount, r.Rate}, load{"refused_commit", r.keys.checkRefusal, 1, 0})
	})
}

func (r *runner) measureReads(ctx context.Context) error {
	return r.measureThroughput(ctx, load{"read", r.keys.readKey, r.CallerCount, r.Rate},
		load{"commit_during_reads", r.keys.swapKey, backgroundWriterCount, backgroundRate})
}

func (r *runner) measureThroughput(ctx context.Context, measured, background load) error {
	_, err := r.runLoad(ctx, background, func(ctx context.Context) error {
		startUsages := r.readUsages()
		measurement, err := r.runLoad(ctx, measured, newSleepAction(r.Duration))
		r.recordUsage(measurement, startUsages)
		return err
	})
	return err
}

func (r *runner) measureKill(ctx context.Context, role string, victimOffset int) error {
	return r.measureFailover(ctx, "commit_after_"+role+"_kill", victimOffset, r.system.KillMember, r.system.StartMember)
}

// measurePause shows what a partition costs: a stopped process is silent, and its connections stay open.
func (r *runner) measurePause(ctx context.Context, role string, victimOffset int) error {
	newSignalAction := func(signal syscall.Signal) func(context.Context, int) error {
		return func(_ context.Context, memberIndex int) error {
			processID := r.system.GetPID(memberIndex)
			if processID <= 0 {
				return os.ErrProcessDone
			}
			return syscall.Kill(processID, signal)
		}
	}
	return r.measureFailover(ctx, "commit_after_"+role+"_pause", victimOffset, newSignalAction(syscall.SIGSTOP), newSignalAction(syscall.SIGCONT))
}

// measureFailover records, for each failure of the member at victimOffset from the leader, the slowest commit of one
// caller that commits throughout.
func (r *runner) measureFailover(ctx context.Context, name string, victimOffset int, fail, repair func(context.Context, int) error) error {
	for range r.FailoverCount {
		leaderIndex, err := r.waitUntilHealthy(ctx)
		if err != nil {
			return err
		}
		victimIndex := (leaderIndex + victimOffset) % r.MemberCount
		measurement, err := r.runLoad(ctx, load{call: r.keys.swapKey, callerCount: 1}, func(ctx context.Context) error {
			wait := newSleepAction(200*time.Millisecond + rand.N(100*time.Millisecond))
			return errors.Join(wait(ctx), fail(ctx, victimIndex), wait(ctx))
		})
		r.measurements = r.measurements[:len(r.measurements)-1]
		r.recorder.AddLatencies(name, time.Duration(measurement.MaxMilliseconds*float64(time.Millisecond)))
		if err := errors.Join(err, repair(ctx, victimIndex)); err != nil {
			return err
		}
	}
	r.measurements = append(r.measurements, r.recorder.Summarize(name))
	_, err := r.waitUntilHealthy(ctx)
	return err
}

// measureRecovery kills a follower, passes its data directory to damage, and times its return under load.
func (r *runner) measureRecovery(ctx context.Context, name string, damage func(dataDirectory string) error) error {
	leaderIndex, err := r.waitUntilHealthy(ctx)
	if err != nil {
		return err
	}
	r.recordMemberSizes()
	followerIndex := (leaderIndex + 1) % r.MemberCount
	if err := r.system.KillMember(ctx, followerIndex); err != nil {
		return err
	}
	// This precedes the load, because removing gigabytes can stall the disk that the other members share.
	if err := damage(r.system.GetDataDirectory(followerIndex)); err != nil {
		return err
	}
	_, err = r.runLoad(ctx, load{"commit_during_" + name, r.keys.swapKey, r.CallerCount, r.Rate}, func(ctx context.Context) error {
		startTime := time.Now()
		if err := r.system.StartMember(ctx, followerIndex); err != nil {
			return err
		}
		_, err := r.waitUntilHealthy(ctx)
		if err == nil {
			_, err = r.waitUntilHealthy(ctx) // for the commits during the first wait
		}
		r.values[name+"_seconds"] = time.Since(startTime).Seconds()
		return err
	})
	return err
}

func (r *runner) waitUntilHealthy(ctx context.Context) (leaderIndex int, err error) {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return r.system.WaitUntilHealthy(ctx)
}
