package replication_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/testenv"
)

func TestEveryBlockWithAHolderIsReadableRightAfterMostPeersFail(t *testing.T) {
	runCluster(t, options{PeerCount: 100}, func(t *testing.T, c *cluster) {
		hashes, survivors := uploadBlocks(t, c.Peers[99], 300, 100), c.Peers[:10]
		time.Sleep(time.Minute)
		for _, peer := range c.Peers[len(survivors):] {
			setIsolated(c, peer, true)
		}
		hashes = slices.DeleteFunc(hashes, func(hash id.Hash) bool {
			return !slices.ContainsFunc(survivors, func(peer *testPeer) bool { return peer.Store.Contains(hash) })
		})
		testenv.ExpectFailure(t, "read-fails-after-most-peers-die", time.Hour, func(ctx context.Context) error {
			var readers errgroup.Group
			for _, reader := range survivors {
				readers.Go(func() error {
					_, err := reader.Service.GetMany(ctx, hashes)
					return err
				})
			}
			return readers.Wait()
		})
	})
}
