package node

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzReadBackupHeader(f *testing.F) {
	valid := (&backupHeader{Magic: [len(backupMagic)]byte([]byte(backupMagic)), BucketBits: 12, AllowSameMachine: true}).encode()
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Add(bytes.Replace(valid, []byte{12}, []byte{13}, 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		if header, err := readBackupHeader(bytes.NewReader(data)); err == nil {
			require.True(t, bytes.HasPrefix(data, header.encode()))
		} else {
			require.False(t, bytes.HasPrefix(data, valid))
		}
	})
}
