package id

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
)

func TestHashBlockEqualsBLAKE3(t *testing.T) {
	data := make([]byte, 4<<20+1025)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, groupCount := range []int{1, 2, 3, 4, 5, 7, 8, 15, 16, 17, 33, 256} {
		for _, extraBytes := range []int{-groupSize, -1025, -1024, -1, 0, 1, 64, 1023, 1024, 1025} {
			block := data[:groupCount*groupSize+extraBytes]
			require.Equal(t, Hash(blake3.Sum256(block)), HashBlock(block), "%d bytes", len(block))
		}
	}
}
