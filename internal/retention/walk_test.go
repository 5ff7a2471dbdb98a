package retention_test

import (
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

// nodeSpan is the byte range of one bottom-level tree node of a file.
const nodeSpan = 256 * version.BlockSize

type memoryBlocks struct{ sync.Map }

func (m *memoryBlocks) Put(_ context.Context, data []byte) (id.Hash, error) {
	hash := id.HashBlock(data)
	m.Store(hash, data)
	return hash, nil
}

func (m *memoryBlocks) fetchBlocks(_ context.Context, hashes []id.Hash) ([][]byte, error) {
	blocks := make([][]byte, len(hashes))
	for index, hash := range hashes {
		value, _ := m.Load(hash)
		blocks[index], _ = value.([]byte)
	}
	return blocks, nil
}

// saveVersions stores one version of a sparse file per offset, each with one more byte written.
func (m *memoryBlocks) saveVersions(t require.TestingT, offsets ...int64) (versions []id.Version) {
	ctx, store := context.Background(), retention.NewVersionStore(m.fetchBlocks)
	root := version.Root{Identity: id.NewIdentity(), Kind: version.KindFile, LinkCount: 1}
	for _, offset := range offsets {
		root.Sequence++
		editor := store.NewFileEditor(root.Content, m)
		require.NoError(t, editor.WriteAt(ctx, []byte{byte(root.Sequence)}, offset))
		var err error
		root.Content, err = editor.Flush(ctx)
		require.NoError(t, err)
		saved, err := store.PutRoot(ctx, m, &root)
		require.NoError(t, err)
		versions = append(versions, saved)
	}
	return versions
}

func newWalker(fetch retention.FetchFunc) *retention.Walker {
	return &retention.Walker{
		Fetch:            fetch,
		VisitRoots:       func(context.Context, []retention.Root) error { return nil },
		VisitBlocks:      func(context.Context, []retention.Block) error { return nil },
		HandleUnreadable: func(_ retention.Block, cause error) error { return cause },
	}
}

func listBlocks(t require.TestingT, walker *retention.Walker, versions []id.Version) (hashes []id.Hash) {
	walker.VisitBlocks = func(_ context.Context, blocks []retention.Block) error {
		for _, block := range blocks {
			hashes = append(hashes, block.Hash)
		}
		return nil
	}
	require.NoError(t, walker.WalkVersions(context.Background(), versions))
	return hashes
}

func TestWalkVisitsEachSharedBlockOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var blocks memoryBlocks
		offsets := rapid.SampledFrom([]int64{0, version.BlockSize, nodeSpan, 3 * nodeSpan, 300 * nodeSpan})
		versions := blocks.saveVersions(t, rapid.SliceOfN(offsets, 1, 6).Draw(t, "offsets")...)
		var expected []id.Hash
		isListed := map[id.Hash]bool{}
		for _, saved := range versions {
			require.NoError(t, retention.NewVersionStore(blocks.fetchBlocks).WalkBlocks(t.Context(), saved, func(hash id.Hash, _ bool) bool {
				if !isListed[hash] {
					isListed[hash], expected = true, append(expected, hash)
				}
				return true
			}))
		}
		require.Equal(t, expected, listBlocks(t, newWalker(blocks.fetchBlocks), versions))
	})
}

func TestWalkSkipsOnlyTheSubtreeOfMissingNode(t *testing.T) {
	var blocks memoryBlocks
	versions := blocks.saveVersions(t, 0, nodeSpan)[1:]
	walker := newWalker(blocks.fetchBlocks)
	hashes := listBlocks(t, walker, versions)
	require.Len(t, hashes, 5, "the root, and two nodes with one data block each")

	blocks.Delete(hashes[1])
	require.ErrorIs(t, walker.WalkVersions(t.Context(), versions), retention.ErrMissing)
	walker.HandleUnreadable = func(retention.Block, error) error { return nil }
	require.Equal(t, []id.Hash{hashes[0], hashes[1], hashes[3], hashes[4]}, listBlocks(t, walker, versions))

	requestErr := errors.New("request failed")
	walker.Fetch = func(ctx context.Context, requested []id.Hash) ([][]byte, error) {
		if requested[0] == hashes[3] {
			return nil, requestErr
		}
		return blocks.fetchBlocks(ctx, requested)
	}
	require.ErrorIs(t, walker.WalkVersions(t.Context(), versions), requestErr, "a failed request is not a missing block")
}

// repeatingRing lists one page pageCount times.
type repeatingRing struct {
	pointer.Ring
	page      []id.Version
	pageCount uint64
}

func (r repeatingRing) ScanRetained(_ context.Context, _ id.CommitIndex, _, _ int, cursor []byte) (pointer.Retained, error) {
	retained := pointer.Retained{Versions: r.page}
	if pageIndex, _ := binary.Uvarint(cursor); pageIndex+1 < r.pageCount {
		retained.Next = binary.AppendUvarint(nil, pageIndex+1)
	}
	return retained, nil
}

// BenchmarkWalkPartition measures the CPU time and memory of walking b.N versions, without a network or disk.
func BenchmarkWalkPartition(b *testing.B) {
	const pageSize = 4096
	var blocks memoryBlocks
	ring := repeatingRing{pageCount: uint64(b.N / pageSize)}
	for range pageSize {
		ring.page = append(ring.page, blocks.saveVersions(b, 4095)...)
	}
	b.ResetTimer()
	require.NoError(b, newWalker(blocks.fetchBlocks).WalkPartition(b.Context(), ring, 1, 0, 1))
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapSys>>20), "peak-heap-MiB")
}
