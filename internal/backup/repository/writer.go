package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// SegmentBytes is the size at which a segment ends, before compression.
	SegmentBytes     = 1 << 20
	maxSegmentBlocks = 1 << 16
	// packBytes is the size at which a pack ends. An interrupted backup loses only the packs that it has not stored.
	packBytes          = 16 << 20
	maxConcurrentPacks = 6
	// maxPackBlocks and indexObjectBytes bound the memory of each concurrent read of a trailer or an index object.
	maxPackBlocks    = 1 << 15
	indexObjectBytes = 512 << 10
)

// Block is the bytes of a block with their hash.
type Block struct {
	Hash id.Hash
	Data []byte
}

// packBuilder is a pack in memory.
type packBuilder struct {
	description *backuppb.Pack
	data        []byte
	blockCount  int
}

// Writer adds packs. Claim and PutBlocks are safe for concurrent use.
type Writer struct {
	index     *Index
	purgeTime int64
	uploads   errgroup.Group
	uploadErr atomic.Pointer[error]
	buffers   sync.Pool
	// WrittenBytes is the size of the stored packs.
	WrittenBytes atomic.Int64

	mu       sync.Mutex
	builders map[bool]*packBuilder // by Pack.IsMetadata
	// unindexed has the stored packs that the next index object lists.
	unindexed      []*backuppb.Pack
	unindexedBytes int
}

// NewWriter takes the Pack.PurgeUnixNano of the new packs. The caller calls Wait, or Finish.
func (x *Index) NewWriter(purgeTime int64) *Writer {
	w := &Writer{index: x, purgeTime: purgeTime, builders: map[bool]*packBuilder{}}
	w.uploads.SetLimit(maxConcurrentPacks)
	return w
}

// Claim reports whether the caller must store the block. It does so at most once for each.
func (w *Writer) Claim(hash id.Hash) (bool, error) {
	x := w.index
	x.mu.Lock()
	defer x.mu.Unlock()
	if err := x.table.reserve(1); err != nil {
		return false, err
	}
	found := x.table.addSlot(getKey(hash))
	if found.flags&flagClaimed != 0 {
		return false, nil
	} else if found.flags&flagStored != 0 {
		if state := x.packs[found.segment.pack]; state.damage == nil && !state.isObsolete {
			return false, nil
		}
	}
	found.flags |= flagClaimed
	return true, nil
}

// PutBlocks stores blocks in segments of their own, so they are later read together. Metadata has packs of its own, because
// it becomes garbage sooner. The blocks are durable and readable after Flush.
func (w *Writer) PutBlocks(ctx context.Context, blocks []Block, isMetadata bool) error {
	for len(blocks) > 0 {
		segment, keys := backuppb.Segment{}, []byte(nil)
		for byteCount := 0; len(blocks) > 0 && byteCount < SegmentBytes && len(segment.Blocks) < maxSegmentBlocks; blocks = blocks[1:] {
			segment.Blocks, keys = append(segment.Blocks, blocks[0].Data), append(keys, blocks[0].Hash[:keySize]...)
			byteCount += len(blocks[0].Data)
		}
		plaintext, err := segment.MarshalVT()
		if err != nil {
			return err
		}
		ciphertext, err := w.index.codec.encrypt(plaintext)
		if err != nil {
			return err
		}
		if full := w.appendSegment(ciphertext, keys, isMetadata); full != nil {
			w.startUpload(ctx, full)
		}
	}
	return w.getUploadError()
}

func (w *Writer) getUploadError() error {
	if err := w.uploadErr.Load(); err != nil {
		return *err
	}
	return nil
}

// appendSegment returns the pack if that is now full.
func (w *Writer) appendSegment(ciphertext, keys []byte, isMetadata bool) *packBuilder {
	w.mu.Lock()
	defer w.mu.Unlock()
	builder := w.builders[isMetadata]
	if builder == nil {
		if builder, _ = w.buffers.Get().(*packBuilder); builder == nil {
			builder = &packBuilder{data: make([]byte, 0, packBytes+2*SegmentBytes)}
		}
		*builder = packBuilder{description: &backuppb.Pack{Id: rand.Text(), PurgeUnixNano: w.purgeTime, IsMetadata: isMetadata}, data: builder.data[:0]}
		w.builders[isMetadata] = builder
	}
	builder.data = append(builder.data, ciphertext...)
	builder.description.Segments = append(builder.description.Segments, &backuppb.SegmentKeys{Length: uint32(len(ciphertext)), Keys: keys})
	if builder.blockCount += len(keys) / keySize; len(builder.data) < packBytes && builder.blockCount < maxPackBlocks {
		return nil
	}
	delete(w.builders, isMetadata)
	return builder
}

func (w *Writer) startUpload(ctx context.Context, builder *packBuilder) {
	w.uploads.Go(func() error {
		err := w.getUploadError()
		if err == nil {
			err = w.uploadPack(ctx, builder)
		}
		if err != nil {
			w.uploadErr.CompareAndSwap(nil, &err)
		}
		return err
	})
}

func (w *Writer) uploadPack(ctx context.Context, builder *packBuilder) error {
	pack, x := builder.description, w.index
	trailer, err := x.codec.sealMessage(packPrefix+pack.Id, pack)
	if err != nil {
		return err
	}
	builder.data = binary.LittleEndian.AppendUint32(append(builder.data, trailer...), uint32(len(trailer)))
	if err := x.putObject(ctx, packPrefix+pack.Id, builder.data, false); err != nil {
		return err
	}
	pack.Size = int64(len(builder.data))
	w.buffers.Put(builder)
	w.WrittenBytes.Add(pack.Size)
	if err := x.addBlocks(x.addPack(&packState{id: pack.Id, size: pack.Size, isIndexed: true}), pack, true); err != nil {
		return err
	}
	return w.addToIndexObject(ctx, pack)
}

// addToIndexObject writes the object when it is full, or if pack is nil.
func (w *Writer) addToIndexObject(ctx context.Context, pack *backuppb.Pack) error {
	var list backuppb.PackList
	w.mu.Lock()
	if pack != nil {
		w.unindexed, w.unindexedBytes = append(w.unindexed, pack), w.unindexedBytes+pack.SizeVT()
	}
	if pack == nil || w.unindexedBytes >= indexObjectBytes {
		list.Packs, w.unindexed, w.unindexedBytes = w.unindexed, nil, 0
	}
	if w.mu.Unlock(); len(list.Packs) == 0 {
		return nil
	}
	return w.index.putMessage(ctx, indexPrefix+rand.Text(), &list)
}

// Wait returns once no upload is running.
func (w *Writer) Wait() error { return w.uploads.Wait() }

// Flush stores the blocks of the PutBlocks calls, all of which have returned.
func (w *Writer) Flush(ctx context.Context) error {
	for isMetadata, builder := range w.builders {
		delete(w.builders, isMetadata)
		w.startUpload(ctx, builder)
	}
	return cmp.Or(w.Wait(), ctx.Err())
}

// Finish flushes, and then indexes the new packs and those that an interrupted run has left.
func (w *Writer) Finish(ctx context.Context) error {
	if err := w.Flush(ctx); err != nil {
		return err
	}
	var adopted []*packState
	for _, state := range w.index.packs {
		if !state.isIndexed && !state.isObsolete && state.damage == nil {
			adopted = append(adopted, state)
		}
	}
	err := runForEach(ctx, adopted, func(ctx context.Context, _ int, state *packState) error {
		pack, err := w.index.readTrailer(ctx, state)
		if err != nil {
			return err
		}
		return w.addToIndexObject(ctx, pack)
	})
	if err != nil {
		return err
	}
	return w.addToIndexObject(ctx, nil)
}
