package upload

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/receipt"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
)

const (
	// maxUploadingBytes limits the blocks of all uploads of a peer that are not yet durable.
	maxUploadingBytes = 96 << 20
	// The first shortUploadBytes of each upload may use a reserve beyond that, so that a short save does not queue behind long ones.
	shortUploadBytes, shortUploadReserveBytes = 4 << 20, 32 << 20
	// Beyond maxCachedUploadBytes, an upload caches only small blocks, so that saving a large file evicts nothing.
	maxCachedUploadBytes = 64 << 20
)

var errUploadClosed = errkind.Canceled.Errorf("the upload is closed")

// Upload stores the blocks of one save. It is safe for concurrent use.
type Upload struct {
	uploader                    *Uploader
	putBytes, durableBytes      atomic.Int64
	hasNoTimeout, allowsRedraft atomic.Bool
	localCopies                 localCopies

	mu sync.Mutex
	// blocks has every hash that was put. The value is nil once the block is durable or has failed.
	blocks      map[id.Hash]*outgoingBlock
	epoch       id.Epoch // the oldest stamp on which the upload relies
	putEpoch    id.Epoch // the stamp of new blocks
	usesReserve bool
	// corkedBlocks wait for the end of Cork, and are nil without one.
	corkedBlocks []*outgoingBlock
	firstFailure error
	pendingCount int   // of the values of blocks that are not nil
	pendingBytes int64 // of those blocks
}

// UseReserve admits the blocks of later Puts to the stores' reserves. It is for operations that release space.
func (u *Upload) UseReserve() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.usesReserve = true
}

// RetryUntilClose keeps a block that too few peers accept readable and in flight until Close, unless they are full.
func (u *Upload) RetryUntilClose() { u.hasNoTimeout.Store(true) }

// GetEpoch returns the stamp that every block has at least, once Wait has succeeded.
func (u *Upload) GetEpoch() id.Epoch {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.epoch
}

// Put takes ownership of data and sends it in the background, independently of ctx. It waits only while the peer has
// too many bytes in flight. PendingBlocks or the cache has the block as soon as Put returns. Put fails once any block has failed.
func (u *Upload) Put(ctx context.Context, data []byte) (id.Hash, error) {
	if len(data) > blockstore.MaxBlockSize {
		return id.Hash{}, errkind.TooLarge.Errorf("block has %d bytes, and the limit is %d", len(data), blockstore.MaxBlockSize)
	}
	hash := id.HashBlock(data)
	if !u.localCopies.addBlock(u.uploader, hash, data) && u.uploader.TemporaryDirectory != "" {
		u.holdEpoch(ctx)
	}
	return hash, u.sendBlock(ctx, hash, data, false)
}

// sendBlock starts to send a block, unless the upload has done so before and isResend is false.
func (u *Upload) sendBlock(ctx context.Context, hash id.Hash, data []byte, isResend bool) error {
	uploader := u.uploader
	cost := getBudgetCost(data)
	budget, err := u.acquireBudget(ctx, cost)
	if err != nil {
		return err
	}
	u.mu.Lock()
	if pending, isKnown := u.blocks[hash]; u.firstFailure != nil || pending != nil || isKnown && !isResend {
		defer u.mu.Unlock()
		budget.Release(cost)
		return u.firstFailure
	}
	block := newOutgoingBlock(u, blockstore.Block{Hash: hash, Data: data, Epoch: u.putEpoch, UseReserve: u.usesReserve}, budget)
	if len(u.blocks) == 0 {
		uploader.openUploads.Store(u, nil)
	}
	u.blocks[hash] = block
	u.pendingCount++
	u.pendingBytes += cost
	uploader.Pending.addBlock(hash, data)
	uploader.uploadingBytes.Add(cost)
	if u.corkedBlocks != nil {
		defer u.mu.Unlock()
		u.corkedBlocks = append(u.corkedBlocks, block)
		return nil
	}
	u.mu.Unlock()
	block.start()
	return nil
}

// acquireBudget returns the semaphore from which it has taken cost.
func (u *Upload) acquireBudget(ctx context.Context, cost int64) (*semaphore.Weighted, error) {
	budget, reserve := u.uploader.uploadBudget, u.uploader.shortUploadReserve
	isShort := u.putBytes.Add(cost) <= shortUploadBytes
	if budget.TryAcquire(cost) {
		return budget, nil
	}
	if isShort && reserve.TryAcquire(cost) {
		return reserve, nil
	}
	if u.Uncork(receipt.Ticket{}); budget.Acquire(ctx, cost) != nil {
		return nil, errkind.NewContextError(ctx, "wait for earlier blocks to be stored")
	}
	return budget, nil
}

// Cork holds back the blocks of later Puts until Uncork, so that each holder gets its share in one request.
func (u *Upload) Cork() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.corkedBlocks = make([]*outgoingBlock, 0, 4)
}

// Uncork sends the blocks. Unless ticket is zero, it asks their holders for receipts, and returns the copies whose receipts
// prove all blocks of the upload durable, or zero if there are none such.
func (u *Upload) Uncork(ticket receipt.Ticket) (required receipt.Copies) {
	u.mu.Lock()
	blocks := u.corkedBlocks
	u.corkedBlocks = nil
	isProvable := ticket != receipt.Ticket{} && len(blocks) == len(u.blocks) && len(blocks) <= maxReceiptBlockCount
	u.mu.Unlock()
	if len(blocks) == 0 {
		return 0
	}
	defer u.uploader.holdSenders(u)()
	for index, block := range blocks {
		if isProvable {
			block.ticket, block.firstCopyBit = ticket, index*maxReceiptCopyCount
		}
		copies := block.start()
		required, isProvable = required|copies, isProvable && copies != 0
	}
	if !isProvable {
		return 0
	}
	return required
}

// IsDurable reports whether Wait would succeed at once.
func (u *Upload) IsDurable() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.firstFailure == nil && u.pendingCount == 0
}

func getBudgetCost(data []byte) int64 { return int64(len(data)) + replicationpb.BlockOverheadBytes }

// finishBlock records the outcome of a block, and releases its memory.
func (u *Upload) finishBlock(block blockstore.Block, budget *semaphore.Weighted, err error) {
	uploader := u.uploader
	if err == nil {
		if u.durableBytes.Add(int64(len(block.Data))) <= maxCachedUploadBytes || getLane(block.Data) == smallLane {
			uploader.Cache.PutInMemory(block.Hash, blockslice.NewWhole(block.Data))
		}
		uploader.uploadedBytes.Add(float64(len(block.Data)))
	}
	u.mu.Lock()
	u.pendingCount--
	u.pendingBytes -= getBudgetCost(block.Data)
	if u.blocks[block.Hash] = nil; u.firstFailure == nil {
		u.firstFailure = err
	}
	u.mu.Unlock()
	uploader.Pending.removeBlock(block.Hash)
	uploader.uploadingBytes.Add(-getBudgetCost(block.Data))
	budget.Release(getBudgetCost(block.Data))
}

// Wait returns once every block that was put before the call is synced on three distinct peers. If a block cannot be
// stored, this and every later call fail with errkind.NoSpace or errkind.Unavailable. The end of ctx fails only this call.
func (u *Upload) Wait(ctx context.Context) error {
	var pending []*outgoingBlock
	u.mu.Lock()
	for _, block := range u.blocks {
		if block != nil {
			pending = append(pending, block)
		}
	}
	u.mu.Unlock()
	for _, block := range pending {
		if u.getFailure() != nil {
			break
		}
		select {
		case <-block.done:
		case <-ctx.Done():
			return errkind.NewContextError(ctx, "wait for three synced copies of each block")
		}
	}
	return u.getFailure()
}

func (u *Upload) getFailure() error {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.firstFailure
}

// Reconfirm stamps three copies of every block with epoch, and stores again the blocks that have fewer.
func (u *Upload) Reconfirm(ctx context.Context, epoch id.Epoch) error {
	u.mu.Lock()
	u.putEpoch = max(u.putEpoch, epoch)
	hashes := slices.Collect(maps.Keys(u.blocks))
	u.mu.Unlock()
	if err := u.Wait(ctx); err != nil {
		return err
	}
	holders, err := u.uploader.Replicas.ConfirmAtHolders(ctx, hashes, epoch)
	if err != nil {
		return err
	}
	for index, hash := range hashes {
		if u.uploader.Peers.CountCopies(holders[index]) >= bucket.CopyCount {
			continue
		}
		data := u.localCopies.getBlock(hash)
		if data == nil {
			if data, err = u.uploader.GetBlock(ctx, hash); err != nil {
				return errkind.Unavailable.Errorf("confirm an uploaded block for epoch %d: %w", epoch, err)
			}
		}
		if err := u.sendBlock(ctx, hash, data, true); err != nil {
			return err
		}
	}
	if err := u.Wait(ctx); err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.epoch = max(u.epoch, epoch)
	return nil
}

// Close abandons the blocks that are not yet durable: they are not retried. Later calls of Put and Wait fail.
func (u *Upload) Close() {
	u.localCopies.close(u.uploader)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.firstFailure == nil {
		u.firstFailure = errUploadClosed
	}
	u.uploader.openUploads.Delete(u)
	u.uploader.EpochHolds.release(u)
}
