package reconcile

import (
	"context"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/fetch"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// deleteGarbage deletes those of the blocks, all stamped with epoch, that the mark of this peer or of one of members
// proves to be garbage, and returns the others. A holder that missed a sweep would otherwise spread them again.
func (c *Copier) deleteGarbage(ctx context.Context, hashes []id.Hash, epoch id.Epoch, members []*peers.Peer) ([]id.Hash, error) {
	garbage := c.selectGarbage(hashes, epoch)
	var mutex sync.Mutex
	goroutine.RunInParallel(members, func(member *peers.Peer) {
		ctx, cancel := context.WithTimeout(ctx, fetch.RequestTimeout)
		defer cancel()
		request, response := &replicationpb.FindGarbageRequest{Hashes: replicationpb.EncodeHashes(hashes), Epoch: uint32(epoch)}, &replicationpb.FindGarbageResponse{}
		if c.Peers.CallPeer(ctx, member, replicationpb.FindGarbageMethod, request, response) != nil {
			return // as a member of an earlier release does; it then gets the garbage
		}
		found, _ := replicationpb.DecodeHashes(response.Hashes) // a malformed reply names none
		mutex.Lock()
		defer mutex.Unlock()
		garbage = append(garbage, found...)
	})
	_, err := c.Store.Delete(ctx, garbage, func(entry blockstore.Entry) bool { return entry.Epoch <= epoch })
	return sliceutil.Filter(hashes, func(hash id.Hash) bool { return !slices.Contains(garbage, hash) }), err
}

func (c *Copier) selectGarbage(hashes []id.Hash, epoch id.Epoch) []id.Hash {
	return sliceutil.Filter(hashes, func(hash id.Hash) bool { return c.IsGarbage(blockstore.Entry{Hash: hash, Epoch: epoch}) })
}

func (c *Copier) handleFindGarbage(_ context.Context, _ *rpc.Caller, request *replicationpb.FindGarbageRequest) (*replicationpb.FindGarbageResponse, error) {
	hashes, err := replicationpb.DecodeHashes(request.Hashes)
	return &replicationpb.FindGarbageResponse{Hashes: replicationpb.EncodeHashes(c.selectGarbage(hashes, id.Epoch(request.Epoch)))}, err
}
