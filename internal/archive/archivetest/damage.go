package archivetest

import (
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/atomicfile"
)

// ListSegments returns the paths of the fragment files in the directory "archive", from the oldest to the newest.
func ListSegments(t testing.TB, disk vfs.FS) (paths []string) {
	names, err := disk.List("archive")
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if strings.HasSuffix(name, ".fragments") {
			paths = append(paths, "archive/"+name)
		}
	}
	return paths
}

// DamageFile lets damage change the content of a file in place, while a store may have it open.
func DamageFile(t testing.TB, disk vfs.FS, path string, damage func(data []byte)) {
	data, err := atomicfile.ReadFile(disk, path)
	require.NoError(t, err)
	damage(data)
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(data, 0)
	require.NoError(t, err)
}
