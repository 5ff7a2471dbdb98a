package namespace

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
)

// ringProbeTimeout is how long a read that can do without the ring waits for it.
const ringProbeTimeout = time.Second

// newestTree is the current tree, or what is known of it.
type newestTree struct {
	load func(ctx context.Context, identities []id.Identity) ([]tree.Node, error)
	// current is nil without a ring majority. lastKnownIndex is then as in ringOutage.
	current        *tree.Snapshot
	lastKnownIndex id.CommitIndex
}

// ringOutage lets only the first read of an outage wait for the ring. A background probe keeps it up to date.
type ringOutage struct {
	isActive atomic.Bool
	// lastKnownIndex is that of the newest reachable member, and zero if none answers.
	lastKnownIndex atomic.Uint64
}

// readNewestTree runs read on the current tree, like tree.Read. Without a ring majority it runs read on the newest nodes
// that a reachable member or this peer knows.
func (n *Namespace) readNewestTree(ctx context.Context, read func(context.Context, newestTree) error) error {
	for {
		isOutage, index := n.outage.isActive.Load(), id.CommitIndex(n.outage.lastKnownIndex.Load())
		attemptCtx, cancel := goroutine.WithLazyTimeout(ctx, ringProbeTimeout)
		err := n.readNewestTreeOnce(attemptCtx, isOutage, index, read)
		isTimeout := attemptCtx.Err() != nil
		cancel()
		if err == nil || ctx.Err() != nil || !isTimeout && errkind.Of(err) != errkind.Unavailable {
			return err
		}
		n.detectOutage(ctx)
		if n.outage.isActive.Load() == isOutage && (!isOutage || id.CommitIndex(n.outage.lastKnownIndex.Load()) == index) {
			return n.readNewestTreeOnce(ctx, isOutage, index, read) // The ring is as it was, so the blocks were slow.
		}
	}
}

func (n *Namespace) readNewestTreeOnce(ctx context.Context, isOutage bool, index id.CommitIndex, read func(context.Context, newestTree) error) error {
	if !isOutage {
		return n.Tree.Read(ctx, func(snapshot *tree.Snapshot) error {
			return read(ctx, newestTree{load: snapshot.LoadMany, current: snapshot})
		})
	}
	return read(ctx, newestTree{lastKnownIndex: index, load: func(ctx context.Context, identities []id.Identity) ([]tree.Node, error) {
		return n.Tree.LoadNewestKnown(ctx, index, identities)
	}})
}

// detectOutage probes the ring. If it has no majority, the probes continue in the background until it has one.
func (n *Namespace) detectOutage(ctx context.Context) {
	if n.probeRing(ctx) || ctx.Err() != nil || n.outage.isActive.Swap(true) {
		return
	}
	n.background.Go(func() {
		defer n.outage.isActive.Store(false)
		for goroutine.Sleep(n.lifetime, outageRetryInterval) {
			if n.probeRing(n.lifetime) {
				return
			}
		}
	})
}

// probeRing reports whether the ring has a majority, and otherwise updates outage.lastKnownIndex.
func (n *Namespace) probeRing(ctx context.Context) (hasMajority bool) {
	majorityCtx, cancel := context.WithTimeout(ctx, ringProbeTimeout)
	defer cancel()
	if _, _, err := n.Tree.Ring.Read(majorityCtx, nil); err == nil {
		return true
	}
	memberCtx, cancel := context.WithTimeout(ctx, ringProbeTimeout)
	defer cancel()
	commit, err := n.Tree.Ring.GetLastKnown(memberCtx)
	if lagging, isLagging := errors.AsType[*pointer.LaggingError](err); isLagging {
		commit.Index = lagging.Index
	}
	if ctx.Err() == nil {
		n.outage.lastKnownIndex.Store(uint64(commit.Index))
	}
	return false
}
