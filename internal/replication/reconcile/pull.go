package reconcile

import (
	"context"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/fetch"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicas"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// maxListedCount is the largest range that is listed rather than split.
const maxListedCount = 256

// summarizeRange returns the digests of the children of r, and its first maxListedCount+1 entries.
func (c *Copier) summarizeRange(r bucket.Range) (childDigests [bucket.ChildCount]uint64, entries []blockstore.Entry, err error) {
	first, last := r.GetBounds()
	err = c.Store.Scan(first, last, func(entry blockstore.Entry) bool {
		childDigests[r.GetChildIndex(entry.Hash)] ^= bucket.GetFingerprint(entry.Hash)
		if len(entries) <= maxListedCount {
			entries = append(entries, entry)
		}
		return true
	})
	return childDigests, entries, err
}

func (c *Copier) handleList(_ context.Context, _ *rpc.Caller, request *replicationpb.ListRequest) (*replicationpb.ListResponse, error) {
	if request.Bits > bucket.MaxSplitBits {
		return nil, errkind.Invalid.Errorf("hash range has a prefix of %d bits, and the limit is %d", request.Bits, bucket.MaxSplitBits)
	}
	childDigests, entries, err := c.summarizeRange(bucket.Range{Prefix: request.Prefix, Bits: int(request.Bits)})
	if len(entries) > maxListedCount {
		return &replicationpb.ListResponse{ChildDigests: childDigests[:]}, err
	}
	return &replicationpb.ListResponse{
		Hashes: replicationpb.EncodeHashes(listEntryHashes(entries)),
		Sizes:  sliceutil.Map(entries, func(entry blockstore.Entry) uint32 { return entry.Size }),
		Epochs: sliceutil.Map(entries, func(entry blockstore.Entry) uint32 { return uint32(entry.Epoch) }),
	}, err
}

// PullBucket copies the blocks of b that sources have and this peer lacks. A joining member is then complete, or
// gives up its membership if the blocks do not fit. A complete member is then behind.
func (c *Copier) PullBucket(ctx context.Context, b bucket.Number, sources, continuousMembers []*peers.Peer) (err error) {
	for _, source := range sources {
		pullErr := c.pullRange(ctx, source, b, c.Layout.GetRange(b))
		if pullErr == nil && slices.Contains(continuousMembers, source) {
			c.Holdings.MarkContinuous(b)
		}
		err = errors.Join(err, pullErr)
	}
	if err == nil {
		c.Holdings.ChangeState(b, bucket.Joining, bucket.Complete)
		c.Holdings.SetBehind(b, false)
	} else if errors.Is(err, errkind.NoSpace) {
		c.Holdings.ChangeState(b, bucket.Joining, bucket.Partial)
		c.Holdings.SetBehind(b, true)
	}
	return err
}

// pullRange descends only into the children whose digests differ, so its traffic follows the difference.
func (c *Copier) pullRange(ctx context.Context, source *peers.Peer, b bucket.Number, r bucket.Range) error {
	if !c.Holdings.GetState(b).IsMember() {
		return errkind.Canceled.Errorf("this peer is no longer a member of bucket %d", b)
	}
	callCtx, cancel := context.WithTimeout(ctx, fetch.RequestTimeout)
	defer cancel()
	var listing replicationpb.ListResponse
	if err := c.Peers.CallPeer(callCtx, source, replicationpb.ListMethod, &replicationpb.ListRequest{Prefix: r.Prefix, Bits: uint32(r.Bits)}, &listing); err != nil {
		return err
	}
	if len(listing.ChildDigests) != bucket.ChildCount {
		return c.pullListed(ctx, source, &listing)
	}
	childDigests, _, err := c.summarizeRange(r)
	for index := 0; index < bucket.ChildCount && err == nil; index++ {
		if digest := listing.ChildDigests[index]; digest != 0 && digest != childDigests[index] {
			err = c.pullRange(ctx, source, b, r.GetChild(index))
		}
	}
	return err
}

func (c *Copier) pullListed(ctx context.Context, source *peers.Peer, listing *replicationpb.ListResponse) error {
	hashes, err := replicationpb.DecodeHashes(listing.Hashes)
	if err != nil {
		return err
	}
	if len(listing.Sizes) != len(hashes) || len(listing.Epochs) != len(hashes) {
		return errkind.Invalid.Errorf("peer %s listed %d hashes, %d sizes and %d epochs", source.Name, len(hashes), len(listing.Sizes), len(listing.Epochs))
	}
	var missing []blockstore.Entry
	for index, hash := range hashes {
		entry := blockstore.Entry{Hash: hash, Size: listing.Sizes[index], Epoch: id.Epoch(listing.Epochs[index])}
		if !c.Store.Contains(hash) && !c.IsGarbage(entry) {
			missing = append(missing, entry)
		}
	}
	for batch := range c.throttleBatches(ctx, missing) {
		if err := c.Store.CheckSpace(batch); err != nil {
			return err
		}
		if err := c.pullBlocks(ctx, source, batch); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// pullBlocks stores entries with their stamps. It skips those that source has deleted since it listed them.
func (c *Copier) pullBlocks(ctx context.Context, source *peers.Peer, entries []blockstore.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, replicas.StoreTimeout)
	defer cancel()
	mode := replicationpb.ModeThrottledRepair
	if c.transferQueue.isUrgent.Load() {
		mode = replicationpb.ModeRepair
	}
	request := &replicationpb.FetchRequest{Hashes: replicationpb.EncodeHashes(listEntryHashes(entries)), Mode: uint32(mode)}
	results, token, err := c.Fetcher.CallFetch(ctx, source, request)
	if err != nil {
		return err
	}
	var blocks []blockstore.Block
	for index, result := range results {
		c.pulledBytes.Add(float64(len(result.Data)))
		if entry := entries[index]; result.IsFound && c.Fetcher.VerifyBlock(source, entry.Hash, result.Data) {
			blocks = append(blocks, blockstore.Block{Hash: entry.Hash, Data: result.Data, Epoch: entry.Epoch})
		}
	}
	_, err = c.Replicas.StoreLocally(ctx, blocks, token)
	return err
}
