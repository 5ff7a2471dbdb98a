package replication_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
)

var upstreamOptions = options{PeerCount: 24}

// makeUpstream has downstream read new blocks after upstream, which the holders then name.
func makeUpstream(t *testing.T, c *cluster, upstream, downstream *testPeer) {
	hashes := uploadBlocksNotHeldBy(t, c, upstream, downstream)
	for _, reader := range []*testPeer{upstream, downstream} {
		for single := range slices.Chunk(hashes, 1) {
			requireReadable(t, reader, single)
		}
	}
}

func uploadBlocksNotHeldBy(t *testing.T, c *cluster, readers ...*testPeer) []id.Hash {
	return slices.DeleteFunc(uploadBlocks(t, c.Peers[0], 60, 4<<10), func(hash id.Hash) bool {
		return slices.ContainsFunc(listHolders(c, hash), func(holder *testPeer) bool { return slices.Contains(readers, holder) })
	})
}

func TestUpstreamAnswersWholeBatchUntilItMisses(t *testing.T) {
	runCluster(t, upstreamOptions, func(t *testing.T, c *cluster) {
		upstream, downstream := c.Peers[1], c.Peers[2]
		makeUpstream(t, c, upstream, downstream)
		hashes := uploadBlocksNotHeldBy(t, c, upstream, downstream)
		requireReadable(t, upstream, hashes)
		countRequests := func() uint64 { return downstream.Endpoint.GetTrafficByMethod()["replication.Fetch"].SentMessages }
		previousCount := countRequests()
		requireReadable(t, downstream, hashes)
		require.Equal(t, previousCount+1, countRequests())

		previousMisses := sumMetric(t, "upstream_misses_total", downstream)
		for single := range slices.Chunk(uploadBlocksNotHeldBy(t, c, upstream, downstream), 1) {
			requireReadable(t, downstream, single)
		}
		require.Equal(t, previousMisses+1, sumMetric(t, "upstream_misses_total", downstream))
	})
}

func TestReadsSurviveFaultyUpstream(t *testing.T) {
	for name, setFault := range holderFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, upstreamOptions, func(t *testing.T, c *cluster) {
				upstream, downstream := c.Peers[1], c.Peers[2]
				hashes := uploadBlocksNotHeldBy(t, c, upstream, downstream)
				requireReadable(t, upstream, hashes)
				makeUpstream(t, c, upstream, downstream)
				setFault(c, upstream, true)
				require.Less(t, measureLoad(t, downstream, hashes, 1), slowPeerDelay)
			})
		})
	}
}

func TestMutualUpstreamsDoNotWaitForEachOther(t *testing.T) {
	runCluster(t, upstreamOptions, func(t *testing.T, c *cluster) {
		first, second := c.Peers[1], c.Peers[2]
		hashes := uploadBlocksNotHeldBy(t, c, first, second)
		first.Service.AddUpstream(second.Overlay.Self())
		second.Service.AddUpstream(first.Overlay.Self())
		var readers sync.WaitGroup
		for _, reader := range []*testPeer{first, second} {
			readers.Go(func() { measureLoad(t, reader, hashes, len(hashes)) })
		}
		readers.Wait()
		require.Zero(t, sumMetric(t, "hedged_fetches_total", first, second))
		require.EqualValues(t, len(hashes), sumMetric(t, "upstream_hits_total", first, second))
	})
}

func TestUpstreamSendsAtMostTwiceTheRequestedBlocks(t *testing.T) {
	runCluster(t, upstreamOptions, func(t *testing.T, c *cluster) {
		upstream := c.Peers[1]
		requireReadable(t, upstream, uploadBlocksNotHeldBy(t, c, upstream))
		hashes := uploadBlocksNotHeldBy(t, c, upstream)
		requireReadable(t, upstream, hashes)
		for _, reader := range c.Peers[2:8] {
			reader.Service.AddUpstream(upstream.Overlay.Self())
			requireReadable(t, reader, hashes)
		}
		require.EqualValues(t, 2*len(hashes), sumMetric(t, "upstream_hits_total", c.Peers[2:8]...))
	})
}

func TestMutualUpstreamsRecoverWhenHoldersReturn(t *testing.T) {
	runCluster(t, upstreamOptions, func(t *testing.T, c *cluster) {
		first, second := c.Peers[1], c.Peers[2]
		hashes := uploadBlocksNotHeldBy(t, c, first, second)[:1]
		holders := listHolders(c, hashes[0])
		for _, holder := range holders {
			holder.Kill()
		}
		var readers sync.WaitGroup
		for _, reader := range []*testPeer{first, second} {
			readers.Go(func() { assert.Less(t, measureLoad(t, reader, hashes, 1), 10*time.Second) })
		}
		time.Sleep(20 * time.Millisecond)
		first.Service.AddUpstream(second.Overlay.Self())
		second.Service.AddUpstream(first.Overlay.Self())
		time.Sleep(time.Second)
		for _, holder := range holders {
			holder.Start()
		}
		readers.Wait()
	})
}
