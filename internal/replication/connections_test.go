package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	dialDelay       = 4 * roundTrip
	slicedBlockSize = 4 * blockslice.LeafSize
)

func newSliceRequest(hash id.Hash) blockslice.Request {
	return blockslice.Request{Hash: hash, BlockSize: slicedBlockSize, Leaves: 1}
}

// runWithUnconnectedReader gives test a new reader, and two lists of blocks.
func runWithUnconnectedReader(t *testing.T, test func(t *testing.T, c *cluster, reader *testPeer, headers, tiles []id.Hash)) {
	runCluster(t, options{PeerCount: 48}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 300, slicedBlockSize)
		reader := addFileReader(t, c).testPeer
		c.Network.EnableLinkRates(simnet.RateOptions{DialDelay: dialDelay})
		test(t, c, reader, hashes[:40], hashes[40:])
	})
}

// countDelayedTiles reads a slice of each block in turn, and counts those that took longer than a round trip.
func countDelayedTiles(t *testing.T, reader *testPeer, hashes []id.Hash) (delayedCount int) {
	for _, hash := range hashes {
		startTime := time.Now()
		results, err := reader.Service.GetSlices(t.Context(), []blockslice.Request{newSliceRequest(hash)}, nil)
		require.NoError(t, err)
		require.True(t, results[0].Verify(hash))
		if time.Since(startTime) > 2*roundTrip {
			delayedCount++
		}
	}
	return delayedCount
}

func TestTilesAfterPredictedHeadersWaitForNoDial(t *testing.T) {
	runWithUnconnectedReader(t, func(t *testing.T, _ *cluster, reader *testPeer, headers, tiles []id.Hash) {
		reader.Service.Prefetch(sliceutil.Map(headers, newSliceRequest), 0)
		time.Sleep(200 * time.Millisecond)
		require.Zero(t, countDelayedTiles(t, reader, tiles))
	})
}

func TestWholeBlocksAndFewSlicesOpenNoEarlyConnection(t *testing.T) {
	runWithUnconnectedReader(t, func(t *testing.T, _ *cluster, reader *testPeer, headers, tiles []id.Hash) {
		reader.Service.Prefetch(sliceutil.Map(headers[:8], newSliceRequest), 0)
		requireReadable(t, reader, tiles)
		time.Sleep(time.Second)
		require.Zero(t, sumMetric(t, "early_dials_total", reader))
	})
}

func TestEarlyDialsToSilentPeersDelayNoOthers(t *testing.T) {
	runWithUnconnectedReader(t, func(t *testing.T, c *cluster, reader *testPeer, headers, tiles []id.Hash) {
		silent := c.Peers[1:17]
		tiles = slices.DeleteFunc(tiles, func(hash id.Hash) bool {
			return slices.ContainsFunc(silent, func(peer *testPeer) bool { return peer.Store.Contains(hash) })
		})
		for _, peer := range silent {
			setIsolated(c, peer, true)
		}
		reader.Service.Prefetch(sliceutil.Map(headers, newSliceRequest), 0)
		time.Sleep(time.Second)
		require.Zero(t, countDelayedTiles(t, reader, tiles))
	})
}
