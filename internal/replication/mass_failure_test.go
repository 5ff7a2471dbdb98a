package replication_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
)

func TestEveryBlockWithAHolderIsReadableRightAfterMostPeersFail(t *testing.T) {
	for _, fault := range []string{"killed", "silent"} {
		t.Run(fault, func(t *testing.T) {
			runCluster(t, options{PeerCount: 50}, func(t *testing.T, c *cluster) {
				hashes := uploadBlocks(t, c.Peers[49], 300, 100)
				time.Sleep(time.Minute)
				survivors := c.Peers[:20]
				for _, peer := range c.Peers[20:] {
					holderFaults[fault](c, peer, true)
				}
				hashes = slices.DeleteFunc(hashes, func(hash id.Hash) bool {
					return !slices.ContainsFunc(survivors, func(peer *testPeer) bool { return peer.Store.Contains(hash) })
				})
				startTime := time.Now()
				requireReadable(t, survivors[0], hashes)
				require.Less(t, time.Since(startTime), 10*time.Second)
			})
		})
	}
}
