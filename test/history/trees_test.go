// Package history tests log, diff, restore, snapshots and transfers on real processes.
package history

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
)

const testXattrName = "user.status"

func generateBytes(length int) string {
	data := make([]byte, length)
	rand.Read(data)
	return string(data)
}

// writeFiles creates files, by path below directory, and their parents.
func writeFiles(t require.TestingT, directory string, files map[string]string) string {
	for name, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	return directory
}

// describeTree returns everything that a transfer must keep, by path below directory.
func describeTree(t require.TestingT, directory string) map[string]string {
	descriptions, firstPaths := map[string]string{}, map[uint64]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		require.NoError(t, err)
		var status unix.Stat_t
		require.NoError(t, unix.Lstat(path, &status))
		content, _ := os.Readlink(path)
		if entry.Type().IsRegular() {
			data, err := os.ReadFile(path)
			require.NoError(t, err)
			content = fmt.Sprintf("%x", sha256.Sum256(data))
		}
		xattr := make([]byte, 100)
		xattrLength, _ := unix.Lgetxattr(path, testXattrName, xattr)
		path = strings.TrimPrefix(path, directory)
		firstPaths[status.Ino] = cmp.Or(firstPaths[status.Ino], path)
		descriptions[path] = fmt.Sprintf("mode %o, owner %d:%d, content %q, xattr %q, linked to %q, modified %v",
			status.Mode, status.Uid, status.Gid, content, xattr[:max(xattrLength, 0)], firstPaths[status.Ino], status.Mtim)
		return nil
	}))
	return descriptions
}

// removeDirectoryTimes leaves out what a restore does not bring back.
func removeDirectoryTimes(descriptions map[string]string) map[string]string {
	for path, description := range descriptions {
		if strings.HasPrefix(description, "mode 4") {
			descriptions[path], _, _ = strings.Cut(description, ", modified")
		}
	}
	return descriptions
}

func describeExport(t *testing.T, peer *client.Client, path, when string) map[string]string {
	directory := filepath.Join(t.TempDir(), "export")
	_, err := peer.Export(t.Context(), path, directory, client.TransferOptions{}, client.At(when))
	require.NoError(t, err)
	return describeTree(t, directory)
}

// saveFile creates or replaces a file.
func saveFile(t *testing.T, peer *client.Client, path, content string) *client.FileInfo {
	var options client.PutOptions
	if current, err := peer.Stat(t.Context(), path); err == nil {
		options.Replaces = current.VersionID
	}
	require.NoError(t, peer.MkdirAll(t.Context(), filepath.Dir(path), 0o755))
	saved, err := peer.Put(t.Context(), path, strings.NewReader(content), options)
	require.NoError(t, err)
	return saved
}

func readFile(t *testing.T, peer *client.Client, path, when string) string {
	content, _, err := peer.ReadFile(t.Context(), path, client.At(when))
	require.NoError(t, err)
	return string(content)
}

func formatIndex(index client.CommitIndex) string { return fmt.Sprint("@", index) }

func runJSON[Value any](t *testing.T, cluster *testcluster.Cluster, arguments ...string) (value Value) {
	result := cluster.Run("peer2", append(arguments, "--json")...)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &value))
	return value
}

func requireFailure(t *testing.T, result testcluster.Result, expectedExitCode int, expectedText string) {
	t.Helper()
	require.Contains(t, result.Stderr, expectedText)
	require.Equal(t, expectedExitCode, result.ExitCode, result.Stderr)
}
