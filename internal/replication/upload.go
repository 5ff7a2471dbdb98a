package replication

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/storage"
)

const (
	// maxUploadingBytes limits the blocks of all uploads of a peer that are not yet durable.
	maxUploadingBytes = 96 << 20
	// Beyond maxCachedUploadBytes, an upload caches only small blocks, so that saving a large file evicts nothing.
	maxCachedUploadBytes = 64 << 20
	// blockOverheadBytes approximates the memory of a block's bookkeeping.
	blockOverheadBytes = 1024
)

var errUploadClosed = errkind.Canceled.Errorf("the upload is closed")

// Upload stores the blocks of one save. It is safe for concurrent use.
type Upload struct {
	service      *Service
	durableBytes atomic.Int64

	mu sync.Mutex
	// blocks has every hash that was put. The value is nil once the block is durable or has failed.
	blocks       map[id.Hash]*outgoingBlock
	epoch        id.Epoch // the oldest stamp on which the upload relies
	putEpoch     id.Epoch // the stamp of new blocks
	usesReserve  bool
	firstFailure error
}

// NewUpload returns an upload whose blocks are stamped with epoch. It performs no I/O.
func (s *Service) NewUpload(epoch id.Epoch) storage.Upload {
	return &Upload{service: s, epoch: epoch, putEpoch: epoch, blocks: map[id.Hash]*outgoingBlock{}}
}

// UseReserve admits the blocks of later Puts to the stores' reserves. It is for operations that release space.
func (u *Upload) UseReserve() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.usesReserve = true
}

// GetEpoch returns the stamp that every block has at least, once Wait has succeeded.
func (u *Upload) GetEpoch() id.Epoch {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.epoch
}

// Put takes ownership of data and sends it in the background, independently of ctx. It waits only while the peer has
// too many bytes in flight. Service.Get finds the block as soon as Put returns. Put fails once any block has failed.
func (u *Upload) Put(ctx context.Context, data []byte) (id.Hash, error) {
	if len(data) > blockstore.MaxBlockSize {
		return id.Hash{}, errkind.TooLarge.Errorf("block has %d bytes, and the limit is %d", len(data), blockstore.MaxBlockSize)
	}
	hash := id.HashBlock(data)
	return hash, u.sendBlock(ctx, hash, data, false)
}

// sendBlock starts to send a block, unless the upload has done so before and isResend is false.
func (u *Upload) sendBlock(ctx context.Context, hash id.Hash, data []byte, isResend bool) error {
	s := u.service
	cost := getBudgetCost(data)
	if !s.uploadBudget.TryAcquire(cost) && s.uploadBudget.Acquire(ctx, cost) != nil {
		return newContextError(ctx, "wait for earlier blocks to be stored")
	}
	u.mu.Lock()
	if pending, isKnown := u.blocks[hash]; u.firstFailure != nil || pending != nil || isKnown && !isResend {
		defer u.mu.Unlock()
		s.uploadBudget.Release(cost)
		return u.firstFailure
	}
	block := newOutgoingBlock(u, blockstore.Block{Hash: hash, Data: data, Epoch: u.putEpoch, UseReserve: u.usesReserve})
	if len(u.blocks) == 0 {
		s.openUploads.Store(u, nil)
	}
	u.blocks[hash] = block
	s.uploading.addBlock(hash, data)
	u.mu.Unlock()
	block.start()
	return nil
}

func getBudgetCost(data []byte) int64 { return int64(len(data)) + blockOverheadBytes }

// finishBlock records the outcome of a block, and releases its memory.
func (u *Upload) finishBlock(block blockstore.Block, err error) {
	s := u.service
	if err == nil {
		if u.durableBytes.Add(int64(len(block.Data))) <= maxCachedUploadBytes || getLane(block.Data) == smallLane {
			s.config.Cache.PutInMemory(block.Hash, block.Data)
		}
		s.metrics.uploadedBytes.Add(float64(len(block.Data)))
	}
	u.mu.Lock()
	if u.blocks[block.Hash] = nil; u.firstFailure == nil {
		u.firstFailure = err
	}
	u.mu.Unlock()
	s.uploading.removeBlock(block.Hash)
	s.uploadBudget.Release(getBudgetCost(block.Data))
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
			return newContextError(ctx, "wait for three synced copies of each block")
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
	holders, err := u.service.confirmAtHolders(ctx, hashes, epoch)
	if err != nil {
		return err
	}
	for index, hash := range hashes {
		if u.service.countCopies(holders[index]) >= CopyCount {
			continue
		}
		data, err := u.service.Get(ctx, hash)
		if err != nil {
			return errkind.Unavailable.Errorf("confirm an uploaded block for epoch %d: %w", epoch, err)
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
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.firstFailure == nil {
		u.firstFailure = errUploadClosed
	}
	u.service.openUploads.Delete(u)
}

// GetOldestUploadEpoch returns the lowest epoch of the uploads that have a block and are not closed, if there are any.
func (s *Service) GetOldestUploadEpoch() (oldest id.Epoch, hasUpload bool) {
	for upload := range s.openUploads.Range {
		if epoch := upload.(*Upload).GetEpoch(); !hasUpload || epoch < oldest {
			oldest, hasUpload = epoch, true
		}
	}
	return oldest, hasUpload
}

// uploadingBlocks has the data of the blocks in flight, for local readers.
type uploadingBlocks struct {
	mu     sync.Mutex
	blocks map[id.Hash]uploadingBlock
}

type uploadingBlock struct {
	data        []byte
	uploadCount int
}

func (b *uploadingBlocks) addBlock(hash id.Hash, data []byte) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.blocks == nil {
		b.blocks = map[id.Hash]uploadingBlock{}
	}
	b.blocks[hash] = uploadingBlock{data, b.blocks[hash].uploadCount + 1}
}

func (b *uploadingBlocks) removeBlock(hash id.Hash) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if block := b.blocks[hash]; block.uploadCount > 1 {
		b.blocks[hash] = uploadingBlock{block.data, block.uploadCount - 1}
	} else {
		delete(b.blocks, hash)
	}
}

func (b *uploadingBlocks) getBlock(hash id.Hash) ([]byte, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	block, isPresent := b.blocks[hash]
	return block.data, isPresent
}
