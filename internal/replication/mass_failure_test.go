package replication_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/goroutine"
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
