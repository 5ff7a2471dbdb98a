package blockslice

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/id"
)

func generateBlock(size int) []byte {
	block := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(block)
	return block
}

func drawBlock(t *rapid.T) []byte {
	sizes := rapid.OneOf(rapid.IntRange(LeafSize+1, MaxBlockSize), rapid.SampledFrom([]int{2 * LeafSize, 3 * LeafSize, groupSize, groupSize + 1, MaxBlockSize}))
	return generateBlock(sizes.Draw(t, "size"))
}

// drawRequest returns a request for up to three ranges of block.
func drawRequest(t *rapid.T, block []byte) Request {
	request := Request{Hash: id.HashBlock(block), BlockSize: len(block)}
	for range rapid.IntRange(1, 3).Draw(t, "range count") {
		offset := rapid.IntRange(0, len(block)-1).Draw(t, "offset")
		request.Leaves |= GetLeaves(offset, rapid.IntRange(1, len(block)-offset).Draw(t, "length"))
	}
	return request
}

func cutWithOutboard(outboard *Outboard, block []byte, request Request) (Slice, bool) {
	return outboard.Cut(request, func(offset, length int) ([]byte, error) { return block[offset : offset+length], nil })
}

func requireAnswer(t require.TestingT, block []byte, request Request, part Slice) {
	require.True(t, part.Verify(request.Hash))
	require.True(t, part.Answers(request))
	for offset := 0; offset < len(block); offset += LeafSize {
		if length := min(LeafSize, len(block)-offset); part.Leaves.Contains(GetLeaves(offset, length)) {
			require.True(t, bytes.Equal(block[offset:offset+length], part.GetBytes(offset, length)), "leaf at offset %d", offset)
		}
	}
}

func TestCutAndMergedSlicesMatchTheBlock(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		block := drawBlock(t)
		first, second := drawRequest(t, block), drawRequest(t, block)
		a, b := NewWhole(block).Cut(first), NewWhole(block).Cut(second)
		requireAnswer(t, block, first, a)
		require.Len(t, a.Data, first.CountBytes())
		require.Equal(t, a, NewAnswer(first, a.Data, a.Proof))

		merged := Merge(a, b)
		requireAnswer(t, block, first, merged)
		requireAnswer(t, block, second, merged)
		require.Equal(t, a.Leaves|b.Leaves == GetLeaves(0, len(block)), merged.IsWhole())
		require.Equal(t, b, merged.Cut(second))
		if !first.IsWhole() {
			fromOutboard, isIntact := cutWithOutboard(NewOutboard(block), block, first)
			require.True(t, isIntact)
			require.Equal(t, a, fromOutboard)
			decoded, isValid := Decode(first.Hash, a.Encode())
			require.True(t, isValid)
			require.Equal(t, a, decoded)
		}
	})
}

func TestAnyFlippedBitIsDetected(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		block := drawBlock(t)
		request := drawRequest(t, block)
		if request.IsWhole() {
			return
		}
		part := NewWhole(block).Cut(request)
		encoded := part.Encode()
		for _, indexes := range [][2]int{{0, encodedHeaderSize}, {encodedHeaderSize, len(encoded)}, {len(encoded) - len(part.Proof), len(encoded)}} {
			damaged := bytes.Clone(encoded)
			damaged[rapid.IntRange(indexes[0], indexes[1]-1).Draw(t, "index")] ^= 1 << rapid.IntRange(0, 7).Draw(t, "bit")
			_, isValid := Decode(request.Hash, damaged)
			require.False(t, isValid)
		}

		outboard, damaged := NewOutboard(block), bytes.Clone(block)
		offset := rapid.IntRange(0, len(block)-1).Draw(t, "damaged offset")
		damaged[offset] ^= 1
		_, isIntact := cutWithOutboard(NewOutboard(damaged), damaged, request)
		require.False(t, isIntact)
		if fromOutboard, isIntact := cutWithOutboard(outboard, damaged, request); isIntact {
			require.Equal(t, part, fromOutboard)
		}
	})
}

// A data block with an escape header is 5 bytes longer than its reader expects, and its bytes are shifted.
func TestSliceOfALongerBlockIsRefused(t *testing.T) {
	for _, expectedSize := range []int{100_000, 64 << 10, 3 * LeafSize} {
		block := generateBlock(expectedSize + 5)
		request := Request{Hash: id.HashBlock(block), BlockSize: expectedSize, Leaves: 1}
		require.True(t, NewWhole(block).Cut(request).IsWhole())
		for _, leaves := range []LeafSet{1, request.getProvenLeaves()} {
			part, _ := NewWhole(block).cutAndHash(leaves)
			part.BlockSize = expectedSize
			require.False(t, part.Verify(request.Hash))
			require.False(t, NewAnswer(request, part.Data, part.Proof).Verify(request.Hash))
		}
	}
}

func FuzzDecode(f *testing.F) {
	block := generateBlock(5*LeafSize + 100)
	hash := id.HashBlock(block)
	for _, leaves := range []LeafSet{0b1, 0b110, 0b100000} {
		f.Add(NewWhole(block).Cut(Request{hash, len(block), leaves}).Encode())
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if part, isValid := Decode(hash, encoded); isValid {
			request := Request{hash, len(block), part.Leaves}
			requireAnswer(t, block, request, part)
			require.Equal(t, encoded, NewWhole(block).Cut(request).Encode())
		}
	})
}

func BenchmarkSlice(b *testing.B) {
	block := generateBlock(MaxBlockSize)
	request, outboard := Request{id.HashBlock(block), len(block), GetLeaves(70_000, 16<<10)}, NewOutboard(block)
	part := NewWhole(block).Cut(request)
	for name, run := range map[string]func(){
		"hash whole block":     func() { id.HashBlock(block) },
		"build outboard":       func() { NewOutboard(block) },
		"cut without outboard": func() { NewWhole(block).Cut(request) },
		"cut with outboard":    func() { cutWithOutboard(outboard, block, request) },
		"verify":               func() { part.Verify(request.Hash) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				run()
			}
		})
	}
}
