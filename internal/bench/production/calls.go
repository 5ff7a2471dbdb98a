package production

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/bench"
)

// Names of the series in a report. The phases of a load count from the task's intended start.
const (
	layersSeries   = "layers"
	texturesSeries = "textures"
	// LoadSeries ends with the caches, which are the last phase.
	LoadSeries = "load"
	// ColdPrefix starts the names of series that have only the tasks whose shot was new to their mount.
	ColdPrefix = "cold-"
	// nextPrefix starts those of a FeatureShot's frames after the first.
	nextPrefix     = "next-"
	frameSeries    = "frame"
	saveSeries     = "save"
	lockFileSeries = "lock-file"
	// readBackSeries has the reads during the traffic, and finalReadBackSeries those after it.
	readBackSeries      = "read-back"
	finalReadBackSeries = "final-read-back"
	tcpSeries           = "tcp"
	writeShotSeries     = "write-shot"
)

var (
	phaseSeries = [phaseCount]string{layersSeries, texturesSeries, LoadSeries}
	errTimedOut = errors.New("timed out")
)

// caller runs functions one at a time, and does not wait for one that hangs in the mount. The zero value is ready.
type caller struct {
	// pending receives the result of a call that has timed out.
	pending chan error
	// writes, if not nil, counts the calls in progress, so that the process does not exit during a save.
	writes *sync.WaitGroup
}

// call returns the result of function, or errTimedOut at deadline. It does not start function after deadline, or while
// an earlier one is in progress. The context of function ends when call returns.
func (c *caller) call(ctx context.Context, deadline time.Time, function func(context.Context) error) error {
	ctx, cancel := context.WithDeadlineCause(ctx, deadline, errTimedOut)
	defer cancel()
	if c.pending != nil {
		select {
		case <-c.pending: //nolint:errcheck // That call was recorded as a timeout.
			c.pending = nil
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	result := make(chan error, 1)
	if run := func() { result <- function(ctx) }; c.writes != nil {
		c.writes.Go(run)
	} else {
		go run()
	}
	select {
	case err := <-result:
		if err != nil && ctx.Err() != nil {
			return context.Cause(ctx)
		}
		return err
	case <-ctx.Done():
		c.pending = result
		return context.Cause(ctx)
	}
}

// sample is one operation. Start is the intended start, from that of the traffic.
type sample struct {
	Start, Latency time.Duration
	HasFailed      bool
}

// records is what the operations of one mount have measured.
type records struct {
	Samples map[string][]sample
	// ErrorCounts counts the failed operations by series and cause.
	ErrorCounts map[string]int
	// Errors holds the failed operations, and WrongAnswers the failed checks.
	Errors, WrongAnswers *bench.Recorder
}

// recorder collects the records of one mount. It is safe for concurrent use.
type recorder struct {
	name    string
	timeout time.Duration
	// isFailing is set while the latest sample is a failure.
	isFailing atomic.Bool

	mutex sync.Mutex
	// origin is the start of the traffic.
	origin time.Time
	records
}

func newRecorder(name string, timeout time.Duration) *recorder {
	return &recorder{name: name, timeout: timeout, records: records{map[string][]sample{}, map[string]int{}, &bench.Recorder{}, &bench.Recorder{}}}
}

func (r *recorder) setOrigin(origin time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.origin = origin
}

// addSample records an operation that ended at end. A zero end means that it failed, which counts as the timeout.
func (r *recorder) addSample(series string, start, end time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	s := sample{Start: start.Sub(r.origin), Latency: r.timeout, HasFailed: end.IsZero()}
	if !s.HasFailed {
		s.Latency = end.Sub(start)
	}
	r.Samples[series] = append(r.Samples[series], s)
	r.isFailing.Store(s.HasFailed)
}

// addOperation records an operation that has just returned err.
func (r *recorder) addOperation(series string, start time.Time, err error) {
	if err == nil {
		r.addSample(series, start, time.Now())
		return
	}
	r.addSample(series, start, time.Time{})
	r.addError(series, err)
}

func (r *recorder) addError(series string, err error) {
	failure, cause := bench.CallFailed, "other error"
	if errno, isErrno := errors.AsType[unix.Errno](err); isErrno {
		cause = unix.ErrnoName(errno)
	} else if errors.Is(err, errTimedOut) {
		failure, cause = bench.TimedOut, errTimedOut.Error()
	}
	r.Errors.AddFailure(failure, "%s on %s: %v", series, r.name, err)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ErrorCounts[series+": "+cause]++
}

func (r *recorder) addWrongAnswer(failure bench.Failure, format string, arguments ...any) {
	r.WrongAnswers.AddFailure(failure, "on %s, %s", r.name, fmt.Sprintf(format, arguments...))
}

// mergeRecords adds the records of another process, whose samples count from the same origin.
func (r *recorder) mergeRecords(other records) {
	r.Errors.Merge(cmp.Or(other.Errors, &bench.Recorder{}))
	r.WrongAnswers.Merge(cmp.Or(other.WrongAnswers, &bench.Recorder{}))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for series, samples := range other.Samples {
		r.Samples[series] = append(r.Samples[series], samples...)
	}
	for cause, count := range other.ErrorCounts {
		r.ErrorCounts[cause] += count
	}
}

// copyRecords returns the records so far. Calls that have timed out may continue to add wrong answers.
func (r *recorder) copyRecords() records {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	copied := records{map[string][]sample{}, maps.Clone(r.ErrorCounts), &bench.Recorder{}, &bench.Recorder{}}
	for series, samples := range r.Samples {
		copied.Samples[series] = slices.Clone(samples)
	}
	copied.Errors.Merge(r.Errors)
	copied.WrongAnswers.Merge(r.WrongAnswers)
	return copied
}
