package version

import (
	"context"
	"errors"
	"fmt"
	"weak"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// Getter fetches blocks that it has verified against their hashes. The returned bytes are shared and immutable.
type Getter interface {
	Get(ctx context.Context, hash id.Hash) ([]byte, error)
	GetMany(ctx context.Context, hashes []id.Hash) ([][]byte, error)
	// GetSlices returns for each request a slice that answers it, which may be the whole block. They are valid
	// for the duration of scope.
	GetSlices(ctx context.Context, requests []blockslice.Request, scope *blockbuffer.Scope) ([]blockslice.Slice, error)
	// Prefetch starts to fetch blocks or slices, and does not wait. A reader needs them after bytesAhead other bytes. It
	// reports whether none of them must come from another peer.
	Prefetch(requests []blockslice.Request, bytesAhead int64) (isLocal bool)
}

// Putter stores blocks, and is safe for concurrent use. Put takes ownership of data, and the Store's Getter must
// find the block as soon as Put returns.
type Putter interface {
	Put(ctx context.Context, data []byte) (id.Hash, error)
}

// Store reads and builds versions. It is safe for concurrent use. A block that is missing below a root is
// errkind.Unavailable.
type Store struct {
	getter Getter
	cache  *otter.Cache[id.Hash, cachedBlock]

	allowsPatches func() bool
	writeMemory   writeMemory
	merges        *semaphore.Weighted

	cachedView    *Store // reads only decoded blocks
	prefetchWalks *semaphore.Weighted
}

// cachedBlock is a decoded block. It never aliases the encoded bytes, which may be part of a larger buffer.
type cachedBlock struct {
	value  any // *Root, *fileNode, *patchNode or *directoryNode
	weight uint32
}

// cacheEntryOverhead approximates the bytes that a cache entry and a Root take besides their variable parts.
const cacheEntryOverhead = 512

// NewStore returns a Store that caches up to about cacheBytes of decoded roots and tree nodes.
func NewStore(getter Getter, cacheBytes int64) *Store {
	cache := otter.Must(&otter.Options[id.Hash, cachedBlock]{
		MaximumWeight: uint64(max(cacheBytes, 1)),
		Weigher:       func(_ id.Hash, block cachedBlock) uint32 { return block.weight },
		// Eviction runs on the calling goroutine: waking another core costs more than the eviction.
		Executor: func(maintain func()) { maintain() },
	})
	return &Store{getter: getter, cache: cache, allowsPatches: func() bool { return false }, merges: semaphore.NewWeighted(maxConcurrentMerges),
		cachedView: &Store{getter: refusingGetter{getter}, cache: cache}, prefetchWalks: semaphore.NewWeighted(maxPrefetchWalks),
		writeMemory: writeMemory{limit: maxWriteMemory, failed: map[weak.Pointer[FileEditor]]int64{}}}
}

// AllowPatchesIf makes editors store small writes as patches, in format version 2, while isAllowed returns true. By
// default they store whole blocks, which takes about 80 times the space for appends, but which every release can read;
// see journal/small-writes.md. Call it before the Store is used.
func (s *Store) AllowPatchesIf(isAllowed func() bool) { s.allowsPatches = isAllowed }

// decodedBlock is a pointer to a decoded root or tree node.
type decodedBlock interface {
	getSizeEstimate() int
}

// getSizeEstimate omits inline content, for which the encoded size accounts.
func (r *Root) getSizeEstimate() int { return r.Content.getSizeEstimate() - len(r.Content.inline) }

func getCached[T decodedBlock](s *Store, hash id.Hash) (T, bool) {
	block, _ := s.cache.GetIfPresent(hash)
	value, isCached := block.value.(T)
	return value, isCached
}

func (s *Store) addToCache(hash id.Hash, value decodedBlock, encodedSize int) {
	s.cache.Set(hash, cachedBlock{value: value, weight: uint32(cacheEntryOverhead + encodedSize + value.getSizeEstimate())})
}

func decodeAndCache[T decodedBlock](s *Store, hash id.Hash, block []byte, decode func([]byte) (T, error)) (T, error) {
	value, err := decode(block)
	if err != nil {
		return value, fmt.Errorf("block %s: %w", hash, err)
	}
	s.addToCache(hash, value, len(block))
	return value, nil
}

func loadBlock[T decodedBlock](ctx context.Context, s *Store, hash id.Hash, decode func([]byte) (T, error)) (T, error) {
	value, isCached := getCached[T](s, hash)
	if isCached {
		return value, nil
	}
	block, err := s.getter.Get(ctx, hash)
	if err != nil {
		return value, err
	}
	return decodeAndCache(s, hash, block, decode)
}

// loadBlocks fetches the blocks that are not cached in parallel.
func loadBlocks[T decodedBlock](ctx context.Context, s *Store, hashes []id.Hash, decode func([]byte) (T, error)) ([]T, error) {
	values := make([]T, len(hashes))
	var missingHashes []id.Hash
	var missingIndexes []int
	for index, hash := range hashes {
		var isCached bool
		if values[index], isCached = getCached[T](s, hash); !isCached {
			missingHashes, missingIndexes = append(missingHashes, hash), append(missingIndexes, index)
		}
	}
	blocks, err := s.getBlocks(ctx, missingHashes)
	if err != nil {
		return nil, err
	}
	for i, block := range blocks {
		if values[missingIndexes[i]], err = decodeAndCache(s, missingHashes[i], block, decode); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func (s *Store) getBlocks(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	switch len(hashes) {
	case 0:
		return nil, nil
	case 1:
		block, err := s.getter.Get(ctx, hashes[0])
		return [][]byte{block}, err
	}
	return s.getter.GetMany(ctx, hashes)
}

// classifyChildError changes the kind of the error for a missing block that a root or node refers to, so that no
// caller mistakes it for "no such file" or for a hole.
func classifyChildError(err error) error {
	if errors.Is(err, errkind.NotFound) {
		return errkind.Unavailable.Errorf("%w: %w", ErrLost, err)
	}
	return err
}

// putBlock stores and caches an encoded root or node. It decodes the block first, so that nothing unreadable is
// ever stored, and the cached value shares no memory with the caller's.
func putBlock[T decodedBlock](ctx context.Context, s *Store, putter Putter, block []byte, decode func([]byte) (T, error)) (id.Hash, error) {
	value, err := decode(block)
	if err != nil {
		return id.Hash{}, errkind.Invalid.Errorf("cannot store %w", err)
	}
	hash, err := putter.Put(ctx, block)
	if err != nil {
		return id.Hash{}, err
	}
	s.addToCache(hash, value, len(block))
	return hash, nil
}

// PutRoot validates, stores and caches root, and returns its version ID. It does not retain root.
func (s *Store) PutRoot(ctx context.Context, putter Putter, root *Root) (id.Version, error) {
	if root.IsLost {
		return id.Version{}, errkind.Unavailable.Errorf("%w", ErrLost)
	}
	hash, err := putBlock(ctx, s, putter, root.Encode(), DecodeRoot)
	return id.Version(hash), err
}

// decodeNamedRoot decodes a block that a version ID names. Users type version IDs, so it can be any block.
func decodeNamedRoot(block []byte) (*Root, error) {
	if !hasMagic(block, rootMagic) {
		return nil, errkind.NotFound.Errorf("the hash is not a version ID: it names a data block or a tree node; `pumalo log` lists version IDs")
	}
	return DecodeRoot(block)
}

// LoadRoot returns the root of a version. It fails with errkind.NotFound if version names another type of block.
func (s *Store) LoadRoot(ctx context.Context, version id.Version) (*Root, error) {
	return loadBlock(ctx, s, id.Hash(version), decodeNamedRoot)
}

// LoadRoots is LoadRoot for many versions, which it fetches in parallel.
func (s *Store) LoadRoots(ctx context.Context, versions []id.Version) ([]*Root, error) {
	hashes := make([]id.Hash, len(versions))
	for index, version := range versions {
		hashes[index] = id.Hash(version)
	}
	return loadBlocks(ctx, s, hashes, decodeNamedRoot)
}

// GetCachedRoot returns the root of a version if that needs no fetch.
func (s *Store) GetCachedRoot(version id.Version) (*Root, bool) {
	return getCached[*Root](s, id.Hash(version))
}

// CacheRoot takes ownership of the root of version, which was decoded from encodedSize bytes.
func (s *Store) CacheRoot(version id.Version, root *Root, encodedSize int) {
	s.addToCache(id.Hash(version), root, encodedSize)
}
