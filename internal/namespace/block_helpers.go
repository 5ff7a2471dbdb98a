package namespace

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/rpc"
)

// The merges of a busy directory's log rewrite about one leaf for each frame. Three requests and copies of each would fill the
// owner's link and delay its batches, so it sends them once, in bulk, to neighbors that store them. See journal/owner-throughput.md.

// After helperTimeout the owner stores the blocks itself, and does not ask that neighbor for helperAvoidancePeriod.
const helperTimeout, helperAvoidancePeriod = 1200 * time.Millisecond, 10 * time.Second

var storeBlocksMethod = &rpc.Method{ID: 405, Name: "namespace.StoreBlocks", Callers: rpc.RolePeer, MaxRequestSize: 1 << 20, Bulk: true}

// helperPool is the neighbors that store the merges of one directory. It is safe for concurrent use.
type helperPool struct {
	namespace    *Namespace
	failureTimes sync.Map // by address
}

// storeBlocks is a tree.RemoteStore.
func (p *helperPool) storeBlocks(ctx context.Context, epoch id.Epoch, blocks [][]byte) error {
	n := p.namespace
	zone := n.Overlay.Self().Zone
	neighbors := slices.DeleteFunc(n.Overlay.GetNeighbors(), func(neighbor overlay.Contact) bool {
		failureTime, hasFailed := p.failureTimes.Load(neighbor.Address)
		return hasFailed && time.Since(failureTime.(time.Time)) < helperAvoidancePeriod || neighbor.Zone != zone
	})
	if len(neighbors) == 0 {
		return errkind.Unavailable.Errorf("no neighbor in zone %q can store blocks", zone)
	}
	callCtx, cancel := context.WithTimeout(ctx, helperTimeout)
	defer cancel()
	address := neighbors[rand.N(len(neighbors))].Address
	err := n.Transport.Call(callCtx, address, storeBlocksMethod, &namespacepb.StoreBlocksRequest{Epoch: uint32(epoch), Blocks: blocks}, &namespacepb.StoreBlocksReply{})
	if err != nil && ctx.Err() == nil {
		p.failureTimes.Store(address, time.Now())
	}
	return err
}

func (n *Namespace) handleStoreBlocks(ctx context.Context, _ *rpc.Caller, request *namespacepb.StoreBlocksRequest) (*namespacepb.StoreBlocksReply, error) {
	upload := n.Tree.Blocks.NewUpload(id.Epoch(request.Epoch))
	defer upload.Close()
	for _, block := range request.Blocks {
		if _, err := upload.Put(ctx, slices.Clone(block)); err != nil { // A cached block must not keep the whole request in memory.
			return nil, err
		}
	}
	return &namespacepb.StoreBlocksReply{}, upload.Wait(ctx)
}
