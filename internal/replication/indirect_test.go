package replication_test

import (
	"bytes"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

const linkBytesPerSecond = 60 << 20

func limitUplinks(c *cluster) {
	c.Network.EnableLinkRates(simnet.RateOptions{WindowBytes: 640 << 10})
	for _, peer := range c.Peers {
		peer.Endpoint.SetLinks(simnet.Links{UplinkBytesPerSecond: linkBytesPerSecond})
	}
}

// requireThreeIntactCopies reads the stores of the running peers.
func requireThreeIntactCopies(t *testing.T, c *cluster, hashes []id.Hash) {
	t.Helper()
	for _, hash := range hashes {
		count := 0
		for _, peer := range c.ListRunning() {
			if _, err := peer.Store.Get(hash); err == nil {
				count++
			}
		}
		require.GreaterOrEqual(t, count, 3, "copies of block %s", hash)
	}
}

// countCopiesForDeclines returns the most that buckets which have just moved add to the copies of blockCount blocks. A former
// member declines a whole request, whose blocks are then sent directly.
func countCopiesForDeclines(t *testing.T, c *cluster, blockCount int) float64 {
	const blocksPerRequest, copyCount = replicationpb.MaxBatchBytes / largeBlockSize, 3
	return sumMetric(t, "declined_writes_total", c.Peers...) * blocksPerRequest * copyCount / float64(blockCount)
}

func TestWriterSendsALargeFileOnce(t *testing.T) {
	for _, allowsIndirectCopies := range []bool{true, false} {
		for _, save := range []struct {
			blockCount   int
			maxCopyCount float64
		}{{8, 1.3}, {200, 1.05}} {
			t.Run(fmt.Sprintf("%d blocks, allowsIndirectCopies=%t", save.blockCount, allowsIndirectCopies), func(t *testing.T) {
				runCluster(t, options{PeerCount: 16, Configure: func(_ int, config *peerConfig) {
					config.Replication.AllowsIndirectCopies = func() bool { return allowsIndirectCopies }
				}}, func(t *testing.T, c *cluster) {
					writer := prepareWriter(t, c)
					limitUplinks(c)
					startTime := time.Now()
					hashes := uploadBlocks(t, writer, save.blockCount, largeBlockSize)
					copyCount := countSentCopies(writer, save.blockCount*largeBlockSize)
					t.Logf("%.2f copies sent in %s; %.0f resent, %.0f hedged, %.0f declined", copyCount, time.Since(startTime),
						sumMetric(t, "resent_copies_total", writer), sumMetric(t, "hedged_copies_total", writer), sumMetric(t, "declined_writes_total", c.Peers...))
					requireThreeIntactCopies(t, c, hashes)
					if allowsIndirectCopies {
						require.Less(t, copyCount, save.maxCopyCount+countCopiesForDeclines(t, c, save.blockCount))
					} else {
						require.GreaterOrEqual(t, copyCount, 2.0)
						require.Zero(t, sumMetric(t, "forwarded_bytes_total", c.Peers...))
					}
				})
			})
		}
	}
}

func TestWriterSendsALargeFileOnceWhileAllPeersSave(t *testing.T) {
	const blockCount = 60
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		prepareWriter(t, c)
		limitUplinks(c)
		var saves sync.WaitGroup
		for _, writer := range c.Peers {
			saves.Go(func() { requireThreeIntactCopies(t, c, uploadBlocks(t, writer, blockCount, largeBlockSize)) })
		}
		saves.Wait()
		var copyCount float64
		for _, writer := range c.Peers {
			copyCount += countSentCopies(writer, blockCount*largeBlockSize) / float64(len(c.Peers))
		}
		t.Logf("%.2f copies sent", copyCount)
		require.Less(t, copyCount, 1.2+countCopiesForDeclines(t, c, blockCount*len(c.Peers)))
	})
}

// faultyTransport replaces the handler of one method while isActive is set.
type faultyTransport struct {
	rpc.Transport
	method   *rpc.Method
	isActive *atomic.Bool
	fault    handlerFault
}

type handlerFault func(ctx context.Context, callHandler func() (rpc.Message, error)) (rpc.Message, error)

func (f faultyTransport) Register(method *rpc.Method, handler rpc.Handler) {
	f.Transport.Register(method, func(ctx context.Context, caller *rpc.Caller, request []byte) (rpc.Message, error) {
		if method != f.method || !f.isActive.Load() {
			return handler(ctx, caller, request)
		}
		return f.fault(ctx, func() (rpc.Message, error) { return handler(ctx, caller, request) })
	})
}

func refuseRequest(context.Context, func() (rpc.Message, error)) (rpc.Message, error) {
	return nil, errkind.Unavailable.Errorf("the method is unknown")
}

func hangRequest(ctx context.Context, _ func() (rpc.Message, error)) (rpc.Message, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func changeIncomingBlocks(change func(blocks [][]byte) [][]byte) handlerFault {
	return func(_ context.Context, callHandler func() (rpc.Message, error)) (rpc.Message, error) {
		response, err := callHandler()
		if err != nil {
			return nil, err
		}
		return &replicationpb.GetIncomingResponse{Blocks: change(response.(*replicationpb.GetIncomingResponse).Blocks)}, nil
	}
}

func TestWriterSendsWhatHoldersDoNotPassOn(t *testing.T) {
	for name, scenario := range map[string]struct {
		method *rpc.Method
		fault  handlerFault
	}{
		"sources refuse": {replicationpb.GetIncomingMethod, refuseRequest},
		"sources hang":   {replicationpb.GetIncomingMethod, hangRequest},
		"sources corrupt a block": {replicationpb.GetIncomingMethod, changeIncomingBlocks(func(blocks [][]byte) [][]byte {
			blocks[0] = bytes.Clone(blocks[0])
			blocks[0][0]++
			return blocks
		})},
		"sources omit a block": {replicationpb.GetIncomingMethod, changeIncomingBlocks(func(blocks [][]byte) [][]byte { return blocks[1:] })},
		"targets refuse":       {replicationpb.StoreIndirectlyMethod, refuseRequest},
		"targets hang":         {replicationpb.StoreIndirectlyMethod, hangRequest},
	} {
		t.Run(name, func(t *testing.T) {
			var isActive atomic.Bool
			runCluster(t, options{PeerCount: 8, Configure: func(_ int, config *peerConfig) {
				config.Replication.Transport = faultyTransport{config.Replication.Transport, scenario.method, &isActive, scenario.fault}
			}}, func(t *testing.T, c *cluster) {
				writer := prepareWriter(t, c)
				isActive.Store(true)
				startTime := time.Now()
				requireThreeIntactCopies(t, c, uploadBlocks(t, writer, 30, largeBlockSize))
				require.Less(t, time.Since(startTime), time.Second, "on the fake clock")
				require.Positive(t, sumMetric(t, "resent_copies_total", writer)+sumMetric(t, "hedged_copies_total", writer))
				if name != "targets hang" {
					require.Zero(t, sumMetric(t, "hedged_copies_total", writer), "no target is at fault")
				}
			})
		})
	}
}

func TestLargeSaveOutlastsAHolderThatIsCutOffMidway(t *testing.T) {
	for _, delay := range []time.Duration{0, 20 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, options{PeerCount: 6}, func(t *testing.T, c *cluster) {
				writer := prepareWriter(t, c)
				limitUplinks(c)
				time.AfterFunc(delay, func() { setIsolated(c, c.Peers[1], true) })
				startTime := time.Now()
				requireThreeIntactCopies(t, c, uploadBlocks(t, writer, 60, largeBlockSize))
				t.Logf("%.2f copies sent in %s", countSentCopies(writer, 60*largeBlockSize), time.Since(startTime))
				require.Less(t, time.Since(startTime), 5*time.Second, "on the fake clock")
			})
		})
	}
}
