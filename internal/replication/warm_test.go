package replication_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/storage"
)

const (
	linkBytesPerSecond = 125e6
	// largeBlockDuration is the time in which a block of largeBlockSize crosses a link.
	largeBlockDuration = largeBlockSize * time.Second / linkBytesPerSecond
)

func useLargeDiskCache(_ int, config *peerConfig) { config.Cache.DiskBytes = 1 << 30 }

func enableGigabitLinks(c *cluster) {
	for _, peer := range c.Peers {
		peer.Endpoint.SetLinks(simnet.Links{UplinkBytesPerSecond: linkBytesPerSecond, DownlinkBytesPerSecond: linkBytesPerSecond})
	}
	c.Network.EnableLinkRates(simnet.RateOptions{})
}

func newLargeRequests(hashes []id.Hash) []blockslice.Request {
	return sliceutil.Map(hashes, func(hash id.Hash) blockslice.Request {
		return blockslice.Request{Hash: hash, BlockSize: largeBlockSize}
	})
}

// startWarming makes concurrent calls of 128 blocks, as pumalo prefetch does. The result waits for their total duration.
func startWarming(t *testing.T, reader *testPeer, hashes []id.Hash) (waitForDuration func() time.Duration) {
	var calls sync.WaitGroup
	startTime := time.Now()
	for batch := range slices.Chunk(newLargeRequests(hashes), 128) {
		calls.Go(func() {
			_, err := reader.Service.Warm(t.Context(), batch)
			assert.NoError(t, err)
		})
	}
	return func() time.Duration {
		calls.Wait()
		return time.Since(startTime)
	}
}

func TestWarmFillsTheLinkAndYieldsToReads(t *testing.T) {
	runCluster(t, options{PeerCount: 6, Configure: useLargeDiskCache}, func(t *testing.T, c *cluster) {
		hashes, reader := uploadBlocks(t, c.Peers[0], 512+128+1, largeBlockSize), c.AddPeer()
		warmed, predicted, other := hashes[:512], hashes[512:640], hashes[640:]
		require.NoError(t, reader.Service.LoadLocations(t.Context()))
		enableGigabitLinks(c)
		waitForDuration := startWarming(t, reader, warmed)
		time.Sleep(100 * time.Millisecond)

		otherDuration := measureLoad(t, reader, other, 1)
		missing := slices.DeleteFunc(slices.Clone(warmed), reader.Cache.IsOnDisk)
		promotedDuration := measureLoad(t, reader, missing[len(missing)-4:], 4)
		startTime := time.Now()
		reader.Service.Prefetch(newLargeRequests(predicted), 1<<30)
		for slices.ContainsFunc(newLargeRequests(predicted), func(request blockslice.Request) bool { return !reader.Cache.Contains(request) }) {
			time.Sleep(time.Millisecond)
		}
		readaheadDuration, totalDuration := time.Since(startTime), waitForDuration()
		t.Logf("a read %s, a promoted read %s, readahead %s, all blocks %s", otherDuration, promotedDuration, readaheadDuration, totalDuration)
		assert.Less(t, otherDuration, 100*time.Millisecond)
		assert.Less(t, promotedDuration, 100*time.Millisecond)
		assert.Less(t, readaheadDuration, 128*largeBlockDuration+150*time.Millisecond, "a tick, and a window of other blocks at each end")
		assert.Less(t, totalDuration, time.Duration(len(hashes))*largeBlockDuration*11/10)
	})
}

func TestWarmingPeersShareBlocks(t *testing.T) {
	runCluster(t, options{PeerCount: 3, Configure: useLargeDiskCache}, func(t *testing.T, c *cluster) {
		const blockCount, readerCount = 128, 16
		hashes := uploadBlocks(t, c.Peers[0], blockCount, largeBlockSize)
		for range readerCount {
			c.AddPeer()
		}
		enableGigabitLinks(c)
		var waits []func() time.Duration
		for _, reader := range c.Peers[3:] {
			waits = append(waits, startWarming(t, reader, hashes))
		}
		for _, waitForDuration := range waits {
			waitForDuration()
		}
		share := sumMetric(t, "neighbor_hits_total", c.Peers...) / (blockCount * readerCount)
		t.Logf("other readers sent %.2f of the blocks", share)
		require.Greater(t, share, 0.4)
	})
}

func TestWarmReportsPreemptionAndAbandonsItsBlocks(t *testing.T) {
	runCluster(t, options{PeerCount: 3, Configure: useLargeDiskCache}, func(t *testing.T, c *cluster) {
		hashes, reader := uploadBlocks(t, c.Peers[0], 200, largeBlockSize), c.AddPeer()
		enableGigabitLinks(c)
		reader.Service.Prefetch(newLargeRequests(hashes[10:]), 1<<20)
		time.Sleep(50 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		_, err := reader.Service.Warm(ctx, newLargeRequests(hashes[:10]))
		require.ErrorIs(t, err, storage.ErrPreempted)
		time.Sleep(5 * time.Second)
		require.False(t, slices.ContainsFunc(newLargeRequests(hashes[:10]), reader.Cache.Contains))
	})
}

func TestWarmTimesOutWhileTheDiskCacheHangs(t *testing.T) {
	const peerCount = 3
	var disk hangingFS
	runCluster(t, options{PeerCount: peerCount, Configure: func(index int, config *peerConfig) {
		if index == peerCount {
			disk = hangingFS{config.Cache.FS, make(chan struct{})}
			config.Cache.FS = disk
		}
	}}, func(t *testing.T, c *cluster) {
		hashes, reader := uploadBlocks(t, c.Peers[0], 10, largeBlockSize), c.AddPeer()
		defer close(disk.resumed)
		for filler := blockslice.NewWhole(make([]byte, largeBlockSize)); !reader.Cache.IsBacklogged(); {
			reader.Cache.Put(id.HashBlock(newRandomBlock(32)), filler)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		time.AfterFunc(time.Second, func() { assert.Less(t, measureLoad(t, reader, hashes[:1], 1), slowPeerDelay) })
		_, err := reader.Service.Warm(ctx, newLargeRequests(hashes))
		require.ErrorContains(t, err, "disk cache")
		require.NotErrorIs(t, err, storage.ErrPreempted)
	})
}
