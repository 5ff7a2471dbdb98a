package blockstore

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
)

// Longer argument lists are split into several changes, which bounds how long one caller holds appendLock.
const (
	maxBlocksPerChange = 256
	maxHashesPerChange = 8192
)

// compactionWaitTimeout is well below the timeouts of an upload, which meanwhile tries other peers.
const compactionWaitTimeout, compactionPollInterval = 5 * time.Second, 20 * time.Millisecond

// Put stores blocks and returns once they are synced. A block that is intact on the disk only has its stamp raised. After
// an error, which is errkind.NoSpace if the store or its file system is full, any subset of blocks may be stored.
func (s *Store) Put(ctx context.Context, blocks []Block) error {
	if err := s.GetDiskFailure(); err != nil {
		return err
	}
	for i := range blocks {
		if size := len(blocks[i].Data); size > MaxBlockSize {
			return errkind.TooLarge.Errorf("block %s has %d bytes, and the limit is %d", blocks[i].Hash, size, MaxBlockSize)
		}
	}
	for batch := range slices.Chunk(blocks, maxBlocksPerChange) {
		batch, hashes := mergeDuplicates(batch)
		for _, block := range batch {
			if err := s.RepairCopy(block.Hash, block.Data); err != nil {
				return err
			}
		}
		if err := s.putBatch(ctx, batch, hashes); err != nil {
			return err
		}
	}
	return nil
}

// putBatch waits for a compaction that may release the space for blocks.
func (s *Store) putBatch(ctx context.Context, blocks []Block, hashes []id.Hash) error {
	for deadline := time.Now().Add(compactionWaitTimeout); ; {
		wasCompacting := false
		err := s.change(ctx, hashes, func() ([]plannedRecord, error) {
			removedCount := s.removedSegmentCount.Load()
			planned, err := s.planPut(blocks)
			wasCompacting = err != nil && (s.isCompactionDue() || s.removedSegmentCount.Load() != removedCount)
			return planned, err
		})
		if !wasCompacting || time.Now().After(deadline) || !goroutine.Sleep(ctx, compactionPollInterval) {
			return err
		}
	}
}

// mergeDuplicates returns the distinct blocks, each with its newest epoch, and their hashes.
func mergeDuplicates(blocks []Block) ([]Block, []id.Hash) {
	distinct, hashes := make([]Block, 0, len(blocks)), make([]id.Hash, 0, len(blocks))
	positions := map[id.Hash]int{}
	for _, block := range blocks {
		if position, isDuplicate := positions[block.Hash]; isDuplicate {
			distinct[position].Epoch = max(distinct[position].Epoch, block.Epoch)
			continue
		}
		positions[block.Hash] = len(distinct)
		distinct, hashes = append(distinct, block), append(hashes, block.Hash)
	}
	return distinct, hashes
}

func (s *Store) planPut(blocks []Block) ([]plannedRecord, error) {
	planned := make([]plannedRecord, 0, len(blocks))
	var newBytes int64
	class := reserveClass
	for _, block := range blocks {
		if entry, isStored := s.index.get(block.Hash); isStored {
			planned = appendStamp(planned, entry, block.Epoch)
			continue
		}
		r := record{kind: blockRecord, hash: block.Hash, argument: uint32(len(block.Data)), epoch: block.Epoch}
		planned = append(planned, plannedRecord{record: r, data: block.Data})
		newBytes += r.getSize()
		class = max(class, classifyBlock(block))
	}
	if newBytes == 0 {
		return planned, nil
	}
	return planned, s.checkSpace(class, newBytes)
}

// appendStamp plans a stamp record unless entry is stamped with at least epoch.
func appendStamp(planned []plannedRecord, entry indexEntry, epoch id.Epoch) []plannedRecord {
	if entry.Epoch >= epoch {
		return planned
	}
	return append(planned, plannedRecord{record: record{kind: stampRecord, hash: entry.Hash, epoch: epoch}})
}

// Confirm reports for each hash whether the block is stored and synced, and not unreadable. Each stored block is durably
// stamped with at least epoch when Confirm returns.
func (s *Store) Confirm(ctx context.Context, hashes []id.Hash, epoch id.Epoch) ([]bool, error) {
	if err := s.GetDiskFailure(); err != nil {
		return nil, err
	}
	areStored := make([]bool, 0, len(hashes))
	for batch := range slices.Chunk(hashes, maxHashesPerChange) {
		err := s.change(ctx, batch, func() (planned []plannedRecord, _ error) {
			for _, hash := range batch {
				entry, isStored := s.index.get(hash)
				areStored = append(areStored, isStored && !s.isUnreadable(hash))
				if isStored {
					planned = appendStamp(planned, entry, epoch)
				}
			}
			return planned, nil
		})
		if err != nil {
			return nil, err
		}
	}
	return areStored, nil
}

// Delete durably deletes those of the blocks for which shouldDelete returns true; a nil shouldDelete accepts all.
// No Put or Confirm of a block takes effect between the predicate and the deletion. shouldDelete must not block.
//
// If the deletions cannot be written, Delete fails but the blocks are absent, and compaction reclaims their space.
// Until then a restart may restore them.
func (s *Store) Delete(ctx context.Context, hashes []id.Hash, shouldDelete func(Entry) bool) (deletedCount int, err error) {
	return s.deleteEntries(ctx, hashes, func(entry indexEntry) bool { return shouldDelete == nil || shouldDelete(entry.Entry) })
}

func (s *Store) deleteEntries(ctx context.Context, hashes []id.Hash, shouldDelete func(indexEntry) bool) (deletedCount int, err error) {
	var spaceError error
	for batch := range slices.Chunk(hashes, maxHashesPerChange) {
		err := s.change(ctx, batch, func() (planned []plannedRecord, _ error) {
			isPlanned := map[id.Hash]bool{}
			for _, hash := range batch {
				if entry, isStored := s.index.get(hash); isStored && !isPlanned[hash] && shouldDelete(entry) {
					isPlanned[hash] = true
					planned = append(planned, plannedRecord{record: record{kind: deletionRecord, hash: hash, argument: entry.segment}})
				}
			}
			deletedCount += len(planned)
			return planned, nil
		})
		if errors.Is(err, errkind.NoSpace) {
			spaceError = err // the remaining deletions are what makes space
		} else if err != nil {
			return deletedCount, err
		}
	}
	return deletedCount, spaceError
}
