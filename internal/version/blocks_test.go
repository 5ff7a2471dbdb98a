package version

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// memoryBlocks is a Getter and Putter. Get checks the hash, which detects a write to a buffer after its Put.
type memoryBlocks struct {
	mu                 sync.Mutex
	blocks             map[id.Hash][]byte
	refusedBlocks      map[id.Hash][]byte // of the Put calls that failed
	getCount, putCount int
	storedBytes        int // of distinct blocks
	failingPutCount    int // the number of next Put calls that fail
}

func newTestStore() (*Store, *memoryBlocks) {
	blocks := &memoryBlocks{blocks: map[id.Hash][]byte{}, refusedBlocks: map[id.Hash][]byte{}}
	return NewStore(blocks, 16<<20), blocks
}

func allowPatches(store *Store) { store.AllowPatchesIf(func() bool { return true }) }

func (m *memoryBlocks) Get(_ context.Context, hash id.Hash) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.getCount++
	data, isStored := m.blocks[hash]
	if !isStored {
		return nil, errkind.NotFound.Errorf("block %s is not stored", hash)
	}
	if id.HashBlock(data) != hash {
		return nil, errkind.Corrupt.Errorf("block %s was modified after Put", hash)
	}
	return data, nil
}

func (m *memoryBlocks) GetMany(ctx context.Context, hashes []id.Hash) (blocks [][]byte, err error) {
	blocks = make([][]byte, len(hashes))
	for index, hash := range hashes {
		if blocks[index], err = m.Get(ctx, hash); err != nil {
			return nil, err
		}
	}
	return blocks, nil
}

func (m *memoryBlocks) GetSlices(ctx context.Context, requests []blockslice.Request, _ *blockbuffer.Scope) (parts []blockslice.Slice, err error) {
	for _, request := range requests {
		block, err := m.Get(ctx, request.Hash)
		if err != nil {
			return nil, err
		}
		parts = append(parts, blockslice.NewWhole(block).Cut(request))
	}
	return parts, nil
}

func (m *memoryBlocks) Prefetch([]blockslice.Request, int64) bool { return true }

func (m *memoryBlocks) Put(_ context.Context, data []byte) (id.Hash, error) {
	hash := id.HashBlock(data)
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.failingPutCount > 0 {
		m.failingPutCount--
		m.refusedBlocks[hash] = data
		return id.Hash{}, errkind.Unavailable
	}
	m.putCount++
	m.storedBytes += len(data) - len(m.blocks[hash])
	m.blocks[hash] = data
	return hash, nil
}

func (m *memoryBlocks) failPuts(count int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.failingPutCount = count
}

func generateBytes(seed byte, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// copyVersion stores content in a root, and copies exactly the blocks that WalkBlocks reports to a new store.
func copyVersion(t require.TestingT, store *Store, blocks *memoryBlocks, kind Kind, content Content) (*Store, *memoryBlocks, Content) {
	ctx := context.Background()
	versionID, err := store.PutRoot(ctx, blocks, &Root{Kind: kind, Content: content})
	require.NoError(t, err)
	copiedStore, copiedBlocks := newTestStore()
	require.NoError(t, store.WalkBlocks(ctx, versionID, func(hash id.Hash, _ bool) bool {
		copiedBlocks.blocks[hash], err = blocks.Get(ctx, hash)
		require.NoError(t, err)
		return true
	}))
	root, err := copiedStore.LoadRoot(ctx, versionID)
	require.NoError(t, err)
	require.True(t, root.Content.Equal(content))
	copiedBlocks.getCount = 0
	return copiedStore, copiedBlocks, root.Content
}
