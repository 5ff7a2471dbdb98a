package replication_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// slowDiskTransport delays the blocks for the first two peers by their delays, as a busy disk does.
type slowDiskTransport struct {
	rpc.Transport
	delays *[2]atomic.Int64
}

func (s slowDiskTransport) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	store, _ := request.(*replicationpb.StoreRequest)
	if index := slices.Index([]string{"peer-0", "peer-1"}, address); index >= 0 && len(store.GetBlocks()) > 0 {
		select {
		case <-time.After(time.Duration(s.delays[index].Load())):
		case <-ctx.Done():
		}
	}
	return s.Transport.Call(ctx, address, method, request, response)
}

func TestSaveWaitsForOneOfTheSlowAlwaysOnPeers(t *testing.T) {
	var delays [2]atomic.Int64
	runCluster(t, options{PeerCount: 12, Configure: func(index int, config *peerConfig) {
		config.Replication.AlwaysOn, config.Replication.Transport = new(index < 2), slowDiskTransport{config.Replication.Transport, &delays}
	}}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		measureSave := func(firstDelay, secondDelay time.Duration, blockSize int) (duration time.Duration, alwaysOnCopyCount int) {
			delays[0].Store(int64(firstDelay))
			delays[1].Store(int64(secondDelay))
			startTime := time.Now()
			hash := uploadBlocks(t, c.Peers[11], 1, blockSize)[0]
			duration, alwaysOnCopyCount = time.Since(startTime), len(sliceutil.Filter(listHolders(c, hash), isAlwaysOn))
			time.Sleep(max(firstDelay, secondDelay))
			return duration, alwaysOnCopyCount
		}
		const slow = 5 * time.Second
		for _, blockSize := range []int{100, 64 << 10} {
			for _, delays := range [][2]time.Duration{{slow, 0}, {0, slow}, {slow, slow}, {slow, slow}} {
				duration, copyCount := measureSave(delays[0], delays[1], blockSize)
				require.Positive(t, copyCount, "delays %v", delays)
				if delays[0] != delays[1] {
					require.Less(t, duration, 4*time.Second, "one slow peer does not stall a save")
				}
			}
		}
		duration, _ := measureSave(time.Minute, time.Minute, 100)
		require.Less(t, duration, 11*time.Second, "disks that hang do not fail a save")
	})
}
