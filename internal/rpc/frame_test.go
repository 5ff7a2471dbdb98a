package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeFrameHeader(f *testing.F) {
	f.Add([]byte("\x00\x00\x01\x00\x01\x00\x00\x64\x00\x00\x00\x07\x00\x00\x03\xe8"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var encoded, encodedAgain [FrameHeaderSize]byte
		copy(encoded[:], data)
		if header, err := decodeFrameHeader(&encoded); err == nil {
			require.LessOrEqual(t, header.size, MaxMessageSize)
			header.encode(encodedAgain[:])
			require.Equal(t, encoded, encodedAgain)
		}
	})
}
