package fetch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
)

// A program that reads tiles needs most holders of a large cluster, and would wait for one dial after another. So its first
// slices, which are usually predicted headers, start to connect this peer to one holder of every bucket. See journal/tiles.md.
const (
	// That starts once unconnectedSliceCount slices within slicePeriod have had no connected holder.
	unconnectedSliceCount = 16
	slicePeriod           = 5 * time.Second

	concurrentDialCount = 8
	// A dial that takes slowDialTime continues, but no longer delays the next.
	slowDialTime = 100 * time.Millisecond
	dialTimeout  = 10 * time.Second
	// minConnectInterval is the least time between two rounds of dials.
	minConnectInterval = time.Second
)

// holderConnector counts the slices that need a dial.
type holderConnector struct {
	isRunning atomic.Bool

	mu            sync.Mutex
	sliceCount    int
	periodEndTime time.Duration // an uptime
}

// recordSlice is called for a request that needs a holder. It never waits.
func (c *Client) recordSlice(request blockslice.Request) {
	connector := &c.connector
	if request.IsWhole() || connector.isRunning.Load() || len(c.listUnconnectedHolders(c.Locator.GetLocations(c.Layout.GetBucket(request.Hash)))) == 0 {
		return
	}
	connector.mu.Lock()
	defer connector.mu.Unlock()
	if now := c.Peers.GetUptime(); now >= connector.periodEndTime {
		connector.sliceCount, connector.periodEndTime = 0, now+slicePeriod
	}
	if connector.sliceCount++; connector.sliceCount >= unconnectedSliceCount && !connector.isRunning.Swap(true) {
		go func() {
			defer connector.isRunning.Store(false)
			c.connectToHolders(c.chooseHoldersToConnect())
			goroutine.Sleep(c.Lifetime, minConnectInterval)
		}()
	}
}

// listUnconnectedHolders returns the usable holders of a bucket in this zone, or nil if one of them needs no dial.
func (c *Client) listUnconnectedHolders(locations []locator.Location) (holders []*peers.Peer) {
	for _, holder := range locations {
		switch {
		case !holder.State.IsComplete() || holder.Zone != c.Peers.Self.Zone:
		case c.Peers.IsConnected(holder.Peer):
			return nil
		case !holder.IsKnownToBeDown():
			holders = append(holders, holder.Peer)
		}
	}
	return holders
}

// chooseHoldersToConnect returns few holders that together have every bucket without a connected one. Each has the most
// buckets that the earlier ones lack.
func (c *Client) chooseHoldersToConnect() (chosen []*peers.Peer) {
	type candidate struct {
		*peers.Peer
		bucketIndexes  []int
		uncoveredCount int
	}
	var candidates []*candidate
	byPeer, byBucket := map[*peers.Peer]*candidate{}, make([][]*candidate, c.Layout.Count)
	for index, b := range c.Layout.ListBuckets() {
		for _, holder := range c.listUnconnectedHolders(c.Locator.GetLocations(b)) {
			if byPeer[holder] == nil {
				byPeer[holder] = &candidate{Peer: holder}
				candidates = append(candidates, byPeer[holder])
			}
			found := byPeer[holder]
			found.bucketIndexes, found.uncoveredCount = append(found.bucketIndexes, index), found.uncoveredCount+1
			byBucket[index] = append(byBucket[index], found)
		}
	}
	// Otherwise all readers would break ties alike, and leave the same holders unused.
	newRandom().Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	for len(candidates) > 0 {
		best := slices.MaxFunc(candidates, func(a, b *candidate) int { return a.uncoveredCount - b.uncoveredCount })
		if best.uncoveredCount == 0 {
			break
		}
		chosen = append(chosen, best.Peer)
		for _, index := range best.bucketIndexes {
			for _, holder := range byBucket[index] {
				holder.uncoveredCount--
			}
			byBucket[index] = nil
		}
	}
	return chosen
}

func (c *Client) connectToHolders(holders []*peers.Peer) {
	var dials errgroup.Group
	dials.SetLimit(concurrentDialCount)
	for _, holder := range holders {
		dials.Go(func() error {
			select {
			case <-c.startDial(holder):
			case <-time.After(slowDialTime):
			}
			return nil
		})
	}
	_ = dials.Wait() // No function fails.
}

// startDial connects to holder in the background, and returns a channel that is closed at the end of the attempt.
func (c *Client) startDial(holder *peers.Peer) <-chan struct{} {
	ctx, cancel := context.WithTimeout(c.Lifetime, dialTimeout)
	if c.Peers.IsConnected(holder) || holder.IsDialing.Swap(true) {
		cancel()
		return ctx.Done()
	}
	c.metrics.earlyDials.Inc()
	go func() {
		defer cancel()
		defer holder.IsDialing.Store(false)
		c.Peers.Connect(ctx, holder)
	}()
	return ctx.Done()
}
