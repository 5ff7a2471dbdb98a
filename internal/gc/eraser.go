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
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	demandPollInterval = 10 * time.Second
	// failedErasureDelay follows a failed cycle before a peer starts one for its erasure.
	failedErasureDelay = 30 * time.Second
	// erasureStallTimeout is how long a purge waits for a peer that makes no progress.
	erasureStallTimeout = time.Minute

	// The erasure file has the format version, and the revision and token of the last demand that this peer has fulfilled.
	// A file of an earlier release ends before the token.
	erasureFileFormat = "PUMALOER 1 %d\n%d\n"
)

// eraser is a peer's side of an erasure.
type eraser struct {
	*Collector
	fence *purgefence.Fence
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
	token     purgefence.Token
	isStarted bool
	done      chan struct{}
	err       error // valid once done is closed
}

func newEraser(c *Collector) *eraser {
	e := &eraser{Collector: c, fence: c.config.Blocks.GetFence(), runLock: make(chan struct{}, 1)}
	data, err := atomicfile.ReadFile(c.config.FS, e.getFilePath())
	if err == nil {
		var token purgefence.Token
		_, _ = fmt.Sscanf(string(data), erasureFileFormat, &e.erasedRevision, &token) // After damage, the peer erases again.
		e.setFence(token)
	}
	e.isNew = errors.Is(err, fs.ErrNotExist) && c.config.HasNoData
	return e
}

func (e *eraser) getFilePath() string { return e.config.MarkPath + ".erased" }

// setFence is for a peer that has no garbage of the purge.
func (e *eraser) setFence(token purgefence.Token) {
	e.fence.SetRequiredToken(token)
	e.fence.SetToken(token)
}

func (e *eraser) recordErased(revision id.CommitIndex, token purgefence.Token) error {
	if err := atomicfile.ReplaceFile(e.config.FS, e.getFilePath(), fmt.Appendf(nil, erasureFileFormat, revision, token)); err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.erasedRevision, e.isNew = revision, false
	return nil
}

// finishSweep deletes the garbage among the fragments and in the cache, and prepares the job that the coordinator then
// starts. fenceToken is the token that this peer required when it subscribed.
func (e *eraser) finishSweep(ctx context.Context, request *gcpb.SweepRequest, mark *gcpb.Mark, fenceToken purgefence.Token,
) (needsNextCycle bool, err error) {
	token := purgefence.Token(request.PurgeToken) // zero from a coordinator of an earlier release
	// A file that is opened after the purge has returned must not count as opened before it.
	e.config.Ring.ObserveCommit(id.CommitIndex(request.ErasureRevision))
	if err := e.config.Archive.DeleteFragments(func(entry blockstore.Entry) bool { return e.isGarbage(mark, entry) }); err != nil {
		return false, err
	}
	if fenceToken != token {
		if hasUncovered, err := e.hasUncoveredEntry(mark, token); err != nil || hasUncovered {
			return hasUncovered, err
		}
	}
	if token != 0 && token != e.fence.GetToken() {
		if err := e.config.Blocks.ClearCache(ctx); err != nil {
			return false, err
		}
		e.fence.SetToken(token)
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.job = &erasureJob{session: request.Session, revision: id.CommitIndex(request.ErasureRevision), token: token, done: make(chan struct{})}
	return false, nil
}

// hasUncoveredEntry reports whether this peer has a block or fragment from before a purge in a bucket that mark does not cover.
func (e *eraser) hasUncoveredEntry(mark *gcpb.Mark, purge purgefence.Token) (hasUncovered bool, err error) {
	checkEntry := func(entry blockstore.Entry) {
		isCovered, _ := e.findInMark(mark, entry.Hash)
		hasUncovered = hasUncovered || !isCovered && uint32(entry.Epoch) < uint32(purge)
	}
	for entry := range e.config.Store.All() {
		checkEntry(entry)
	}
	err = e.config.Archive.VisitFragments(checkEntry)
	return hasUncovered, err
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
	return &gcpb.Empty{}, e.waitForJob(ctx, job) // The job of a later cycle covers this one's.
}

// waitForJob fails once no segment has been rewritten for erasureStallTimeout, as on a failed or full disk. The job continues.
func (e *eraser) waitForJob(ctx context.Context, job *erasureJob) error {
	countSegments := func() uint64 { return e.config.Store.CountRemovedSegments() + e.config.Archive.CountRemovedSegments() }
	for {
		previousCount := countSegments()
		select {
		case <-job.done:
			return job.err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(erasureStallTimeout):
		}
		if countSegments() == previousCount {
			return errkind.Unavailable.Errorf("the erasure has rewritten no segment for %s, and continues in the background", erasureStallTimeout)
		}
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
	isRepeated := e.erasedRevision == job.revision
	e.mu.Unlock()
	clearCaches := func() error {
		if isRepeated {
			return nil
		}
		return errors.Join(e.config.Blocks.ClearCache(ctx), e.config.ForgetPurged(ctx))
	}
	_ = clearCaches() // The second call reports a failure, and drops what readers have decoded from slower peers' blocks.
	err := errors.Join(e.config.Store.EraseDeleted(ctx, isRepeated), e.config.Archive.EraseDeletedFragments(ctx, isRepeated), clearCaches())
	if err != nil {
		return err
	}
	return e.recordErased(job.revision, job.token)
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
	requiredToken := e.fence.GetRequiredToken()
	records, err := e.config.Ring.ReadRecords(ctx, []string{erasureKey, pointer.RetentionHoldKey, sweptKey})
	if err != nil {
		return false, false, err
	}
	token, err := decodeDemand(records[0])
	if err != nil {
		return false, false, err
	}
	revision, isHeld := records[0].Revision, records[1].Revision != 0
	e.mu.Lock()
	isErased, isNew, isRunning := revision == e.erasedRevision, e.isNew, e.job.isRunningFor(revision)
	e.mu.Unlock()
	switch {
	case requiredToken > token: // The ring was restored from a backup.
		e.setFence(0)
	case isNew && records[2].Revision >= revision: // Before that sweep, no peer has the token to pass this peer's fence.
		if isErased, err = e.skipEarlierPurges(ctx, revision, token); err != nil {
			return false, false, err
		}
	case isErased && requiredToken < token && e.fence.GetRequiredToken() == requiredToken: // An earlier release has erased.
		e.setFence(token)
	}
	return revision != 0 && !isErased && !isRunning, isHeld, nil
}

// skipEarlierPurges fulfills the demand for a new peer, unless it has already received data from before the purge.
func (e *eraser) skipEarlierPurges(ctx context.Context, revision id.CommitIndex, token purgefence.Token) (isErased bool, err error) {
	if revision == 0 {
		return true, e.recordErased(0, 0)
	}
	e.fence.SetRequiredToken(token)
	if hasOldEntry, err := e.hasUncoveredEntry(nil, token); err != nil || hasOldEntry {
		return false, err
	}
	if err := e.config.Blocks.ClearCache(ctx); err != nil {
		return false, err
	}
	e.fence.SetToken(token)
	return true, e.recordErased(revision, token)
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
