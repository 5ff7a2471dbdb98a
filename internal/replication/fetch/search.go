package fetch

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

const (
	searchTimeout = 5 * time.Second

	// scanTimeout is how long a scan is retried while the holders of its block do not answer.
	scanTimeout     = 10 * time.Second
	fetchRetryDelay = 100 * time.Millisecond

	// overlayMergeTime is the uptime before which a miss in the archive proves nothing. Peers that start together may form
	// several overlays, which hide a block's fragments until they have merged, even after every peer has answered a search.
	overlayMergeTime = 5 * time.Second
)

// fetchFromPeers finishes each of fetches that no holder declines. A miss at the holders proves nothing, so it then asks
// the archive and every peer.
func (c *Client) fetchFromPeers(ctx context.Context, fetches []*fetch) {
	var withHolder, withoutHolder []*fetch
	for _, f := range fetches {
		locations := c.Locator.GetLocations(c.Layout.GetBucket(f.Hash))
		if locations == nil || slices.ContainsFunc(locations, func(holder locator.Location) bool { return !c.Peers.IsDown(holder.Peer) }) {
			withHolder = append(withHolder, f)
		} else {
			withoutHolder = append(withoutHolder, f)
			c.Locator.MarkStale(c.Layout.GetBucket(f.Hash))
		}
	}
	if len(withoutHolder) == 0 {
		c.runFetchGroup(ctx, withHolder, false)
		return
	}
	var running sync.WaitGroup
	running.Go(func() { c.runFetchGroup(ctx, withHolder, false) })
	c.runFetchGroup(ctx, withoutHolder, true)
	running.Wait()
}

// runFetchGroup asks the archive first if areHoldersDown.
func (c *Client) runFetchGroup(ctx context.Context, fetches []*fetch, areHoldersDown bool) {
	if len(fetches) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group := &fetchGroup{client: c, fetches: fetches, startTime: c.Peers.GetUptime(), cancel: cancel, reconstructLock: semaphore.NewWeighted(1)}
	c.archiveBudget.RecordRequests(1)
	stallTimer := time.AfterFunc(stallDelay, func() { group.monitorStall(ctx) })
	defer stallTimer.Stop()
	if areHoldersDown && group.reconstructLock.TryAcquire(1) {
		if group.reconstructBlocks(ctx, selectUnfinished(fetches), false); c.outage.hasTimedOut(c.Peers.GetUptime()) && stallTimer.Stop() {
			stallTimer.Reset(0)
		}
	}
	c.fetchFromHolders(ctx, selectUnfinished(fetches))
	for len(selectUnfinished(fetches)) > 0 && c.Lifetime.Err() == nil && group.reconstructLock.Acquire(ctx, 1) == nil {
		group.reconstructBlocks(ctx, selectUnfinished(fetches), false)
		searches := c.fetchByMulticast(ctx, selectUnfinished(fetches))
		// A block that was handed over during the multicast may have evaded it, and is now at the members.
		c.fetchFromHolders(ctx, selectUnfinished(fetches))
		if ctx.Err() != nil {
			break
		}
		elapsed := c.Peers.GetUptime() - group.startTime
		for _, f := range selectUnfinished(fetches) {
			if err := f.endRound(searches[f]); err != nil && group.hasAskedMergedArchive.Load() {
				c.failFetch(f, err)
			} else if f.isScan && elapsed >= scanTimeout {
				c.failAtTimeout(f)
			}
		}
		if len(selectUnfinished(fetches)) > 0 {
			goroutine.Sleep(ctx, goroutine.AddJitter(fetchRetryDelay+elapsed/4))
		}
	}
	for _, f := range selectUnfinished(fetches) {
		c.failFetch(f, errLoadAbandoned)
	}
}

// endRound returns the result of f if the round has shown that its block is absent. If some holder did not answer, the
// last copy may be on a peer that the overlay has yet to find again after a partition, so that result waits for the
// timeout.
func (f *fetch) endRound(s *search) error {
	err := f.newAbsenceError()
	if errkind.Of(err) == errkind.NotFound && !f.isScan {
		err = cmp.Or(f.checkAbsence(s), err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.absenceError = err; f.failureCount > 0 {
		return nil
	}
	return err
}

// failAtTimeout finishes f with the result of its last complete round.
func (c *Client) failAtTimeout(f *fetch) {
	f.mu.Lock()
	err := f.absenceError
	f.mu.Unlock()
	if err == nil {
		err = errkind.Unavailable.Errorf("block %s is on no reachable peer, and the holders of its bucket %d do not answer", f.Hash, c.Layout.GetBucket(f.Hash))
	}
	c.failFetch(f, err)
}

// newAbsenceError returns nil unless the holders of the round lack the block. In a recreated bucket, that is no proof that it
// does not exist, but a scan must continue past it.
func (f *fetch) newAbsenceError() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.isLocatedAtRoots || !f.isDeniedByMember || f.failureCount >= bucket.CopyCount {
		return nil
	}
	if f.isDeniedByContinuousMember || f.isScan {
		return errkind.NotFound.Errorf("block %s is on no reachable peer", f.Hash)
	}
	return errkind.Unavailable.Errorf("block %s is on no reachable peer, and all former holders of its bucket are absent", f.Hash)
}

// fetchByMulticast asks every peer for the blocks, and fetches them from those that have them. It returns the search of each
// fetch, unless ctx has ended.
func (c *Client) fetchByMulticast(ctx context.Context, fetches []*fetch) map[*fetch]*search {
	searches := map[*fetch]*search{}
	for batch := range slices.Chunk(fetches, replicationpb.MaxHashesPerRequest) {
		s := c.searchBlocks(ctx, batch, searchTimeout)
		if s == nil {
			return nil
		}
		for _, f := range batch {
			searches[f] = s
			c.recordLostHolders(f, s)
			f.startRound(s.locations[f.Hash], true)
		}
		c.fetchFromUntried(ctx, batch, 0)
	}
	return searches
}
