package tree_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

func TestLookupPrefetchesNeighborsButAnswersWithTheCurrentVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 4})
		writer, reader, superuser := cluster.Namespaces[0], cluster.Namespaces[1].Tree, &namespace.Credentials{User: "root"}
		getEntry := func(index int) namespace.Entry {
			return namespace.Entry{Directory: id.RootIdentity, Name: fmt.Sprintf("%02d", index)}
		}
		createFile := func(index int) tree.Node {
			created, err := writer.Create(t.Context(), superuser, getEntry(index), namespace.NewNode{Kind: version.KindFile, Mode: 0o644})
			require.NoError(t, err)
			return created
		}
		lookUpFile := func(index int) (found tree.Node) {
			require.NoError(t, reader.Read(t.Context(), func(snapshot *tree.Snapshot) error {
				directory, err := snapshot.Load(t.Context(), id.RootIdentity)
				if err == nil {
					found, err = snapshot.LookupWithPrefetch(t.Context(), directory, getEntry(index).Name)
				}
				return err
			}))
			return found
		}
		var files [50]tree.Node
		for index := range files {
			files[index] = createFile(index)
		}

		lookUpFile(5)
		time.Sleep(time.Second)
		for index, file := range files {
			_, isCached := reader.Versions.GetCachedRoot(file.Pointer.Version)
			require.Equal(t, index >= 5 && index <= 5+32, isCached, index)
		}

		linked, err := writer.Link(t.Context(), superuser, getEntry(99), files[6].Identity)
		require.NoError(t, err)
		require.Equal(t, linked.Pointer.Version, lookUpFile(6).Pointer.Version)
		time.Sleep(time.Second)
	})
}
