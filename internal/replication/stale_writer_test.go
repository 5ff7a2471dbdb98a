package replication_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/receipt/receiptpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// lookupFilter fails the overlay lookups of a peer while isActive is set, so that the peer refreshes none of its caches.
type lookupFilter struct {
	rpc.Transport
	isActive atomic.Bool
}

func (f *lookupFilter) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	if f.isActive.Load() && strings.HasPrefix(method.Name, "overlay.Locate") {
		return errkind.Unavailable.Errorf("the test refuses %s", method.Name)
	}
	return f.Transport.Call(ctx, address, method, request, response)
}

// runWithStaleWriter runs test after every bucket has moved to two new always-on peers. The writer's cached locations, and its
// list of always-on peers, are from before they joined.
func runWithStaleWriter(t *testing.T, test func(t *testing.T, c *cluster, writer *testPeer)) {
	const writerIndex = 3
	var filter lookupFilter
	runCluster(t, options{PeerCount: writerIndex, Configure: func(index int, config *peerConfig) {
		useOneBucketBit(index, config)
		if config.Replication.AlwaysOn = new(index > writerIndex); index == writerIndex {
			filter.Transport, config.Overlay.Transport = config.Overlay.Transport, &filter
		}
	}}, func(t *testing.T, c *cluster) {
		writer := c.AddPeer()
		require.NoError(t, writer.Service.LoadLocations(t.Context()))
		require.NoError(t, writer.Service.Drain(t.Context())) // Without lookups it could not move a bucket of its own.
		filter.isActive.Store(true)
		c.AddPeer()
		c.AddPeer()
		waitForAlwaysOnMembers(t, c)
		filter.isActive.Store(false)
		test(t, c, writer)
	})
}

func TestUploadFindsAlwaysOnPeersThatTheWriterHasNotListed(t *testing.T) {
	runWithStaleWriter(t, func(t *testing.T, c *cluster, writer *testPeer) {
		requireAlwaysOnCopies(t, c, uploadBlocks(t, writer, 1, 100))
	})
}

// saveWithReceipts returns the hash of a new block at the moment when the ring would commit it.
func saveWithReceipts(t *testing.T, c *cluster, writer *testPeer) (hash id.Hash, receiptErr error) {
	ticket := receipt.Ticket{ID: [16]byte{1}, LeaderAddress: "leader"}
	leader := c.Network.NewEndpoint(ticket.LeaderAddress, rpc.RoleRing)
	defer leader.Close()
	receipts, upload := receipt.NewTable(leader), writer.Service.NewUpload(1)
	defer upload.Close()
	upload.Cork()
	hash, err := upload.Put(t.Context(), newRandomBlock(100))
	require.NoError(t, err)
	copies := upload.Uncork(ticket)
	require.NotZero(t, copies, "expected the writer to rely on receipts")
	go func() { // as the ring client does
		if upload.Wait(t.Context()) == nil {
			ticket.Send(writer.Endpoint, copies)
		}
	}()
	if receiptErr = receipts.Wait(t.Context(), &receiptpb.Receipt{Ticket: ticket.ID[:], Copies: uint64(copies)}); receiptErr != nil {
		require.NoError(t, upload.Wait(t.Context()))
	}
	return hash, receiptErr
}

func TestReceiptsOfFormerMembersDoNotPrecedeTheAlwaysOnCopies(t *testing.T) {
	runWithStaleWriter(t, func(t *testing.T, c *cluster, writer *testPeer) {
		hash, receiptErr := saveWithReceipts(t, c, writer)
		require.NoError(t, receiptErr)
		requireAlwaysOnCopies(t, c, []id.Hash{hash})
	})
}

func TestStaleWriterSavesWhileTheAlwaysOnPeersFail(t *testing.T) {
	for name, setFault := range holderFaults {
		t.Run(name, func(t *testing.T) {
			runWithStaleWriter(t, func(t *testing.T, c *cluster, writer *testPeer) {
				for _, peer := range sliceutil.Filter(c.Peers, isAlwaysOn) {
					setFault(c, peer, true)
				}
				startTime := time.Now()
				hash, _ := saveWithReceipts(t, c, writer) // The receipts may time out.
				require.GreaterOrEqual(t, len(listHolders(c, hash)), 3)
				require.Less(t, time.Since(startTime), 3*time.Second)
			})
		})
	}
}

func TestFormerMembersDeclineInsteadOfSubstituting(t *testing.T) {
	runWithStaleWriter(t, func(t *testing.T, c *cluster, writer *testPeer) {
		substitutionCount := sumMetric(t, "substitute_writes_total", c.Peers...)
		hashes := uploadBlocks(t, writer, 20, 100)
		require.Positive(t, sumMetric(t, "declined_writes_total", c.Peers...))
		require.Equal(t, substitutionCount, sumMetric(t, "substitute_writes_total", c.Peers...))
		fewest, _ := getCopyCountRange(c, hashes)
		require.GreaterOrEqual(t, fewest, 3)
	})
}
