package id

import (
	"crypto/rand"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindNonceAgreesWithHashBlock(t *testing.T) {
	for _, size := range []int{0, 1, 59, 60, 61, 1019, 1020, 1021, 2048, 4300, 7 << 10, 16<<10 - 4, 16<<10 + 300, 33 << 10} {
		content := make([]byte, size)
		rand.Read(content)
		var prefixes []uint32
		nonce := FindNonce(AppendNonce(content, 0), 9, func(prefix uint32) bool {
			prefixes = append(prefixes, prefix)
			return len(prefixes) == 3
		})
		require.EqualValues(t, 3, nonce)
		for index, prefix := range prefixes {
			hash := HashBlock(AppendNonce(content, uint32(index+1)))
			require.Equal(t, binary.BigEndian.Uint32(hash[:]), prefix, "%d bytes", size)
		}
		require.Zero(t, FindNonce(AppendNonce(content, 0), 9, func(uint32) bool { return false }))
	}
}

// BenchmarkFindNonce makes the 512 attempts that reach 8 of 4,096 buckets on average.
func BenchmarkFindNonce(b *testing.B) {
	block := make([]byte, 4400)
	for b.Loop() {
		FindNonce(block, 512, func(uint32) bool { return false })
	}
}
