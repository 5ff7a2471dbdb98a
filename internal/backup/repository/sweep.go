package repository

import (
	"context"
	"crypto/rand"
	"slices"
	"strings"
	"sync"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
)

const (
	// maxGarbagePercent is the share of a pack that may be garbage before it is rewritten.
	maxGarbagePercent = 10
	// packsPerRewrite bounds the free space that a sweep needs.
	packsPerRewrite = 16
)

// SweepOptions has the lowest and highest Manifest.PurgeUnixNano of the remaining backups.
type SweepOptions struct {
	OldestPurgeTime, NewestPurgeTime int64
	// OnProgress is called with the size of each deleted pack.
	OnProgress func(byteCount int64)
}

// SweepResult counts the bytes of packs.
type SweepResult struct{ FreedBytes, RemainingBytes int64 }

type sweep struct {
	*Index
	SweepOptions
	lock   *Lock
	writer *Writer
}

// Sweep deletes the blocks without FlagLive, apart from a little garbage that no purge concerns. It needs the lock of a prune.
// Whole packs go first, which makes space on a full destination. The index cannot be used afterwards.
func (x *Index) Sweep(ctx context.Context, lock *Lock, options SweepOptions) (result SweepResult, err error) {
	s := &sweep{Index: x, SweepOptions: options, lock: lock, writer: x.NewWriter(options.OldestPurgeTime)}
	defer func() { _ = s.writer.Wait() }() // Its error has been returned, or follows from another.
	isKept, isRewritten, err := s.classifyPacks(ctx)
	if err != nil {
		return result, err
	}
	var garbage, rewritten []uint32
	for index, state := range x.packs {
		switch number := uint32(index); {
		case isKept[number]:
			result.RemainingBytes += state.size
			continue
		case isRewritten[number]:
			rewritten = append(rewritten, number)
		default:
			garbage = append(garbage, number)
		}
		result.FreedBytes += state.size
	}
	if err := s.deleteTemporaryFiles(ctx); err != nil {
		return result, err
	}
	if err := s.deletePacks(ctx, garbage); err != nil {
		return result, err
	}
	for numbers := range slices.Chunk(rewritten, packsPerRewrite) {
		if err := s.rewritePacks(ctx, numbers); err != nil {
			return result, err
		}
	}
	writtenBytes := s.writer.WrittenBytes.Load()
	return SweepResult{result.FreedBytes - writtenBytes, result.RemainingBytes + writtenBytes}, s.replaceIndexObjects(ctx, isKept)
}

// classifyPacks returns the packs that stay, and those whose live blocks move. The others have no live block.
func (s *sweep) classifyPacks(ctx context.Context) (isKept, isRewritten map[uint32]bool, err error) {
	isKept, isRewritten = map[uint32]bool{}, map[uint32]bool{}
	var mu sync.Mutex
	err = s.scanPacks(ctx, func(_ context.Context, number uint32, pack *backuppb.Pack) error {
		var liveCount, garbageCount, garbageBytes int64
		_ = visitSegments(number, pack, func(location segmentLocation, keys []byte) error { // The function never fails.
			blockCount, segmentLiveCount := int64(len(keys)/keySize), int64(len(s.listLiveOrdinals(location, keys)))
			liveCount, garbageCount = liveCount+segmentLiveCount, garbageCount+blockCount-segmentLiveCount
			garbageBytes += int64(location.length) * (blockCount - segmentLiveCount) / blockCount
			return nil
		})
		mayHavePurgedBlocks := garbageCount > 0 && pack.PurgeUnixNano < s.NewestPurgeTime
		state := s.getPack(number)
		mu.Lock()
		defer mu.Unlock()
		switch {
		case liveCount == 0:
		case state.isObsolete || mayHavePurgedBlocks || garbageBytes*100 > pack.Size*maxGarbagePercent:
			isRewritten[number] = true
		default:
			isKept[number] = true
		}
		return nil
	})
	return isKept, isRewritten, err
}

func (s *sweep) listLiveOrdinals(location segmentLocation, keys []byte) (ordinals []int) {
	s.visitChosenSlots(location, keys, func(ordinal int, found *slot) {
		if found.flags&FlagLive != 0 {
			ordinals = append(ordinals, ordinal)
		}
	})
	return ordinals
}

func (s *sweep) rewritePacks(ctx context.Context, numbers []uint32) error {
	err := runForEach(ctx, numbers, func(readContext context.Context, _ int, number uint32) error {
		pack, err := s.readTrailer(readContext, s.getPack(number))
		if err != nil {
			return err
		}
		pending, pendingBytes := []Block(nil), 0
		err = visitSegments(number, pack, func(location segmentLocation, keys []byte) error {
			ordinals := s.listLiveOrdinals(location, keys)
			if len(ordinals) == 0 {
				return nil
			}
			blocks, err := s.readVerifiedSegment(readContext, location, keys)
			if err != nil {
				return err
			}
			for _, ordinal := range ordinals {
				pending, pendingBytes = append(pending, blocks[ordinal]), pendingBytes+len(blocks[ordinal].Data)
			}
			if pendingBytes >= SegmentBytes/2 {
				err, pending, pendingBytes = s.writer.PutBlocks(ctx, pending, pack.IsMetadata), nil, 0
			}
			return err
		})
		if err != nil {
			return err
		}
		return s.writer.PutBlocks(ctx, pending, pack.IsMetadata)
	})
	if err == nil {
		err = s.writer.Flush(ctx)
	}
	if err != nil {
		return err
	}
	return s.deletePacks(ctx, numbers)
}

// deletePacks declares the packs obsolete before it checks the lock. So a backup that takes the lock over while this process is
// paused does not use them.
func (s *sweep) deletePacks(ctx context.Context, numbers []uint32) error {
	if len(numbers) == 0 {
		return nil
	}
	var list backuppb.PackList
	for _, number := range numbers {
		list.Packs = append(list.Packs, &backuppb.Pack{Id: s.getPack(number).id})
	}
	key := obsoletePrefix + rand.Text()
	if err := s.putMessage(ctx, key, &list); err != nil {
		return err
	}
	s.obsoleteObjects = append(s.obsoleteObjects, objectInfo{key: key})
	if err := s.lock.Check(ctx); err != nil {
		return err
	}
	return runForEach(ctx, numbers, func(ctx context.Context, _ int, number uint32) error {
		state := s.getPack(number)
		defer s.OnProgress(state.size)
		return s.deleteObject(ctx, state.getKey())
	})
}

func (s *sweep) deleteObjects(ctx context.Context, objects []objectInfo) error {
	return runForEach(ctx, objects, func(ctx context.Context, _ int, object objectInfo) error { return s.deleteObject(ctx, object.key) })
}

// deleteTemporaryFiles deletes what killed processes have left.
func (s *sweep) deleteTemporaryFiles(ctx context.Context) error {
	for _, prefix := range []string{packPrefix, indexPrefix, manifestPrefix, obsoletePrefix} {
		objects, err := s.listObjects(ctx, prefix)
		if err == nil {
			err = s.deleteObjects(ctx, slices.DeleteFunc(objects, func(object objectInfo) bool { return !strings.HasSuffix(object.key, temporarySuffix) }))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// replaceIndexObjects deletes the lists of obsolete packs last, because without them an old index object would report those as missing.
func (s *sweep) replaceIndexObjects(ctx context.Context, isKept map[uint32]bool) error {
	err := s.scanPacks(ctx, func(ctx context.Context, number uint32, pack *backuppb.Pack) error {
		if !isKept[number] {
			return nil
		}
		return s.writer.addToIndexObject(ctx, pack)
	})
	if err == nil {
		err = s.writer.addToIndexObject(ctx, nil)
	}
	if err == nil {
		err = s.deleteObjects(ctx, s.indexObjects)
	}
	if err == nil {
		err = s.describeError("sync", indexPrefix, s.store.syncDirectory(indexPrefix))
	}
	if err != nil {
		return err
	}
	return s.deleteObjects(ctx, s.obsoleteObjects)
}
