package replication

import (
	"bytes"
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

// In a large cluster each small block costs its writer three requests. A writer whose request rate limits other peers
// can instead pass groups of blocks to its overlay neighbors, each of which uploads them as its own. See
// journal/save-path.md.

const (
	minDelegatedGroupSize = 4
	maxDelegatedGroupSize = 16
	// In a cluster below minDelegationPeerCount, blocks share their requests to the holders.
	minDelegationPeerCount = 64
	// After delegationTimeout the writer sends a group to the holders itself.
	delegationTimeout = 250 * time.Millisecond
)

// delegation is the part of an Upload that groups its small blocks. Upload.mu guards it.
type delegation struct {
	delegates     []*peer // empty unless the upload delegates
	delegateIndex int
	group         []*outgoingBlock // not yet sent
}

// DelegateSmallBlocks makes other peers store the small blocks of later Puts, if the cluster is large. That adds a
// round trip, and the last blocks leave only at Wait.
func (u *Upload) DelegateSmallBlocks() {
	s := u.service
	if s.estimatePeerCount() < minDelegationPeerCount {
		return
	}
	now := s.getUptime()
	delegates := filterSlice(mapSlice(s.config.Overlay.GetNeighbors(), s.getPeer), func(p *peer) bool {
		return !p.writeBackoff.isActive(now) && !p.delegateBackoff.isActive(now)
	})
	u.mu.Lock()
	defer u.mu.Unlock()
	// A writer always starts at the same delegate, whose connections are open, but writers start at different ones.
	u.delegates, u.delegateIndex = delegates, int(s.self.ID[0])
}

// tryDelegateLocked reports false if the caller must start block.
func (u *Upload) tryDelegateLocked(block *outgoingBlock) bool {
	if len(u.delegates) == 0 || block.lane != smallLane {
		return false
	}
	if u.group = append(u.group, block); len(u.group) == maxDelegatedGroupSize {
		u.flushGroupLocked()
	}
	return true
}

func (u *Upload) flushGroupLocked() {
	if len(u.group) > 0 {
		go u.service.sendGroup(u.delegates[u.delegateIndex%len(u.delegates)], u.group)
		u.group = nil
		u.delegateIndex++
	}
}

// sendGroup finishes or starts each block of group.
func (s *Service) sendGroup(delegate *peer, group []*outgoingBlock) {
	isDurable := len(group) >= minDelegatedGroupSize && s.callDelegate(delegate, group) == nil
	for _, block := range group {
		if isDurable {
			block.upload.finishBlock(block.block, nil)
			close(block.done)
		} else {
			block.start()
		}
	}
}

func (s *Service) callDelegate(delegate *peer, group []*outgoingBlock) error {
	ctx, cancel := context.WithTimeout(s.lifetime, delegationTimeout)
	defer cancel()
	request := encodeStoreRequest(delegate, mapSlice(group, func(b *outgoingBlock) blockstore.Block { return b.block }))
	if err := s.callPeer(ctx, delegate, uploadMethod, request, &replicationpb.Empty{}); err != nil {
		delegate.delegateBackoff.recordFailure(s.getUptime())
		return err
	}
	delegate.delegateBackoff.recordSuccess()
	return nil
}

// handleUpload succeeds once each block has three synced copies with its own stamp.
func (s *Service) handleUpload(ctx context.Context, _ *rpc.Caller, request *replicationpb.StoreRequest) (*replicationpb.Empty, error) {
	blocks, err := s.decodeStoreRequest(request)
	if err != nil {
		return nil, err
	}
	uploads := make([]*Upload, len(blocks))
	for index, block := range blocks {
		uploads[index] = s.NewUpload(block.Epoch)
		defer uploads[index].Close()
		uploads[index].usesReserve = block.UseReserve
		if err := uploads[index].sendBlock(ctx, block.Hash, bytes.Clone(block.Data), false); err != nil {
			return nil, err
		}
	}
	for _, upload := range uploads {
		if err := upload.Wait(ctx); err != nil {
			return nil, err
		}
	}
	return &replicationpb.Empty{}, nil
}
