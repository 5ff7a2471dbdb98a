package replication

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	confirmTimeout = 10 * time.Second
	// maxConcurrentConfirms keeps a busy peer from starting so many TLS handshakes that they time out.
	maxConcurrentConfirms = 64
)

// FindHolders returns, for each hash, the reachable peers that confirm a synced copy, in the order of their node IDs.
func (s *Service) FindHolders(ctx context.Context, hashes []id.Hash) ([][]overlay.Contact, error) {
	holders, err := s.confirmAtHolders(ctx, hashes, 0)
	if err != nil {
		return nil, err
	}
	// A timeout, or a handover between the lookup and the confirmation, hides a copy, so a deficit is checked again.
	var deficientIndexes []int
	for index, peers := range holders {
		if len(peers) < CopyCount {
			deficientIndexes = append(deficientIndexes, index)
		}
	}
	repeated, err := s.confirmAtHolders(ctx, mapSlice(deficientIndexes, func(index int) id.Hash { return hashes[index] }), 0)
	if err != nil {
		return nil, err
	}
	for position, index := range deficientIndexes {
		if len(repeated[position]) > len(holders[index]) {
			holders[index] = repeated[position]
		}
	}
	return mapSlice(holders, func(peers []*peer) []overlay.Contact {
		slices.SortFunc(peers, comparePeers)
		return mapSlice(peers, func(p *peer) overlay.Contact { return p.Contact })
	}), nil
}

// listDistinctBuckets returns the buckets of hashes in ascending order.
func (s *Service) listDistinctBuckets(hashes []id.Hash) []bucket {
	buckets := mapSlice(hashes, s.layout.getBucket)
	slices.Sort(buckets)
	return slices.Compact(buckets)
}

// confirmAtHolders returns, for each hash, the published holders that have it with a stamp of at least epoch.
func (s *Service) confirmAtHolders(ctx context.Context, hashes []id.Hash, epoch id.Epoch) ([][]*peer, error) {
	buckets := s.listDistinctBuckets(hashes)
	located, err := s.locateBuckets(ctx, buckets, s.config.Overlay.LocateManyAtRoots)
	if err != nil {
		return nil, err
	}
	indexesByHolder := map[*peer][]int{}
	for index, hash := range hashes {
		bucketIndex, _ := slices.BinarySearch(buckets, s.layout.getBucket(hash))
		for _, holder := range located[bucketIndex] {
			indexesByHolder[holder.peer] = append(indexesByHolder[holder.peer], index)
		}
	}
	holders := make([][]*peer, len(hashes))
	var mutex sync.Mutex
	confirmIndexes := func(holder *peer, indexes []int) {
		for batch := range slices.Chunk(indexes, maxHashesPerRequest) {
			areStored, err := s.confirmAtPeer(ctx, holder, mapSlice(batch, func(index int) id.Hash { return hashes[index] }), epoch, false)
			if err != nil {
				return
			}
			mutex.Lock()
			for position, index := range batch {
				if areStored[position] {
					holders[index] = append(holders[index], holder)
				}
			}
			mutex.Unlock()
		}
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentConfirms)
	for holder, indexes := range indexesByHolder {
		group.Go(func() error {
			confirmIndexes(holder, indexes)
			return ctx.Err()
		})
	}
	if group.Wait() != nil {
		return nil, newContextError(ctx, "confirm blocks at their holders")
	}
	return holders, nil
}

func (s *Service) confirmAtPeer(ctx context.Context, target *peer, hashes []id.Hash, epoch id.Epoch, isForRelease bool) (areStored []bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	request := &replicationpb.ConfirmRequest{Target: target.ID[:], Hashes: encodeHashes(hashes), Epoch: uint32(epoch), IsForRelease: isForRelease}
	response := &replicationpb.ConfirmResponse{}
	if target == s.self {
		response, err = s.handleConfirm(ctx, nil, request)
	} else {
		err = s.callPeer(ctx, target, confirmMethod, request, response)
	}
	if err != nil {
		return nil, err
	}
	if len(response.AreStored) != len(hashes) {
		return nil, errkind.Invalid.Errorf("peer %s returned %d confirmations for %d hashes", target.Name, len(response.AreStored), len(hashes))
	}
	return response.AreStored, nil
}

func (s *Service) handleConfirm(ctx context.Context, _ *rpc.Caller, request *replicationpb.ConfirmRequest) (*replicationpb.ConfirmResponse, error) {
	if err := s.checkTarget(request.Target); err != nil {
		return nil, err
	}
	hashes, err := decodeHashes(request.Hashes)
	if err != nil {
		return nil, err
	}
	areUsable := mapSlice(hashes, func(hash id.Hash) bool { return !request.IsForRelease || s.verifyForRelease(hash) })
	areStored, err := s.config.Store.Confirm(ctx, hashes, id.Epoch(request.Epoch))
	for index := range areStored {
		areStored[index] = areStored[index] && areUsable[index]
	}
	return &replicationpb.ConfirmResponse{AreStored: areStored}, err
}
