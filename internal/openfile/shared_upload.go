package openfile

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/storage"
)

// sharedUpload holds the blocks of a File's editors, and of failed saves that are still to be listed.
type sharedUpload struct {
	storage.Upload
	referenceCount atomic.Int32

	mu sync.Mutex
	// blocks has every hash that was put, for a hand-over. It is nil without a journal.
	blocks map[id.Hash]struct{}
	// inherited are durable blocks of an earlier process, with a stamp of at least inheritedEpoch. Upload does not know them.
	inherited      []id.Hash
	inheritedEpoch id.Epoch
	getBlock       func(context.Context, id.Hash) ([]byte, error)
}

func (u *sharedUpload) retain() *sharedUpload {
	u.referenceCount.Add(1)
	return u
}

func (u *sharedUpload) release() {
	if u.referenceCount.Add(-1) == 0 {
		u.Close()
	}
}

// Put implements storage.Upload.
func (u *sharedUpload) Put(ctx context.Context, data []byte) (id.Hash, error) {
	hash, err := u.Upload.Put(ctx, data)
	u.mu.Lock()
	defer u.mu.Unlock()
	if err == nil && u.blocks != nil {
		u.blocks[hash] = struct{}{}
	}
	return hash, err
}

func (u *sharedUpload) listBlocks() []id.Hash {
	u.mu.Lock()
	defer u.mu.Unlock()
	return slices.AppendSeq(slices.Clone(u.inherited), maps.Keys(u.blocks))
}

func (u *sharedUpload) inheritBlocks(hashes []id.Hash, epoch id.Epoch, getBlock func(context.Context, id.Hash) ([]byte, error)) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.inherited, u.inheritedEpoch, u.getBlock = hashes, epoch, getBlock
}

// GetEpoch implements storage.Upload.
func (u *sharedUpload) GetEpoch() id.Epoch {
	epoch := u.Upload.GetEpoch()
	u.mu.Lock()
	defer u.mu.Unlock()
	if len(u.inherited) > 0 {
		return min(epoch, u.inheritedEpoch)
	}
	return epoch
}

// Reconfirm implements storage.Upload. It stores the inherited blocks again, which few uploads last long enough to need.
func (u *sharedUpload) Reconfirm(ctx context.Context, epoch id.Epoch) error {
	u.mu.Lock()
	inherited := u.inherited
	u.mu.Unlock()
	for _, hash := range inherited {
		data, err := u.getBlock(ctx, hash)
		if err == nil {
			_, err = u.Put(ctx, slices.Clone(data))
		}
		if err != nil {
			return err
		}
	}
	err := u.Upload.Reconfirm(ctx, epoch)
	if err == nil {
		u.inheritBlocks(nil, 0, u.getBlock)
	}
	return err
}
