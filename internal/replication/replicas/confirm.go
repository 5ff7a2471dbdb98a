package replicas

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	confirmTimeout = 10 * time.Second
	// maxConcurrentConfirms keeps a busy peer from starting so many TLS handshakes that they time out.
	maxConcurrentConfirms = 64
)

// FindHolders returns, for each hash, the reachable peers that confirm a synced copy, in the order of their node IDs.
func (s *Service) FindHolders(ctx context.Context, hashes []id.Hash) ([][]overlay.Contact, error) {
	holders, err := s.ConfirmAtHolders(ctx, hashes, 0)
	if err != nil {
		return nil, err
	}
	// A timeout, or a handover between the lookup and the confirmation, hides a copy, so a deficit is checked again.
	var deficientIndexes []int
	for index, found := range holders {
		if len(found) < bucket.CopyCount {
			deficientIndexes = append(deficientIndexes, index)
		}
	}
	repeated, err := s.ConfirmAtHolders(ctx, sliceutil.Map(deficientIndexes, func(index int) id.Hash { return hashes[index] }), 0)
	if err != nil {
		return nil, err
	}
	for position, index := range deficientIndexes {
		if len(repeated[position]) > len(holders[index]) {
			holders[index] = repeated[position]
		}
	}
	return sliceutil.Map(holders, func(found []*peers.Peer) []overlay.Contact {
		slices.SortFunc(found, peers.Compare)
		return sliceutil.Map(found, func(p *peers.Peer) overlay.Contact { return p.Contact })
	}), nil
}

// ConfirmAtHolders returns, for each hash, the published holders that have it with a stamp of at least epoch.
func (s *Service) ConfirmAtHolders(ctx context.Context, hashes []id.Hash, epoch id.Epoch) ([][]*peers.Peer, error) {
	buckets := s.Layout.ListDistinctBuckets(hashes)
	located, err := s.Locator.LocateAtRoots(ctx, buckets)
	if err != nil {
		return nil, err
	}
	indexesByHolder := map[*peers.Peer][]int{}
	for index, hash := range hashes {
		bucketIndex, _ := slices.BinarySearch(buckets, s.Layout.GetBucket(hash))
		for _, holder := range located[bucketIndex] {
			indexesByHolder[holder.Peer] = append(indexesByHolder[holder.Peer], index)
		}
	}
	holders := make([][]*peers.Peer, len(hashes))
	var mutex sync.Mutex
	confirmIndexes := func(holder *peers.Peer, indexes []int) {
		for batch := range slices.Chunk(indexes, replicationpb.MaxHashesPerRequest) {
			areStored, err := s.ConfirmAtPeer(ctx, holder, sliceutil.Map(batch, func(index int) id.Hash { return hashes[index] }), epoch, false)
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
		return nil, errkind.NewContextError(ctx, "confirm blocks at their holders")
	}
	return holders, nil
}

// ConfirmAtPeer reports for each hash whether target has the block, which it then stamps with at least epoch. With
// isForRelease, target verifies each block, and denies those that it is releasing.
func (s *Service) ConfirmAtPeer(ctx context.Context, target *peers.Peer, hashes []id.Hash, epoch id.Epoch, isForRelease bool) (areStored []bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, confirmTimeout)
	defer cancel()
	request := &replicationpb.ConfirmRequest{Target: target.ID[:], Hashes: replicationpb.EncodeHashes(hashes), Epoch: uint32(epoch), IsForRelease: isForRelease}
	response := &replicationpb.ConfirmResponse{}
	if target == s.Peers.Self {
		response, err = s.handleConfirm(ctx, nil, request)
	} else {
		err = s.Peers.CallPeer(ctx, target, replicationpb.ConfirmMethod, request, response)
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
	if err := s.Peers.CheckTarget(request.Target); err != nil {
		return nil, err
	}
	hashes, err := replicationpb.DecodeHashes(request.Hashes)
	if err != nil {
		return nil, err
	}
	areUsable := sliceutil.Map(hashes, func(hash id.Hash) bool { return !request.IsForRelease || s.verifyForRelease(hash) })
	areStored, err := s.Store.Confirm(ctx, hashes, id.Epoch(request.Epoch))
	for index := range areStored {
		areStored[index] = areStored[index] && areUsable[index]
	}
	return &replicationpb.ConfirmResponse{AreStored: areStored}, err
}

// verifyForRelease reports whether another peer may count this peer's copy when it deletes its own. The order of the
// two checks matters: a release that begins after the first is later than the caller's.
func (s *Service) verifyForRelease(hash id.Hash) bool {
	if s.Holdings.IsReleasing(s.Layout.GetBucket(hash)) {
		return false
	}
	return s.Store.Verify(hash) == nil
}
