package replication_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/testenv"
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
		copyCount := len(sliceutil.Filter(listHolders(c, uploadBlocks(t, c.Peers[11], 1, 100)[0]), isAlwaysOn))
		testenv.ExpectFailure(t, "slow-always-on-peers-are-skipped", time.Minute, func(context.Context) error {
			if copyCount == 0 {
				return errors.New("the block was acknowledged without a copy on an always-on peer")
			}
			return nil
		})
	})
}
