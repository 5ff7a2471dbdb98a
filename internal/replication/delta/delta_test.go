package delta

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

const blockSize = blockslice.MaxBlockSize

func newRandomBytes(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte(binary.LittleEndian.AppendUint64(make([]byte, 24), seed))).Read(data)
	return data
}

type testCache struct {
	index  *Index
	blocks map[id.Hash][]byte
}

func newTestCache(file []byte) *testCache {
	cache := &testCache{NewIndex(10<<30, nil), map[id.Hash][]byte{}}
	for block := range slices.Chunk(file, blockSize) {
		cache.blocks[id.HashBlock(block)] = block
		cache.index.AddBlock(id.HashBlock(block), block)
	}
	return cache
}

func (c *testCache) readBlock(hash id.Hash) []byte { return c.blocks[hash] }

// transferFile rebuilds each block of file, and returns the bytes of the chunk lists and ranges.
func (c *testCache) transferFile(t testing.TB, file []byte) (byteCount int) {
	for block := range slices.Chunk(file, blockSize) {
		if c.blocks[id.HashBlock(block)] != nil {
			continue
		} else if !IsEligible(len(block)) {
			byteCount += len(block)
			continue
		}
		chunkList := EncodeChunkList(block)
		builder, err := NewBuilder(chunkList)
		require.NoError(t, err)
		builder.CopyFromBases(c.index, c.readBlock)
		for range 2 {
			data, err := CutRanges(block, EncodeRanges(builder.ListMissing()))
			require.NoError(t, err)
			require.NoError(t, builder.Fill(data))
			byteCount += len(data)
		}
		require.Empty(t, builder.ListMissing())
		require.True(t, bytes.Equal(block, builder.GetBlock()))
		byteCount += len(chunkList)
	}
	return byteCount
}

func TestShiftedFileCostsLittle(t *testing.T) {
	old := newRandomBytes(1, 16<<20)
	cache := newTestCache(old)
	require.Less(t, cache.transferFile(t, slices.Concat([]byte{7}, old)), len(old)/200)
	for _, shift := range []int{100, 3000, 9000, 20_000, blockSize / 2, blockSize - 5000, blockSize - 1} {
		require.Less(t, cache.transferFile(t, old[shift:]), len(old)/25, "shift %d", shift)
	}
}

func TestRandomEditsCostAboutTheirSize(t *testing.T) {
	for seed := range uint64(20) {
		random, old := rand.New(rand.NewPCG(seed, 0)), newRandomBytes(seed, 4<<20)
		edited, addedBytes := slices.Clone(old), 0
		for index := range uint64(10) {
			offset, added := random.IntN(len(edited)-50_000), newRandomBytes(seed<<8|1<<32|index, random.IntN(2)*random.IntN(50_000))
			edited, addedBytes = slices.Replace(edited, offset, offset+random.IntN(2)*random.IntN(50_000), added...), addedBytes+len(added)
		}
		require.Less(t, newTestCache(old).transferFile(t, edited), addedBytes+len(old)/16, "seed %d", seed)
	}
}

func TestRepetitiveUnrelatedAndLostBasesGiveTheRightBlock(t *testing.T) {
	old := slices.Concat(make([]byte, 300_000), bytes.Repeat([]byte("point "), 60_000), newRandomBytes(3, 400_000))
	cache := newTestCache(old)
	cache.transferFile(t, old[11:])
	require.Greater(t, cache.transferFile(t, newRandomBytes(4, 1<<20)), 1<<20)
	for _, replacement := range [][]byte{nil, {1}, newRandomBytes(5, blockSize)} {
		for hash := range cache.blocks {
			cache.blocks[hash] = replacement
		}
		require.Greater(t, cache.transferFile(t, old[700_000:]), len(old)-700_000)
	}
}

func TestChunkListWithoutAMatchAllocatesNoBlock(t *testing.T) {
	cache, chunkList := newTestCache(newRandomBytes(1, blockSize)), EncodeChunkList(newRandomBytes(2, blockSize))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	builder, err := NewBuilder(chunkList)
	require.NoError(t, err)
	builder.CopyFromBases(cache.index, cache.readBlock)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(blockSize/4))
}

func TestIndexKeepsRecentBlocksAndSurvivesEncoding(t *testing.T) {
	old := newRandomBytes(6, 64*blockSize)
	cache := newTestCache(old)
	cache.index = NewIndex(15*blockSize, nil)
	for block := range slices.Chunk(old, blockSize) {
		for range 3 {
			cache.index.AddBlock(id.HashBlock(block), block)
		}
	}
	encoded := cache.index.Encode()
	cache.index = NewIndex(15*blockSize, encoded)
	require.Less(t, cache.transferFile(t, old[len(old)-8*blockSize+1:]), blockSize)
	require.Greater(t, cache.transferFile(t, old[1:8*blockSize]), 8*blockSize)
	require.True(t, NewIndex(100*blockSize, encoded).IsEmpty())
	cache.index.Clear()
	require.Nil(t, cache.index.Encode())
}

func TestInvalidMessagesAreRefused(t *testing.T) {
	block := newRandomBytes(7, blockSize)
	chunkList := EncodeChunkList(block)
	for _, invalid := range [][]byte{nil, chunkList[:16], chunkList[1:], slices.Concat(chunkList, chunkList), make([]byte, 800)} {
		_, err := NewBuilder(invalid)
		require.ErrorIs(t, err, errkind.Invalid)
	}
	for _, invalid := range [][]Range{{{5, 5}}, {{9, 3}}, {{0, blockSize + 1}}, {{0, 9}, {8, 20}}} {
		_, err := CutRanges(block, EncodeRanges(invalid))
		require.ErrorIs(t, err, errkind.Invalid)
	}
	builder, err := NewBuilder(chunkList)
	require.NoError(t, err)
	require.ErrorIs(t, builder.Fill(block[1:]), errkind.Invalid)
	require.NoError(t, builder.Fill(make([]byte, blockSize)))
	require.Equal(t, blockSize, builder.CountMissingBytes())
}

func FuzzChunkListAndIndex(f *testing.F) {
	base := newRandomBytes(8, minBlockSize+100)
	index := NewIndex(blockSize, nil)
	index.AddBlock(id.HashBlock(base), base)
	f.Add(EncodeChunkList(base[50:]), index.Encode())
	f.Fuzz(func(t *testing.T, chunkList, encodedIndex []byte) {
		index := NewIndex(blockSize, slices.Clone(encodedIndex))
		if builder, err := NewBuilder(chunkList); err == nil {
			builder.CopyFromBases(index, func(id.Hash) []byte { return base })
			data, err := CutRanges(builder.GetBlock(), EncodeRanges(builder.ListMissing()))
			require.NoError(t, err)
			require.NoError(t, builder.Fill(data))
		}
		index.AddBlock(id.Hash{1}, base)
	})
}

func FuzzCutRanges(f *testing.F) {
	f.Add(EncodeRanges([]Range{{1, 5}, {7, 100}}))
	f.Fuzz(func(t *testing.T, ranges []byte) {
		data, _ := CutRanges(make([]byte, 100), ranges)
		require.LessOrEqual(t, len(data), 100)
	})
}

func BenchmarkBlock(b *testing.B) {
	old := newRandomBytes(9, 2*blockSize)
	cache, block := newTestCache(old), old[100_000:][:blockSize]
	chunkList := EncodeChunkList(block)
	for name, process := range map[string]func(){
		"Sample": func() { sampleChunks(block) },
		"List":   func() { EncodeChunkList(block) },
		"Rebuild": func() {
			builder, _ := NewBuilder(chunkList)
			builder.CopyFromBases(cache.index, cache.readBlock)
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.SetBytes(blockSize); b.Loop(); {
				process()
			}
		})
	}
}
