package atomicfile

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedWriteKeepsOldContentAndLeavesNoTemporaryFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, Write(path, []byte("old"), 0o600))
	require.ErrorIs(t, WriteStream(path, 0o600, func(output io.Writer) error {
		_, _ = io.WriteString(output, "partial")
		return io.ErrUnexpectedEOF
	}), io.ErrUnexpectedEOF)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
