package archive

import (
	"bytes"
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/placement"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
)

const (
	minCensusInterval, maxCensusInterval = 500 * time.Millisecond, 15 * time.Second
	censusTimeout                        = 5 * time.Second
	// maxAnnouncementCount bounds the multicasts that follow each other because each census changed something.
	maxAnnouncementCount = 3
	recreationTimeout    = time.Minute
)

// coordinator takes the censuses while this peer has that role. A peer takes the role when it has heard no announcement
// for a random time, and gives it up when it hears a lower node ID or a newer plan. So peers of an earlier release, which
// do not answer, cannot block it. Two coordinators only cost time, because the newer of their plans replaces the other.
type coordinator struct {
	*peer
	holder   *holder
	interval time.Duration

	isLeading atomic.Bool
	// signal restarts the timeout after another peer's announcement, or after this peer has taken the role.
	signal goroutine.Signal

	// lock guards the fields below, and is held during a census.
	lock *semaphore.Weighted
	last *census // nil until this peer's first
	// lossTime is when a peer vanished or restarted, if no search for unreachable buckets has begun since.
	lossTime     time.Time
	isRecreating atomic.Bool
	mustRecreate atomic.Bool // the last search did not finish its work
}

func newCoordinator(p *peer, h *holder) *coordinator {
	c := &coordinator{peer: p, holder: h, signal: goroutine.NewSignal(), lock: semaphore.NewWeighted(1)}
	c.interval = min(max(min(p.Delay, p.RepairGracePeriod)/4, minCensusInterval), maxCensusInterval)
	p.Overlay.HandleMulticast(censusTopic, c.handleAnnouncement)
	return c
}

func (c *coordinator) handleAnnouncement(_ context.Context, payload []byte) []byte {
	var announcement archivepb.Announcement
	if announcement.UnmarshalVT(payload) != nil {
		return nil
	}
	hasNewerPlan := placement.DecodePlanID(announcement.PlanId).Compare(c.views.get().plan.ID) > 0
	if order := bytes.Compare(announcement.Coordinator, c.self.ID[:]); c.views.acceptAnnouncement(&announcement) && order != 0 {
		if order < 0 || hasNewerPlan {
			c.isLeading.Store(false)
		}
		if !c.isLeading.Load() {
			c.signal.Notify()
		}
	}
	if c.Store.GetDiskFailure() != nil {
		return nil // This peer counts as absent.
	}
	reply, _ := c.holder.describeSelf().MarshalVT() // cannot fail
	return reply
}

// getTimeout returns how long this peer waits before its next census.
func (c *coordinator) getTimeout() time.Duration {
	switch findings := c.views.get().findings; {
	case !c.isLeading.Load():
		// The census of a cluster with silent peers takes its whole timeout.
		return c.interval + censusTimeout + rand.N(c.interval+censusTimeout)
	case findings.GetDrainingGroups() != 0:
		return min(c.interval, time.Second)
	}
	return c.interval
}

func (c *coordinator) runCensuses() {
	for timeout := c.interval + rand.N(2*c.interval); ; timeout = c.getTimeout() {
		select {
		case <-c.lifetime.Done():
			return
		case <-c.signal:
		case <-time.After(timeout):
			if err := c.runCensus(c.lifetime, false); err != nil {
				c.Logger.Debug("the archive census failed", "error", err)
			}
		}
	}
}

// takeOver runs a census on this peer now.
func (c *coordinator) takeOver(ctx context.Context, acceptsLoss bool) error {
	defer c.signal.Notify()
	return c.runCensus(ctx, acceptsLoss)
}

// runCensus asks every peer, revises the plan, and announces the results.
func (c *coordinator) runCensus(ctx context.Context, acceptsLoss bool) error {
	if err := c.lock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.lock.Release(1)
	if !c.isLeading.Swap(true) {
		c.last = nil
	}
	current := c.views.get()
	announcement := &archivepb.Announcement{Coordinator: c.self.ID[:], PlanId: current.plan.ID.Encode(), Findings: current.findings}
	for range maxAnnouncementCount {
		taken, err := c.takeCensus(ctx, announcement)
		if err != nil {
			return err
		}
		if current = c.views.get(); taken.newestPlanID.Compare(current.plan.ID) > 0 {
			c.isLeading.Store(false)
			return errkind.Unavailable.Errorf("another peer has a newer archive plan, version %d; try again in a minute", taken.newestPlanID.Version)
		}
		if !c.isLeading.Load() && !acceptsLoss {
			return nil
		}
		plan, findings := taken.evaluate(current, c.last, acceptsLoss)
		c.scheduleRecreation(taken)
		c.last = taken
		announcement = &archivepb.Announcement{Coordinator: c.self.ID[:], PlanId: plan.ID.Encode(), Findings: findings}
		if plan != current.plan {
			c.Logger.Info("revised the archive plan", "version", plan.ID.Version, "width", plan.Code.Width, "peer_count", len(taken.peers))
		}
		if plan != current.plan || taken.hasOutdatedPeer {
			announcement.Plan = plan.Encode()
		}
		c.views.acceptAnnouncement(announcement)
		if announcement.Plan == nil && !hasNews(current.findings, findings) {
			break
		}
	}
	return nil
}

func (c *coordinator) takeCensus(ctx context.Context, announcement *archivepb.Announcement) (*census, error) {
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	payload, _ := announcement.MarshalVT() // cannot fail
	result, err := c.Overlay.Multicast(ctx, censusTopic, payload)
	if err != nil {
		return nil, err
	}
	taken := &census{peer: c.peer, time: time.Now(), reachedCount: result.ReachedCount, replies: map[overlay.ID]*archivepb.CensusReply{}}
	for _, reply := range result.Replies {
		taken.addReply(reply, placement.DecodePlanID(announcement.PlanId))
	}
	return taken, nil
}

// scheduleRecreation has the buckets without a member recreated, one grace period after a peer was lost. Their new
// members then restore them, which nobody else would.
func (c *coordinator) scheduleRecreation(taken *census) {
	if c.lossTime.IsZero() && (taken.hasLostPeer(c.last) || c.mustRecreate.Swap(false)) {
		c.lossTime = taken.time
	} else if taken.hasLostPeer(c.last) {
		c.mustRecreate.Store(true)
	}
	if c.lossTime.IsZero() || taken.time.Sub(c.lossTime) < c.RepairGracePeriod || !taken.hasReadableGroup || c.isRecreating.Swap(true) {
		return
	}
	c.lossTime = time.Time{}
	go func() {
		defer c.isRecreating.Store(false)
		ctx, cancel := context.WithTimeout(c.lifetime, recreationTimeout)
		defer cancel()
		if count, err := c.Replicas.RecreateUnreachableBuckets(ctx); count > 0 || err != nil {
			c.Logger.Warn("recreating unreachable buckets, to restore them from the archive", "bucket_count", count, "error", err)
			c.mustRecreate.Store(true)
		}
	}()
}
