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

var superuser = &namespace.Credentials{User: "root"}

func createNode(t *testing.T, writer *namespace.Namespace, directory id.Identity, name string, kind version.Kind) tree.Node {
	created, err := writer.Create(t.Context(), superuser, namespace.Entry{Directory: directory, Name: name}, namespace.NewNode{Kind: kind, Mode: 0o755})
	require.NoError(t, err)
	return created
}

func changeNode(t *testing.T, writer *namespace.Namespace, node tree.Node) tree.Node {
	linked, err := writer.Link(t.Context(), superuser, namespace.Entry{Directory: id.RootIdentity, Name: "link"}, node.Identity)
	require.NoError(t, err)
	return linked
}

// lookUpAndWait looks up a name in the root directory, and returns once its prefetch has ended.
func lookUpAndWait(t *testing.T, reader *tree.Tree, name string) (found tree.Node) {
	require.NoError(t, reader.Read(t.Context(), func(snapshot *tree.Snapshot) error {
		directory, err := snapshot.Load(t.Context(), id.RootIdentity)
		if err == nil {
			found, err = snapshot.LookupAndReport(t.Context(), directory, name, func(entry version.Entry, _ bool) { reader.PrefetchNeighbors(directory, entry) })
		}
		return err
	}))
	time.Sleep(2 * time.Second)
	return found
}

func isPrefetched(reader *tree.Tree, node tree.Node) bool {
	_, isCached := reader.Versions.GetCachedRoot(node.Pointer.Version)
	return isCached && reader.IsPreloaded(0, node.Identity)
}

func TestLookupPrefetchesNeighborsButAnswersWithTheCurrentVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 4})
		writer, reader := cluster.Namespaces[0], cluster.Namespaces[1].Tree
		var files [50]tree.Node
		for index := range files {
			files[index] = createNode(t, writer, id.RootIdentity, fmt.Sprintf("%02d", index), version.KindFile)
		}
		for _, peer := range []*tree.Tree{reader, writer.Tree} { // The writer has the roots, but no leases.
			lookUpAndWait(t, peer, "05")
			for index, file := range files {
				require.Equal(t, index >= 5 && index <= 5+32, isPrefetched(peer, file), index)
			}
		}
		changed := changeNode(t, writer, files[6])
		require.Equal(t, changed.Pointer.Version, lookUpAndWait(t, reader, "06").Pointer.Version)
	})
}
