package fragment_test

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/testenv"
)

func encodeAll(block []byte, width, dataCount int) []fragment.Fragment {
	return fragment.Encode(fragment.Header{Hash: id.HashBlock(block), Epoch: 7, Width: uint8(width), DataCount: uint8(dataCount)}, block, 1<<width-1)
}

func newBlock(size int) []byte {
	block := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size), byte(size >> 8)}).Read(block)
	return block
}

func TestAnyDataCountFragmentsAndNoFewerReconstruct(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		code := fragment.ChooseCode(rapid.IntRange(fragment.MinWidth, 70).Draw(t, "machine count"))
		dataCount := rapid.SampledFrom([]int{code.DataCount, code.SmallDataCount}).Draw(t, "data count")
		block := newBlock(rapid.IntRange(0, 20_000).Draw(t, "size"))
		decoder := fragment.Decoder{Hash: id.HashBlock(block)}
		for position, f := range rapid.Permutation(encodeAll(block, code.Width, dataCount)).Draw(t, "order")[:dataCount] {
			parsed, err := fragment.Parse(f.Encoded)
			require.NoError(t, err)
			decoder.Add(parsed)
			decoder.Add(parsed)
			decoded, wrong := decoder.Decode()
			require.Empty(t, wrong)
			require.Equal(t, position == dataCount-1, decoded != nil)
			require.True(t, decoded == nil || bytes.Equal(block, decoded))
		}
	})
}

func TestDecoderBypassesFragmentsWithValidChecksumsAndWrongShards(t *testing.T) {
	block := newBlock(64 << 10)
	fragments := encodeAll(block, 60, 32)
	fragments[0] = fragment.New(fragments[0].Header, newBlock(2<<10))
	fragments[20] = fragment.New(fragments[20].Header, newBlock(2<<10))
	decoder := fragment.Decoder{Hash: id.HashBlock(block)}
	for _, f := range append(fragments, encodeAll(block, 8, 4)[0]) {
		decoder.Add(f)
	}
	decoded, wrong := decoder.Decode()
	require.Equal(t, block, decoded)
	require.ElementsMatch(t, []fragment.Fragment{fragments[0], fragments[20]}, wrong)
}

func TestParseDetectsEveryFlippedBit(t *testing.T) {
	encoded := encodeAll(newBlock(100), 6, 3)[4].Encoded
	for bit := range 8 * len(encoded) {
		damaged := bytes.Clone(encoded)
		damaged[bit/8] ^= 1 << (bit % 8)
		_, err := fragment.Parse(damaged)
		require.ErrorIs(t, err, errkind.Corrupt)
	}
}

// Stored fragments must stay decodable, also if the library changes its matrix.
func TestFormatIsStable(t *testing.T) {
	require.Equal(t, "010603041400000007000000039f56725cbc8c4bff730ba43263dedf901f81c6a9e2c98758ce77e3b12a7c15255553c9ca1b51018fb7094ce877e184948e7f7b356c5b",
		hex.EncodeToString(encodeAll([]byte("OceanStore's archive"), 6, 3)[4].Encoded))
}

func TestEachCodeSurvivesTheStatedLosses(t *testing.T) {
	for machineCount := fragment.MinWidth; machineCount < fragment.MaxWidth; machineCount++ {
		code := fragment.ChooseCode(machineCount)
		require.GreaterOrEqual(t, code.Width-max(3, machineCount*3/10), code.DataCount, machineCount)
		require.GreaterOrEqual(t, code.Width-(machineCount+1)/2, code.SmallDataCount, machineCount)
		require.LessOrEqual(t, code.Width, 2*code.DataCount, machineCount)
	}
	require.Zero(t, fragment.ChooseCode(fragment.MinWidth-1))
}

func FuzzParseAndDecode(f *testing.F) {
	f.Add(encodeAll(newBlock(10), 6, 1)[4].Encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = fragment.DecodeHeaders(data)
		_, _ = fragment.Parse(data)
		h, err := fragment.DecodeHeader(data)
		if err != nil || h.GetSize() != len(data) {
			return
		}
		parsed, err := fragment.Parse(fragment.New(h, data[fragment.HeaderSize:len(data)-16]).Encoded)
		require.NoError(t, err)
		decoder := fragment.Decoder{Hash: h.Hash}
		decoder.Add(parsed)
		if block, _ := decoder.Decode(); block != nil {
			require.Equal(t, h.Hash, id.HashBlock(block))
		}
	})
}

func BenchmarkEncode(b *testing.B) {
	block := newBlock(256 << 10)
	header := fragment.Header{Hash: id.HashBlock(block), Width: 60, DataCount: 32}
	b.SetBytes(int64(len(block)))
	for b.Loop() {
		fragment.Encode(header, block, 1<<60-1)
	}
}

func BenchmarkDecode(b *testing.B) {
	block := newBlock(256 << 10)
	fragments := encodeAll(block, 60, 32)
	b.SetBytes(int64(len(block)))
	for b.Loop() {
		decoder := fragment.Decoder{Hash: fragments[0].Hash}
		for _, index := range rand.Perm(60)[:32] {
			parsed, _ := fragment.Parse(fragments[index].Encoded)
			decoder.Add(parsed)
		}
		if decoded, _ := decoder.Decode(); decoded == nil {
			b.Fatal("the block was not decoded")
		}
	}
}

func TestCodeSurvivesThirtyOfOneHundredPeers(t *testing.T) {
	testenv.ExpectFailure(t, "archive-survival-is-a-probability", time.Minute, func(context.Context) error {
		if code := fragment.ChooseCode(100); code.Width-code.DataCount < 30 {
			return fmt.Errorf("%d of %d fragments survive the failure of only %d holders", code.DataCount, code.Width, code.Width-code.DataCount)
		}
		return nil
	})
}
