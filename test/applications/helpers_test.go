// Package applications runs unmodified programs on real mounts. Each test is skipped if its program is missing.
package applications

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func getScriptPath(t *testing.T, name string) string {
	t.Helper()
	path, err := filepath.Abs(filepath.Join("testdata", name))
	require.NoError(t, err)
	return path
}
