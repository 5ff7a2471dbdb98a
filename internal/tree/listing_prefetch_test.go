package tree_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

func TestListingPrefetchesDirectoriesAndThenTheFilesAheadOfTheWalk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 4})
		writer, reader := cluster.Namespaces[0], cluster.Namespaces[1].Tree
		var directories, subdirectories [3]tree.Node
		var files [3][2]tree.Node
		var nestedFiles [3]tree.Node
		for index := range directories {
			directories[index] = createNode(t, writer, id.RootIdentity, fmt.Sprint(index), version.KindDirectory)
			subdirectories[index] = createNode(t, writer, directories[index].Identity, "a", version.KindDirectory)
			nestedFiles[index] = createNode(t, writer, subdirectories[index].Identity, "file", version.KindFile)
			for fileIndex, name := range []string{"b", "c"} {
				files[index][fileIndex] = createNode(t, writer, directories[index].Identity, name, version.KindFile)
			}
		}
		require.NoError(t, reader.Read(t.Context(), func(snapshot *tree.Snapshot) error {
			root, err := snapshot.Load(t.Context(), id.RootIdentity)
			reader.PrefetchSubdirectories(root)
			return err
		}))
		time.Sleep(2 * time.Second)
		for index := range directories {
			require.False(t, reader.NeedsLease(subdirectories[index].Identity), index)
			require.False(t, isPrefetched(reader, files[index][0]), index)
		}

		reader.PrefetchListedFiles([]tree.ListingPosition{{Directory: directories[1].Identity, Name: "b"}, {Directory: id.RootIdentity, Name: "1"}})
		time.Sleep(2 * time.Second)
		var actual []bool
		for index := range directories {
			actual = append(actual, isPrefetched(reader, files[index][0]), isPrefetched(reader, files[index][1]), isPrefetched(reader, nestedFiles[index]))
		}
		require.Equal(t, []bool{false, false, false, false, true, true, true, true, true}, actual)
	})
}
