package mounttable

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestTranslatePaths(t *testing.T) {
	base, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	require.NoError(t, os.Symlink("studio/shots", base+"/link"))
	table := Table{
		base + "/studio":         newEntry("/a.sock", "/", "rw"),
		base + "/studio/job":     newEntry("/a.sock@7", "/", "rw"),
		base + "/studio/scratch": {},
		base + "/bound":          newEntry("/a.sock", "/shots/010", "rw"),
		base + "/pinned":         newEntry("/b.sock@42", "/", "rw"),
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

func TestTableHasTheVisibleMountsInAnyOrder(t *testing.T) {
	newMount := func(mountID, parentID int, mountPoint, root, options string) *mountinfo.Info {
		return &mountinfo.Info{ID: mountID, Parent: parentID, Mountpoint: mountPoint, Root: root, VFSOptions: options,
			FSType: FileSystemType, Source: "/a.sock"}
	}
	mounts := []*mountinfo.Info{
		{ID: 1, Parent: 99, Mountpoint: "/", FSType: "ext4"},
		newMount(2, 1, "/studio", "/", "rw,user_id=0"),
		{ID: 3, Parent: 2, Mountpoint: "/studio/covered", FSType: "tmpfs"},
		{ID: 4, Parent: 2, Mountpoint: "/studio", FSType: "tmpfs"},
		newMount(5, 4, "/studio", "/", "ro,user_id=0"),
		newMount(6, 5, "/studio/out", "/out", "rw,user_id=0"),
		{ID: 7, Parent: 6, Mountpoint: "/studio/out/scratch", FSType: "tmpfs"},
		newMount(8, 1, "/mnt/covered", "/", "rw,user_id=0"),
		{ID: 9, Parent: 1, Mountpoint: "/mnt", FSType: "tmpfs"},
	}
	expected := Table{
		"/studio": {SocketPath: "/a.sock", IsTaskView: true}, "/studio/out": {SocketPath: "/a.sock", TreePath: "/out"}, "/studio/out/scratch": {},
	}
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		random.Shuffle(len(mounts), func(i, j int) { mounts[i], mounts[j] = mounts[j], mounts[i] })
		require.Equal(t, expected, NewTable(mounts))
	}
}

func TestSocketOfAnotherUsersMountMustBeNamed(t *testing.T) {
	t.Setenv(SocketVariable, "")
	table := Table{"/own": newEntry("/own.sock", "/", "rw,user_id=0"), "/other": newEntry("/other.sock", "/", "rw,user_id=61234")}
	socketPath, err := table.ChooseSocket("", "/own.sock")
	require.NoError(t, err)
	assert.Equal(t, "/own.sock", socketPath)
	_, err = table.ChooseSocket("", "/other.sock")
	assert.ErrorContains(t, err, "belongs to another user")
	_, err = table.ChooseSocket("/other.sock", "/other.sock")
	assert.NoError(t, err)
}

func TestOversizedPathIsRefusedBeforeItIsResolved(t *testing.T) {
	_, _, err := Table{}.TranslatePaths("/", []string{strings.Repeat("/d", 60_000)})
	assert.ErrorContains(t, err, "the limit is 4096")
}
