package localapi_test

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/rpc"
)

const guessSize = 100_000

// collectPrefetchReplies returns every progress report, and last the result.
func collectPrefetchReplies(t *testing.T, peer *client.Client, path string) (replies []client.PrefetchResult) {
	result, err := peer.Prefetch(t.Context(), []string{path}, func(total client.PrefetchResult) { replies = append(replies, total) })
	require.NoError(t, err)
	return append(replies, result)
}

func TestPrefetchDoesNotConfirmAGuess(t *testing.T) {
	cluster, reader := startPrefetchCluster(t, nil)
	ctx, writer := t.Context(), cluster.connect(0, ben)
	putText(t, cluster.connect(0, ana), "/secret", strings.Repeat("a", guessSize), client.PutOptions{Mode: 0o600})
	for path, letter := range map[string]string{"/exact": "a", "/wrong": "b"} {
		require.NoError(t, writer.Mkdir(ctx, path, 0o755))
		putText(t, writer, path+"/guess", strings.Repeat(letter, guessSize), client.PutOptions{})
		putText(t, writer, path+"/inline", letter, client.PutOptions{})
	}
	owner, guesser := cluster.connect(readerIndex, ana), cluster.connect(readerIndex, ben)
	for _, step := range []struct {
		name                   string
		isEvicted, isOwnerRead bool
		expectedBytes          int64
	}{
		{"first prefetch", false, true, guessSize + 1},
		{"repeated prefetch", false, false, 0},
		{"after an eviction and a read by the owner", true, true, 0},
	} {
		if step.isEvicted {
			require.NoError(t, reader.Cache.Clear(ctx))
		}
		if step.isOwnerRead {
			require.NoError(t, getError(owner.Prefetch(ctx, []string{"/secret", "/exact/inline"}, nil)))
		}
		replies := collectPrefetchReplies(t, guesser, "/exact")
		assert.Equal(t, collectPrefetchReplies(t, guesser, "/wrong"), replies, step.name)
		assert.Equal(t, client.PrefetchResult{FileCount: 2, ByteCount: guessSize + 1, FetchedBytes: step.expectedBytes},
			replies[len(replies)-1], step.name)
	}
}

// A block that another user cached earlier is also evicted earlier, which makes a second pass.
func TestOnlyRootSeesASecondPassOfPrefetch(t *testing.T) {
	cluster, reader := startPrefetchCluster(t, nil)
	hash := cluster.listDataBlocks(putRandom(t, cluster.connect(0, ana), "/file", guessSize, 0o644))[0]
	var shouldEvict atomic.Bool
	source := cluster.Namespaces[readerIndex].Tree
	source.Blocks = observedBlocks{source.Blocks, func(_ context.Context, hashes []id.Hash) {
		if slices.Contains(hashes, hash) && shouldEvict.Swap(false) {
			assert.NoError(t, reader.Cache.Clear(t.Context()))
		}
	}}
	expected := collectPrefetchReplies(t, cluster.connect(readerIndex, ana), "/file")
	shouldEvict.Store(true)
	assert.Equal(t, expected, collectPrefetchReplies(t, cluster.connect(readerIndex, ben), "/file"))
	require.False(t, shouldEvict.Load())

	administrator := cluster.connect(readerIndex, rpc.Caller{})
	for _, expectedBytes := range []int64{0, guessSize} {
		shouldEvict.Store(expectedBytes > 0)
		replies := collectPrefetchReplies(t, administrator, "/file")
		assert.Equal(t, client.PrefetchResult{FileCount: 1, ByteCount: guessSize, FetchedBytes: expectedBytes}, replies[len(replies)-1])
	}
}
