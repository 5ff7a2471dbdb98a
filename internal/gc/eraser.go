package gc

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	demandPollInterval = 10 * time.Second
	// failedErasureDelay follows a failed cycle before a peer starts one for its erasure.
	failedErasureDelay = 30 * time.Second

	// The erasure file has the format version and the revision of the last demand that this peer has fulfilled.
	erasureFileFormat = "PUMALOER 1 %d\n"
)

// eraser is a peer's side of an erasure.
type eraser struct {
	*Collector
	// runLock is held while a job runs.
	runLock chan struct{}

	mu             sync.Mutex
	erasedRevision id.CommitIndex
	// isNew is set on a peer that had no data at its start, until it has read the demand.
	isNew bool
	job   *erasureJob // of the last erasing cycle in which this peer swept
}

type erasureJob struct {
	session   uint64
	revision  id.CommitIndex
	mark      *gcpb.Mark
	isStarted bool
	done      chan struct{}
	err       error // valid once done is closed
}

func newEraser(c *Collector) *eraser {
	e := &eraser{Collector: c, runLock: make(chan struct{}, 1)}
	data, err := atomicfile.ReadFile(c.config.FS, e.getFilePath())
	if err == nil {
		_, _ = fmt.Sscanf(string(data), erasureFileFormat, &e.erasedRevision) // After damage, the peer erases again.
	}
	e.isNew = errors.Is(err, fs.ErrNotExist) && c.config.HasNoData
	return e
}

func (e *eraser) getFilePath() string { return e.config.MarkPath + ".erased" }

func (e *eraser) recordErased(revision id.CommitIndex) error {
	if err := atomicfile.ReplaceFile(e.config.FS, e.getFilePath(), fmt.Appendf(nil, erasureFileFormat, revision)); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.erasedRevision, e.isNew = revision, false
	return nil
}

// prepareJob keeps the mark of an erasing cycle until its coordinator starts the job.
func (e *eraser) prepareJob(request *gcpb.SweepRequest, mark *gcpb.Mark) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.job = &erasureJob{session: request.Session, revision: id.CommitIndex(request.ErasureRevision), mark: mark, done: make(chan struct{})}
}

// handleErase starts the job, which then outlives the call.
func (e *eraser) handleErase(ctx context.Context, _ *rpc.Caller, request *gcpb.EraseRequest) (*gcpb.Empty, error) {
	e.mu.Lock()
	job := e.job
	if job != nil && job.session == request.Session && !job.isStarted && e.lifetime.Err() == nil {
		job.isStarted = true
		e.background.Go(func() {
			defer close(job.done)
			if job.err = e.runJob(e.lifetime, job); job.err != nil && e.lifetime.Err() == nil {
				e.config.Logger.Warn("erasing purged data failed and will be retried", "error", job.err)
			}
		})
	}
	isStarted := job != nil && job.isStarted
	e.mu.Unlock()
	if !isStarted {
		return nil, errkind.Expired.Errorf("erasure session %016x is unknown: the peer restarted, or another cycle began", request.Session)
	}
	if !request.Waits {
		return &gcpb.Empty{}, nil
	}
	select {
	case <-job.done: // The job of a later cycle covers this one's.
		return &gcpb.Empty{}, job.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// runJob rewrites only the newer segments, and keeps the caches, if this peer has fulfilled the demand before. The cycle
// is then for a peer that has returned, and may have passed purged blocks on.
func (e *eraser) runJob(ctx context.Context, job *erasureJob) error {
	select {
	case e.runLock <- struct{}{}:
		defer func() { <-e.runLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	e.mu.Lock()
	isRepeated, mark := e.erasedRevision == job.revision, job.mark
	job.mark = nil
	e.mu.Unlock()
	clearCaches := func() error {
		if isRepeated {
			return nil
		}
		return errors.Join(e.config.Blocks.ClearCache(ctx), e.config.ForgetPurged(ctx))
	}
	_ = clearCaches() // The second call reports a failure, and drops what readers have fetched from slower peers' caches.
	isGarbage := func(entry blockstore.Entry) bool { return e.isGarbage(mark, entry) }
	if err := errors.Join(e.config.Store.EraseDeleted(ctx, isRepeated), e.config.Archive.EraseFragments(ctx, isGarbage, isRepeated), clearCaches()); err != nil {
		return err
	}
	return e.recordErased(job.revision)
}

// runCatchUps starts an erasing cycle while this peer has not fulfilled the demand.
func (e *eraser) runCatchUps() {
	for delay := time.Duration(0); goroutine.Sleep(e.lifetime, delay); delay = goroutine.AddJitter(demandPollInterval) {
		isDue, isHeld, err := e.checkDemand(e.lifetime)
		if err != nil || !isDue || isHeld {
			continue
		}
		if err := retention.RunWithHold(e.lifetime, e.config.Ring, e.catchUp); err != nil && e.lifetime.Err() == nil {
			e.config.Logger.Warn("the collection for a missed purge failed and will be retried", "error", err)
		}
	}
}

// checkDemand reports whether this peer needs an erasing cycle, and whether some peer has the retention hold.
func (e *eraser) checkDemand(ctx context.Context) (isDue, isHeld bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	records, err := e.config.Ring.ReadRecords(ctx, []string{erasureKey, pointer.RetentionHoldKey})
	if err != nil {
		return false, false, err
	}
	e.mu.Lock()
	revision, isNew := records[0].Revision, e.isNew
	isDue = revision != 0 && revision != e.erasedRevision && !e.job.isRunningFor(revision)
	e.mu.Unlock()
	if isNew && records[1].Revision == 0 { // Under the hold, other peers may still have purged blocks to pass on.
		return false, false, e.recordErased(revision)
	}
	return isDue, records[1].Revision != 0, nil
}

// isRunningFor needs eraser.mu. j may be nil.
func (j *erasureJob) isRunningFor(revision id.CommitIndex) bool {
	if j == nil || !j.isStarted || j.revision != revision {
		return false
	}
	select {
	case <-j.done:
		return false
	default:
		return true
	}
}

// catchUp checks the demand again, because another peer's cycle may have run before hold was acquired. Cycles take at
// most half of the time, so the peers that return in one morning share a few.
func (e *eraser) catchUp(ctx context.Context, hold *retention.Hold) error {
	isDue, _, err := e.checkDemand(ctx)
	if err != nil || !isDue {
		return err
	}
	last, err := e.GetLastReport(ctx)
	if err != nil {
		return err
	}
	pause := time.Duration(last.GetDurationNanoseconds())
	if last.GetError() != "" {
		pause += failedErasureDelay
	}
	if hold.Start.Time.Before(time.Unix(0, last.GetStartUnixNano()+last.GetDurationNanoseconds()).Add(pause)) {
		return nil
	}
	_, err = e.Erase(ctx, hold, nil)
	return err
}
