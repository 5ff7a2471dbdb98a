package crowd

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication"
)

const (
	blockSize = 256 << 10

	// A block starts with blockMarker, the number of nominal bytes that it omits (4 bytes), and 8 random bytes.
	blockMarker     = "\xf5nominal"
	blockHeaderSize = len(blockMarker) + 4 + 8
)

// getNominalSize is the network's size hook. It finds blocks by their marker, so it works for any method.
func getNominalSize(encoded []byte) int {
	size := len(encoded)
	for {
		index := bytes.Index(encoded, []byte(blockMarker))
		if index < 0 || len(encoded) < index+blockHeaderSize {
			return size
		}
		size += int(binary.LittleEndian.Uint32(encoded[index+len(blockMarker):]))
		encoded = encoded[index+blockHeaderSize:]
	}
}

func newBlock(nominalSize, weight int, random *rand.Rand) []byte {
	data := make([]byte, max(nominalSize/weight, blockHeaderSize))
	copy(data, blockMarker)
	binary.LittleEndian.PutUint32(data[len(blockMarker):], uint32(max(nominalSize-len(data), 0)))
	binary.LittleEndian.PutUint64(data[len(blockMarker)+4:], random.Uint64())
	return data
}

type file struct {
	size     int64
	requests []blockslice.Request // with the nominal sizes
	blocks   [][]byte
}

// listFileSizes returns, in random order, a small layer for each MiB of shotBytes, textures for half of the bytes, and
// caches for the rest.
func listFileSizes(shotBytes int64, random *rand.Rand) (sizes []int64) {
	var totalBytes int64
	addFile := func(minimum, maximum float64, limit int64) {
		size := min(int64(minimum*math.Pow(maximum/minimum, random.Float64())), limit-totalBytes)
		sizes, totalBytes = append(sizes, size), totalBytes+size
	}
	for range shotBytes >> 20 {
		addFile(1<<10, 64<<10, shotBytes)
	}
	for limit := totalBytes + shotBytes/2; totalBytes < limit; {
		addFile(256<<10, 8<<20, limit)
	}
	for maximum := float64(min(128<<20, shotBytes/4)); totalBytes < shotBytes; {
		addFile(maximum/8, maximum, shotBytes)
	}
	random.Shuffle(len(sizes), func(i, j int) { sizes[i], sizes[j] = sizes[j], sizes[i] })
	return sizes
}

// uploadShot stores a new shot, and returns its files in directory order.
func (m *model) uploadShot(t *testing.T, writer *replication.Service) (files []*file) {
	upload := writer.NewUpload(1)
	defer upload.Close()
	for _, size := range listFileSizes(m.shotMiB<<20, m.random) {
		f := &file{size: size}
		for offset := int64(0); offset < size; offset += blockSize {
			nominalSize := int(min(blockSize, size-offset))
			data := newBlock(nominalSize, m.blockWeight, m.random)
			hash, err := upload.Put(t.Context(), data)
			require.NoError(t, err)
			f.blocks = append(f.blocks, data)
			f.requests = append(f.requests, blockslice.Request{Hash: hash, BlockSize: nominalSize, Leaves: blockslice.GetLeaves(0, nominalSize)})
		}
		files = append(files, f)
	}
	require.NoError(t, upload.Wait(t.Context()))
	return files
}

func sumFileSizes(files []*file) (size int64) {
	for _, f := range files {
		size += f.size
	}
	return size
}
