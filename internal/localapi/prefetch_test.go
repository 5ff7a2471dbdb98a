package localapi_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/storage"
)

// readerIndex is the peer that the tests prefetch on. Its disk cache has 16 MiB, and its store accepts no block.
const readerIndex = 3

// observedBlocks calls onWarm after each Warm.
type observedBlocks struct {
	storage.Blocks
	onWarm func(context.Context, []id.Hash)
}

func (b observedBlocks) Warm(ctx context.Context, requests []blockslice.Request) (int64, error) {
	defer b.onWarm(ctx, sliceutil.Map(requests, func(request blockslice.Request) id.Hash { return request.Hash }))
	return b.Blocks.Warm(ctx, requests)
}

func startPrefetchCluster(t *testing.T, onWarm func(context.Context, []id.Hash)) (testCluster, *replicationtest.Peer) {
	t.Parallel()
	cluster := testCluster{namespacetest.Start(t, namespacetest.Options{PeerCount: readerIndex + 1, Configure: func(index int, config *replicationtest.PeerConfig) {
		if index == readerIndex {
			config.Store.Capacity = 1
		}
	}}), t}
	if source := cluster.Namespaces[readerIndex].Tree; onWarm != nil {
		source.Blocks = observedBlocks{source.Blocks, onWarm}
	}
	return cluster, cluster.Peers[readerIndex]
}

func putRandom(t *testing.T, peer *client.Client, path string, size int, mode os.FileMode) *client.FileInfo {
	data := make([]byte, size)
	rand.Read(data)
	for index := range data {
		data[index] |= 1 // A block omits its trailing zeros.
	}
	return putText(t, peer, path, string(data), client.PutOptions{Mode: mode})
}

// listDataBlocks returns the data blocks of a version.
func (c testCluster) listDataBlocks(info *client.FileInfo) (hashes []id.Hash) {
	require.NoError(c.t, c.Namespaces[0].Tree.Versions.WalkBlocks(c.t.Context(), info.VersionID, func(hash id.Hash, isLeaf bool) bool {
		if isLeaf {
			hashes = append(hashes, hash)
		}
		return true
	}))
	require.NotEmpty(c.t, hashes)
	return hashes
}

func TestPrefetchBatchesTheFilesOfManyDirectories(t *testing.T) {
	var callCount atomic.Int64
	cluster, reader := startPrefetchCluster(t, func(context.Context, []id.Hash) { callCount.Add(1) })
	ctx, writer, source := t.Context(), cluster.connect(0, ana), t.TempDir()
	const fileCount, fileSize = 600, 100
	for index := range fileCount {
		path := fmt.Sprint(source, "/flat/", index)
		if index%8 == 0 {
			path = fmt.Sprint(source, "/nested/", index, "/textures/file")
		}
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, "%*d", fileSize, index), 0o644))
	}
	require.NoError(t, getError(writer.Publish(ctx, source, "/shot", client.PublishOptions{})))
	large := putRandom(t, writer, "/shot/large", 8<<20, 0o644)
	dataBlocks := cluster.listDataBlocks(large)
	byteCount := fileCount*fileSize + large.Size

	peer := cluster.connect(readerIndex, ben)
	for _, fetchedBytes := range []int64{byteCount, 0} {
		callCount.Store(0)
		result, err := peer.Prefetch(ctx, []string{"/shot", "/shot/large", "/shot/flat"}, nil)
		require.NoError(t, err)
		assert.Equal(t, client.PrefetchResult{FileCount: fileCount + 1, ByteCount: byteCount, FetchedBytes: fetchedBytes}, result)
		assert.Less(t, callCount.Load(), int64(30))
	}
	for _, hash := range dataBlocks {
		assert.True(t, reader.Cache.IsOnDisk(hash))
	}
}

func TestPrefetchLoadsAndRevealsNothingUnreadable(t *testing.T) {
	cluster, reader := startPrefetchCluster(t, nil)
	ctx, owner, other := t.Context(), cluster.connect(0, ana), cluster.connect(readerIndex, ben)
	for path, mode := range map[string]os.FileMode{"/private": 0o700, "/empty": 0o700, "/unlisted": 0o711, "/unsearched": 0o744, "/moved": 0o755} {
		require.NoError(t, owner.Mkdir(ctx, path, mode))
	}
	putText(t, owner, "/public", "text", client.PutOptions{})
	putText(t, owner, "/small-secret", "secret", client.PutOptions{Mode: 0o600})
	secrets := []*client.FileInfo{putRandom(t, owner, "/secret", 20<<20, 0o600)} // It also exceeds the cache.
	for _, path := range []string{"/private/file", "/unlisted/file", "/unsearched/file", "/moved/file", "/revoked"} {
		secrets = append(secrets, putRandom(t, owner, path, 4<<20, 0o644))
	}
	past := client.At(fmt.Sprint("@", secrets[len(secrets)-1].CommitIndex))
	require.NoError(t, owner.Rename(ctx, "/moved", "/private/moved"))
	require.NoError(t, owner.Rename(ctx, "/revoked", "/private/revoked"))

	for skippedCount, option := range map[int64]client.ReadOption{6: client.At(""), 8: past} {
		result, err := other.Prefetch(ctx, []string{"/"}, func(total client.PrefetchResult) {
			assert.LessOrEqual(t, max(total.ByteCount, total.RemainingBytes, total.FetchedBytes), int64(len("text")))
		}, option)
		require.NoError(t, err)
		assert.Equal(t, []int64{1, skippedCount}, []int64{result.FileCount, result.SkippedCount})
	}
	for _, path := range []string{"/secret", "/private", "/empty", "/private/file", "/private/missing", "/unlisted", "/unsearched", "/moved", "/moved/file", "/revoked"} {
		assert.ErrorIs(t, getError(other.Prefetch(ctx, []string{"/public", path}, nil, past)), client.ErrAccessDenied, path)
	}
	assert.ErrorIs(t, getError(other.Prefetch(ctx, []string{"/.pumalo/versions/" + secrets[len(secrets)-1].VersionID.String()}, nil)), client.ErrAccessDenied)
	for _, secret := range secrets {
		for _, hash := range cluster.listDataBlocks(secret) {
			assert.False(t, reader.Cache.IsOnDisk(hash), secret.Name)
		}
	}
	result, err := other.Prefetch(ctx, []string{"/unlisted/file"}, nil, past)
	require.NoError(t, err)
	assert.Positive(t, result.FetchedBytes)
}

func TestPrefetchRefusesWhatCannotFit(t *testing.T) {
	cluster, reader := startPrefetchCluster(t, nil)
	ctx, writer, peer := t.Context(), cluster.connect(0, ana), cluster.connect(readerIndex, ana)
	dataBlocks := cluster.listDataBlocks(putRandom(t, writer, "/large", 20<<20, 0o644))
	_, err := peer.Prefetch(ctx, []string{"/"}, nil)
	require.ErrorIs(t, err, client.ErrTooLarge)
	assert.Regexp(t, `need 20 MiB of the disk cache, which can hold 15 MiB \(disk_cache is 16 MiB\)`, err.Error())
	for _, hash := range dataBlocks {
		assert.False(t, reader.Cache.IsOnDisk(hash))
	}

	t.Log("stored blocks do not count, and equal ones count once")
	require.NoError(t, getError(writer.Prefetch(ctx, []string{"/"}, nil)))
	putText(t, writer, "/repeated", strings.Repeat("x", 20<<20), client.PutOptions{})
	require.NoError(t, getError(peer.Prefetch(ctx, []string{"/repeated"}, nil)))
}

func TestPrefetchLoadsAgainWhatWasEvictedMeanwhile(t *testing.T) {
	cluster, reader := startPrefetchCluster(t, nil)
	dataBlocks := cluster.listDataBlocks(putRandom(t, cluster.connect(0, ana), "/file", 4<<20, 0o644))
	var isCleared atomic.Bool
	source := cluster.Namespaces[readerIndex].Tree
	source.Blocks = observedBlocks{source.Blocks, func(context.Context, []id.Hash) {
		if reader.Cache.IsOnDisk(dataBlocks[0]) && !isCleared.Swap(true) {
			assert.NoError(t, reader.Cache.Clear(t.Context()))
		}
	}}
	require.NoError(t, getError(cluster.connect(readerIndex, ana).Prefetch(t.Context(), []string{"/file"}, nil)))
	assert.True(t, isCleared.Load())
	assert.True(t, reader.Cache.IsOnDisk(dataBlocks[0]))
}

func TestCanceledPrefetchStopsInThePeer(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{}, 16)
	cluster, _ := startPrefetchCluster(t, func(peerCtx context.Context, _ []id.Hash) {
		cancel()
		<-peerCtx.Done()
		assert.ErrorIs(t, peerCtx.Err(), context.Canceled)
		stopped <- struct{}{}
	})
	putRandom(t, cluster.connect(0, ana), "/file", 4<<20, 0o644)
	require.Error(t, getError(cluster.connect(readerIndex, ana).Prefetch(ctx, []string{"/file"}, nil)))
	<-stopped
}

func TestWarmRequestOfAnOlderClient(t *testing.T) {
	cluster, reader := startPrefetchCluster(t, nil)
	info := putRandom(t, cluster.connect(0, ana), "/file", 4<<20, 0o644)
	connection, err := rpc.DialLocal(t.Context(), cluster.listen(readerIndex, ana))
	require.NoError(t, err)
	defer connection.Close()
	request := &localapipb.BlockPageRequest{Target: &localapipb.Target{Version: info.VersionID[:]}}
	require.NoError(t, connection.Call(t.Context(), localapipb.WarmMethod, request, &localapipb.WarmResponse{}))
	assert.True(t, reader.Cache.IsOnDisk(cluster.listDataBlocks(info)[0]))
}
