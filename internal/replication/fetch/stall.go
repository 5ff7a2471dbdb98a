package fetch

import (
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/taskstats"
)

const (
	// A fetch is stalled once its requests have made no progress, and no other fetch of its group has finished, for stallDelay.
	// The archive is then asked, after another holder.
	stallDelay        = time.Second
	stallPollInterval = 250 * time.Millisecond

	// readTimeout is how long a stalled read is retried. For a block that has no source left, it counts from the start of
	// the outage, so a file's blocks and the kernel's repetition of a failed read do not each wait for it.
	readTimeout = 8 * time.Second
	// maxCongestionDelay limits how long slow answers to other requests postpone a group's stall.
	maxCongestionDelay = 15 * time.Second
	// reconstructionTimeout is shorter than the archive's own, which shows whether the archive has given up by itself.
	reconstructionTimeout = 4 * time.Second
)

// fetchGroup is fetches that start together.
type fetchGroup struct {
	client    *Client
	fetches   []*fetch
	startTime time.Duration
	cancel    context.CancelFunc

	reconstructLock    *semaphore.Weighted
	reconstructEndTime time.Time
	// isArchiveExhausted is set if the last reconstruction had every answer that it could get.
	isArchiveExhausted atomic.Bool
	// hasAskedMergedArchive is set if the last reconstruction began after overlayMergeTime, and included every fetch.
	hasAskedMergedArchive atomic.Bool
	// hasSearchedCaches is set once the first search of searchPastSilentPeers and its requests have ended.
	hasSearchedCaches atomic.Bool
}

// reconstructBlocks finishes those of fetches whose blocks the archive has, unless it was asked just now, or isSpeculative
// is set and the budget is exhausted. The caller holds reconstructLock, which it releases.
func (g *fetchGroup) reconstructBlocks(ctx context.Context, fetches []*fetch, isSpeculative bool) {
	defer g.reconstructLock.Release(1)
	retryDelay := stallDelay
	if g.isArchiveExhausted.Load() {
		retryDelay = readTimeout / 2 // each attempt downloads all remaining fragments again
	}
	if len(fetches) == 0 || time.Since(g.reconstructEndTime) < retryDelay || isSpeculative && !g.client.archiveBudget.TryRetry() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, reconstructionTimeout)
	defer cancel()
	isMerged := g.client.Peers.GetUptime() >= overlayMergeTime
	blocks, tokens := g.client.Reconstruct(ctx, listHashes(fetches))
	for index, data := range blocks {
		if data != nil {
			g.client.extendOutage(g.client.Peers.GetUptime())
			g.client.finishFromPeers(fetches[index], taskstats.Source{Kind: taskstats.KindArchive}, blockslice.NewWhole(data), tokens[index])
		}
	}
	g.reconstructEndTime = time.Now()
	// The result says nothing of a fetch that was left out.
	isConclusive := isMerged && len(selectUnfinished(g.fetches)) == len(selectUnfinished(fetches))
	g.isArchiveExhausted.Store(isConclusive && ctx.Err() == nil)
	g.hasAskedMergedArchive.Store(isConclusive)
}

// selectWithoutHolder returns those of fetches for which no holder that may have the block has answered within stallDelay.
func (c *Client) selectWithoutHolder(fetches []*fetch, now time.Duration) []*fetch {
	return sliceutil.Filter(fetches, func(f *fetch) bool {
		return !slices.ContainsFunc(c.listResponsiveHolders(c.Layout.GetBucket(f.Hash), now), func(holder *peers.Peer) bool { return !f.isDeniedBy(holder) })
	})
}

// listResponsiveHolders returns the cached holders of b that have answered within stallDelay.
func (c *Client) listResponsiveHolders(b bucket.Number, now time.Duration) (holders []*peers.Peer) {
	for _, holder := range c.Locator.GetLocations(b) {
		if c.Peers.HasAnsweredSince(holder.Peer, now-stallDelay) {
			holders = append(holders, holder.Peer)
		}
	}
	return holders
}

// selectWithoutProgress returns the unfinished fetches whose requests have made no progress within stallDelay.
func selectWithoutProgress(fetches []*fetch, now time.Duration) []*fetch {
	return sliceutil.Filter(selectUnfinished(fetches), func(f *fetch) bool { return f.updateProgressTime() <= max(now-stallDelay, 0) })
}

// isOnlyLate reports whether the stall of f is shorter than the transport's timeout, and f waits for a lookup or for a holder
// that is not known to be down.
func (c *Client) isOnlyLate(f *fetch, now, groupProgressTime time.Duration) bool {
	return now-max(groupProgressTime, f.updateProgressTime()) < rpc.SilenceTimeout &&
		(c.Locator.GetLocations(c.Layout.GetBucket(f.Hash)) == nil || c.hasPossibleHolder(f))
}

// hasPossibleHolder reports whether a cached holder of f is not down, and has not denied its block.
func (c *Client) hasPossibleHolder(f *fetch) bool {
	return slices.ContainsFunc(c.Locator.GetLocations(c.Layout.GetBucket(f.Hash)), func(holder locator.Location) bool {
		return !c.Peers.IsDown(holder.Peer) && !f.isDeniedBy(holder.Peer)
	})
}

// monitorStall runs beside the requests of a group that is late. It asks the archive and the holders that the outage's
// surveys find, fails the reads that time out, and cancels the requests once every fetch has a result.
func (g *fetchGroup) monitorStall(ctx context.Context) {
	c := g.client
	progressTime, previousCount, asked, isSearching := g.startTime, len(g.fetches), map[*fetch][]*peers.Peer{}, false
	for {
		now, fetches := c.Peers.GetUptime(), selectUnfinished(g.fetches)
		if len(fetches) == 0 {
			g.cancel()
			return
		}
		if len(fetches) < previousCount {
			progressTime = now
		}
		// An answer that was slow, and yet ahead of its hedges, shows that the links are congested. More requests would only add to that.
		progressTime = max(progressTime, min(time.Duration(c.slowAnswerTime.Load()), g.startTime+maxCongestionDelay))
		stalled := sliceutil.Filter(selectWithoutProgress(fetches, now), func(f *fetch) bool { return f.pendingHedgeCount.Load() == 0 })
		if len(stalled) > 0 && (now-progressTime >= stallDelay || g.isArchiveExhausted.Load() && c.outage.hasTimedOut(now)) {
			if g.reconstructLock.TryAcquire(1) {
				go g.reconstructBlocks(ctx, stalled, !slices.ContainsFunc(stalled, func(f *fetch) bool { return !c.isOnlyLate(f, now, progressTime) }))
			}
			// These may be waiting for the lookup of another bucket, whose roots are dead.
			c.askHolders(ctx, sliceutil.Filter(stalled, (*fetch).isIdle), asked, func(b bucket.Number) []*peers.Peer { return c.listResponsiveHolders(b, now) })
			if withoutHolder := c.selectWithoutHolder(stalled, now); len(withoutHolder) > 0 {
				c.extendOutage(max(g.startTime, now-stallDelay))
				c.askHolders(ctx, withoutHolder, asked, c.outage.getHolders)
				if !isSearching {
					isSearching = true
					go g.searchPastSilentPeers(ctx)
				}
			}
		}
		previousCount = len(fetches)
		for _, f := range fetches {
			if g.hasTimedOut(f, now, progressTime) {
				c.failAtTimeout(f)
				previousCount--
			}
		}
		if previousCount > 0 && !goroutine.Sleep(ctx, stallPollInterval) {
			return
		}
	}
}

// hasTimedOut reports whether f must fail. One whose first search still waits for the budget does not.
func (g *fetchGroup) hasTimedOut(f *fetch, now, groupProgressTime time.Duration) bool {
	if f.isScan || f.hasLiveRequest(now) || f.hasQueuedSearch.Load() && !f.hasEndedSearch.Load() {
		return false
	}
	ownProgressTime := f.updateProgressTime()
	return now-max(groupProgressTime, ownProgressTime) >= readTimeout || now-ownProgressTime >= stallDelay && g.hasNoSourceLeft(f, now)
}

// hasNoSourceLeft reports whether the outage has lasted for readTimeout, the archive and a search of the caches
// have not found the block, and every holder lacks it or, if no survey has reached it either, is down.
func (g *fetchGroup) hasNoSourceLeft(f *fetch, now time.Duration) bool {
	c, b := g.client, g.client.Layout.GetBucket(f.Hash)
	return c.outage.hasTimedOut(now) && !f.mayBeLost() && g.isArchiveExhausted.Load() && g.hasSearchedCaches.Load() &&
		!slices.ContainsFunc(c.outage.getHolders(b), func(holder *peers.Peer) bool { return !f.isDeniedBy(holder) }) &&
		!c.hasPossibleHolder(f)
}

// searchPastSilentPeers finds the blocks in other peers' caches while the fetches still wait for a lookup, or for holders
// that are silent.
func (g *fetchGroup) searchPastSilentPeers(ctx context.Context) {
	c := g.client
	for timeout := firstSurveyTimeout; timeout <= maximumSurveyTimeout && ctx.Err() == nil; timeout *= 2 {
		now := c.Peers.GetUptime()
		for batch := range slices.Chunk(c.selectWithoutHolder(selectWithoutProgress(g.fetches, now), now), replicationpb.MaxHashesPerRequest) {
			s := c.searchBlocks(ctx, batch, timeout)
			if s == nil {
				break
			}
			locations, bySource := s.locations, map[*peers.Peer][]*fetch{}
			for _, f := range selectUnfinished(batch) {
				if index := slices.IndexFunc(locations[f.Hash], func(found locator.Location) bool { return f.isUntried(found.Peer) && !c.Peers.IsDown(found.Peer) }); index >= 0 {
					source := locations[f.Hash][index].Peer
					bySource[source] = append(bySource[source], f)
				}
			}
			c.requestFromSources(ctx, bySource)
		}
		g.hasSearchedCaches.Store(true)
	}
}

// askHolders starts a request for each of fetches to one more of the holders that listHolders returns, and adds it to asked.
func (c *Client) askHolders(ctx context.Context, fetches []*fetch, asked map[*fetch][]*peers.Peer, listHolders func(bucket.Number) []*peers.Peer) {
	bySource := map[*peers.Peer][]*fetch{}
	for _, f := range fetches {
		holders := listHolders(c.Layout.GetBucket(f.Hash))
		if index := slices.IndexFunc(holders, func(holder *peers.Peer) bool { return f.isUntried(holder) && !slices.Contains(asked[f], holder) }); index >= 0 {
			asked[f], bySource[holders[index]] = append(asked[f], holders[index]), append(bySource[holders[index]], f)
		}
	}
	go c.requestFromSources(ctx, bySource)
}

func (c *Client) requestFromSources(ctx context.Context, bySource map[*peers.Peer][]*fetch) {
	goroutine.RunInParallel(slices.Collect(maps.Keys(bySource)), func(source *peers.Peer) {
		for remaining := range slices.Chunk(bySource[source], maxHashesPerFetch) {
			for len(remaining) > 0 {
				remaining, _ = c.requestBlocks(ctx, fetchTarget{source, replicationpb.ModeServe}, remaining) // the other attempts continue
			}
		}
	})
}
