package version

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

func getWriteMemory(store *Store) int64 {
	store.writeMemory.mu.Lock()
	defer store.writeMemory.mu.Unlock()
	return store.writeMemory.usedBytes + store.writeMemory.failedBytes
}

func requireNoWriteMemory(t require.TestingT, store *Store) { require.Zero(t, getWriteMemory(store)) }

func getLiveHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// gatedPutter waits for gate to be closed, if it is set, and then fails with err, if that is set.
type gatedPutter struct {
	Putter
	gate chan struct{}
	err  error
}

func (p *gatedPutter) Put(ctx context.Context, data []byte) (id.Hash, error) {
	if p.gate != nil {
		select {
		case <-p.gate:
		case <-ctx.Done():
			return id.Hash{}, ctx.Err()
		}
	}
	if p.err != nil {
		return id.Hash{}, p.err
	}
	return p.Putter.Put(ctx, data)
}

func TestSmallWritesNeitherFetchNorBufferTheirBlocks(t *testing.T) {
	store, blocks := newTestStore()
	base := writeFile(t, store, blocks, Content{}, modelExtent{0, generateBytes(1, 128*BlockSize)})
	blocks.getCount, blocks.putCount = 0, 0
	heapBytes := getLiveHeapBytes()
	for range 100 {
		editor := store.NewFileEditor(base, blocks)
		defer editor.Close()
		for index := range int64(127) {
			require.NoError(t, editor.WriteAt(t.Context(), []byte{'x'}, index*BlockSize))
		}
	}
	growth := getLiveHeapBytes() - heapBytes
	require.Less(t, growth, int64(8<<20))
	require.GreaterOrEqual(t, getWriteMemory(store), growth, "the limit counts all memory")
	require.Zero(t, blocks.getCount+blocks.putCount)
}

func TestIdleEditorsStayWithinTotalLimit(t *testing.T) {
	t.Parallel()
	for _, hasPatches := range []bool{false, true} {
		const limit, writerCount, editorsPerWriter, writeSize = 256 << 10, 8, 100, 20 << 10
		store, blocks := newTestStore()
		if store.writeMemory.limit = limit; hasPatches {
			allowPatches(store)
		}
		var group sync.WaitGroup
		for writerIndex := range writerCount {
			group.Go(func() {
				data, editors := generateBytes(byte(writerIndex), 2*writeSize), make([]*FileEditor, editorsPerWriter)
				for _, offset := range []int64{0, writeSize} {
					for index := range editors {
						if offset == 0 {
							editors[index] = store.NewFileEditor(Content{}, blocks)
						}
						assert.NoError(t, editors[index].WriteAt(t.Context(), data[offset:offset+writeSize], offset))
						assert.Less(t, getWriteMemory(store), int64(limit+writerCount*3*writeSize))
					}
				}
				expected := Content{Size: 2 * writeSize, file: &fileTree{blockShift: defaultBlockShift,
					top: &fileNode{children: []fileReference{{id.HashBlock(trimZeros(data)), int64(len(trimZeros(data)))}}}}}
				for _, editor := range editors {
					content, err := editor.Flush(t.Context())
					assert.NoError(t, err)
					assert.True(t, expected.Equal(content), "a spill does not change the encoding of a file that is written whole")
				}
			})
		}
		group.Wait()
		requireNoWriteMemory(t, store)
	}
}

// newFullStore returns a store whose limit is exceeded by the buffer of the returned editor.
func newFullStore(t *testing.T, putter *gatedPutter) (*Store, *memoryBlocks, *FileEditor) {
	store, blocks := newTestStore()
	store.writeMemory.limit, putter.Putter = 64<<10, blocks
	editor := store.NewFileEditor(Content{}, putter)
	require.NoError(t, editor.WriteAt(t.Context(), generateBytes(1, 100<<10), 0))
	return store, blocks, editor
}

func TestWriterWaitsForStalledSpill(t *testing.T) {
	for name, resolve := range map[string]func(*gatedPutter, *FileEditor){
		"stored": func(putter *gatedPutter, _ *FileEditor) { close(putter.gate) },
		"closed": func(_ *gatedPutter, editor *FileEditor) { editor.Close() },
	} {
		synctest.Test(t, func(t *testing.T) {
			putter, startTime := &gatedPutter{gate: make(chan struct{})}, time.Now()
			store, blocks, stalled := newFullStore(t, putter)
			editor := store.NewFileEditor(Content{}, blocks)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			require.ErrorIs(t, editor.WriteAt(ctx, []byte{1}, 0), context.DeadlineExceeded, name)
			resolve(putter, stalled)
			require.NoError(t, editor.WriteAt(t.Context(), []byte{1}, 0), name)
			require.Equal(t, time.Second, time.Since(startTime), name)
		})
	}
}

func TestFailedSpillKeepsWritesAndIsBounded(t *testing.T) {
	putter := &gatedPutter{err: errkind.Unavailable}
	store, blocks, failing := newFullStore(t, putter)
	editor := store.NewFileEditor(Content{}, blocks)
	require.ErrorIs(t, editor.WriteAt(t.Context(), []byte{1}, 0), errkind.Unavailable)

	putter.err = nil
	require.NoError(t, editor.WriteAt(t.Context(), []byte{1}, 0), "the spill is retried")
	content, err := failing.Flush(t.Context())
	require.NoError(t, err)
	require.True(t, content.Equal(writeFile(t, store, blocks, Content{}, modelExtent{0, generateBytes(1, 100<<10)})))
}

func TestFilesThatAFullClusterRefusedFailNoOtherWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, blocks := newTestStore()
		store.writeMemory.limit = 64 << 10
		var refused []*FileEditor
		for seed := range byte(50) {
			editor := store.NewFileEditor(Content{}, &gatedPutter{err: errkind.NoSpace})
			require.NoError(t, editor.WriteAt(t.Context(), generateBytes(seed, 20<<10), 0))
			refused = append(refused, editor)
		}
		writeFile(t, store, blocks, Content{}, modelExtent{0, generateBytes(1, 100<<10)}, modelExtent{1 << 20, []byte{1}})
		for seed, editor := range refused {
			data := make([]byte, 20<<10)
			if _, err := editor.ReadAt(t.Context(), data, 0); err == nil {
				require.Equal(t, generateBytes(byte(seed), len(data)), data)
			} else {
				require.ErrorIs(t, err, errkind.NoSpace)
			}
			_, err := editor.Flush(t.Context())
			require.ErrorIs(t, err, errkind.NoSpace)
			editor.Close()
		}
		synctest.Wait()
		requireNoWriteMemory(t, store)
	})
}

func TestFailedAndDroppedEditorsDoNotBlockOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store, blocks := newTestStore()
		store.writeMemory.limit = 64 << 10
		failing := store.NewFileEditor(Content{}, &gatedPutter{err: errkind.NoSpace})
		require.NoError(t, failing.WriteAt(t.Context(), generateBytes(1, 40<<10), 0))
		writeFile(t, store, blocks, Content{}, modelExtent{0, generateBytes(2, 40<<10)}, modelExtent{1 << 20, []byte{1}})
		synctest.Wait()
		require.Positive(t, store.writeMemory.failedBytes)
		runtime.KeepAlive(failing)

		store.writeMemory.limit = 1 << 10
		runtime.GC()
		writeFile(t, store, blocks, Content{}, modelExtent{0, []byte{1}})
		requireNoWriteMemory(t, store)
	})
}

func TestEditorWithClosedPutterFailsNoOtherWrite(t *testing.T) {
	store, blocks, abandoned := newFullStore(t, &gatedPutter{err: errkind.Canceled})
	defer abandoned.Close()
	writeFile(t, store, blocks, Content{}, modelExtent{0, []byte{1}})
}

func TestClosedEditorRefusesCalls(t *testing.T) {
	store, blocks := newTestStore()
	editor := store.NewFileEditor(Content{}, blocks)
	require.NoError(t, editor.WriteAt(t.Context(), []byte{1}, BlockSize))
	editor.Close()
	editor.Close()
	_, err := editor.Flush(t.Context())
	require.ErrorIs(t, err, errEditorClosed)
	require.ErrorIs(t, editor.WriteAt(t.Context(), []byte{1}, 0), errEditorClosed)
	require.Zero(t, blocks.putCount)
	requireNoWriteMemory(t, store)
}
