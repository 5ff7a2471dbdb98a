package namespace_test

import (
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
)

func TestStaleSaveIsRefusedAndKept(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		ctx, peers := t.Context(), cluster.Namespaces
		node := createNode(t, peers[0], "file", newFile)
		winner, loser := peers[0].OpenFile(node), peers[1].OpenFile(node)
		defer winner.Close()
		defer loser.Close()
		require.NoError(t, winner.Write(ctx, writer, []byte("first"), 0, false))
		require.NoError(t, loser.Write(ctx, writer, []byte("second"), 0, false))
		_, err := peers[2].EditAttributes(ctx, superuser, node.Identity, namespace.Attributes{Mode: new(uint32(0o600))}.Apply)
		require.NoError(t, err)

		_, err = winner.Save(ctx)
		require.NoError(t, err, "a change of attributes does not make a save stale")
		for range 2 {
			_, err = loser.Save(ctx)
			require.ErrorIs(t, err, errkind.Stale)
		}

		require.Equal(t, "first", readPath(t, peers[2], "file"))
		require.EqualValues(t, 0o600, resolveNode(t, peers[1], "file").Root.Mode)
		refused, err := peers[2].ListRefusedSaves(ctx, superuser)
		require.NoError(t, err)
		require.Len(t, refused, 1)
		require.Equal(t, cluster.Peers[0].Name, refused[0].Winner.Host)
		root, err := peers[2].Tree.Versions.LoadRoot(ctx, refused[0].Version)
		require.NoError(t, err)
		content, _ := root.Content.GetInline()
		require.Equal(t, "second", string(content))
		refused, err = peers[2].ListRefusedSaves(ctx, &namespace.Credentials{UID: 1000})
		require.NoError(t, err)
		require.Empty(t, refused)
	})
}

func TestConcurrentAppendsAllApply(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		node := createNode(t, cluster.Namespaces[0], "file", newFile)
		var appenders sync.WaitGroup
		for index, peer := range cluster.Namespaces {
			appenders.Go(func() {
				file := peer.OpenFile(node)
				defer file.Close()
				for range 50 {
					assert.NoError(t, file.Write(t.Context(), writer, []byte(strings.Repeat(strconv.Itoa(index), 3000)), file.GetState().Size, true))
					_, err := file.Save(t.Context())
					assert.NoError(t, err)
				}
			})
		}
		appenders.Wait()
		content := readPath(t, cluster.Namespaces[0], "file")
		for index := range cluster.Namespaces {
			require.Equal(t, 50, strings.Count(content, strings.Repeat(strconv.Itoa(index), 3000)))
		}
		require.Len(t, content, 3*50*3000)
	})
}

func TestLockSerializesIncrements(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		ctx, node := t.Context(), createNode(t, cluster.Namespaces[0], "file", newFile)
		var workers sync.WaitGroup
		for _, peer := range cluster.Namespaces {
			workers.Go(func() {
				file := peer.OpenFile(node)
				defer file.Close()
				for range 20 {
					_, err := peer.Locks.WaitForLock(ctx, node.Identity, filelock.Lock{Owner: 1, Type: filelock.Exclusive})
					assert.NoError(t, err)
					_, err = file.Refresh(ctx)
					assert.NoError(t, err)
					count, _ := strconv.Atoi(readAll(t, file))
					assert.NoError(t, file.Write(ctx, writer, []byte(strconv.Itoa(count+1)), 0, false))
					_, err = file.Save(ctx)
					assert.NoError(t, err)
					assert.NoError(t, peer.Locks.Unlock(ctx, node.Identity, filelock.Lock{Owner: 1}))
				}
			})
		}
		workers.Wait()
		require.Equal(t, "60", readPath(t, cluster.Namespaces[0], "file"))
	})
}

func TestSettingAnUnchangedModeOnUnsavedWritesCommitsOnlyAfterARemoteChange(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		ctx, peers := t.Context(), cluster.Namespaces
		node := createNode(t, peers[0], "file", newFile)
		file := peers[0].OpenFile(node)
		defer file.Close()
		require.NoError(t, file.Write(ctx, writer, []byte("data"), 0, false))
		unchanged := namespace.Attributes{Mode: &newFile.Mode}
		require.NoError(t, file.SetAttributes(ctx, superuser, unchanged))
		require.Equal(t, node.Pointer.Version, resolveNode(t, peers[1], "file").Pointer.Version)
		require.ErrorIs(t, file.SetAttributes(ctx, &namespace.Credentials{UID: 1000}, unchanged), errkind.NotPermitted)

		_, err := peers[1].EditAttributes(ctx, superuser, node.Identity, namespace.Attributes{Mode: new(uint32(0o600))}.Apply)
		require.NoError(t, err)
		require.NoError(t, file.SetAttributes(ctx, superuser, unchanged))
		require.Equal(t, newFile.Mode, resolveNode(t, peers[1], "file").Root.Mode)
	})
}
