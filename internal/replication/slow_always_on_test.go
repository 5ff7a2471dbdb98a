package replication_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// slowDiskTransport delays the blocks for the first two peers by 5 s, as a busy disk does.
type slowDiskTransport struct {
	rpc.Transport
	isSlow *atomic.Bool
}

func (s slowDiskTransport) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	store, _ := request.(*replicationpb.StoreRequest)
	if s.isSlow.Load() && (address == "peer-0" || address == "peer-1") && len(store.GetBlocks()) > 0 {
		select {
		case <-time.After(5 * time.Second):
		case <-ctx.Done():
		}
	}
	return s.Transport.Call(ctx, address, method, request, response)
}

func TestSaveWaitsForOneOfTheSlowAlwaysOnPeers(t *testing.T) {
	var isSlow atomic.Bool
	runCluster(t, options{PeerCount: 12, Configure: func(index int, config *peerConfig) {
		config.Replication.AlwaysOn, config.Replication.Transport = new(index < 2), slowDiskTransport{config.Replication.Transport, &isSlow}
	}}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		isSlow.Store(true)
		// The second small block finds both peers marked as slow.
		for _, blocks := range []struct{ count, size int }{{1, 100}, {1, 100}, {20, 64 << 10}} {
			upload := c.Peers[11].Service.NewUpload(1)
			var hashes []id.Hash
			for range blocks.count {
				hash, err := upload.Put(t.Context(), newRandomBlock(blocks.size))
				require.NoError(t, err)
				hashes = append(hashes, hash)
			}
			require.NoError(t, upload.Wait(t.Context()))
			upload.Close()
			require.True(t, upload.HasLateCopies(), "the commit need not wait")
			upload.WaitForLateCopies(t.Context())
			for _, hash := range hashes {
				require.True(t, slices.ContainsFunc(listHolders(c, hash), isAlwaysOn), "blocks %+v", blocks)
			}
			time.Sleep(5 * time.Second)
		}
	})
}
