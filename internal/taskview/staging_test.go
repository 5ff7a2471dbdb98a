package taskview

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testenv"
)

func TestDetachedStagedViewOutlastsItsDirectory(t *testing.T) {
	testenv.RequireRoot(t)
	directory, err := createStagingDirectory(t.TempDir() + "/peer.sock")
	require.NoError(t, err)
	require.NoError(t, unix.Mount("view", directory, "tmpfs", 0, ""))
	t.Cleanup(func() { removeStagingDirectory(directory) })
	require.NoError(t, os.WriteFile(directory+"/scene", []byte("old"), 0o600))

	mounts, err := detachStagedView(t.Context(), directory)
	require.NoError(t, err)
	defer mounts.View.Close()
	require.NoError(t, mounts.Sentinel.Close())
	require.Empty(t, mounts.StagingDirectory)
	require.NoDirExists(t, directory)
	content, err := os.ReadFile(getDescriptorPath(mounts.View) + "/scene")
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
}

func TestCopierReportsAMissingDirectory(t *testing.T) {
	testenv.RequireRoot(t)
	_, err := runCopier(t.Context(), t.TempDir()+"/missing")
	require.ErrorContains(t, err, "no such file")
}
