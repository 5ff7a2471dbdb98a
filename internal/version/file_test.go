package version

import (
	"bytes"
	"context"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

type modelExtent struct {
	offset int64
	data   []byte
}

// fileModel is an immutable sparse file: a list of extents that do not overlap.
type fileModel struct {
	size    int64
	extents []modelExtent
}

// clipExtents returns the data between offset and end, moved by distance.
func (m fileModel) clipExtents(offset, end, distance int64) (clipped []modelExtent) {
	for _, extent := range m.extents {
		if from, to := max(extent.offset, offset), min(extent.offset+int64(len(extent.data)), end); from < to {
			clipped = append(clipped, modelExtent{from + distance, extent.data[from-extent.offset : to-extent.offset]})
		}
	}
	return clipped
}

func (m fileModel) replaceRange(offset, end, size int64, extents ...modelExtent) fileModel {
	return fileModel{size, slices.Concat(m.clipExtents(0, offset, 0), extents, m.clipExtents(end, math.MaxInt64, 0))}
}

func (m fileModel) readRange(offset, length int64) []byte {
	data := make([]byte, max(min(length, m.size-offset), 0))
	for _, extent := range m.clipExtents(offset, offset+length, -offset) {
		copy(data[extent.offset:], extent.data)
	}
	return data
}

func (m fileModel) checkRead(t require.TestingT, offset, length int64, readAt func([]byte, int64) (int, error)) {
	expected := m.readRange(offset, length)
	buffer := bytes.Repeat([]byte{0xee}, int(length))
	byteCount, err := readAt(buffer, offset)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, buffer[:byteCount]), "%d bytes at offset %d differ from the model", length, offset)
}

// fileMachine applies each operation to an editor and to a model.
type fileMachine struct {
	store       *Store
	blocks      *memoryBlocks
	editor      *FileEditor
	model       fileModel
	source      Content // the last flushed content
	sourceModel fileModel
}

func newEditorWithBlockShift(store *Store, putter Putter, blockShift uint8) *FileEditor {
	return store.NewFileEditor(Content{file: &fileTree{blockShift: blockShift, top: &fileNode{}}}, putter)
}

func (m *fileMachine) drawLength(t *rapid.T) int64 {
	remainder := rapid.OneOf(rapid.Just[int64](0), rapid.Int64Range(-2000, 2000)).Draw(t, "remainder")
	return max(rapid.Int64Range(0, 5).Draw(t, "blockCount")<<minBlockShift+remainder, 0)
}

// drawOffset favors the boundaries of blocks and of each tree level.
func (m *fileMachine) drawOffset(t *rapid.T) int64 {
	index := rapid.SampledFrom([]int64{0, 0, 3, fanout - 2, fanout*fanout - 2, 1 << 40}).Draw(t, "blockIndex")
	return index<<minBlockShift + m.drawLength(t)
}

// retryFailedPuts repeats call while it fails because of memoryBlocks.failPuts.
func retryFailedPuts(t *rapid.T, call func() error) {
	err := call()
	for errors.Is(err, errkind.Unavailable) {
		err = call()
	}
	require.NoError(t, err)
}

func (m *fileMachine) WriteData(t *rapid.T) {
	offset, data := m.drawOffset(t), generateBytes(rapid.Byte().Draw(t, "seed"), int(max(m.drawLength(t), 1)))
	if rapid.Bool().Draw(t, "hasZeroSuffix") {
		clear(data[rapid.IntRange(0, len(data)).Draw(t, "zeroOffset"):])
	}
	retryFailedPuts(t, func() error { return m.editor.WriteAt(t.Context(), data, offset) })
	end := offset + int64(len(data))
	m.model = m.model.replaceRange(offset, end, max(m.model.size, end), modelExtent{offset, data})
}

func (m *fileMachine) TruncateFile(t *rapid.T) {
	size := m.drawOffset(t)
	retryFailedPuts(t, func() error { return m.editor.Truncate(t.Context(), size) })
	m.model = m.model.replaceRange(size, math.MaxInt64, size)
}

func (m *fileMachine) ZeroRange(t *rapid.T) {
	offset, length := m.drawOffset(t), m.drawOffset(t)
	retryFailedPuts(t, func() error { return m.editor.ZeroRange(t.Context(), offset, length) })
	m.model = m.model.replaceRange(offset, offset+length, m.model.size)
}

func (m *fileMachine) CopyRange(t *rapid.T) {
	sourceOffset, offset, length := m.drawOffset(t), m.drawOffset(t), m.drawOffset(t)
	retryFailedPuts(t, func() error { return m.editor.CopyRange(t.Context(), m.source, sourceOffset, offset, length) })
	if length = min(length, m.sourceModel.size-sourceOffset); length > 0 {
		copied := m.sourceModel.clipExtents(sourceOffset, sourceOffset+length, offset-sourceOffset)
		m.model = m.model.replaceRange(offset, offset+length, max(m.model.size, offset+length), copied...)
	}
}

// isRangeEqual is the reference implementation of Store.IsRangeEqual.
func (m fileModel) isRangeEqual(other fileModel, offset, end int64) bool {
	if max(min(end, m.size), offset) != max(min(end, other.size), offset) {
		return false
	}
	for _, extent := range slices.Concat(m.clipExtents(offset, end, 0), other.clipExtents(offset, end, 0)) {
		if length := int64(len(extent.data)); !bytes.Equal(m.readRange(extent.offset, length), other.readRange(extent.offset, length)) {
			return false
		}
	}
	return true
}

func (m *fileMachine) checkComparisons(t *rapid.T, previous Content, previousModel fileModel) {
	for _, bounds := range [][2]int64{{0, min(previous.Size, m.source.Size)}, {m.drawOffset(t), m.drawOffset(t)}, {m.drawOffset(t), m.drawLength(t)}} {
		isEqual, err := m.store.IsRangeEqual(t.Context(), previous, m.source, bounds[0], bounds[1])
		require.NoError(t, err)
		require.Equal(t, previousModel.isRangeEqual(m.sourceModel, bounds[0], bounds[0]+bounds[1]), isEqual, "offset and length %v", bounds)
	}
}

func (m *fileMachine) FailPuts(t *rapid.T) { m.blocks.failPuts(rapid.IntRange(1, 3).Draw(t, "count")) }

func (m *fileMachine) FlushEditor(t *rapid.T) {
	ctx, previous, previousModel := t.Context(), m.source, m.sourceModel
	retryFailedPuts(t, func() (err error) {
		m.source, err = m.editor.Flush(ctx)
		return err
	})
	m.sourceModel = m.model
	m.blocks.failPuts(0)
	m.checkComparisons(t, previous, previousModel)
	store, blocks, content := copyVersion(t, m.store, m.blocks, KindFile, m.source)

	// Without patches, equal bytes give equal trees, so a file that is written once from the model shows that no other data remains.
	rebuilt := newEditorWithBlockShift(store, blocks, minBlockShift)
	for _, extent := range m.model.extents {
		m.model.checkRead(t, max(extent.offset-10, 0), int64(len(extent.data))+20, func(buffer []byte, offset int64) (int, error) {
			return store.ReadAt(ctx, content, buffer, offset)
		})
	}
	for _, extent := range m.model.extents {
		require.NoError(t, rebuilt.WriteAt(ctx, extent.data, extent.offset))
	}
	require.NoError(t, rebuilt.Truncate(ctx, m.model.size))
	expected, err := rebuilt.Flush(ctx)
	require.NoError(t, err)
	require.True(t, content.hasPatches() || expected.Equal(content))
	isEqual, err := store.IsContentEqual(ctx, expected, content)
	require.NoError(t, err)
	require.True(t, isEqual)
	require.True(t, m.store.allowsPatches() || !content.hasPatches())

	if rapid.Bool().Draw(t, "shouldReopen") {
		m.editor.Close()
		m.editor = m.store.NewFileEditor(m.source, m.blocks)
		if m.source.file == nil {
			m.editor.tree.blockShift = minBlockShift
		}
	}
}

func (m *fileMachine) Check(t *rapid.T) {
	require.Equal(t, m.model.size, m.editor.Size())
	m.model.checkRead(t, m.drawOffset(t), m.drawLength(t), func(buffer []byte, offset int64) (int, error) {
		return m.editor.ReadAt(t.Context(), buffer, offset)
	})
}

func TestFileMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		store, blocks := newTestStore()
		if rapid.IntRange(0, 3).Draw(t, "patchMode") > 0 {
			allowPatches(store)
		}
		store.writeMemory.limit = rapid.SampledFrom([]int64{maxWriteMemory, 8 << 10}).Draw(t, "memoryLimit")
		machine := &fileMachine{store: store, blocks: blocks, editor: newEditorWithBlockShift(store, blocks, minBlockShift)}
		t.Repeat(rapid.StateMachineActions(machine))
		machine.FlushEditor(t)
		machine.editor.Close()
		requireNoWriteMemory(t, store)
	})
}

func writeFile(t require.TestingT, store *Store, putter Putter, base Content, extents ...modelExtent) Content {
	editor := store.NewFileEditor(base, putter)
	for _, extent := range extents {
		require.NoError(t, editor.WriteAt(context.Background(), extent.data, extent.offset))
	}
	content, err := editor.Flush(context.Background())
	require.NoError(t, err)
	return content
}

func TestFileOperationsTouchOnlyAffectedBlocks(t *testing.T) {
	store, blocks := newTestStore()
	const offset = (fanout - 4) * BlockSize
	content := writeFile(t, store, blocks, Content{}, modelExtent{offset, generateBytes(1, 8*BlockSize)})
	store, blocks, content = copyVersion(t, store, blocks, KindFile, content)

	_, err := store.ReadAt(t.Context(), content, make([]byte, 16<<10), offset+100)
	require.NoError(t, err)
	require.Equal(t, 2, blocks.getCount, "a read fetches one tree node and one data block")

	writeFile(t, store, blocks, content, modelExtent{offset + 5, []byte("edit")})
	require.Equal(t, 2, blocks.putCount, "an edit stores one tree node and one data block")

	blocks.getCount = 0
	editor := store.NewFileEditor(Content{}, blocks)
	require.NoError(t, editor.CopyRange(t.Context(), content, 0, 0, content.Size))
	copied, err := editor.Flush(t.Context())
	require.NoError(t, err)
	require.True(t, copied.Equal(content))
	require.Equal(t, 1, blocks.getCount, "an aligned copy fetches only the uncached tree node")
}

func TestEditorMemoryIsBounded(t *testing.T) {
	store, blocks := newTestStore()
	editor := newEditorWithBlockShift(store, blocks, minBlockShift)
	const blockCount = maxStoredBytes/dirtyBlockOverhead + 2000
	for index := range int64(blockCount) {
		require.NoError(t, editor.WriteAt(t.Context(), []byte{byte(index) | 1}, index<<minBlockShift+1))
		require.LessOrEqual(t, len(editor.dirty), maxDirtyBlocks)
		require.Less(t, len(editor.stored), maxStoredBytes/dirtyBlockOverhead)
	}
	content, err := editor.Flush(t.Context())
	require.NoError(t, err)
	for index := range int64(blockCount) {
		data, err := store.ReadSlices(t.Context(), content, index<<minBlockShift, 2)
		require.NoError(t, err)
		require.Equal(t, []byte{0, byte(index) | 1}, data[0])
	}
}

func TestEditorBuffersABoundedNumberOfBytes(t *testing.T) {
	store, blocks := newTestStore()
	editor := store.NewFileEditor(Content{}, blocks)
	defer editor.Close()
	const maxBufferedBytes = 33 << 20
	data := generateBytes(1, BlockSize-2) // A whole block would be uploaded at once.
	for index := range int64(2 * maxBufferedBytes / BlockSize) {
		require.NoError(t, editor.WriteAt(t.Context(), data, index*BlockSize+1))
		bufferedBytes := 0
		for _, block := range editor.dirty {
			for _, written := range block.extents {
				bufferedBytes += cap(written.data)
			}
		}
		require.LessOrEqual(t, bufferedBytes, maxBufferedBytes)
	}
}

func TestSeekFindsDataAndHoles(t *testing.T) {
	store, blocks := newTestStore()
	content := writeFile(t, store, blocks, Content{}, modelExtent{BlockSize, generateBytes(1, 2*BlockSize)},
		modelExtent{1 << 40, []byte{1}}, modelExtent{1 << 41, []byte{0}})
	for _, testCase := range []struct{ offset, expectedData, expectedHole int64 }{
		{0, BlockSize, 0},
		{BlockSize + 7, BlockSize + 7, 3 * BlockSize},
		{3 * BlockSize, 1 << 40, 3 * BlockSize},
		{1 << 40, 1 << 40, 1<<40 + BlockSize},
		{1<<40 + BlockSize, -1, 1<<40 + BlockSize},
		{content.Size, -1, -1},
	} {
		for findHole, expected := range map[bool]int64{false: testCase.expectedData, true: testCase.expectedHole} {
			offset, err := store.Seek(t.Context(), content, testCase.offset, findHole)
			if expected < 0 {
				require.ErrorIs(t, err, errkind.NotFound)
			} else {
				require.NoError(t, err)
				require.Equal(t, expected, offset)
			}
		}
	}
}

func TestMissingBlockIsUnavailable(t *testing.T) {
	for _, offset := range []int64{0, fanout * BlockSize} {
		store, blocks := newTestStore()
		content := writeFile(t, store, blocks, Content{}, modelExtent{offset, generateBytes(1, BlockSize)})
		emptyStore, _ := newTestStore()
		_, err := emptyStore.ReadAt(t.Context(), content, make([]byte, 1), offset)
		require.Equal(t, errkind.Unavailable, errkind.Of(err))
	}
}

func TestFileSizeLimit(t *testing.T) {
	store, blocks := newTestStore()
	content := writeFile(t, store, blocks, Content{}, modelExtent{math.MaxInt64 - 1, []byte{9}})
	store, blocks, content = copyVersion(t, store, blocks, KindFile, content)
	data, err := store.ReadSlices(t.Context(), content, math.MaxInt64-1, 10)
	require.NoError(t, err)
	require.Equal(t, [][]byte{{9}}, data)

	editor := store.NewFileEditor(content, blocks)
	require.ErrorIs(t, editor.WriteAt(t.Context(), []byte{1}, math.MaxInt64), errkind.TooLarge)
	require.ErrorIs(t, editor.WriteAt(t.Context(), []byte{1}, -1), errkind.Invalid)
	require.ErrorIs(t, editor.Truncate(t.Context(), -1), errkind.Invalid)
}

func TestCopyOfShortBlockKeepsFollowingBytes(t *testing.T) {
	store, blocks := newTestStore()
	source := writeFile(t, store, blocks, Content{}, modelExtent{0, []byte("a")}, modelExtent{BlockSize, []byte("b")})
	editor := store.NewFileEditor(NewInlineContent([]byte("wxyz")), blocks)
	require.NoError(t, editor.CopyRange(t.Context(), source, 0, 0, 2))
	content, err := editor.Flush(t.Context())
	require.NoError(t, err)
	require.Equal(t, NewInlineContent([]byte("a\x00yz")), content)
}

func TestBufferOfFailedPutIsNotReused(t *testing.T) {
	store, blocks := newTestStore()
	editor := store.NewFileEditor(Content{}, blocks)
	require.NoError(t, editor.WriteAt(t.Context(), generateBytes(1, 2*MaxInlineSize), 0))
	blocks.failPuts(1)
	_, err := editor.Flush(t.Context())
	require.ErrorIs(t, err, errkind.Unavailable)
	require.NoError(t, editor.WriteAt(t.Context(), generateBytes(2, 100), 0))
	require.Len(t, blocks.refusedBlocks, 1)
	for hash, data := range blocks.refusedBlocks {
		require.Equal(t, hash, id.HashBlock(data))
	}
}
