package ringpb

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzUnpackPointers(f *testing.F) {
	f.Add(bytes.Repeat([]byte{1, 2, 3, 4, 255}, PointerSize))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, packed []byte) {
		pointers, err := UnpackPointers(packed)
		if len(packed)%PointerSize != 0 {
			require.Error(t, err)
			return
		}
		require.NoError(t, err)
		var repacked []byte
		for _, unpacked := range pointers {
			repacked = AppendPointer(repacked, unpacked)
		}
		require.Equal(t, string(packed), string(repacked))
	})
}
