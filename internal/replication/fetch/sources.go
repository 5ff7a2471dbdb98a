package fetch

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	maxHashesPerFetch = 128

	// consolidationThreshold is the size from which a batch goes to as few holders as possible. Smaller batches are
	// mostly read-ahead of large blocks, which gains from using many.
	consolidationThreshold = 64
)

// fetch is one attempt to finish a load.
type fetch struct {
	*load
	mode          replicationpb.FetchMode // of its requests to holders
	isBackground  bool                    // no program was waiting at its start
	isDeclined    atomic.Bool             // the attempt has ended, and the scheduler has the load
	ignoresCaches bool                    // only a store or the archive can answer this scan

	fetchProgress
}

func newFetches(loads []*load, mode replicationpb.FetchMode, isBackground bool) []*fetch {
	return sliceutil.Map(loads, func(l *load) *fetch {
		if l.isScan {
			return &fetch{load: l, mode: replicationpb.ModeServe}
		}
		return &fetch{load: l, mode: mode, isBackground: isBackground}
	})
}

func selectUnfinished(fetches []*fetch) []*fetch {
	return sliceutil.Filter(fetches, func(f *fetch) bool { return !f.isFinished.Load() && !f.isDeclined.Load() })
}

func listHashes(fetches []*fetch) []id.Hash {
	return sliceutil.Map(fetches, func(f *fetch) id.Hash { return f.Hash })
}

// fetchProgress is what a fetch has tried in its current round.
type fetchProgress struct {
	// pendingHedgeCount counts its first and second requests whose hedge has not started.
	pendingHedgeCount atomic.Int32
	// hasQueuedSearch and hasEndedSearch are set by its first search of every peer.
	hasQueuedSearch, hasEndedSearch atomic.Bool

	mu               sync.Mutex
	locations        []locator.Location // the peers that may have the block
	isLocatedAtRoots bool
	tried            []*peers.Peer
	failureCount     int  // holders that gave no answer
	isDeniedByMember bool // a complete member lacks the block

	isDeniedByContinuousMember bool

	// wasDeniedByContinuousMember is isDeniedByContinuousMember for any round.
	wasDeniedByContinuousMember bool

	deniedBy     []*peers.Peer // the holders that have lacked the block, in any round
	requests     []sentRequest // of any round, oldest first
	progressTime time.Duration // see updateProgressTime
	absenceError error         // not nil if the last complete round found the block absent
}

// startRound forgets earlier attempts.
func (p *fetchProgress) startRound(locations []locator.Location, isLocatedAtRoots bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.locations, p.isLocatedAtRoots, p.tried, p.failureCount = locations, isLocatedAtRoots, nil, 0
	p.isDeniedByMember, p.isDeniedByContinuousMember = false, false
}

func (p *fetchProgress) isUntried(holder *peers.Peer) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return !slices.Contains(p.tried, holder)
}

func (p *fetchProgress) isDeniedBy(holder *peers.Peer) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Contains(p.deniedBy, holder)
}

func (p *fetchProgress) recordDenial(holder *peers.Peer, result *replicationpb.FetchResult) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !slices.Contains(p.deniedBy, holder) {
		p.deniedBy = append(p.deniedBy, holder)
	}
	p.isDeniedByMember = p.isDeniedByMember || result.IsBucketComplete
	p.isDeniedByContinuousMember = p.isDeniedByContinuousMember || result.IsBucketComplete && !result.IsBucketRecreated
	p.wasDeniedByContinuousMember = p.wasDeniedByContinuousMember || p.isDeniedByContinuousMember
}

// mayBeLost reports whether the fetch can end with errkind.NotFound, unless it is cut short.
func (p *fetchProgress) mayBeLost() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.wasDeniedByContinuousMember && p.failureCount == 0
}

type fetchTarget struct {
	source *peers.Peer // nil for blocks that have no untried location
	mode   replicationpb.FetchMode
}

// fetchBatch is the blocks of one request.
type fetchBatch struct {
	fetchTarget
	fetches []*fetch
}

// fetchFromHolders asks the cached holders, and then those that the roots know. It leaves the fetches that it cannot
// satisfy unfinished.
func (c *Client) fetchFromHolders(ctx context.Context, fetches []*fetch) {
	unlocated := sliceutil.Filter(fetches, func(f *fetch) bool { return c.Locator.GetLocations(c.Layout.GetBucket(f.Hash)) == nil })
	if len(unlocated) > 0 {
		// After a failure the blocks have no location, so the roots are asked next.
		_, _ = c.Locator.Locate(ctx, c.Layout.ListDistinctBuckets(listHashes(unlocated)))
		defer c.Locator.RecordMisses(len(unlocated))
	}
	for _, f := range fetches {
		f.startRound(c.Locator.GetLocations(c.Layout.GetBucket(f.Hash)), false)
	}
	c.fetchFromUntried(ctx, fetches, 0)
}

// fetchFromUntried tries the remaining locations of fetches. hedgeCount earlier requests for them are in flight.
func (c *Client) fetchFromUntried(ctx context.Context, fetches []*fetch, hedgeCount int) {
	if len(fetches) == 0 || ctx.Err() != nil {
		return
	}
	goroutine.RunInParallel(c.planBatches(fetches), func(batch *fetchBatch) {
		if batch.source == nil {
			c.fetchFromUntried(ctx, c.relocateFetches(ctx, batch.fetches), hedgeCount)
		} else {
			c.fetchWithHedge(ctx, batch, hedgeCount)
		}
	})
}

// planBatches chooses the next source of each fetch.
func (c *Client) planBatches(fetches []*fetch) []*fetchBatch {
	var batches []*fetchBatch
	openBatches := map[fetchTarget]*fetchBatch{}
	now := c.Peers.GetUptime()
	for _, f := range fetches {
		source := f.takeNextHolder(c.isLost, func(holder locator.Location) (rank int) {
			openBatch := openBatches[fetchTarget{holder.Peer, f.mode}]
			isExtraRequest := len(fetches) >= consolidationThreshold && openBatch == nil && holder.Zone == c.Peers.Self.Zone
			for _, isWorse := range [...]bool{
				c.Peers.IsDown(holder.Peer),
				holder.ReadBackoff.IsActive(now),
				holder.Peer == c.Peers.Self, // The block was not here a moment ago.
				!holder.State.IsComplete(),
				holder.Zone != c.Peers.Self.Zone,
				isExtraRequest && holder.ReadLatency.Load() == 0 && holder.PendingReadCount.Load() == 0, // It needs a connection.
				isExtraRequest,
			} {
				if rank <<= 1; isWorse {
					rank++
				}
			}
			return rank*maxHolderCost + c.getHolderCost(holder.Peer, f, openBatch)
		})
		c.connectPastSlowHolder(f, source)
		target := fetchTarget{source, f.mode}
		batch := openBatches[target]
		if batch == nil || len(batch.fetches) == maxHashesPerFetch {
			batch = &fetchBatch{fetchTarget: target}
			openBatches[target], batches = batch, append(batches, batch)
		}
		batch.fetches = append(batch.fetches, f)
	}
	return batches
}

// takeNextHolder returns a random one of the untried locations with the lowest rank, or nil.
func (p *fetchProgress) takeNextHolder(isLost func(*peers.Peer) bool, getRank func(locator.Location) int) *peers.Peer {
	p.mu.Lock()
	defer p.mu.Unlock()
	var best *peers.Peer
	bestRank, tieCount := 0, 0
	for _, holder := range p.locations {
		if slices.Contains(p.tried, holder.Peer) || isLost(holder.Peer) {
			continue
		}
		if rank := getRank(holder); best == nil || rank < bestRank {
			best, bestRank, tieCount = holder.Peer, rank, 1
		} else if rank == bestRank {
			if tieCount++; rand.IntN(tieCount) == 0 {
				best = holder.Peer
			}
		}
	}
	if best != nil {
		p.tried = append(p.tried, best)
	}
	return best
}

// relocateFetches gives the roots' locations to those of fetches that have only used cached locations, and returns them.
func (c *Client) relocateFetches(ctx context.Context, fetches []*fetch) []*fetch {
	fetches = sliceutil.Filter(fetches, func(f *fetch) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return !f.isLocatedAtRoots
	})
	buckets := c.Layout.ListDistinctBuckets(listHashes(fetches))
	located, err := c.Locator.LocateAtRoots(ctx, buckets)
	if err != nil {
		return nil
	}
	for _, f := range fetches {
		index, _ := slices.BinarySearch(buckets, c.Layout.GetBucket(f.Hash))
		f.mu.Lock()
		f.locations, f.isLocatedAtRoots = located[index], true
		f.mu.Unlock()
	}
	return selectUnfinished(fetches)
}
