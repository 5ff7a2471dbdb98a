package ringclient

import (
	"archive/tar"
	"bytes"
	"io"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
	"lukechampine.com/blake3"
)

func FuzzReadBackup(f *testing.F) {
	const expected = "state"
	hash := blake3.Sum256([]byte(expected))
	var backup bytes.Buffer
	archive := tar.NewWriter(&backup)
	require.NoError(f, archive.AddFS(fstest.MapFS{"000001.sst": {Data: []byte(expected)}, backupTrailerName: {Data: hash[:]}}))
	require.NoError(f, archive.Close())
	f.Add(backup.Bytes())
	f.Add(backup.Bytes()[:514])
	f.Add(bytes.Replace(backup.Bytes(), []byte(expected), []byte("other"), 1))
	f.Fuzz(func(t *testing.T, data []byte) {
		var content bytes.Buffer
		err := ReadBackup(bytes.NewReader(data), func(_ string, _ int64, file io.Reader) error {
			_, err := content.ReadFrom(io.LimitReader(file, 1<<20)) // a sparse file can be far larger than data
			return err
		})
		if err == nil || bytes.Equal(data, backup.Bytes()) {
			require.NoError(t, err)
			require.Equal(t, expected, content.String(), "the hash must reject every other content")
		}
	})
}
