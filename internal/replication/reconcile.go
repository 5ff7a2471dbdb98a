package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	childBits  = 4
	childCount = 1 << childBits
	// maxSplitBits is the longest prefix of a range that can be split.
	maxSplitBits = 64 - childBits

	// maxListedCount is the largest range that is listed rather than split.
	maxListedCount = 256
)

func (r hashRange) getChild(index int) hashRange {
	return hashRange{prefix: r.prefix | uint64(index)<<(maxSplitBits-r.bits), bits: r.bits + childBits}
}

// summarizeRange returns the digests of the children of r, and its first maxListedCount+1 entries.
func (s *Service) summarizeRange(r hashRange) (childDigests [childCount]uint64, entries []blockstore.Entry, err error) {
	first, last := r.getBounds()
	err = s.config.Store.Scan(first, last, func(entry blockstore.Entry) bool {
		childDigests[binary.BigEndian.Uint64(entry.Hash[:])<<r.bits>>maxSplitBits] ^= getFingerprint(entry.Hash)
		if len(entries) <= maxListedCount {
			entries = append(entries, entry)
		}
		return true
	})
	return childDigests, entries, err
}

func (s *Service) handleList(_ context.Context, _ *rpc.Caller, request *replicationpb.ListRequest) (*replicationpb.ListResponse, error) {
	if request.Bits > maxSplitBits {
		return nil, errkind.Invalid.Errorf("hash range has a prefix of %d bits, and the limit is %d", request.Bits, maxSplitBits)
	}
	childDigests, entries, err := s.summarizeRange(hashRange{prefix: request.Prefix, bits: int(request.Bits)})
	if len(entries) > maxListedCount {
		return &replicationpb.ListResponse{ChildDigests: childDigests[:]}, err
	}
	return &replicationpb.ListResponse{
		Hashes: encodeHashes(listEntryHashes(entries)),
		Sizes:  mapSlice(entries, func(entry blockstore.Entry) uint32 { return entry.Size }),
		Epochs: mapSlice(entries, func(entry blockstore.Entry) uint32 { return uint32(entry.Epoch) }),
	}, err
}

// pullBucket copies the blocks of b that sources have and this peer lacks. A joining member is then complete, or
// gives up its membership if the blocks do not fit.
func (s *Service) pullBucket(ctx context.Context, b bucket, sources, continuousMembers []*peer) (err error) {
	for _, source := range sources {
		pullErr := s.pullRange(ctx, source, b, s.layout.getRange(b))
		if pullErr == nil && slices.Contains(continuousMembers, source) {
			s.holdings.markContinuous(b)
		}
		err = errors.Join(err, pullErr)
	}
	if err == nil {
		s.holdings.changeState(b, stateJoining, stateComplete)
	} else if errors.Is(err, errkind.NoSpace) {
		s.holdings.changeState(b, stateJoining, statePartial)
	}
	return err
}

// pullRange descends only into the children whose digests differ, so its traffic follows the difference.
func (s *Service) pullRange(ctx context.Context, source *peer, b bucket, r hashRange) error {
	if !s.holdings.getState(b).isMember() {
		return errkind.Canceled.Errorf("this peer is no longer a member of bucket %d", b)
	}
	callCtx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var listing replicationpb.ListResponse
	if err := s.callPeer(callCtx, source, listMethod, &replicationpb.ListRequest{Prefix: r.prefix, Bits: uint32(r.bits)}, &listing); err != nil {
		return err
	}
	if len(listing.ChildDigests) != childCount {
		return s.pullListed(ctx, source, &listing)
	}
	childDigests, _, err := s.summarizeRange(r)
	for index := 0; index < childCount && err == nil; index++ {
		if digest := listing.ChildDigests[index]; digest != 0 && digest != childDigests[index] {
			err = s.pullRange(ctx, source, b, r.getChild(index))
		}
	}
	return err
}

func (s *Service) pullListed(ctx context.Context, source *peer, listing *replicationpb.ListResponse) error {
	hashes, err := decodeHashes(listing.Hashes)
	if err != nil {
		return err
	}
	if len(listing.Sizes) != len(hashes) || len(listing.Epochs) != len(hashes) {
		return errkind.Invalid.Errorf("peer %s listed %d hashes, %d sizes and %d epochs", source.Name, len(hashes), len(listing.Sizes), len(listing.Epochs))
	}
	var missing []blockstore.Entry
	for index, hash := range hashes {
		entry := blockstore.Entry{Hash: hash, Size: listing.Sizes[index], Epoch: id.Epoch(listing.Epochs[index])}
		if !s.isStored(hash) && !s.isGarbage(entry) {
			missing = append(missing, entry)
		}
	}
	for batch := range s.throttleBatches(ctx, missing) {
		if err := s.pullBlocks(ctx, source, batch); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// pullBlocks stores entries with their stamps. It skips those that source has deleted since it listed them.
func (s *Service) pullBlocks(ctx context.Context, source *peer, entries []blockstore.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	results, err := s.callFetch(ctx, source, &replicationpb.FetchRequest{Hashes: encodeHashes(listEntryHashes(entries)), Mode: uint32(modeRepair)})
	if err != nil {
		return err
	}
	var blocks []blockstore.Block
	for index, result := range results {
		s.metrics.pulledBytes.Add(float64(len(result.Data)))
		if entry := entries[index]; result.IsFound && s.verifyBlock(source, entry.Hash, result.Data) {
			blocks = append(blocks, blockstore.Block{Hash: entry.Hash, Data: result.Data, Epoch: entry.Epoch})
		}
	}
	_, err = s.storeLocally(ctx, blocks)
	return err
}
