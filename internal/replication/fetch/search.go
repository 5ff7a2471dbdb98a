package fetch

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

const (
	// searchesPerSecond limits the multicasts of one peer, each of which reaches every other.
	searchesPerSecond = 10
	searchTimeout     = 5 * time.Second

	// unavailableTimeout is how long a read is retried while the holders of its block do not answer.
	unavailableTimeout = 10 * time.Second
	fetchRetryDelay    = 100 * time.Millisecond
)

// fetchFromPeers finishes each of fetches. A miss at the holders proves nothing, so it then asks every peer.
func (c *Client) fetchFromPeers(ctx context.Context, fetches []*fetch) {
	startTime := c.Peers.GetUptime()
	c.fetchFromHolders(ctx, fetches)
	for fetches = selectUnfinished(fetches); len(fetches) > 0 && ctx.Err() == nil && c.Lifetime.Err() == nil; {
		for batch := range slices.Chunk(fetches, replicationpb.MaxHashesPerRequest) {
			c.fetchByMulticast(ctx, batch)
		}
		// A block that was handed over during the multicast may have evaded it, and is now at the members.
		c.fetchFromHolders(ctx, selectUnfinished(fetches))
		if ctx.Err() != nil {
			break
		}
		elapsed := c.Peers.GetUptime() - startTime
		for _, f := range selectUnfinished(fetches) {
			if f.isAbsent(elapsed) {
				c.fetches.finishFetch(f, nil, f.newAbsenceError())
			} else if elapsed >= unavailableTimeout {
				c.fetches.finishFetch(f, nil, errkind.Unavailable.Errorf("block %s is on no reachable peer, and the holders of its bucket %d do not answer",
					f.hash, c.Layout.GetBucket(f.hash)))
			}
		}
		if fetches = selectUnfinished(fetches); len(fetches) > 0 {
			goroutine.Sleep(ctx, goroutine.AddJitter(fetchRetryDelay+elapsed/4))
		}
	}
	for _, f := range fetches {
		c.fetches.finishFetch(f, nil, errFetchAbandoned)
	}
}

// isAbsent reports whether the last round would have found a block with three copies. If some holder did not
// answer, the last copy may be on a peer that the overlay has yet to find again after a partition, so that takes
// unavailableTimeout.
func (p *fetchProgress) isAbsent(elapsed time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.isLocatedAtRoots && p.isDeniedByMember && (p.failureCount == 0 || p.failureCount < bucket.CopyCount && elapsed >= unavailableTimeout)
}

// newAbsenceError describes an absent block. In a recreated bucket, that is no proof that it does not exist, but a scan
// must continue past it.
func (f *fetch) newAbsenceError() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.isDeniedByContinuousMember || f.isScan {
		return errkind.NotFound.Errorf("block %s is on no reachable peer", f.hash)
	}
	return errkind.Unavailable.Errorf("block %s is on no reachable peer, and all former holders of its bucket are absent", f.hash)
}

// fetchByMulticast asks every peer for the blocks, and fetches them from those that have them.
func (c *Client) fetchByMulticast(ctx context.Context, fetches []*fetch) {
	if !goroutine.WaitForTokens(ctx, c.searchLimiter, 1) {
		return
	}
	c.metrics.searches.Inc()
	searchCtx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	result, err := c.Overlay.Multicast(searchCtx, replicationpb.SearchTopic, replicationpb.EncodeHashes(listHashes(fetches)))
	if err != nil {
		c.Logger.Debug("cannot search for blocks", "error", err)
	}
	locations := map[id.Hash][]locator.Location{}
	for _, reply := range result.Replies {
		hashes, _ := replicationpb.DecodeHashes(reply.Payload) // a malformed reply names no block
		for _, hash := range hashes {
			locations[hash] = append(locations[hash], locator.Location{Peer: c.Peers.GetPeer(reply.Contact), State: bucket.Partial})
		}
	}
	for _, f := range fetches {
		f.startRound(locations[f.hash], true)
	}
	c.fetchFromUntried(ctx, fetches, 0)
}
