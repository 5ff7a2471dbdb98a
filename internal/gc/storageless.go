package gc

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/retention"
)

// A peer without storage has only caches, so it needs no mark and never starts a cycle: it empties them for each demand.
// It reads the demand at its start, after a pause, when a purge tells it to, and every demandPollInterval.
const (
	applyPurgesTopic = "gc.ApplyPurges"

	// A purge passes over a peer that is silent for overlay.LeafTimeout, so a shorter pause misses none.
	minPauseDuration  = overlay.LeafTimeout * 2 / 3
	heartbeatInterval = minPauseDuration / 4
	// catchUpTimeout limits how long reads wait for the check that follows a start or a pause.
	catchUpTimeout = 3 * time.Second
)

// cacheEraser is the eraser of a peer without storage.
type cacheEraser struct {
	*eraser
	// clearedRevision is that of the last demand for which the caches were emptied before the holders had swept. runLock guards it.
	clearedRevision id.CommitIndex
	// hasMounts is set once ForgetPurged reaches the mounts that this process has resumed.
	hasMounts atomic.Bool

	heartbeatTime atomic.Int64 // in Unix nanoseconds, which also advance during a suspend; zero until the first check
	catchUps      singleflight.Group
	retrySignal   goroutine.Signal
}

func newCacheEraser(e *eraser) *cacheEraser {
	c := &cacheEraser{eraser: e, retrySignal: goroutine.NewSignal()}
	e.fence.SetReadBarrier(c.waitUntilCurrent)
	e.config.Overlay.HandleMulticast(applyPurgesTopic, func(ctx context.Context, _ []byte) []byte {
		if c.applyPurges(ctx) != nil {
			return nil
		}
		return []byte{1}
	})
	return c
}

// applyPurges empties the caches unless this peer has fulfilled the demand. The holders' blocks pass the raised fence only
// once they have swept, so until then the fence stays as it is, and the demand unfulfilled.
func (c *cacheEraser) applyPurges(ctx context.Context) error {
	select {
	case c.runLock <- struct{}{}:
		defer func() { <-c.runLock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	readContext, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	records, err := c.config.Ring.ReadRecords(readContext, []string{erasureKey, sweptKey})
	if err != nil {
		return err
	}
	token, err := decodeDemand(records[0])
	revision, isSwept := records[0].Revision, records[1].Revision >= records[0].Revision
	if err != nil || revision == c.erasedRevision || revision == c.clearedRevision && !isSwept {
		return err
	}
	c.config.Ring.ObserveCommit(revision)
	if isSwept {
		c.fence.SetRequiredToken(token)
	} else if c.fence.GetRequiredToken() > token { // The ring was restored from a backup.
		c.setFence(0)
	}
	hasMounts := c.hasMounts.Load()
	// A drained peer's store may still have the bytes of deleted blocks.
	err = errors.Join(c.config.Blocks.ClearCache(ctx), c.config.ForgetPurged(ctx), c.config.Store.EraseDeleted(ctx, false), c.config.Archive.EraseDeletedFragments(ctx, false))
	if err != nil || !hasMounts {
		return err
	}
	if c.clearedRevision = revision; !isSwept {
		return nil
	}
	c.fence.SetToken(token)
	return c.recordErased(revision, token)
}

func (c *cacheEraser) wasPaused() bool {
	return time.Duration(time.Now().UnixNano()-c.heartbeatTime.Load()).Abs() >= minPauseDuration
}

// waitUntilCurrent is the fence's read barrier. A peer that starts without the ring empties its cache instead. One that was
// only paused keeps it, as one that is cut off does, because the cause may be overload.
func (c *cacheEraser) waitUntilCurrent(ctx context.Context) {
	if !c.wasPaused() {
		return
	}
	select {
	case <-ctx.Done():
	case <-c.catchUps.DoChan("", func() (any, error) {
		if !c.wasPaused() {
			return nil, nil
		}
		// ForgetPurged can wait for a read of the mount that waits here, so the timeout does not rely on its return.
		results := make(chan error, 1)
		ctx, cancel := context.WithTimeout(c.lifetime, catchUpTimeout)
		defer cancel()
		go func() { results <- c.applyPurges(ctx) }()
		var err error
		select {
		case err = <-results:
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			if c.retrySignal.Notify(); c.heartbeatTime.Load() == 0 {
				err = c.config.Blocks.ClearCache(c.lifetime)
			}
		}
		c.heartbeatTime.Store(time.Now().UnixNano())
		return nil, err
	}):
	}
}

func (c *cacheEraser) runHeartbeats() {
	for goroutine.Sleep(c.lifetime, heartbeatInterval) {
		c.waitUntilCurrent(c.lifetime)
		c.heartbeatTime.Store(time.Now().UnixNano())
	}
}

func (c *cacheEraser) runPolls() {
	for c.retrySignal.WaitWithTimeout(c.lifetime, goroutine.AddJitter(demandPollInterval)) {
		if c.applyPurges(c.lifetime) != nil && goroutine.Sleep(c.lifetime, goroutine.AddJitter(time.Second)) {
			c.retrySignal.Notify()
		}
	}
}

// skipEpochHolds records none, because the record of a peer that has vanished would delay purges. A cycle asks the running
// peers for their uploads.
func (c *cacheEraser) skipEpochHolds() {
	for holds := c.config.Blocks.GetEpochHolds(); holds.Changed.Wait(c.lifetime); {
		_, _, markRecorded := holds.GetLowestEpoch()
		markRecorded(c.config.Ring.GetEpoch())
	}
}

func (c *cacheEraser) start() {
	c.waitUntilCurrent(c.lifetime)
	c.background.Go(c.runHeartbeats)
	c.background.Go(c.runPolls)
	c.background.Go(c.skipEpochHolds)
}

// ApplyPurgesToMounts completes the start of a peer without storage, once its mounts are open. The kernel keeps the pages
// of those that it has resumed.
func (c *Collector) ApplyPurgesToMounts(ctx context.Context) {
	c.cacheEraser.hasMounts.Store(true)
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	if c.cacheEraser.applyPurges(ctx) != nil {
		c.cacheEraser.retrySignal.Notify()
	}
}
