package replication_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// toggleLinksBetweenHolders cuts and restores random one-way links between the peers other than the first, until ctx ends.
func toggleLinksBetweenHolders(ctx context.Context, c *cluster) {
	for holders := c.Peers[1:]; ctx.Err() == nil; time.Sleep(rand.N(20 * time.Millisecond)) {
		if order := rand.Perm(len(holders)); rand.N(2) == 0 {
			sender, receiver := holders[order[0]].Name, holders[order[1]].Name
			c.Network.SetReachable(sender, receiver, false)
			time.AfterFunc(rand.N(2*time.Second), func() { c.Network.SetReachable(sender, receiver, true) })
		}
	}
}

func TestLargeSavesHaveThreeCopiesWhileLinksBetweenHoldersFail(t *testing.T) {
	const fullPeerIndex = 7
	runCluster(t, options{PeerCount: 9, Configure: func(index int, config *peerConfig) {
		config.Overlay.Self.Zone, config.Replication.AlwaysOn = fmt.Sprint(index%3), new(index == 4 || index == fullPeerIndex)
		if index == fullPeerIndex {
			config.Store.Capacity = 8 << 20
		}
	}}, func(t *testing.T, c *cluster) {
		writer := prepareWriter(t, c)
		limitUplinks(c)
		go toggleLinksBetweenHolders(t.Context(), c)
		for range 20 {
			requireThreeIntactCopies(t, c, uploadBlocks(t, writer, 8, largeBlockSize))
			time.Sleep(300 * time.Millisecond)
		}
		require.Positive(t, sumMetric(t, "forwarded_bytes_total", c.Peers...))
		require.Positive(t, sumMetric(t, "resent_copies_total", writer))
	})
}

// Every fifth indirect store stalls before its handler. Each hedge costs a substitute, so the writer must learn that such stores succeed.
func TestLateAnswersToIndirectStoresRaiseTheHedgeDelay(t *testing.T) {
	const stallPeriod, stallDuration, saveCount = 5, 150 * time.Millisecond, 50
	var isActive atomic.Bool
	var requestCount atomic.Int64
	stallSomeRequests := func(_ context.Context, callHandler func() (rpc.Message, error)) (rpc.Message, error) {
		if requestCount.Add(1)%stallPeriod == 0 {
			time.Sleep(stallDuration)
		}
		return callHandler()
	}
	runCluster(t, options{PeerCount: 8, Configure: func(_ int, config *peerConfig) {
		config.Replication.Transport = faultyTransport{config.Replication.Transport, replicationpb.StoreIndirectlyMethod, &isActive, stallSomeRequests}
	}}, func(t *testing.T, c *cluster) {
		writer := prepareWriter(t, c)
		isActive.Store(true)
		for range saveCount {
			uploadBlocks(t, writer, 4, largeBlockSize)
			time.Sleep(200 * time.Millisecond)
		}
		require.Greater(t, requestCount.Load(), int64(2*saveCount))
		require.Less(t, sumMetric(t, "hedged_copies_total", writer), 12.0, "about 20 if late answers are ignored")
	})
}
