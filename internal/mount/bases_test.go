package mount_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestSaveIntoReplacedDirectoryIsStale(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 2})
	publisher, saved := cluster.Mounts[0], cluster.Mounts[1]+"/shot/a/b/file"
	writeFile(t, publisher+"/shot/a/b/file", "old")
	assertContent(t, saved, "old")
	replaceShot(t, publisher, "published")

	require.ErrorIs(t, os.WriteFile(saved, []byte("edited"), 0o644), syscall.ESTALE)
	writeFile(t, saved+".tmp", "edited")
	require.ErrorIs(t, os.Rename(saved+".tmp", saved), syscall.ESTALE)

	assertContent(t, saved, "published")
	require.NoError(t, os.Rename(saved+".tmp", saved))
}

func TestSaveToFileReplacedThroughSocketIsRefused(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 1})
	writeFile(t, cluster.Mounts[0]+"/replacement", "new")
	file, err := os.Create(cluster.Mounts[0] + "/file")
	require.NoError(t, err)
	_, err = file.WriteString("edited")
	require.NoError(t, err)
	require.NoError(t, cluster.Connect("peer1").Rename(t.Context(), "/replacement", "/file"))

	require.ErrorIs(t, file.Close(), syscall.ESTALE)
	require.Contains(t, cluster.Run("peer1", "conflicts").Stdout, "/file")
}
