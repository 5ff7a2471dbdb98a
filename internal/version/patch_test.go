package version

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// patchedFile commits writes to a file and to a byte slice.
type patchedFile struct {
	t          testing.TB
	store      *Store
	blocks     *memoryBlocks
	random     *rand.Rand
	source     *rand.ChaCha8
	blockShift uint8
	content    Content
	expected   []byte

	writtenBytes, commitCount int
}

// newPatchedFile writes size bytes whole. The counters of blocks exclude them.
func newPatchedFile(t testing.TB, seed byte, blockShift uint8, size int) *patchedFile {
	f := &patchedFile{t: t, source: rand.NewChaCha8([32]byte{seed}), blockShift: blockShift}
	f.store, f.blocks = newTestStore()
	allowPatches(f.store)
	f.random = rand.New(f.source)
	f.commitWrites([2]int{0, size})
	f.blocks.storedBytes, f.blocks.putCount, f.writtenBytes, f.commitCount = 0, 0, 0, 0
	return f
}

func (f *patchedFile) commitEdit(edit func(*FileEditor)) {
	editor := f.store.NewFileEditor(f.content, f.blocks)
	defer editor.Close()
	editor.tree = &fileTree{f.blockShift, editor.tree.top, editor.tree.patches} // inline content records no block size
	edit(editor)
	var err error
	f.content, err = editor.Flush(f.t.Context())
	require.NoError(f.t, err)
	f.commitCount++
	_, err = f.store.PutRoot(f.t.Context(), f.blocks, &Root{Kind: KindFile, Sequence: uint64(f.commitCount), Author: "render", Host: "node042", Content: f.content})
	require.NoError(f.t, err)
}

// commitWrites writes random bytes to each pair of an offset and a length.
func (f *patchedFile) commitWrites(ranges ...[2]int) {
	f.commitEdit(func(editor *FileEditor) {
		for _, bounds := range ranges {
			offset, end := bounds[0], bounds[0]+bounds[1]
			f.expected = append(f.expected, make([]byte, max(end-len(f.expected), 0))...)
			_, _ = f.source.Read(f.expected[offset:end])
			require.NoError(f.t, editor.WriteAt(f.t.Context(), f.expected[offset:end], int64(offset)))
			f.writtenBytes += bounds[1]
		}
	})
}

// checkContent reads the file from only the blocks that a walk reports, and returns the number of fetches.
func (f *patchedFile) checkContent() (getCount int) {
	store, blocks, content := copyVersion(f.t, f.store, f.blocks, KindFile, f.content)
	actual := make([]byte, len(f.expected)+1)
	byteCount, err := store.ReadAt(f.t.Context(), content, actual, 0)
	require.NoError(f.t, err)
	require.True(f.t, bytes.Equal(f.expected, actual[:byteCount]), "the content after commit %d differs from the model", f.commitCount)
	return blocks.getCount
}

func (f *patchedFile) drawPages(count int) (ranges [][2]int) {
	for range count {
		ranges = append(ranges, [2]int{f.random.IntN(len(f.expected)>>12) << 12, 4 << 10})
	}
	return ranges
}

// The file has enough patched blocks for three levels of patch nodes, and a hot range in which patches merge.
func TestSmallWritesMatchByteSlice(t *testing.T) {
	t.Parallel()
	const size = 3000 << minBlockShift
	f := newPatchedFile(t, 1, minBlockShift, size)
	drawRange := func(maxLength int) [2]int {
		return [2]int{f.random.IntN([]int{3 << minBlockShift, len(f.expected)}[min(f.random.IntN(4), 1)]), 1 + f.random.IntN(maxLength)}
	}
	var maxLevel uint8
	for step := range 400 {
		previous, previousBytes := f.content, bytes.Clone(f.expected)
		ranges := make([][2]int, 1+f.random.IntN([]int{2, 20, 2000}[step%3*min(step%4, 1)]))
		for index := range ranges {
			ranges[index] = drawRange(1 << f.random.IntN(10))
		}
		switch bounds := drawRange(size / 8); step % 50 {
		case 20:
			clear(f.expected[bounds[0]:min(bounds[0]+bounds[1], len(f.expected))])
			f.commitEdit(func(e *FileEditor) { require.NoError(t, e.ZeroRange(t.Context(), int64(bounds[0]), int64(bounds[1]))) })
		case 30:
			f.expected = f.expected[:len(f.expected)-bounds[1]]
			f.commitEdit(func(e *FileEditor) { require.NoError(t, e.Truncate(t.Context(), int64(len(f.expected)))) })
		case 40:
			offset := f.random.IntN(1000)<<minBlockShift + bounds[0]%(1<<minBlockShift)
			length := copy(f.expected[offset:], previousBytes[bounds[0]:min(bounds[0]+bounds[1], len(previousBytes))])
			f.commitEdit(func(e *FileEditor) {
				require.NoError(t, e.CopyRange(t.Context(), previous, int64(bounds[0]), int64(offset), int64(length)))
			})
		default:
			f.commitWrites(ranges...)
		}
		for range 3 {
			bounds := drawRange(1 << f.random.IntN(22))
			end := min(bounds[0]+bounds[1], len(previousBytes), len(f.expected))
			offset := min(bounds[0], end)
			isEqual, err := f.store.IsRangeEqual(t.Context(), previous, f.content, int64(offset), int64(end-offset))
			require.NoError(t, err)
			require.Equal(t, bytes.Equal(previousBytes[offset:end], f.expected[offset:end]), isEqual)
		}
		if maxLevel = max(maxLevel, f.content.file.patches.level); step%40 == 0 {
			f.checkContent()
		}
	}
	f.checkContent()
	require.EqualValues(t, 2, maxLevel)

	f.commitWrites([2]int{0, len(f.expected)/2 + 1})
	require.False(t, f.content.hasPatches(), "a rewrite of half of the file removes all patches")
	f.checkContent()
}

func TestManyWritesToOneBlockBeforeFlush(t *testing.T) {
	f := newPatchedFile(t, 1, defaultBlockShift, 2*BlockSize)
	var ranges [][2]int
	for offset := 8 * maxDirtyExtents; offset > 0; offset -= 2 {
		ranges = append(ranges, [2]int{offset, 1})
	}
	f.commitWrites(ranges...)
	require.Equal(t, 2, f.blocks.putCount, "one data block and the root")
	f.checkContent()
}

type writePattern struct {
	name              string
	size, commitCount int
	getRanges         func(f *patchedFile) [][2]int
	// maxCommitBytes limits the mean of the stored bytes per commit, and maxGetCount the fetches of a whole read.
	maxCommitBytes, maxGetCount int
}

func newAppendPattern(length int) func(*patchedFile) [][2]int {
	return func(f *patchedFile) [][2]int { return [][2]int{{len(f.expected), length}} }
}

// drawDatabaseRanges imitates SQLite: the header page, a few pages with a skewed popularity, and sometimes a new one.
func drawDatabaseRanges(f *patchedFile) [][2]int {
	ranges, pageCount := [][2]int{{0, 4 << 10}}, len(f.expected)>>12
	for range 3 {
		rank := rand.NewZipf(f.random, 1.1, 1, uint64(pageCount-1)).Uint64()
		ranges = append(ranges, [2]int{int(rank*7919) % pageCount << 12, 4 << 10})
	}
	if f.random.IntN(10) == 0 {
		ranges = append(ranges, [2]int{len(f.expected), 4 << 10})
	}
	return ranges
}

var writePatterns = []writePattern{
	{"append to new file", 0, 1000, newAppendPattern(250), 2 << 10, 10},
	{"append to small file", 0, 200, newAppendPattern(80), 1 << 10, 10},
	{"append to large file", 60<<20 + 1000, 5000, newAppendPattern(250), 2 << 10, 245 + 12},
	{"random pages in one commit", 64 << 20, 1, func(f *patchedFile) [][2]int { return f.drawPages(2048) }, 9 << 20, 550},
	{"random page per commit", 64 << 20, 2048, func(f *patchedFile) [][2]int { return f.drawPages(1) }, 12 << 10, 1100},
	{"random page per commit until steady", 8 << 20, 4000, func(f *patchedFile) [][2]int { return f.drawPages(1) }, 20 << 10, 160},
	{"database", 16 << 20, 2000, drawDatabaseRanges, 48 << 10, 330},
}

func TestSmallWritesTakeSpaceInProportion(t *testing.T) {
	t.Parallel()
	for _, pattern := range writePatterns {
		f := newPatchedFile(t, 2, defaultBlockShift, pattern.size)
		for range pattern.commitCount {
			f.commitWrites(pattern.getRanges(f)...)
		}
		commitBytes, putCount, getCount := f.blocks.storedBytes/f.commitCount, f.blocks.putCount, f.checkContent()
		t.Logf("%s: a commit writes %d bytes and stores %d in %.1f blocks; a read fetches %d blocks",
			pattern.name, f.writtenBytes/f.commitCount, commitBytes, float64(putCount)/float64(f.commitCount), getCount)
		require.LessOrEqual(t, commitBytes, pattern.maxCommitBytes, pattern.name)
		require.LessOrEqual(t, getCount, pattern.maxGetCount, pattern.name)
	}
}

func TestReadOfPatchedPageFetchesOneDataBlock(t *testing.T) {
	f := newPatchedFile(t, 3, defaultBlockShift, 2*BlockSize)
	for range 40 {
		f.commitWrites(f.drawPages(1)...)
	}
	store, blocks, content := copyVersion(t, f.store, f.blocks, KindFile, f.content)
	for offset := int64(0); offset < content.Size; offset += 4 << 10 {
		blocks.getCount = 0
		_, err := store.ReadSlices(t.Context(), content, offset, 4<<10)
		require.NoError(t, err)
		require.Equal(t, 1, blocks.getCount)
	}
}

func TestComparisonFetchesOnlyDifferences(t *testing.T) {
	f := newPatchedFile(t, 4, minBlockShift, 2000<<minBlockShift+100)
	for index := range 1000 {
		f.commitWrites([2]int{2 * index << minBlockShift, 10})
	}
	for range 100 {
		previous := f.content
		f.commitWrites([2]int{len(f.expected), 100})
		f.blocks.getCount = 0
		isEqual, err := NewStore(f.blocks, 1<<20).IsRangeEqual(t.Context(), previous, f.content, 0, previous.Size)
		require.NoError(t, err)
		require.True(t, isEqual)
		require.LessOrEqual(t, f.blocks.getCount, 30, "the nodes on the path to the last block, and that block's sources")
	}
}

func TestFileThatIsWrittenWholeHasNoPatches(t *testing.T) {
	for _, size := range []int{100, MaxInlineSize, MaxInlineSize + 1, 3*BlockSize + 10} {
		data := generateBytes(1, size)
		plainStore, plainBlocks := newTestStore()
		store, blocks := newTestStore()
		allowPatches(store)
		expected := writeFile(t, plainStore, plainBlocks, Content{}, modelExtent{0, data})
		// As in an OpenEXR file, a table in the header is written last.
		content := writeFile(t, store, blocks, Content{}, modelExtent{50, data[50:]}, modelExtent{0, data[:50]})
		require.Equal(t, expected.appendTo(nil), content.appendTo(nil))
	}
}

func TestPatchesAreDataForSeek(t *testing.T) {
	store, blocks := newTestStore()
	allowPatches(store)
	content := writeFile(t, store, blocks, Content{}, modelExtent{BlockSize, generateBytes(1, BlockSize)},
		modelExtent{2*BlockSize + 5000, []byte{1}}, modelExtent{1<<40 + 5000, []byte{1}})
	require.True(t, content.hasPatches())
	holeOffset, err := store.Seek(t.Context(), content, BlockSize, true)
	require.NoError(t, err)
	require.EqualValues(t, 3*BlockSize, holeOffset)
	dataOffset, err := store.Seek(t.Context(), content, holeOffset, false)
	require.NoError(t, err)
	require.EqualValues(t, 1<<40, dataOffset)
}

func TestMissingPatchBlockIsUnavailable(t *testing.T) {
	f := newPatchedFile(t, 5, minBlockShift, 100<<minBlockShift)
	for index := range 60 {
		f.commitWrites([2]int{index << minBlockShift, 10})
	}
	require.NotEmpty(t, f.content.file.patches.children)
	_, blocks, content := copyVersion(t, f.store, f.blocks, KindFile, f.content)
	require.NoError(t, f.store.WalkContent(t.Context(), content, Visitor{VisitBlock: func(hash id.Hash, _ bool) bool {
		data := blocks.blocks[hash]
		delete(blocks.blocks, hash)
		_, err := NewStore(blocks, 1<<20).ReadAt(t.Context(), content, make([]byte, content.Size), 0)
		require.Equal(t, errkind.Unavailable, errkind.Of(err))
		blocks.blocks[hash] = data
		return true
	}}))
}

func TestTruncationLeavesNoBytesPastTheEnd(t *testing.T) {
	f := newPatchedFile(t, 6, defaultBlockShift, 2*BlockSize)
	f.expected = f.expected[:len(f.expected)-100]
	f.commitEdit(func(e *FileEditor) { require.NoError(t, e.Truncate(t.Context(), int64(len(f.expected)))) })
	require.True(t, f.content.Equal(writeFile(t, f.store, f.blocks, Content{}, modelExtent{0, f.expected})))
}

func TestComparisonDistinguishesRangesOfOneSource(t *testing.T) {
	f := newPatchedFile(t, 7, defaultBlockShift, BlockSize)
	a := writeFile(t, f.store, f.blocks, f.content, modelExtent{10, []byte("ab")})
	b := writeFile(t, f.store, f.blocks, f.content, modelExtent{11, []byte("ab")})
	isEqual, err := f.store.IsRangeEqual(t.Context(), a, b, 11, 1)
	require.NoError(t, err)
	require.False(t, isEqual)
}
