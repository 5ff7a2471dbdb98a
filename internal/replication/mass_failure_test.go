package replication_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/rpc"
)

// stalledLookupTransport answers no lookup while isStalled is set, as if the roots of every key had died.
type stalledLookupTransport struct {
	rpc.Transport
	isStalled *atomic.Bool
}

func (s stalledLookupTransport) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	if s.isStalled.Load() && strings.HasPrefix(method.Name, "overlay.Locate") {
		<-ctx.Done()
		return ctx.Err()
	}
	return s.Transport.Call(ctx, address, method, request, response)
}

func TestBlockWithAKnownHolderDoesNotWaitForTheLookupOfAnother(t *testing.T) {
	var isStalled atomic.Bool
	runCluster(t, options{PeerCount: 12, Configure: func(_ int, config *peerConfig) {
		config.Overlay.Transport = stalledLookupTransport{config.Overlay.Transport, &isStalled}
	}}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		hashes := uploadBlocks(t, c.Peers[0], 300, 100)
		reader := c.AddPeer() // It knows no locations.
		fetchFirst := func() { _, _ = reader.Service.FetchUncached(t.Context(), hashes[:1]) }
		fetchFirst()
		isStalled.Store(true)
		defer isStalled.Store(false)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { // The holders keep answering, so the read does not count them as absent.
			for goroutine.Sleep(ctx, 200*time.Millisecond) {
				fetchFirst()
			}
		}()
		startTime := time.Now()
		requireReadable(t, reader, hashes)
		require.Less(t, time.Since(startTime), 4*time.Second)
	})
}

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
		var readers errgroup.Group
		for _, reader := range survivors {
			readers.Go(func() error {
				_, err := reader.Service.GetMany(t.Context(), hashes)
				return err
			})
		}
		require.NoError(t, readers.Wait())
	})
}
