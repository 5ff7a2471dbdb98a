package crowd

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// textureBlocksPerPeer gives most holders a block. A slice has a proof, so these blocks have their real size.
	textureBlocksPerPeer     = 2
	minTileSize, maxTileSize = 8 << 10, 32 << 10
)

type textureBlock struct {
	hash id.Hash
	data []byte
}

type tile struct {
	textureBlock
	offset, size int
}

func (m *model) uploadTextureBlocks(t *testing.T) {
	if m.tileCount == 0 {
		return
	}
	upload := m.cluster.Peers[0].Service.NewUpload(1)
	defer upload.Close()
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], m.seed)
	content := rand.NewChaCha8(seed)
	for range textureBlocksPerPeer * m.peerCount {
		data := make([]byte, blockSize)
		_, _ = content.Read(data) // It never fails.
		hash, err := upload.Put(t.Context(), data)
		require.NoError(t, err)
		m.textureBlocks = append(m.textureBlocks, textureBlock{hash, data})
	}
	require.NoError(t, upload.Wait(t.Context()))
}

func (m *model) drawTiles() (tiles []tile) {
	for range m.tileCount {
		size := minTileSize + m.random.IntN(maxTileSize-minTileSize)
		tiles = append(tiles, tile{m.textureBlocks[m.random.IntN(len(m.textureBlocks))], m.random.IntN(blockSize - size), size})
	}
	return tiles
}

func sumTileSizes(tiles []tile) (size int64) {
	for _, next := range tiles {
		size += int64(next.size)
	}
	return size
}

// readTiles reads and checks one tile after another on each thread.
func (k *task) readTiles(ctx context.Context) error {
	var threads errgroup.Group
	threads.SetLimit(k.threadCount)
	for _, next := range k.tiles {
		threads.Go(func() error {
			request := blockslice.Request{Hash: next.hash, BlockSize: blockSize, Leaves: blockslice.GetLeaves(next.offset, next.size)}
			results, err := k.service.GetSlices(ctx, []blockslice.Request{request}, nil)
			if err == nil && !bytes.Equal(results[0].GetBytes(next.offset, next.size), next.data[next.offset:][:next.size]) {
				return fmt.Errorf("%d bytes at offset %d of block %s differ from the uploaded data", next.size, next.offset, next.hash)
			}
			return err
		})
	}
	return threads.Wait()
}
