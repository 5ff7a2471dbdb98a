package version

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
)

// hashingPutter hashes blocks and discards them.
type hashingPutter struct{}

func (hashingPutter) Put(_ context.Context, data []byte) (id.Hash, error) {
	return id.HashBlock(data), nil
}

func BenchmarkHashBlock(b *testing.B) {
	for _, size := range []int{256, 4 << 10, 16 << 10, BlockSize} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			data := generateBytes(1, size)
			b.SetBytes(int64(size))
			for b.Loop() {
				id.HashBlock(data)
			}
		})
	}
}

func BenchmarkWriteSequentially(b *testing.B) {
	const fileSize = 64 << 20
	for _, writeSize := range []int{4 << 10, 128 << 10, 1 << 20} {
		b.Run(fmt.Sprint(writeSize), func(b *testing.B) {
			store, _ := newTestStore()
			var extents []modelExtent
			for offset, data := 0, generateBytes(1, writeSize); offset < fileSize; offset += writeSize {
				extents = append(extents, modelExtent{int64(offset), data})
			}
			b.SetBytes(fileSize)
			for b.Loop() {
				writeFile(b, store, hashingPutter{}, Content{}, extents...)
			}
		})
	}
}

func BenchmarkSaveSmallFile(b *testing.B) {
	store, _ := newTestStore()
	extent, root := modelExtent{0, generateBytes(1, 4<<10)}, &Root{Kind: KindFile}
	for b.Loop() {
		root.Sequence++
		root.Content = writeFile(b, store, hashingPutter{}, Content{}, extent)
		if _, err := store.PutRoot(b.Context(), hashingPutter{}, root); err != nil {
			b.Fatal(err)
		}
	}
}

func BenchmarkDirectory(b *testing.B) {
	for _, entryCount := range []int{50, 500_000} {
		_, blocks := newTestStore()
		store := NewStore(blocks, 256<<20)
		content := buildDirectory(b, store, blocks, entryCount)
		entries, err := store.ListEntries(b.Context(), content, "", 0)
		require.NoError(b, err)
		b.Run(fmt.Sprint("lookup/", entryCount), func(b *testing.B) {
			for b.Loop() {
				if _, isFound, err := store.LookupEntry(b.Context(), content, entries[rand.N(entryCount)].Name); !isFound {
					b.Fatal("the entry is missing: ", err)
				}
			}
		})
		b.Run(fmt.Sprint("edit/", entryCount), func(b *testing.B) {
			for b.Loop() {
				if _, err := store.EditEntries(b.Context(), hashingPutter{}, content, []Entry{newFrameEntry(rand.N(entryCount))}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkWritePatterns compares patches with rewriting whole blocks of several sizes. Run it with -benchtime 1x.
func BenchmarkWritePatterns(b *testing.B) {
	for _, pattern := range writePatterns {
		for _, design := range []struct {
			name       string
			blockShift uint8
			hasPatches bool
		}{{"256 KiB blocks", 18, false}, {"16 KiB blocks", 14, false}, {"4 KiB blocks", 12, false}, {"patches", 18, true}} {
			b.Run(pattern.name+"/"+design.name, func(b *testing.B) {
				for b.Loop() {
					f := newPatchedFile(b, 2, design.blockShift, pattern.size)
					f.store.AllowPatchesIf(func() bool { return design.hasPatches })
					for range pattern.commitCount {
						f.commitWrites(pattern.getRanges(f)...)
					}
					b.ReportMetric(float64(f.blocks.storedBytes/f.commitCount), "stored-bytes/commit")
					b.ReportMetric(float64(f.checkContent()), "fetches/read")
				}
			})
		}
	}
}

func BenchmarkReadCachedRange(b *testing.B) {
	for _, size := range []int{MaxInlineSize, 16 * BlockSize} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			store, blocks := newTestStore()
			content := writeFile(b, store, blocks, Content{}, modelExtent{0, generateBytes(1, size)})
			store.getter = unverifiedBlocks{blocks}
			for b.Loop() {
				if _, err := store.ReadSlices(b.Context(), content, 4<<10, 4<<10); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// unverifiedBlocks does not hash the block that it returns, like a memory cache.
type unverifiedBlocks struct{ *memoryBlocks }

func (u unverifiedBlocks) Get(_ context.Context, hash id.Hash) ([]byte, error) {
	return u.blocks[hash], nil
}
