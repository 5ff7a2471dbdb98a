package mounttable

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTranslatePaths(t *testing.T) {
	base, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.Symlink("studio/shots", base+"/link"))
	table := Table{
		base + "/studio":         newEntry("/a.sock", "/"),
		base + "/studio/job":     newEntry("/a.sock@7", "/"),
		base + "/studio/scratch": {},
		base + "/bound":          newEntry("/a.sock", "/shots/010"),
		base + "/pinned":         newEntry("/b.sock@42", "/"),
	}
	for _, example := range []struct{ workingDirectory, argument, treePath, socketPath string }{
		{base, "/shots//010/.", "/shots/010", ""},
		{base, "studio/shots", "/shots", "/a.sock"},
		{base + "/studio", "job/f", "/.pumalo/at/@7/f", "/a.sock"},
		{"", "/shots", "/shots", ""},
		{base, "link/010", "/shots/010", "/a.sock"},
		{base, "bound/f", "/shots/010/f", "/a.sock"},
		{base + "/studio/shots", "../f", "/shots/../f", "/a.sock"},
		{base + "/studio/shots", "/library", "/library", "/a.sock"},
		{base + "/studio", "../pinned/f", "/.pumalo/at/@42/f", "/b.sock"},
	} {
		treePaths, socketPath, err := table.TranslatePaths(example.workingDirectory, []string{example.argument})
		require.NoError(t, err, example)
		assert.Equal(t, []string{example.treePath}, treePaths, example)
		assert.Equal(t, example.socketPath, socketPath, example)
	}
	_, _, err = table.TranslatePaths(base, []string{"studio/f", "pinned/f"})
	assert.ErrorContains(t, err, "two peers")
	for _, example := range []struct{ workingDirectory, argument, expectedCause string }{
		{base + "/studio", "../f", "not inside a mount"},
		{base, "studio2/f", "not inside a mount"},
		{base, ".", "not inside a mount"},
		{"/", "shots", "not inside a mount"},
		{"", "shots", "was removed"},
		{base + "/studio/scratch", "f", "another file system"},
		{base, base + "/studio/scratch/f", "another file system"},
	} {
		_, _, err = table.TranslatePaths(example.workingDirectory, []string{example.argument})
		assert.ErrorContains(t, err, example.expectedCause, example)
	}
}
