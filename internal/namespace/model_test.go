package namespace_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/tree"
)

// applyRandomOperation applies one operation to the tree and to its model, a local directory.
func applyRandomOperation(ctx context.Context, random *rand.Rand, peer *namespace.Namespace, model string) (description string, err, modelErr error) {
	drawEntry := func() (string, namespace.Entry, tree.Node) {
		drawn := ""
		for range 1 + random.IntN(3) {
			drawn += "/" + string(rune('a'+random.IntN(3)))
		}
		location, resolveErr := peer.Resolve(ctx, superuser, drawn, false)
		if err == nil {
			err = resolveErr
		}
		return model + drawn, namespace.Entry{Directory: location.Parent.Identity, Name: location.Name}, location.Node
	}
	firstPath, first, firstNode := drawEntry()
	secondPath, second, _ := drawEntry()
	if err != nil {
		return "", nil, nil
	}
	kind := random.IntN(9)
	switch kind {
	case 0:
		_, err = peer.Create(ctx, superuser, first, newFile)
		modelErr = unix.Mknod(firstPath, unix.S_IFREG|0o644, 0)
	case 1, 2:
		_, err = peer.Create(ctx, superuser, first, newDirectory)
		modelErr = unix.Mkdir(firstPath, 0o755)
	case 3:
		_, err = peer.Unlink(ctx, superuser, first)
		modelErr = unix.Unlink(firstPath)
	case 4:
		_, err = peer.RemoveDirectory(ctx, superuser, first)
		modelErr = unix.Rmdir(firstPath)
	case 5:
		if firstNode.Exists() && !firstNode.IsDirectory() {
			_, err = peer.Link(ctx, superuser, second, firstNode.Identity)
			modelErr = unix.Link(firstPath, secondPath)
		}
	default:
		_, err = peer.Rename(ctx, superuser, first, second, namespace.RenameMode(kind-6))
		modelErr = unix.Renameat2(unix.AT_FDCWD, firstPath, unix.AT_FDCWD, secondPath, uint(kind-6))
		if errors.Is(modelErr, unix.ENOTEMPTY) && !firstNode.IsDirectory() {
			modelErr = unix.EISDIR // Both apply to a file that is renamed onto its ancestor.
		}
	}
	return fmt.Sprint(kind, " ", firstPath, " ", secondPath), err, modelErr
}

func requireSameTree(t *testing.T, snapshot *tree.Snapshot, node tree.Node, modelPath string) {
	info, err := os.Lstat(modelPath)
	require.NoError(t, err)
	require.Equal(t, info.IsDir(), node.IsDirectory(), modelPath)
	if !info.IsDir() {
		require.EqualValues(t, info.Sys().(*syscall.Stat_t).Nlink, node.Root.LinkCount, modelPath)
		return
	}
	expected, err := os.ReadDir(modelPath)
	require.NoError(t, err)
	children, err := snapshot.List(t.Context(), node, "", 0)
	require.NoError(t, err)
	require.Len(t, children, len(expected), modelPath)
	linkCount := 2
	for _, child := range children {
		requireSameTree(t, snapshot, child.Node, path.Join(modelPath, child.Name))
		if child.IsDirectory() {
			linkCount++
			require.Equal(t, node.Identity, child.Root.ParentDirectory)
		}
	}
	require.EqualValues(t, linkCount, node.Root.LinkCount, modelPath)
}

func TestOperationsAgreeWithLocalFileSystem(t *testing.T) {
	for seed := range uint64(4) {
		runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
			random, model := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
			for step := range 2000 {
				peer := cluster.Namespaces[random.IntN(len(cluster.Namespaces))]
				description, err, modelErr := applyRandomOperation(t.Context(), random, peer, model)
				if modelErr == nil {
					require.NoError(t, err, "seed %d: %s", seed, description)
				} else {
					require.Equal(t, modelErr, errkind.Of(err).Errno(), "seed %d: %s", seed, description)
				}
				if step%50 == 0 {
					snapshot, err := peer.Tree.Pin(t.Context())
					require.NoError(t, err)
					requireSameTree(t, snapshot, resolveNode(t, peer, "/"), model)
				}
			}
		})
	}
}
