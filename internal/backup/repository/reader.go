package repository

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/id"
)

// Reader reads blocks through a cache of the least recently used segments. It is safe for concurrent use.
type Reader struct {
	index    *Index
	capacity int

	mu sync.Mutex
	// segments has the most recently used one last. It is short.
	segments []cachedSegment
}

type cachedSegment struct {
	location segmentLocation
	load     func() ([][]byte, error)
}

// NewReader returns a Reader that caches segmentCount segments.
func (x *Index) NewReader(segmentCount int) *Reader { return &Reader{index: x, capacity: segmentCount} }

// ReadBlock returns verified bytes, which are shared and immutable.
func (r *Reader) ReadBlock(ctx context.Context, hash id.Hash) ([]byte, error) {
	found, err := r.index.locateBlock(hash)
	if err != nil {
		return nil, err
	}
	blocks, err := r.findSegment(ctx, found.segment).load()
	if err != nil {
		return nil, err
	}
	if int(found.ordinal) >= len(blocks) || id.HashBlock(blocks[found.ordinal]) != hash {
		return nil, r.index.reportCorruptSegment(found.segment, errors.New("a block does not match its hash"))
	}
	return blocks[found.ordinal], nil
}

func (r *Reader) findSegment(ctx context.Context, location segmentLocation) cachedSegment {
	r.mu.Lock()
	defer r.mu.Unlock()
	for index, cached := range slices.Backward(r.segments) {
		if cached.location == location {
			r.segments = append(slices.Delete(r.segments, index, index+1), cached)
			return cached
		}
	}
	if len(r.segments) == r.capacity {
		r.segments = slices.Delete(r.segments, 0, 1)
	}
	cached := cachedSegment{location, sync.OnceValues(func() ([][]byte, error) { return r.index.readSegment(ctx, location) })}
	r.segments = append(r.segments, cached)
	return cached
}

func (x *Index) reportCorruptSegment(location segmentLocation, cause error) error {
	err := x.newCorruptError(x.getPack(location.pack).getKey(), fmt.Errorf("the segment at offset %d: %w", location.offset, cause))
	x.recordDamage(err)
	return err
}

func (x *Index) readSegment(ctx context.Context, location segmentLocation) ([][]byte, error) {
	ciphertext, err := x.readObject(ctx, x.getPack(location.pack).getKey(), int64(location.offset), int64(location.length))
	if IsDamage(err) {
		x.recordDamage(err)
	}
	if err != nil {
		return nil, err
	}
	var segment backuppb.Segment
	plaintext, err := x.codec.decrypt(ciphertext)
	if err == nil {
		err = segment.UnmarshalVTUnsafe(plaintext)
	}
	if err != nil {
		return nil, x.reportCorruptSegment(location, err)
	}
	return segment.Blocks, nil
}

// readVerifiedSegment checks the blocks against keys.
func (x *Index) readVerifiedSegment(ctx context.Context, location segmentLocation, keys []byte) ([]Block, error) {
	contents, err := x.readSegment(ctx, location)
	if err != nil {
		return nil, err
	}
	blocks, actualKeys := make([]Block, len(contents)), make([]byte, 0, len(keys))
	for ordinal, data := range contents {
		blocks[ordinal] = Block{id.HashBlock(data), data}
		actualKeys = append(actualKeys, blocks[ordinal].Hash[:keySize]...)
	}
	if !slices.Equal(keys, actualKeys) {
		return nil, x.reportCorruptSegment(location, errors.New("its blocks do not match their hashes"))
	}
	return blocks, nil
}

// visitChosenSlots calls visit, under the lock, for each block of a segment that is the copy which the index has chosen.
func (x *Index) visitChosenSlots(location segmentLocation, keys []byte, visit func(ordinal int, found *slot)) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for ordinal := range len(keys) / keySize {
		if found := x.table.findSlot(blockKey(keys[ordinal*keySize:])); found.segment == location && int(found.ordinal) == ordinal {
			visit(ordinal, found)
		}
	}
}

// VerifyPacks reads every byte of every pack, so that CheckBlock and ListDamage report all corruption. It calls onProgress with the size of each pack.
func (x *Index) VerifyPacks(ctx context.Context, onProgress func(byteCount int64)) error {
	checks, checkContext := errgroup.WithContext(ctx)
	checks.SetLimit(Concurrency)
	scanErr := x.scanPacks(checkContext, func(_ context.Context, number uint32, pack *backuppb.Pack) error {
		if state := x.getPack(number); state.damage == nil {
			checks.Go(func() error {
				defer onProgress(pack.Size)
				return x.verifyPack(checkContext, state, number, pack)
			})
		}
		return checkContext.Err()
	})
	if err := checks.Wait(); err != nil {
		return err
	}
	return scanErr
}

func (x *Index) verifyPack(ctx context.Context, state *packState, number uint32, pack *backuppb.Pack) error {
	if _, err := x.readTrailer(ctx, state); IsDamage(err) {
		x.recordDamage(err)
	} else if err != nil {
		return err
	}
	return visitSegments(number, pack, func(location segmentLocation, keys []byte) error {
		if _, err := x.readVerifiedSegment(ctx, location, keys); !IsDamage(err) {
			return err
		}
		x.visitChosenSlots(location, keys, func(_ int, found *slot) { found.flags |= flagCorrupt })
		return nil
	})
}
