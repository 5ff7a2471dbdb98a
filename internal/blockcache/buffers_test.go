package blockcache

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	_ "github.com/pumalo/pumalo/internal/testenv" // poisons released buffers
)

const (
	largeSize           = blockslice.MaxBlockSize
	streamMemoryBytes   = 64 * largeSize
	deliveredBlockCount = 7 // fit an eighth of streamMemoryBytes, with their overhead
)

// putPooledBlock puts a block that has arrived in a frame of frameSize bytes, and releases the frame.
func putPooledBlock(cache *Cache, serial, frameSize int) (id.Hash, *blockbuffer.Buffer) {
	hash, data := newBlock(serial, largeSize)
	frame, buffer := blockbuffer.Allocate(frameSize)
	defer buffer.Release()
	cache.Put(hash, blockslice.NewWhole(frame[:copy(frame, data)]).InBuffer(buffer))
	return hash, buffer
}

func deliverRange(cache *Cache, hash id.Hash, offset, length int) {
	request := blockslice.Request{Hash: hash, BlockSize: largeSize, Leaves: blockslice.GetLeaves(offset, length)}
	cache.MarkDelivered(request, func(id.Hash) bool { return false })
}

func streamBlocks(cache *Cache, firstSerial, count int) (hashes []id.Hash, buffers []*blockbuffer.Buffer) {
	for serial := range count {
		hash, buffer := putPooledBlock(cache, firstSerial+serial, largeSize+100)
		deliverRange(cache, hash, 0, largeSize/2)
		deliverRange(cache, hash, largeSize/2, largeSize/2)
		hashes, buffers = append(hashes, hash), append(buffers, buffer)
	}
	return hashes, buffers
}

func TestStreamKeepsOnlyItsLastBlocksInMemory(t *testing.T) {
	cache := openCache(t, vfs.NewMem(), streamMemoryBytes, 1<<30)
	unread, _ := putPooledBlock(cache, 1000, 4*largeSize)
	partlyRead, _ := putPooledBlock(cache, 1001, largeSize)
	deliverRange(cache, partlyRead, 0, largeSize-blockslice.LeafSize)
	notOnDisk, data := newBlock(1002, largeSize)
	cache.PutInMemory(notOnDisk, blockslice.NewWhole(data))
	deliverRange(cache, notOnDisk, 0, largeSize)

	hashes, buffers := streamBlocks(cache, 0, 100)
	require.NoError(t, cache.Flush(t.Context()))
	require.False(t, buffers[0].Retain(), "the first block's buffer is still referenced")
	require.Equal(t, deliveredBlockCount, countHits(cache.getFromMemory, hashes))
	require.Equal(t, 3, countHits(cache.getFromMemory, []id.Hash{unread, partlyRead, notOnDisk}))
	require.Equal(t, len(hashes), countHits(cache.getWhole, hashes))
}

func TestBlockFromTheDiskStaysInMemoryOnlyForALocalReader(t *testing.T) {
	cache := openCache(t, vfs.NewMem(), streamMemoryBytes, 1<<30)
	hashes, _ := streamBlocks(cache, 0, 20)
	require.NoError(t, cache.Flush(t.Context()))
	var scope blockbuffer.Scope
	_, isReread := cache.Get(blockslice.NewWholeRequest(hashes[0]), &scope)
	_, isServed := cache.GetForPeer(blockslice.NewWholeRequest(hashes[1]), &scope)
	require.True(t, isReread && isServed)
	scope.Close()
	deliverRange(cache, hashes[0], 0, largeSize)

	streamBlocks(cache, 100, 20)
	require.Equal(t, 1, countHits(cache.getFromMemory, hashes[:1]))
	require.Zero(t, countHits(cache.getFromMemory, hashes[1:2]))
}

func TestEvictedBlockIsValidUntilItsScopeIsClosed(t *testing.T) {
	cache := openCache(t, vfs.NewMem(), streamMemoryBytes, 1<<30)
	hashes, buffers := streamBlocks(cache, 0, 1)
	var scope blockbuffer.Scope
	content, _ := cache.GetFromMemory(hashes[0], &scope)
	streamBlocks(cache, 1, 20)
	require.NoError(t, cache.Flush(t.Context()))
	require.True(t, content.Verify(hashes[0]))
	scope.Close()
	require.False(t, buffers[0].Retain())
}

func TestDeliveredBlocksCountAsInThePageCacheUntilSeveralAreReadAgain(t *testing.T) {
	cache := openCache(t, vfs.NewMem(), streamMemoryBytes, 1<<30)
	unread, _ := putPooledBlock(cache, 1000, largeSize)
	hashes, _ := streamBlocks(cache, 0, 20)
	require.False(t, cache.IsInPageCache(unread))
	for _, hash := range hashes[1 : 1+maxRereadCount] {
		cache.RecordMemoryMiss(unread)
		require.True(t, cache.IsInPageCache(hashes[0]))
		cache.RecordMemoryMiss(hash)
	}
	require.False(t, cache.IsInPageCache(hashes[0]))
}
